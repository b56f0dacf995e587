# The history check uses no Talvik library; see docs/history-check.md.
add_library(history_plugins MODULE recording_plugins.cpp)
target_include_directories(history_plugins PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_link_libraries(history_plugins PRIVATE nlohmann_json::nlohmann_json PkgConfig::isal)

add_test(NAME history
  COMMAND /usr/bin/python3 -B -m pytest ${CMAKE_CURRENT_SOURCE_DIR})
set_tests_properties(history PROPERTIES TIMEOUT 900 ENVIRONMENT
  "TALVIK_BINARY=$<TARGET_FILE:talvik>;HISTORY_PLUGINS=$<TARGET_FILE:history_plugins>")
