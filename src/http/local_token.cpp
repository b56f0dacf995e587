#include "http/local_token.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <fstream>

#include "base/paths.h"
#include "base/system.h"
#include "config/credential_files.h"

namespace talvik {

std::filesystem::path get_local_token_path(const Config& config) {
  return config.nodes.at({Role::kManager, 0}).data_directory.parent_path() / kApiTokenFileName;
}

std::string read_local_token(const std::filesystem::path& path) {
  std::ifstream file(path);
  const std::string reason = file ? "it is empty" : std::generic_category().message(errno);
  if (std::string token; file >> token) return token;
  throw InputError(fmt::format(
      "commands need the API token, and {} cannot be read: {}; the managers create it for the user "
      "who runs them, unless security.api_token_file is set",
      path.string(), reason));
}

std::string read_or_create_local_token(const std::filesystem::path& path) {
  if (std::filesystem::exists(path)) return read_local_token(path);
  create_durable_directories(path.parent_path());
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));  // Its mode is 0600.
  check_system_call(static_cast<bool>(file), "create " + path.string());
  const std::string text =
      fmt::format("{:016x}{:016x}\n", draw_system_random(), draw_system_random());
  const bool is_created = write(file.get(), text.data(), text.size()) == std::ssize(text) &&
                          fsync(file.get()) == 0 &&
                          (link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int error = errno;
  unlink(temporary_path.c_str());
  errno = error;
  check_system_call(is_created, "write " + path.string());
  return read_local_token(path);
}

}  // namespace talvik
