// Crash-safe changes to a run's directory at a destination. They throw std::system_error.
#pragma once

#include "offline/reader/run_directory.h"

namespace talvik {

/// Creates the directory with its `identity`, unless it has one. Throws InputError if it belongs to
/// a run of another cluster.
void create_run_directory(const RunDirectory& directory, const RunIdentity& identity);

/// Throws std::runtime_error unless `path` exists. A transfer must not continue into the empty
/// mount point of a destination that was unmounted.
void check_still_exists(const std::filesystem::path& path);

/// Creates the empty file `path` durably, unless it exists.
void create_marker(const std::filesystem::path& path);

/// Syncs the file `path`, and evicts it from the page cache, so that a read comes from the disk.
void evict_file(const std::filesystem::path& path);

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

 private:
  std::filesystem::path path_;
};

/// Divides the work on a run among processes. The kernel releases the locks of one that dies. They
/// only avoid double work: two processes write the same bytes, and publish them atomically.
class WorkLocks {
 public:
  explicit WorkLocks(const RunDirectory& run);

  /// Returns false if another process holds the lock.
  bool try_lock(uint32_t index) const;
  void unlock(uint32_t index) const;

 private:
  FileDescriptor file_;
};

}  // namespace talvik
