# It has the flags of slotkv-simulate, and its own RunSeed().
slotkv_list_sources(sources)
add_executable(slotkv-simulate-backup ../cluster/main.cc ${sources})
target_link_libraries(slotkv-simulate-backup PRIVATE slotkv_simulation_cluster slotkv_bulk
                                                     CLI11::CLI11)
# protocol::ComputeSlot(); see slot_folding.h.
target_link_options(
  slotkv-simulate-backup PRIVATE
  LINKER:--wrap=_ZN6slotkv8protocol11ComputeSlotESt17basic_string_viewIcSt11char_traitsIcEE)

if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  set(seed_count 4)
else()
  set(seed_count 40)
endif()
add_test(NAME BackupSimulation.PassesSeeds
         COMMAND slotkv-simulate-backup --seed-count ${seed_count} --workers 1)
foreach(bug compaction_omits_later_changes cut_precedes_base dump_catalog_of_another_time
            dump_changes_after_cut dump_ends_before_cut merge_ignores_deletes
            merge_new_base_into_old new_base_keeps_old_changes new_version_keeps_base
            restore_part_completes_early)
  add_test(NAME BackupSimulation.CatchesPlantedBug/${bug}
           COMMAND slotkv-simulate-backup --seed-count 10000 --workers 2 --planted-bug ${bug})
endforeach()
get_directory_property(tests TESTS)
set_tests_properties(${tests} PROPERTIES LABELS simulation)
set_property(TEST BackupSimulation.PassesSeeds APPEND PROPERTY LABELS seeds)
