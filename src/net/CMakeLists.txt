talvik_add_library(net talvik_config OpenSSL::Crypto)
