talvik_add_library(disk talvik_net)
