#include "etcd/supervisor/member_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include "base/log.h"

#include <charconv>
#include <fstream>
#include <thread>

#include "base/paths.h"
#include "etcd/supervisor/restored_keys.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryPrefix = "member-";
/// Exists in a member directory that has held the whole log.
constexpr const char* kCaughtUpMarker = "caught-up";
constexpr const char* kDiskTableFile = "disks";
/// Ledger version 5 has such keys.
constexpr std::string_view kObsoleteKeyPrefix = "mounts/";
constexpr Duration kLockTimeout = 5s;
constexpr const char* kRestoredKeysFile = "restored-keys";

MemberContents read_restored_keys(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  return parse_restored_keys(view_text(std::string(std::istreambuf_iterator<char>(file), {})));
}

FileDescriptor open_or_create(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  check_system_call(static_cast<bool>(file), "open " + path.string());
  return file;
}

/// Returns `std::nullopt` if `directory` is unreadable or damaged, or has not received the head.
std::optional<MemberContents> read_seeded_contents(const fs::path& directory) {
  try {
    const fs::path restored = directory / kRestoredKeysFile;
    MemberContents contents =
        fs::exists(restored) ? read_restored_keys(restored) : read_member_contents(directory);
    if (!contents.keys.contains(kHeadKey)) return std::nullopt;
    upgrade_log(contents.keys);
    // A tombstone has no checksum, so a damaged one revives an entry that was trimmed.
    const uint64_t first_sequence = get_head(contents.keys).first_sequence;
    std::erase_if(contents.keys, [&](const auto& pair) {
      return is_damaged_label(pair.first, pair.second) ||
             pair.first.starts_with(kObsoleteKeyPrefix) ||
             parse_entry_key(pair.first).value_or(first_sequence) < first_sequence;
    });
    verify_log(contents.keys);
    return contents;
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read {}: {}", directory.string(), error.what());
  }
  return std::nullopt;
}

/// The value of kSeedKey.
struct SeedPosition {
  uint64_t generation = 0;
  uint64_t term = 0;
  uint64_t write_count = 0;
  TALVIK_FIELDS(generation, term, write_count)
};

template <class Value>
std::optional<Value> find_value(const KeyValueMap& keys, const char* key) {
  const auto value = keys.find(key);
  if (value == keys.end()) return std::nullopt;
  return decode<Value>(strip_checksum(key, value->second).value_or(ByteView{}));
}

LogPosition get_position(uint64_t generation, const MemberContents& contents) {
  const LogHead head = get_head(contents.keys);
  if (head.write_count == 0 && head.position.sequence == 0) return {};
  LogPosition position{generation, contents.term, head.write_count};
  const auto seed = find_value<SeedPosition>(contents.keys, kSeedKey);
  if (seed && seed->write_count == head.write_count)
    position = {seed->generation, seed->term, seed->write_count};
  // Until a manager has written to a restored log, any other log is preferred.
  if (position.generation != kRestoredGeneration)
    position.restoration_sequence =
        find_value<uint64_t>(contents.keys, kRestorationKey).value_or(0);
  return position;
}

/// True if the log that ends at `current` has all that `old`, of another generation, may have
/// acknowledged.
bool is_superseded(const LogHead& old, const LogHead& current) {
  return (old.ledger_id == 0 || old.ledger_id == current.ledger_id) &&
         (old.position.sequence < current.position.sequence || old.position == current.position);
}

}  // namespace

uint64_t StoredLog::get_size_bytes() const {
  uint64_t size = 0;
  for (const auto& [key, value] : keys) size += key.size() + value.size();
  return size;
}

KeyValueMap StoredLog::create_seed_keys(const std::string& cluster_name,
                                        const DiskTable& disks) const {
  KeyValueMap seed_keys = keys;
  seed_keys[kDisksKey] = add_checksum(kDisksKey, encode(disks));
  seed_keys[kClusterKey] = add_checksum(kClusterKey, view_text(cluster_name));
  seed_keys[kSeedKey] = add_checksum(
      kSeedKey, encode(SeedPosition{position.generation, position.term, position.write_count}));
  if (keys.contains(kHeadKey)) {
    LogHead head = get_head(keys);
    head.cold_start_id = draw_system_random();
    seed_keys[kHeadKey] = add_checksum(kHeadKey, encode(head));
  }
  return seed_keys;
}

MemberStore::MemberStore(fs::path directory) : directory_(std::move(directory)) {
  try {
    lock_ = open_or_create(directory_ / "lock");
  } catch (const std::system_error& error) {
    throw InputError(fmt::format("cannot use etcd's data directory: {}", error.what()));
  }
  const Time deadline = get_monotonic_time() + kLockTimeout;
  while (flock(lock_.get(), LOCK_EX | LOCK_NB) != 0) {
    if (get_monotonic_time() > deadline) {
      throw InputError(fmt::format("another process has locked {}", directory_.string()));
    }
    std::this_thread::sleep_for(5ms);
  }
}

