pkg_check_modules(httplib REQUIRED IMPORTED_TARGET GLOBAL cpp-httplib)
talvik_add_library(http talvik_config PkgConfig::httplib nlohmann_json::nlohmann_json
  OpenSSL::SSL)
