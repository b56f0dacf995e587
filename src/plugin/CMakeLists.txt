talvik_add_library(plugin talvik_transport nlohmann_json::nlohmann_json ${CMAKE_DL_LIBS})
add_dependencies(talvik_plugin talvik-selection-worker synthetic_source builtin_selection)

# A program of its own, without the shared libraries of `talvik` (journal/selection-pool.md).
add_executable(talvik-selection-worker
  worker/main.cpp plugin_library.cpp selector.cpp task_ring.cpp)
target_link_libraries(talvik-selection-worker PRIVATE talvik_ledger ${CMAKE_DL_LIBS})
target_link_options(talvik-selection-worker PRIVATE LINKER:--as-needed)
set_target_properties(talvik-selection-worker PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
install(TARGETS talvik-selection-worker RUNTIME DESTINATION lib/talvik)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/talvik DESTINATION include
        COMPONENT plugin_headers PATTERN reader.h EXCLUDE)
