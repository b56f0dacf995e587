#include "offline/transfer/destination_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include "base/paths.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

bool set_lock(const FileDescriptor& file, int16_t type, uint32_t index) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = index, .l_len = 1};
  if (fcntl(file.get(), F_OFD_SETLK, &lock) == 0) return true;
  check_system_call(errno == EAGAIN || errno == EACCES, "lock a range of transfer.lock");
  return false;
}

}  // namespace

void create_run_directory(const RunDirectory& directory, const RunIdentity& identity) {
  const std::optional<RunIdentity> existing = directory.read_identity();
  if (!existing) {
    const PartialDirectory partial(directory,
                                   fmt::format("identity-{:016x}", draw_system_random()));
    partial.publish_text(directory.get_identity_path(), format_run_identity(identity));
  } else if (existing->run_id != identity.run_id) {
    throw InputError(fmt::format("{} holds run={} of another cluster; use another destination",
                                 directory.get_path().string(), existing->run));
  }
  // The process that created them may have died before it synced their names.
  sync_path(directory.get_path().parent_path());
  sync_path(directory.get_path());
}

void check_still_exists(const fs::path& path) {
  if (fs::exists(path)) return;
  throw std::runtime_error(path.string() +
                           " has disappeared; check that the destination is mounted");
}

void create_marker(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0666));
  check_system_call(file && fsync(file.get()) == 0, "create " + path.string());
  sync_path(path.parent_path());
}

void evict_file(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  check_system_call(file && fsync(file.get()) == 0, "fsync " + path.string());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
}

std::string get_partial_block_name(uint32_t block) {
  return fmt::format("{}{:06}", kPartialBlockPrefix, block);
}

void remove_partial_directories(const RunDirectory& run, const std::string& prefix) {
  const fs::path parent = run.get_path() / "partial";
  for (const std::string& name : list_names(parent)) {
    std::error_code still_in_use;
    if (name.starts_with(prefix)) fs::remove_all(parent / name, still_in_use);
  }
}

PartialDirectory::PartialDirectory(const RunDirectory& run, const std::string& name)
    : path_(run.get_path() / "partial" / fmt::format("{}.{:016x}", name, draw_system_random())) {
  create_durable_directories(path_.parent_path());
  fs::create_directory(path_);
}

PartialDirectory::~PartialDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

void PartialDirectory::publish_path(const fs::path& target) const {
  create_durable_directories(target.parent_path());
  fs::rename(get_path(target), target);
  sync_path(target.parent_path());
}

void PartialDirectory::publish_text(const fs::path& target, std::string_view text) const {
  replace_file(get_path(target), text);
  publish_path(target);
}

WorkLocks::WorkLocks(const RunDirectory& run) {
  const fs::path path = run.get_path() / "transfer.lock";
  file_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  check_system_call(static_cast<bool>(file_), "open " + path.string());
}

bool WorkLocks::try_lock(uint32_t index) const { return set_lock(file_, F_WRLCK, index); }

void WorkLocks::unlock(uint32_t index) const { set_lock(file_, F_UNLCK, index); }

}  // namespace talvik
