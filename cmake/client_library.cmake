# libslotkv.so and its CMake package. It exports only the public interface, so a program that links
# it needs none of this project's build dependencies.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

add_library(slotkv_shared SHARED $<TARGET_OBJECTS:slotkv_client>)
target_link_libraries(slotkv_shared PRIVATE slotkv_client)
set(exports ${PROJECT_SOURCE_DIR}/packaging/libslotkv.map)
target_link_options(slotkv_shared PRIVATE LINKER:--version-script=${exports} LINKER:--no-undefined
                    LINKER:--exclude-libs,ALL)
target_compile_features(slotkv_shared INTERFACE cxx_std_20)
# Before 1.0, each minor version may change the binary interface.
set_target_properties(
  slotkv_shared PROPERTIES OUTPUT_NAME slotkv EXPORT_NAME client LINK_DEPENDS ${exports}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/slotkv)
install(TARGETS slotkv_shared EXPORT slotkv INCLUDES DESTINATION include)
install(DIRECTORY include/slotkv TYPE INCLUDE)
install(EXPORT slotkv NAMESPACE slotkv:: FILE slotkvConfig.cmake DESTINATION ${package_directory})
write_basic_package_version_file(slotkvConfigVersion.cmake COMPATIBILITY SameMinorVersion)
install(FILES ${PROJECT_BINARY_DIR}/slotkvConfigVersion.cmake DESTINATION ${package_directory})
