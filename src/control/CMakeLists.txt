slotkv_add_library(slotkv_control slotkv_replication CURL::libcurl nlohmann_json::nlohmann_json
                   spdlog::spdlog)
