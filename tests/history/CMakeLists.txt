# The history check uses no Talvik library; see docs/internals/history-check.md.
# The source of history_plugins has ABI 1, and that of history_hardware_plugins ABI 2.
add_library(history_plugins MODULE recording_plugins.cpp)
add_library(history_hardware_plugins MODULE recording_plugins.cpp trigger_plugin.cpp)
target_compile_definitions(history_hardware_plugins PRIVATE HISTORY_HARDWARE)
add_dependencies(history_plugins history_hardware_plugins)
foreach(target history_plugins history_hardware_plugins)
  target_include_directories(${target} PRIVATE ${PROJECT_SOURCE_DIR}/include)
  target_link_libraries(${target} PRIVATE nlohmann_json::nlohmann_json PkgConfig::isal)
endforeach()

add_test(NAME history
  COMMAND /usr/bin/python3 -B -m pytest --numprocesses auto --maxprocesses 8
    ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(history PROPERTIES TIMEOUT 900 RUN_SERIAL ON ENVIRONMENT
  "TALVIK_BINARY=$<TARGET_FILE:talvik>;HISTORY_PLUGINS=$<TARGET_FILE:history_plugins>")
