# Not a talvik_add_library: only talvik-export links it.
pkg_check_modules(hdf5 REQUIRED IMPORTED_TARGET GLOBAL hdf5-serial)
add_library(talvik_hdf5 STATIC hdf5_file.cpp run_export.cpp)
target_link_libraries(talvik_hdf5 PUBLIC talvik_audit PkgConfig::hdf5)
