slotkv_add_library(slotkv_io slotkv_base OpenSSL::Crypto PkgConfig::liburing spdlog::spdlog)
