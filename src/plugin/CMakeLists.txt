# What the selection worker shares with the other programs.
set(shared_sources
  plugin_library.cpp selection/event_output.cpp selection/histogram_registry.cpp
  selection/selector.cpp selection/task_queue.cpp selection/worker_protocol.cpp)
list(TRANSFORM shared_sources PREPEND ${CMAKE_CURRENT_SOURCE_DIR}/)
add_library(talvik_selector STATIC ${shared_sources})
target_link_libraries(talvik_selector PUBLIC talvik_plugin_interface ${CMAKE_DL_LIBS})

talvik_add_library(plugin talvik_selector talvik_transport nlohmann_json::nlohmann_json)
file(GLOB plugin_sources CONFIGURE_DEPENDS *.cpp selection/*.cpp)
list(REMOVE_ITEM plugin_sources ${shared_sources})
set_property(TARGET talvik_plugin PROPERTY SOURCES ${plugin_sources})
target_link_libraries(talvik_plugin PRIVATE OpenSSL::Crypto)
add_dependencies(talvik_plugin talvik-selection-worker synthetic_source builtin_selection
  python_selection)

# A program of its own, without the shared libraries of `talvik` (journal/selection-pool.md).
file(GLOB worker_sources CONFIGURE_DEPENDS worker/*.cpp)
add_executable(talvik-selection-worker ${worker_sources})
target_link_libraries(talvik-selection-worker PRIVATE talvik_selector)
# With lazy binding, each forked worker would resolve its symbols again. The runtimes are static, so
# that a selection can bring its own.
target_link_options(talvik-selection-worker PRIVATE LINKER:--as-needed LINKER:-z,now
  LINKER:--export-dynamic-symbol=exit -static-libstdc++ -static-libgcc)
set_target_properties(talvik-selection-worker PROPERTIES
  RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib/talvik)
install(TARGETS talvik-selection-worker RUNTIME DESTINATION lib/talvik)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/talvik DESTINATION include
        COMPONENT plugin_headers PATTERN reader.h EXCLUDE)
