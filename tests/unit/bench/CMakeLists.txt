slotkv_add_test(bench_test slotkv_bench)
target_compile_definitions(bench_test
                           PRIVATE WORKLOAD_DIRECTORY="${PROJECT_SOURCE_DIR}/benchmarks/workloads")
