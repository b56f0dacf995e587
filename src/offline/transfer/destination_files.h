// Crash-safe changes to a run's directory at a destination. They throw std::system_error.
#pragma once

#include <set>

#include "offline/reader/transferred/run_directory.h"

namespace talvik {

/// Gives `path` the contents `text`, durably, unless it has any. If several processes, on any
/// hosts, call it at once, all leave it with the text of the same one.
void claim_file(const std::filesystem::path& path, std::string_view text);

/// Like create_durable_directories for a `path` in `root`, but fails if `root` does not exist, as
/// in the mount point of a volume that was unmounted.
void create_subdirectories(const std::filesystem::path& root, const std::filesystem::path& path);

/// The attributes of a file before its verification.
struct FileStamp {
  std::filesystem::path path;
  uint64_t device = 0;
  int64_t size = 0;
  Duration modification_time{};
  bool is_cached = false;  ///< Pages stayed in the cache, and no direct I/O could check them.

  /// False if the file has been changed or removed since.
  bool is_current() const;
};

/// Syncs the file `path`, and evicts it from the page cache, so that a read comes from the disk.
/// Throws std::runtime_error if a page that stays in the cache differs from the disk.
FileStamp evict_file(const std::filesystem::path& path);
/// Does that for each file below `directory`.
std::vector<FileStamp> evict_files(const std::filesystem::path& directory);

/// The names of PartialDirectory objects.
inline constexpr const char* kPartialRecordsName = "records";
inline constexpr const char* kPartialBlockPrefix = "block-";
std::string get_partial_block_name(uint32_t block);

/// Removes each PartialDirectory, of any process, whose name starts with `prefix`.
void remove_partial_directories(const RunDirectory& run, const std::string& prefix);

/// Holds unfinished files. Its destructor removes what was not published.
class PartialDirectory {
 public:
  PartialDirectory(const RunDirectory& run, const std::string& name);
  /// `parent` and every target are in `root`, which must exist.
  PartialDirectory(std::filesystem::path root, const std::filesystem::path& parent,
                   const std::string& name);
  PartialDirectory(const PartialDirectory&) = delete;
  PartialDirectory& operator=(const PartialDirectory&) = delete;
  ~PartialDirectory();

  /// Returns where the file or directory that is to become `target` must be written.
  std::filesystem::path get_path(const std::filesystem::path& target) const {
    return path_ / target.filename();
  }
  /// Renames it to `target`, durably.
  void publish_path(const std::filesystem::path& target) const;
  void publish_text(const std::filesystem::path& target, std::string_view text) const;
  /// Renames the published file `path` to `target`.
  void rename_published_file(const std::filesystem::path& path,
                             const std::filesystem::path& target) const;
  /// Removes each other PartialDirectory in its parent whose name starts with `prefix`. Their
  /// owners can then neither publish nor rename a file, however late they resume.
  void revoke_others(const std::string& prefix) const;
  bool is_revoked() const { return !std::filesystem::exists(path_); }

 private:
  std::filesystem::path root_;
  std::filesystem::path path_;
};

/// Divides the work on a run among processes. The kernel releases the locks of one that dies. They
/// only avoid double work, and fence nothing; see PartialDirectory::revoke_others.
/// The file is open only while a lock is held. An error releases all locks, because the descriptor
/// may be of a mount that no longer exists.
class WorkLocks {
 public:
  explicit WorkLocks(const RunDirectory& run) : path_(run.get_path() / "transfer.lock") {}

  /// Returns false if another process holds the lock.
  bool try_lock(uint32_t index);
  /// Never throws.
  void unlock(uint32_t index);

 private:
  void close_file();

  std::filesystem::path path_;
  FileDescriptor file_;
  std::set<uint32_t> held_indices_;
};

}  // namespace talvik
