# The unit tests of the threaded code, under ThreadSanitizer. Only the sources that several threads
# run are instrumented, which keeps the build short. They take precedence over the libraries' copies.
set(root ${PROJECT_SOURCE_DIR})
add_executable(talvik_thread_tests
  ../unit/plugin/source_threads_test.cpp
  ../unit/transport/io_thread_test.cpp
  ../unit/transport/payload_threads_test.cpp
  ${root}/plugins/source_threads.cpp
  ${root}/src/runtime/event_loop.cpp)
foreach(name IN ITEMS frame_reader frame_writer io_thread payload_reader payload_threads
                      send_backlog tcp_connection tcp_transport)
  target_sources(talvik_thread_tests PRIVATE ${root}/src/transport/${name}.cpp)
endforeach()
target_include_directories(talvik_thread_tests PRIVATE ${root}/tests ${root}/plugins)
target_compile_options(talvik_thread_tests PRIVATE -fsanitize=thread)
target_link_options(talvik_thread_tests PRIVATE -fsanitize=thread)
target_link_libraries(talvik_thread_tests PRIVATE talvik_transport GTest::gtest_main GTest::gmock)
add_test(NAME threads COMMAND talvik_thread_tests)
