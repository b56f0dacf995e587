# What the roles see of the plug-ins: headers only.
add_library(talvik_plugin_interface INTERFACE)
target_link_libraries(talvik_plugin_interface INTERFACE talvik_wire)
