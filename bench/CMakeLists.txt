include_directories(.)

add_executable(storage_bench components/storage_bench.cpp)
talvik_link_all(storage_bench)

find_package(CLI11 REQUIRED)
add_executable(plugin_benchmark components/plugin_benchmark.cpp)
target_link_libraries(plugin_benchmark PRIVATE CLI11::CLI11 talvik_plugin)

add_executable(buffer_recovery_bench components/buffer_recovery_bench.cpp)
target_link_libraries(buffer_recovery_bench PRIVATE CLI11::CLI11 talvik_readout)

add_library(cluster_benchmark STATIC emulation/cluster_benchmark.cpp emulation/emulated_nodes.cpp)
target_link_libraries(cluster_benchmark PUBLIC CLI11::CLI11 talvik_deploy talvik_manager talvik_filter talvik_transport)
foreach(name IN ITEMS control_headroom node_duty)
  add_executable(${name} emulation/${name}.cpp)
  target_link_libraries(${name} PRIVATE cluster_benchmark)
  add_dependencies(${name} talvik)
endforeach()

add_executable(connect_farm emulation/connect_farm.cpp)
target_link_libraries(connect_farm PRIVATE CLI11::CLI11 talvik_transport)

pkg_check_modules(liburing REQUIRED IMPORTED_TARGET liburing)
add_executable(pull_variants prototypes/pull_variants.cpp prototypes/pull_variants_udp.cpp)
target_link_libraries(pull_variants PRIVATE CLI11::CLI11 PkgConfig::liburing talvik_base)
# -O3 vectorizes generate_unit. liburing 2.3 indexes a zero-length array.
target_compile_options(pull_variants PRIVATE -O3 -Wno-array-bounds)

add_executable(builder_stage prototypes/builder_stage.cpp)
target_link_libraries(builder_stage PRIVATE CLI11::CLI11 talvik_base)

add_library(silent_source MODULE emulation/silent_source.cpp)
target_include_directories(silent_source PRIVATE ${PROJECT_SOURCE_DIR}/include)
set_target_properties(silent_source PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)

add_library(slow_conditions MODULE components/slow_conditions.cpp)
target_include_directories(slow_conditions PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(slow_conditions PRIVATE nlohmann_json::nlohmann_json)
set_target_properties(slow_conditions PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib)
