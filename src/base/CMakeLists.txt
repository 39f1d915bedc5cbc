slotkv_add_library(slotkv_base absl::any_invocable absl::btree absl::cleanup absl::flat_hash_map
                   absl::flat_hash_set absl::inlined_vector absl::status absl::statusor
                   absl::strings fmt::fmt PkgConfig::xxhash Threads::Threads)
