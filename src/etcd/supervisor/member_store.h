#pragma once

#include <filesystem>

#include "base/system.h"
#include "etcd/log_transactions.h"
#include "etcd/supervisor/recovery_policy.h"

namespace talvik {

/// Of a log that `replace_log` has stored and no cold start has yet used.
inline constexpr uint64_t kRestoredGeneration = 1;

/// The most advanced log of a stopped member, and what else its directories reveal.
struct StoredLog {
  LogPosition position;
  KeyValueMap keys;
  RaftIndex last_entry;  ///< See SupervisorStatus.
  RaftIndex last_commit;
  uint64_t restoration_sequence = 0;
  uint64_t highest_generation = 0;
  DiskTable disks;  ///< The latest records in all its logs.
  bool damaged = false;

  uint64_t get_size_bytes() const;
  /// Returns the keys with which to seed a generation of the cluster `cluster_name`.
  KeyValueMap create_seed_keys(const std::string& cluster_name, const DiskTable& disks = {}) const;
};

/// The data directory of one supervisor. Each start of etcd gets a new member directory in it,
/// named "member-<generation>-<random>".
class MemberStore {
 public:
  /// Locks `directory`. Throws InputError if another process keeps it locked.
  explicit MemberStore(std::filesystem::path directory);

  /// etcd inherits this descriptor, so that the lock also covers a dying etcd.
  int get_lock_descriptor() const { return lock_.get(); }

  /// Call while etcd is stopped. Removes the directories of failed starts, except the best one.
  StoredLog read_log() const;
  /// Returns a new, empty member directory whose name is durable.
  std::filesystem::path create_member_directory(uint64_t generation) const;
  /// Returns what store_disk_table has stored, or `std::nullopt` if that is damaged.
  std::optional<DiskTable> read_disk_table() const;
  /// Stores `disks` durably. Returns false if the disk has no space for it.
  [[nodiscard]] bool store_disk_table(const DiskTable& disks) const;
  /// Records that `current` has caught up with a log that ends at `head`. Removes the other member
  /// directories, but keeps each whose log may have a commit that this one lacks.
  void retire_old_directories(const std::filesystem::path& current, const LogHead& head) const;
  /// Sets the member directories aside, and stores `keys` as a log of the lowest generation. A cold
  /// start then uses it only if no member has another log.
  void replace_log(KeyValueMap keys) const;

 private:
  /// Returns the generation of each member directory.
  std::map<std::filesystem::path, uint64_t> list_member_directories() const;
  /// Renames `directory`, so that no cold start uses it.
  void set_aside(const std::filesystem::path& directory) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace talvik
