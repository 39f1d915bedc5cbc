slotkv_add_library(slotkv_storage slotkv_io slotkv_index)
# g++ 12 wrongly warns about every copy of an absl::InlinedVector that is not full.
target_compile_options(slotkv_storage PRIVATE $<$<CXX_COMPILER_ID:GNU>:-Wno-maybe-uninitialized>)
