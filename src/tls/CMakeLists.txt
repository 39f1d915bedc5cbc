slotkv_add_library(slotkv_tls slotkv_base OpenSSL::SSL)
