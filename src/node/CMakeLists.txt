talvik_add_library(node talvik_transport talvik_trigger talvik_readout talvik_manager talvik_filter
                       talvik_storage talvik_runtime talvik_etcd talvik_plugin talvik_trigger_plugin
                           talvik_control talvik_data_service)
