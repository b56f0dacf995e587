#include "offline/transfer/destination_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/disk.h"
#include "base/paths.h"
#include "offline/reader/events/segment_reader.h"
#include "offline/transfer/output_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

bool set_lock(const FileDescriptor& file, int16_t type, uint32_t index) {
  struct flock lock = {.l_type = type, .l_whence = SEEK_SET, .l_start = index, .l_len = 1};
  return fcntl(file.get(), F_OFD_SETLK, &lock) == 0;
}

/// Uses a descriptor, because opening a file makes a network file system revalidate it.
std::optional<FileStamp> read_stamp(const FileDescriptor& file, const fs::path& path) {
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) return std::nullopt;
  return FileStamp{path, status.st_dev, status.st_size,
                   std::chrono::seconds(status.st_mtim.tv_sec) + Duration(status.st_mtim.tv_nsec)};
}

/// False only if the kernel says that the page cache has no part of `file`.
bool may_be_cached(const FileDescriptor& file, size_t size) {
  if (size == 0) return false;
  void* const mapping = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return true;
  std::vector<uint8_t> pages(size / getpagesize() + 1);
  const bool is_known = mincore(mapping, size, pages.data()) == 0;
  munmap(mapping, size);
  return !is_known || std::ranges::any_of(pages, [](uint8_t page) { return (page & 1) != 0; });
}

/// Returns false if the file system has no direct I/O.
bool compare_cache_with_disk(const fs::path& path) {
  constexpr uint64_t kChunkSize = 4 << 20;
  const InputFile cached_file(path);
  const InputFile direct_file(path);
  if (!direct_file.bypass_cache()) return false;
  ReadBuffer buffer;
  Bytes cached;
  for (uint64_t offset = 0, size = cached_file.get_size(); offset < size; offset += kChunkSize) {
    cached.resize(std::min(kChunkSize, size - offset));
    cached_file.read_exactly(offset, cached);
    const MutableByteView stored =
        buffer.allocate_bytes(round_up(cached.size(), kDirectIoAlignment));
    direct_file.read_at_least(offset, stored, cached.size());
    if (std::ranges::equal(cached, stored.first(cached.size()))) continue;
    throw std::runtime_error(path.string() + " is damaged: the disk differs from the page cache");
  }
  return true;
}

void write_verified_text(const fs::path& path, std::string_view text) {
  write_new_file(path, view_text(text));
  evict_file(path);
  if (read_file_if_exists(path) == text) return;
  throw std::runtime_error(path.string() + " differs from the text that was just written to it");
}

}  // namespace

// A rename onto a directory that is not empty fails on every file system, whereas some lack hard
// links or RENAME_NOREPLACE, and O_EXCL would leave an empty file after a crash.
void claim_file(const fs::path& path, std::string_view text) {
  const fs::path parent = fs::absolute(path).parent_path();
  if (read_file_if_exists(path).value_or("").empty()) {
    const fs::path claim = path.string() + ".claim";
    create_durable_directories(parent);
    const PartialDirectory partial(parent, parent, path.filename());
    fs::create_directory(partial.get_path(claim));
    write_verified_text(partial.get_path(claim) / "text", text);
    sync_path(partial.get_path(claim));
    const bool is_first = rename(partial.get_path(claim).c_str(), claim.c_str()) == 0;
    check_system_call(is_first || errno == ENOTEMPTY || errno == EEXIST, claim.native());
    sync_path(parent);
    const std::optional<std::string> claimed_text = read_file_if_exists(claim / "text");
    check_system_call(claimed_text.has_value(), claim.native());
    partial.publish_text(parent / path.filename(), claimed_text.value_or(""));
  }
  // The process that created it may have died before it synced its name.
  sync_path(parent);
}

void create_subdirectories(const fs::path& root, const fs::path& path) {
  fs::path parent = root;
  for (const fs::path& name : path.lexically_relative(root)) {
    if (!fs::is_directory(parent / name)) {
      fs::create_directory(parent / name);
      sync_path(parent);
    }
    parent /= name;
  }
}

