slotkv_add_library(slotkv_control slotkv_replication CURL::libcurl nlohmann_json::nlohmann_json
                   spdlog::spdlog)
# g++ 12 wrongly warns about every copy of an absl::InlinedVector that is not full.
target_compile_options(slotkv_control PUBLIC $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
