#include "base/file_lock.h"

#include <fcntl.h>

#include <array>

namespace talvik {

FileLock::FileLock(const std::filesystem::path& path) {
  const std::string operation = "open " + path.string();
  file_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644));
  check_system_call(static_cast<bool>(file_), operation);
}

bool FileLock::set_mode(Mode mode) {
  constexpr std::array<int16_t, 3> kLockTypes = {F_UNLCK, F_RDLCK, F_WRLCK};
  struct flock lock = {.l_type = kLockTypes.at(static_cast<size_t>(mode))};
  if (fcntl(file_.get(), F_SETLK, &lock) == 0) return true;
  check_system_call(errno == EAGAIN || errno == EACCES, "fcntl(F_SETLK)");
  return false;
}

std::optional<pid_t> FileLock::find_holder() const {
  struct flock lock = {.l_type = F_WRLCK};
  check_system_call(fcntl(file_.get(), F_GETLK, &lock) == 0, "fcntl(F_GETLK)");
  return lock.l_type == F_UNLCK ? std::nullopt : std::optional(lock.l_pid);
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& path,
                                      std::error_code& error) try {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && (errno == ENOENT || errno == ENOTDIR)) return std::nullopt;
  check_system_call(static_cast<bool>(file), "open");
  return FileLock(std::move(file)).find_holder();
} catch (const std::system_error& failure) {
  error = failure.code();
  return std::nullopt;
}

std::optional<pid_t> find_lock_holder(const std::filesystem::path& path) {
  std::error_code ignored_error;
  return find_lock_holder(path, ignored_error);
}

}  // namespace talvik
