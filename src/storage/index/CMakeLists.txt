slotkv_add_library(slotkv_index slotkv_protocol OpenSSL::Crypto)
