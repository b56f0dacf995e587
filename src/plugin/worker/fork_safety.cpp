#include "plugin/worker/fork_safety.h"

#include <fcntl.h>
#include <linux/major.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "base/system.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

enum class DescriptorKind : uint8_t { kInputFile, kShareable, kExclusive };

fs::path get_descriptor_path(int descriptor) {
  return "/proc/self/fd/" + std::to_string(descriptor);
}

DescriptorKind classify_descriptor(int descriptor) {
  struct stat status {};
  if (fstat(descriptor, &status) != 0) return DescriptorKind::kExclusive;
  const int flags = fcntl(descriptor, F_GETFL);
  // LoadedLibraries keeps such descriptors. They have no offset.
  if (S_ISREG(status.st_mode) && (flags & O_PATH) != 0) return DescriptorKind::kShareable;
  if (S_ISREG(status.st_mode) && (flags & O_ACCMODE) == O_RDONLY) return DescriptorKind::kInputFile;
  const bool is_log =
      S_ISREG(status.st_mode) && (flags & (O_ACCMODE | O_APPEND)) == (O_WRONLY | O_APPEND);
  // Such as /dev/null and /dev/urandom.
  const bool is_stateless = S_ISCHR(status.st_mode) && major(status.st_rdev) == MEM_MAJOR;
  return is_log || is_stateless ? DescriptorKind::kShareable : DescriptorKind::kExclusive;
}

std::set<std::string> list_shared_writable_mappings() {
  std::set<std::string> mappings;
  std::ifstream file("/proc/self/maps");
  for (std::string line; std::getline(file, line);) {
    const std::string permissions = line.substr(line.find(' ') + 1, 4);
    if (permissions.at(1) == 'w' && permissions.at(3) == 's') mappings.insert(line);
  }
  return mappings;
}

bool has_timer() {
  for (const auto kind : {ITIMER_REAL, ITIMER_VIRTUAL, ITIMER_PROF}) {
    itimerval timer{};
    if (getitimer(kind, &timer) == 0 && timerisset(&timer.it_value)) return true;
  }
  return std::ifstream("/proc/self/timers").peek() != EOF;
}

}  // namespace

ForkSafety::ForkSafety() : initial_mappings_(list_shared_writable_mappings()) {
  initial_descriptors_ = list_new_descriptors();  // NOLINT(*-prefer-member-initializer)
}

std::set<int> ForkSafety::list_new_descriptors() const {
  std::set<int> descriptors;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd"))
    descriptors.insert(std::stoi(entry.path().filename()));
  // The listing had a descriptor of its own.
  std::erase_if(descriptors, [this](int descriptor) {
    return initial_descriptors_.contains(descriptor) || fcntl(descriptor, F_GETFD) < 0;
  });
  return descriptors;
}

std::string ForkSafety::find_exclusive_resource() const {
  if (std::distance(fs::directory_iterator("/proc/self/task"), {}) > 1) return "it has a thread";
  if (siginfo_t child{}; waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) == 0)
    return "it has a child process";
  if (has_timer()) return "it has a timer";
  for (const int descriptor : list_new_descriptors()) {
    if (classify_descriptor(descriptor) != DescriptorKind::kExclusive) continue;
    return "it keeps " + read_symlink(get_descriptor_path(descriptor)).string() + " open";
  }
  return list_shared_writable_mappings() == initial_mappings_ ? ""
                                                              : "it has a shared writable mapping";
}

void ForkSafety::reopen_input_files() const {
  for (const int descriptor : list_new_descriptors()) {
    if (classify_descriptor(descriptor) != DescriptorKind::kInputFile) continue;
    const FileDescriptor file(
        open(get_descriptor_path(descriptor).c_str(), fcntl(descriptor, F_GETFL) & ~O_NOFOLLOW));
    check_system_call(file && lseek(file.get(), lseek(descriptor, 0, SEEK_CUR), SEEK_SET) >= 0 &&
                          dup3(file.get(), descriptor, O_CLOEXEC) >= 0,
                      "reopening a file of the plug-in");
  }
}

}  // namespace talvik
