slotkv_add_library(slotkv_server slotkv_frontend slotkv_control slotkv_replication slotkv_storage
                   slotkv_io nlohmann_json::nlohmann_json)
