#pragma once

#include <span>
#include <string_view>

namespace talvik {

struct ConsoleFile {
  const char* path;  ///< Such as "/main.js".
  const char* content_type;
  std::string_view content;
};

/// Returns the files of web/, which CMakeLists.txt embeds in the program.
std::span<const ConsoleFile> get_console_files();

}  // namespace talvik