StoredLog MemberStore::read_log() const {
  StoredLog log;
  fs::path best_directory;
  std::vector<fs::path> failed_starts;
  for (const auto& [directory, generation] : list_member_directories()) {
    log.highest_generation = std::max(log.highest_generation, generation);
    const bool caught_up = fs::exists(directory / kCaughtUpMarker);
    if (!caught_up) failed_starts.push_back(directory);
    std::optional<MemberContents> contents = read_seeded_contents(directory);
    if (!contents) {
      if (caught_up) spdlog::error("the log in {} is damaged", directory.string());
      log.damaged |= caught_up;
      continue;
    }
    log.last_entry = std::max(log.last_entry, {generation, contents->index});
    log.last_commit = std::max(log.last_commit, {generation, contents->commit_index});
    merge_disk_tables(log.disks,
                      find_value<DiskTable>(contents->keys, kDisksKey).value_or(DiskTable{}));
    if (const LogPosition position = get_position(generation, *contents); position > log.position) {
      log.position = position;
      log.keys = std::move(contents->keys);
      best_directory = directory;
    }
  }
  log.restoration_sequence = find_value<uint64_t>(log.keys, kRestorationKey).value_or(0);
  for (const fs::path& directory : failed_starts) {
    if (directory != best_directory) fs::remove_all(directory);
  }
  return log;
}

fs::path MemberStore::create_member_directory(uint64_t generation) const {
  fs::path path =
      directory_ / fmt::format("{}{}-{:016x}", kDirectoryPrefix, generation, draw_system_random());
  // etcd does not sync the directories above "member".
  for (const fs::path& created : {path, path / "member"}) {
    fs::create_directory(created);
    fs::permissions(created, fs::perms::owner_all);
    sync_path(created.parent_path());
  }
  return path;
}

std::optional<DiskTable> MemberStore::read_disk_table() const {
  try {
    const std::optional<std::string> text = read_file_if_exists(directory_ / kDiskTableFile);
    if (!text) return DiskTable{};
    return decode<DiskTable>(strip_checksum(kDiskTableFile, *text).value_or(ByteView{}));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot read the disk table: {}", error.what());
  }
  return std::nullopt;
}

bool MemberStore::store_disk_table(const DiskTable& disks) const {
  try {
    replace_file(directory_ / kDiskTableFile, add_checksum(kDiskTableFile, encode(disks)));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device) throw;
    spdlog::warn("cannot store the disk table: {}", error.what());
    return false;
  }
  return true;
}

void MemberStore::retire_old_directories(const fs::path& current, const LogHead& head) const {
  open_or_create(current / kCaughtUpMarker);
  sync_path(current);
  sync_path(current / "member/snap");
  const std::map<fs::path, uint64_t> directories = list_member_directories();
  for (const auto& [directory, generation] : directories) {
    if (directory == current) continue;
    // Within a generation, Raft has kept every acknowledged write.
    if (generation != directories.at(current)) {
      const std::optional<MemberContents> old = read_seeded_contents(directory);
      if (old ? !is_superseded(get_head(old->keys), head)
              : fs::exists(directory / kCaughtUpMarker)) {
        spdlog::error(
            "keeping {}: it may hold commits that the log of ledger_id={:016x} lacks at "
            "sequence={}",
            directory.filename().string(), head.ledger_id, head.position.sequence);
        // Beside an empty log it keeps its name, so that the next cold start prefers it.
        if (head.position.sequence > 0) set_aside(directory);
        continue;
      }
    }
    fs::remove(directory / kCaughtUpMarker);  // A partly removed directory is not a damaged one.
    fs::remove_all(directory);
  }
}

// The old directories go last: after a failure, a damaged one must still prevent an empty log.
void MemberStore::replace_log(KeyValueMap keys) const {
  keys[kRestorationKey] = add_checksum(kRestorationKey, encode(get_head(keys).position.sequence));
  const std::map<fs::path, uint64_t> old_directories = list_member_directories();
  const fs::path path = create_member_directory(kRestoredGeneration) / kRestoredKeysFile;
  std::ofstream file(path, std::ios::binary);
  file << to_text(encode_restored_keys(keys)) << std::flush;
  check_system_call(file.good(), "write " + path.string());
  sync_path(path);
  sync_path(path.parent_path());
  for (const auto& [directory, generation] : old_directories) set_aside(directory);
}

void MemberStore::set_aside(const fs::path& directory) const {
  fs::path target = directory_ / ("replaced-" + directory.filename().string());
  while (fs::exists(target)) target += "-copy";  // An operator may have copied it back.
  fs::rename(directory, target);
  sync_path(directory_);
}

std::map<fs::path, uint64_t> MemberStore::list_member_directories() const {
  std::map<fs::path, uint64_t> directories;
  for (const auto& entry : fs::directory_iterator(directory_)) {
    const std::string name = entry.path().filename();
    if (!name.starts_with(kDirectoryPrefix)) continue;
    uint64_t generation = 0;
    std::from_chars(name.data() + kDirectoryPrefix.size(), name.data() + name.size(), generation);
    if (generation != 0) directories[entry.path()] = generation;
  }
  return directories;
}

}  // namespace talvik
