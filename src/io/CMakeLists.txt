slotkv_add_library(slotkv_io slotkv_tls PkgConfig::liburing spdlog::spdlog)
