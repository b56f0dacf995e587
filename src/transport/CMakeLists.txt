talvik_add_library(transport talvik_config talvik_runtime OpenSSL::Crypto)
