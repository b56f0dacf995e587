# The algorithms, as a library that tests and benchmarks can link too.
add_library(talvik_calorimeter STATIC cell_kernels.cpp noise_kernels.cpp calorimeter_trigger.cpp
  source_threads.cpp)
target_include_directories(talvik_calorimeter PUBLIC
  ${PROJECT_SOURCE_DIR}/plugins ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
set_target_properties(talvik_calorimeter PROPERTIES CXX_VISIBILITY_PRESET hidden)
set_property(GLOBAL APPEND PROPERTY TALVIK_LIBRARIES talvik_calorimeter)

foreach(plugin synthetic_source builtin_selection)
  add_library(${plugin} MODULE ${plugin}.cpp)
  target_link_libraries(${plugin} PRIVATE talvik_calorimeter nlohmann_json::nlohmann_json)
  set_target_properties(${plugin} PROPERTIES
    CXX_VISIBILITY_PRESET hidden LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
  install(TARGETS ${plugin} LIBRARY DESTINATION lib/talvik)
endforeach()
