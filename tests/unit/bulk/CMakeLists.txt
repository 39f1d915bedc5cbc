slotkv_add_test(bulk_test slotkv_tools_bulk)
target_link_options(bulk_test PRIVATE LINKER:--wrap=flock)
