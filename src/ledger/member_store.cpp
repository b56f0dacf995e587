#include "ledger/member_store.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <thread>

#include "common/paths.h"
#include "ledger/etcd_files.h"
#include "protocol/record_file.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryPrefix = "member-";
/// Exists in a member directory that has held the whole log.
constexpr const char* kCaughtUpMarker = "caught-up";
constexpr Duration kLockTimeout = 5s;
/// Stands for etcd's files in a member directory that `replace_log` made. It is one record.
constexpr const char* kRestoredKeysFile = "restored-keys";
constexpr RecordFormat kRestoredKeysFormat{0x4b564c54, 1};  // "TLVK"

struct StoredKey {
  std::string key;
  std::string value;
  TALVIK_FIELDS(key, value)
};

MemberContents read_restored_keys(const fs::path& path) {
  std::ifstream file(path, std::ios::binary);
  const std::string text(std::istreambuf_iterator<char>(file), {});
  ByteView input = view_text(text);
  const std::optional<ByteView> body = read_record(input, kRestoredKeysFormat);
  const auto pairs = body ? decode<std::vector<StoredKey>>(*body) : std::nullopt;
  if (!pairs) throw std::runtime_error(path.string() + " is damaged");
  MemberContents contents{.term = 1, .index = 1};
  for (const StoredKey& pair : *pairs) contents.keys[pair.key] = pair.value;
  return contents;
}

FileDescriptor open_or_create(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
  check_system_call(static_cast<bool>(file), "open " + path.string());
  return file;
}

/// Returns `std::nullopt` if `directory` is unreadable or has not received the head.
std::optional<MemberContents> read_seeded_contents(const fs::path& directory) {
  try {
    const fs::path restored = directory / kRestoredKeysFile;
    MemberContents contents =
        fs::exists(restored) ? read_restored_keys(restored) : read_member_contents(directory);
    if (contents.keys.contains(kHeadKey)) return contents;
  } catch (const std::runtime_error& error) {
    spdlog::warn("cannot read {}: {}", directory.string(), error.what());
  }
  return std::nullopt;
}

}  // namespace

MemberStore::MemberStore(fs::path directory) : directory_(std::move(directory)) {
  try {
    fs::create_directories(directory_);
    sync_path(directory_ / "..");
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
    } else if (const LogPosition position{generation, contents->term, contents->index};
               position > log.position) {
      log.position = position;
      log.keys = std::move(contents->keys);
      best_directory = directory;
    }
  }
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

void MemberStore::retire_old_directories(const fs::path& current) const {
  open_or_create(current / kCaughtUpMarker);
  sync_path(current);
  sync_path(current / "member/snap");
  for (const auto& [directory, generation] : list_member_directories()) {
    if (directory == current) continue;
    fs::remove(directory / kCaughtUpMarker);  // A partly removed directory is not a damaged one.
    fs::remove_all(directory);
  }
}

void MemberStore::replace_log(const KeyValueMap& keys) const {
  for (const auto& [directory, generation] : list_member_directories()) {
    fs::rename(directory, directory_ / ("replaced-" + directory.filename().string()));
  }
  std::vector<StoredKey> pairs;
  for (const auto& [key, value] : keys) pairs.push_back({key, value});
  Bytes record;
  append_record(record, kRestoredKeysFormat, encode(pairs));
  const fs::path path = create_member_directory(1) / kRestoredKeysFile;
  std::ofstream file(path, std::ios::binary);
  file << to_text(record) << std::flush;
  check_system_call(file.good(), "write " + path.string());
  sync_path(path);
  sync_path(path.parent_path());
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
