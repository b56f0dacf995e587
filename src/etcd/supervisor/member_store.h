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
  std::vector<GenerationRecord> records;
  bool damaged = false;

  uint64_t get_size_bytes() const;
  /// Returns the keys with which to seed a generation of the cluster `cluster_name`.
  KeyValueMap create_seed_keys(const std::string& cluster_name,
                               const MemberMounts& mounts = {}) const;
};

/// The data directory of one supervisor. Each start of etcd gets a new member directory in it,
/// named "member-<generation>-<random>".
class MemberStore {
 public:
  /// Creates and locks `directory`. Throws InputError if another process keeps it locked.
  explicit MemberStore(std::filesystem::path directory);

  /// etcd inherits this descriptor, so that the lock also covers a dying etcd.
  int get_lock_descriptor() const { return lock_.get(); }

  /// Call while etcd is stopped. Removes the logs of failed starts, except the best one. Their
  /// plans remain, but only the latest of those with the same seed position and mounts.
  StoredLog read_log() const;
  /// Returns a new, empty member directory whose name is durable.
  std::filesystem::path create_member_directory(uint64_t generation) const;
  /// Stores `plan` durably in the new member `directory`, and GenerationRecord::is_unseeded.
  /// Returns false if the disk has no space for it.
  [[nodiscard]] static bool store_plan(const std::filesystem::path& directory,
                                       const GenerationPlan& plan, bool is_unseeded);
  /// Clears GenerationRecord::is_unseeded durably. Call before the first key is copied.
  static void record_seeding(const std::filesystem::path& directory);
  /// Records that `current` has caught up with a log that ends at `head`. Removes the other member
  /// directories, but keeps each whose log may have a commit that this one lacks.
  void retire_old_directories(const std::filesystem::path& current, const LogHead& head) const;
  /// Sets the member directories aside, and stores `keys` as a log of the lowest generation. A cold
  /// start then uses it only if no member has another log.
  void replace_log(const KeyValueMap& keys) const;

 private:
  /// Returns the generation of each member directory.
  std::map<std::filesystem::path, uint64_t> list_member_directories() const;
  /// Renames `directory`, so that no cold start uses it.
  void set_aside(const std::filesystem::path& directory) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace talvik
