#include "node/disk_identity.h"

#include <unistd.h>

#include <charconv>
#include <thread>

#include "base/expected_mount.h"
#include "base/log.h"
#include "base/paths.h"
#include "base/posix_file_system.h"
#include "ledger/records.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryInterval = 200ms;

/// Begins the second line of a label. Builds before ledger version 5 compare the whole file with
/// its first line. So they refuse the directory, instead of cutting off what they cannot read.
constexpr std::string_view kVersionPrefix = "\nledger version ";

/// Returns the ledger version in the label at `path`, which is 0 if it names none, or
/// `std::nullopt` if there is no label.
std::optional<uint32_t> check_label(const fs::path& path, const std::string& expected_label) {
  const std::optional<std::string> text = read_file_if_exists(path);
  if (!text) return std::nullopt;
  std::string label = text->substr(
      0, text->find('\n', text->starts_with(expected_label) ? expected_label.size() : 0));
  label.erase(label.find_last_not_of(" \r") + 1);
  if (label != expected_label) {
    throw InputError(fmt::format(
        "{} cannot start on {}: that is the disk of {:.300} (see its file {}); mount the "
        "right disk or an empty one",
        expected_label, path.parent_path().string(), label, path.filename().string()));
  }
  uint32_t version = 0;
  if (const size_t offset = text->find(kVersionPrefix, label.size()); offset != std::string::npos)
    std::from_chars(text->data() + offset + kVersionPrefix.size(), text->data() + text->size(),
                    version);
  if (version <= kLedgerVersion) return version;
  throw InputError(fmt::format(
      "{} cannot start on {}: a build with ledger version {} has used it, and this build has "
      "version {}; install the newer build again",
      expected_label, path.parent_path().string(), version, kLedgerVersion));
}

void update_label(const fs::path& path, const std::string& label) {
  const std::optional<uint32_t> version = check_label(path, label);
  if (version == kLedgerVersion) return;
  const std::string version_line = fmt::format("{}{}\n", kVersionPrefix, kLedgerVersion);
  if (!version) return replace_file(path, label + version_line);
  // A write in place needs no new block, so it also succeeds on a full disk.
  const auto disk = create_file_system(fs::absolute(path).parent_path());
  const auto file = disk->open_file(path.filename(), OpenMode::kExisting);
  file->write(label.size(), view_text(version_line));
  file->sync();
}

FileLock lock_directory(const fs::path& directory, NodeId node) {
  const fs::path path = directory / kNodeLockName;
  FileLock lock(path);
  if (lock.set_mode(FileLock::Mode::kExclusive)) return lock;
  throw InputError(fmt::format(
      "process {0} cannot start as {1}: process {2} already runs as {1} on {3}", getpid(),
      format_node_id(node), find_lock_holder(path).value_or(0), directory.string()));
}

std::string format_label(const std::string& cluster_name, NodeId node) {
  return fmt::format("{} of cluster {}", format_node_id(node), cluster_name);
}

}  // namespace

void check_directory_owner(const fs::path& directory, const std::string& cluster_name,
                           NodeId node) {
  try {
    check_label(directory / "identity", format_label(cluster_name, node));
  } catch (const std::system_error& error) {
    spdlog::warn("cannot read the label of {}: {}", directory.string(), error.what());
  }
}

std::optional<FileLock> claim_data_directory(const fs::path& directory,
                                             const std::string& cluster_name, NodeId node) {
  const std::string label = format_label(cluster_name, node);
  const fs::path label_path = directory / "identity";
  try {
    record_expected_mount(directory);
  } catch (const std::system_error& error) {
    spdlog::warn("cannot record that {} is a mount: {}", directory.string(), error.what());
  }
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    std::optional<FileLock> lock;
    try {
      check_label(label_path, label);  // Leaves another node's disk unchanged.
      create_durable_directories(directory);
      lock = lock_directory(directory, node);
      update_label(label_path, label);
      return lock;
    } catch (const std::system_error& error) {
      const int code = error.code().value();
      // Such a node can still hand over its copies.
      const bool is_read_only_storage =
          code == EROFS && node.role == Role::kStorage && fs::exists(label_path);
      if (code != ENOSPC && code != EDQUOT && code != EIO && !is_read_only_storage) {
        throw InputError(fmt::format("cannot use the data directory of {}: {}",
                                     format_node_id(node), error.what()));
      }
      if (is_first_attempt) spdlog::warn("cannot label {}: {}", directory.string(), error.what());
      if (code != EIO) return lock;
    }
    std::this_thread::sleep_for(kRetryInterval);
  }
}

}  // namespace talvik
