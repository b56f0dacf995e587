#include "etcd/supervisor/member_store.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>
#include "base/log.h"

#include <charconv>
#include <fstream>
#include <set>
#include <thread>

#include "base/paths.h"
#include "etcd/supervisor/restored_keys.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryPrefix = "member-";
/// Exists in a member directory that has held the whole log.
constexpr const char* kCaughtUpMarker = "caught-up";
constexpr const char* kUnseededMarker = "unseeded";
constexpr const char* kPlanFile = "plan";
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
             parse_entry_key(pair.first).value_or(first_sequence) < first_sequence;
    });
    verify_log(contents.keys);
    return contents;
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read {}: {}", directory.string(), error.what());
  }
  return std::nullopt;
}

LogPosition get_position(uint64_t generation, const MemberContents& contents) {
  const LogHead head = get_head(contents.keys);
  if (head.write_count == 0 && head.position.sequence == 0) return {};
  if (const auto value = contents.keys.find(kSeedKey); value != contents.keys.end()) {
    const auto seed =
        decode<LogPosition>(strip_checksum(kSeedKey, value->second).value_or(ByteView{}));
    if (seed && seed->write_count == head.write_count) return *seed;
  }
  return {generation, contents.term, head.write_count};
}

void fill_mounts(const KeyValueMap& keys, GenerationRecord& record) {
  for (size_t member = 0; member < kSearchedMemberCount; ++member) {
    const std::optional<VoterMounts> mounts = get_member_mounts(keys, member);
    if (!mounts) continue;
    record.mounts.resize(member + 1);
    record.mounts[member] = mounts->mount_points;
    record.mounts_revision = std::max(record.mounts_revision, mounts->join_revision);
  }
}

/// Returns `std::nullopt` if `directory` has no intact plan.
std::optional<GenerationPlan> read_plan(const fs::path& directory) {
  try {
    const std::string text = read_file_if_exists(directory / kPlanFile).value_or("");
    return decode<GenerationPlan>(strip_checksum(kPlanFile, text).value_or(ByteView{}));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot read the plan in {}: {}", directory.string(), error.what());
  }
  return std::nullopt;
}

/// Removes etcd's files from `directories`, and each directory whose plan adds no information.
void clean_failed_starts(const std::multimap<uint64_t, fs::path, std::greater<>>& directories) {
  std::set<std::pair<LogPosition, MemberMounts>> kept_plans;
  for (const auto& [generation, directory] : directories) {
    const std::optional<GenerationPlan> plan = read_plan(directory);
    const bool is_kept = plan && kept_plans.emplace(plan->seed_position, plan->mounts).second;
    fs::remove_all(is_kept ? directory / "member" : directory);
  }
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
                                        const MemberMounts& mounts) const {
  KeyValueMap seed_keys = keys;
  for (size_t member = 0; member < mounts.size(); ++member) {
    if (const auto& mount_points = mounts[member])
      apply_transaction(build_mounts_transaction(member, {*mount_points}), seed_keys);
  }
  seed_keys[kClusterKey] = add_checksum(kClusterKey, view_text(cluster_name));
  seed_keys[kSeedKey] = add_checksum(kSeedKey, encode(position));
  if (keys.contains(kHeadKey)) {
    LogHead head = get_head(keys);
    head.cold_start_id = draw_system_random();
    seed_keys[kHeadKey] = add_checksum(kHeadKey, encode(head));
  }
  return seed_keys;
}

MemberStore::MemberStore(fs::path directory) : directory_(std::move(directory)) {
  try {
    create_durable_directories(directory_);
    sync_path(directory_ / "..");  // Its creator may have been killed before that sync.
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
  std::multimap<uint64_t, fs::path, std::greater<>> failed_starts;
  for (const auto& [directory, generation] : list_member_directories()) {
    const bool caught_up = fs::exists(directory / kCaughtUpMarker);
    if (!caught_up) failed_starts.emplace(generation, directory);
    GenerationRecord& record = log.records.emplace_back(GenerationRecord{
        .generation = generation, .is_unseeded = fs::exists(directory / kUnseededMarker)});
    std::optional<MemberContents> contents = read_seeded_contents(directory);
    if (!contents) {
      if (caught_up) spdlog::error("the log in {} is damaged", directory.string());
      log.damaged |= caught_up;
      if (const std::optional<GenerationPlan> plan = read_plan(directory)) {
        record.position = plan->seed_position;
        record.mounts = plan->mounts;
      }
      continue;
    }
    const LogPosition position = get_position(generation, *contents);
    record.position = position;
    fill_mounts(contents->keys, record);
    if (position > log.position) {
      log.position = position;
      log.keys = std::move(contents->keys);
      best_directory = directory;
    }
  }
  std::erase_if(failed_starts, [&](const auto& start) { return start.second == best_directory; });
  clean_failed_starts(failed_starts);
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

bool MemberStore::store_plan(const fs::path& directory, const GenerationPlan& plan,
                             bool is_unseeded) {
  if (is_unseeded) open_or_create(directory / kUnseededMarker);
  try {
    replace_file(directory / kPlanFile, add_checksum(kPlanFile, encode(plan)));
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::no_space_on_device) throw;
    spdlog::warn("cannot store the plan in {}: {}", directory.string(), error.what());
    return false;
  }
  return true;
}

void MemberStore::record_seeding(const fs::path& directory) {
  if (fs::remove(directory / kUnseededMarker)) sync_path(directory);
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
void MemberStore::replace_log(const KeyValueMap& keys) const {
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