bool FileStamp::is_current() const {
  const auto now = read_stamp(FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC)), path);
  return now && now->device == device && now->size == size &&
         now->modification_time == modification_time;
}

FileStamp evict_file(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  check_system_call(file && fsync(file.get()) == 0, (file ? "fsync " : "open ") + path.string());
  posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  FileStamp stamp = read_stamp(file, path).value_or(FileStamp{path});
  // The kernel evicts no page that a process has mapped.
  if (!may_be_cached(file, stamp.size) || compare_cache_with_disk(path)) return stamp;
  // With data journaling, fsync leaves the pages dirty, and each round writes or evicts some.
  constexpr int kMaxEvictionCount = 4;
  stamp.is_cached = true;
  for (int count = 0; stamp.is_cached && count < kMaxEvictionCount; ++count) {
    check_system_call(syncfs(file.get()) == 0, "syncfs " + path.string());
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    stamp.is_cached = may_be_cached(file, stamp.size);
  }
  return stamp;
}

std::vector<FileStamp> evict_files(const fs::path& directory) {
  std::vector<FileStamp> stamps;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(
           directory, fs::directory_options::follow_directory_symlink)) {
    if (entry.is_regular_file()) stamps.push_back(evict_file(entry.path()));
  }
  return stamps;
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
    : PartialDirectory(run.get_path(), run.get_path() / "partial", name) {}

PartialDirectory::PartialDirectory(fs::path root, const fs::path& parent, const std::string& name)
    : root_(std::move(root)),
      path_(parent / fmt::format("{}.{:016x}", name, draw_system_random())) {
  create_subdirectories(root_, parent);
  fs::create_directory(path_);
}

PartialDirectory::~PartialDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

void PartialDirectory::publish_path(const fs::path& target) const {
  create_subdirectories(root_, target.parent_path());
  fs::rename(get_path(target), target);
  sync_path(target.parent_path());
}

void PartialDirectory::publish_text(const fs::path& target, std::string_view text) const {
  write_verified_text(get_path(target), text);
  publish_path(target);
}

void PartialDirectory::rename_published_file(const fs::path& path, const fs::path& target) const {
  // The kernel resolves this source through `path_`, so the rename fails after a revocation.
  fs::rename(path_ / fs::canonical(path.parent_path()).lexically_relative(fs::canonical(path_)) /
                 path.filename(),
             target);
}

void PartialDirectory::revoke_others(const std::string& prefix) const {
  const fs::path parent = path_.parent_path();
  for (const std::string& name : list_names(parent)) {
    if (!name.starts_with(prefix) || name == path_.filename()) continue;
    // A rename is atomic, and succeeds on a network file system although files are open.
    const fs::path revoked = parent / fmt::format("{}{:016x}", prefix, draw_system_random());
    check_system_call(rename((parent / name).c_str(), revoked.c_str()) == 0 || errno == ENOENT,
                      "rename " + (parent / name).string());
    std::error_code still_in_use;
    fs::remove_all(revoked, still_in_use);
  }
}

bool WorkLocks::try_lock(uint32_t index) {
  if (!file_) file_ = FileDescriptor(open(path_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666));
  if (file_ && set_lock(file_, F_WRLCK, index)) {
    held_indices_.insert(index);
    return true;
  }
  const int error = errno;
  const bool is_refused = file_ && (error == EAGAIN || error == EACCES);
  if (!is_refused || held_indices_.empty()) close_file();
  if (is_refused) return false;
  throw std::system_error(error, std::generic_category(), "lock a range of " + path_.string());
}

void WorkLocks::unlock(uint32_t index) {
  if (held_indices_.erase(index) == 0) return;
  if (!set_lock(file_, F_UNLCK, index) || held_indices_.empty()) close_file();
}

void WorkLocks::close_file() {
  file_ = FileDescriptor();
  held_indices_.clear();
}

}  // namespace talvik
