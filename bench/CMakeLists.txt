add_executable(storage_bench storage_bench.cpp)
talvik_link_all(storage_bench)

find_package(CLI11 REQUIRED)
add_executable(plugin_benchmark plugin_benchmark.cpp)
target_link_libraries(plugin_benchmark PRIVATE CLI11::CLI11 talvik_plugin)
