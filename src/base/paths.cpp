#include "base/paths.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <sstream>

#include "base/file_replacement.h"
#include "base/posix_file_system.h"
#include "base/system.h"

namespace talvik {
namespace {

std::string get_search_path() {
  const char* search_path = std::getenv("PATH");
  return std::string(search_path != nullptr ? search_path : "/usr/bin") + ":/usr/sbin:/sbin";
}

}  // namespace

void sync_path(const std::filesystem::path& path) {
  const std::string operation = "fsync " + path.string();
  const FileDescriptor descriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  check_system_call(descriptor && fsync(descriptor.get()) == 0, operation);
}

void create_durable_directories(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) return;
  const std::filesystem::path parent = std::filesystem::absolute(path).parent_path();
  create_durable_directories(parent);
  std::filesystem::create_directory(path);
  sync_path(parent);
}

std::optional<std::string> read_file_if_exists(const std::filesystem::path& path) {
  const std::string operation = "read " + path.string();
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno == ENOENT) return std::nullopt;
  check_system_call(static_cast<bool>(file), operation);
  std::string contents;
  std::array<char, 4096> chunk{};
  while (const ssize_t size = read(file.get(), chunk.data(), chunk.size())) {
    check_system_call(size > 0, operation);
    contents.append(chunk.data(), size);
  }
  return contents;
}

void replace_file(const std::filesystem::path& path, std::string_view contents) {
  replace_file(*create_file_system(std::filesystem::absolute(path).parent_path()), path.filename(),
               view_text(contents));
}

std::optional<std::string> find_executable(const std::string& program) {
  const bool is_path = program.find('/') != std::string::npos;
  std::istringstream directories(is_path ? "." : get_search_path());
  for (std::string directory; std::getline(directories, directory, ':');) {
    const std::filesystem::path path = std::filesystem::path(directory) / program;
    if (access(path.c_str(), X_OK) == 0 && std::filesystem::is_regular_file(path)) return path;
  }
  return std::nullopt;
}

}  // namespace talvik
