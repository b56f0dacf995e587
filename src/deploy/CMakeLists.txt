talvik_add_library(deploy talvik_config talvik_control talvik_plugin talvik_etcd
  nlohmann_json::nlohmann_json)
