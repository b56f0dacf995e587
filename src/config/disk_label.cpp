#include "config/disk_label.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <regex>

#include "base/paths.h"
#include "base/posix_file_system.h"
#include "base/random.h"
#include "base/system.h"
#include "config/syntax/ipv4.h"
#include "ledger/records.h"

namespace talvik {

namespace fs = std::filesystem;

namespace {

/// From this `ledger version` on, the disk id also depends on the label's own creation time.
constexpr uint32_t kLabelTimeVersion = 7;

/// No copying program can set a creation time. Returns 0 if the file system keeps none.
uint64_t hash_creation_time(const fs::path& path) {
  struct statx status {};
  check_system_call(statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &status) == 0,
                    "statx " + path.string());
  if ((status.stx_mask & STATX_BTIME) == 0) return 0;
  return combine_seeds(status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
}

/// Returns the bits in which the disk id of `directory` differs from the number in its label. Two
/// directories can have one creation time, but the copy of a label is always created after it.
uint64_t compute_copy_mask(const fs::path& directory, uint32_t ledger_version) {
  const uint64_t hash = hash_creation_time(directory);
  if (ledger_version < kLabelTimeVersion) return hash << 32;
  return combine_seeds(hash, hash_creation_time(directory / kDiskLabelName)) << 32;
}

}  // namespace

void check_directory_user(const fs::path& directory) {
  fs::path existing = fs::absolute(directory);
  struct stat status {};
  while (stat(existing.c_str(), &status) != 0 && existing.has_relative_path())
    existing = existing.parent_path();
  if (geteuid() != 0 || status.st_uid == 0) return;
  throw InputError(fmt::format(
      "{0} belongs to uid={1}, who could not use files that root creates; use `sudo -u '#{1}'`",
      existing.string(), status.st_uid));
}

std::string format_disk_owner(const Config& config, NodeId node) {
  return fmt::format("{} of cluster {}", format_node_id(node), config.cluster.name);
}

std::optional<DiskLabel> read_disk_label(const fs::path& directory) {
  const fs::path path = directory / kDiskLabelName;
  const std::optional<std::string> text = read_file_if_exists(path);
  if (!text) return std::nullopt;
  const size_t owner_size = std::min(text->rfind("\nledger version "), text->size());
  DiskLabel label{text->substr(0, owner_size)};
  label.owner.erase(label.owner.find_last_not_of(" \r\n") + 1);
  const std::regex pattern(R"(\nledger version (\d{1,9})(\ndisk ([0-9a-f]{16})( adopted)?\n)?)");
  const std::string fields = text->substr(owner_size);
  std::smatch match;
  if (!std::regex_search(fields, match, pattern)) return label;
  label.ledger_version = std::stoul(match[1]);
  if (match[3].matched)
    label.disk_id =
        std::stoull(match[3], nullptr, 16) ^ compute_copy_mask(directory, label.ledger_version);
  label.is_adopted = match[4].matched;
  if (label.ledger_version <= kNewestClusterVersion) return label;
  throw InputError(fmt::format(
      "a build with ledger version {} has used the disk of {:.300}, and this build has version {}; "
      "install the newer build again",
      label.ledger_version, label.owner, kNewestClusterVersion));
}

// Builds before ledger version 5 compare the whole file with its first line, and so refuse it.
void write_disk_label(const fs::path& directory, const DiskLabel& label) {
  const uint32_t version = std::max<uint32_t>(label.ledger_version, kLedgerVersion);
  std::string text = fmt::format("{}\nledger version {}\n", label.owner, version);
  if (!fs::exists(directory / kDiskLabelName)) replace_file(directory / kDiskLabelName, text);
  // A write in place needs no new block, so it also succeeds on a full disk.
  const auto file = create_file_system(directory)->open_file(kDiskLabelName, OpenMode::kExisting);
  text += fmt::format("disk {:016x}{}\n", label.disk_id ^ compute_copy_mask(directory, version),
                      label.is_adopted ? " adopted" : "");
  file->write(0, view_text(text));
  file->truncate(text.size());
  file->sync();
}

bool is_formatted(const fs::path& directory) {
  if (read_disk_label(directory).value_or(DiskLabel{}).disk_id != 0) return true;
  if (!fs::exists(directory)) return false;
  const std::regex pattern("ledger|ledger-id|(run|member)-.*");
  return std::ranges::any_of(fs::directory_iterator(directory), [&](const auto& entry) {
    return std::regex_match(entry.path().filename().string(), pattern) && !fs::is_empty(entry);
  });
}

bool format_disk(const Config& config, NodeId node, bool renews) try {
  const fs::path& directory = config.nodes.at(node).data_directory;
  const std::string owner = format_disk_owner(config, node);
  // A renewal may change the cluster's name, because the ledger's identity protects the files.
  const std::optional<DiskLabel> label = read_disk_label(directory);
  if (label && label->owner != owner &&
      !(renews && label->owner.starts_with(format_node_id(node) + " "))) {
    throw InputError(fmt::format("cannot format {} for {}: its file {} names {:.300}",
                                 directory.string(), owner, kDiskLabelName, label->owner));
  }
  if (!renews && is_formatted(directory)) return false;
  create_durable_directories(directory);
  write_disk_label(directory, {.owner = owner,
                               .ledger_version = label ? label->ledger_version : 0,
                               .disk_id = draw_system_random() | 1});
  return true;
} catch (const std::system_error& error) {
  throw InputError(
      fmt::format("cannot format the disk of {}: {}", format_node_id(node), error.what()));
}

void format_disks(const Config& config, const std::vector<NodeId>& nodes) {
  if (secure_getenv("TALVIK_NO_AUTO_FORMAT") != nullptr) return;
  for (const NodeId node : nodes) {
    if (has_disk(node)) format_disk(config, node);
  }
}

void format_new_local_cluster(const Config& config) {
  const fs::path directory = config.nodes.at(kTriggerId).data_directory.parent_path();
  std::vector<NodeId> nodes;
  for (const auto& [node, settings] : config.nodes) {
    if (!has_disk(node)) continue;
    if (!is_loopback_host(settings.endpoint.host) ||
        settings.data_directory.parent_path() != directory)
      return;
    nodes.push_back(node);
  }
  std::error_code error;  // The node reports a directory that it cannot use.
  fs::create_directories(directory, error);
  const FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX) != 0) return;
  const std::regex pattern(fmt::format("(trigger|storage|etcd)-[0-9]+|{}", kLauncherLockName));
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (std::regex_match(entry.path().filename().string(), pattern)) return;
  }
  sync_path(directory / "..");
  format_disks(config, nodes);
}

}  // namespace talvik
