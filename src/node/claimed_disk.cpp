#include "node/claimed_disk.h"

#include <fcntl.h>
#include <unistd.h>

#include <thread>

#include "base/log.h"
#include "base/path_alias.h"
#include "offline/reader/ledger.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr Duration kRetryInterval = 200ms;

/// Calls `operation`, unless the disk is full, or is a read-only one whose node can still hand over
/// its copies.
void write_if_possible(NodeId node, const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::system_error& error) {
    const int code = error.code().value();
    if (code != ENOSPC && code != EDQUOT && (code != EROFS || node.role != Role::kStorage)) throw;
    spdlog::warn("cannot write to the data directory: {}", error.what());
  }
}

}  // namespace

ClaimedDisk::ClaimedDisk(const Config& config, NodeId node)
    : node_(node), path_(config.nodes.at(node).data_directory) {
  for (bool is_first_attempt = true;; is_first_attempt = false) {
    try {
      claim_directory(format_disk_owner(config, node));
      return;
    } catch (const std::system_error& error) {
      const std::string message = fmt::format("cannot use the data directory of {}, {}: {}",
                                              format_node_id(node), path_.string(), error.what());
      if (error.code() != std::errc::io_error) throw InputError(message);
      if (is_first_attempt) spdlog::warn("{}", message);
    }
    lock_.reset();
    std::this_thread::sleep_for(kRetryInterval);
  }
}

void ClaimedDisk::claim_directory(const std::string& owner) {
  const int inheritance = node_.role == Role::kEtcd ? 0 : O_CLOEXEC;
  directory_ = FileDescriptor(open(path_.c_str(), O_PATH | O_DIRECTORY | inheritance));
  if (!directory_ && errno == ENOENT) return;
  check_system_call(static_cast<bool>(directory_), "open");
  const fs::path directory = get_open_path();
  set_path_alias(directory, path_);
  const DiskLabel stored = read_disk_label(directory).value_or(DiskLabel{owner});
  if (stored.owner != owner) {
    throw InputError(
        fmt::format("{} cannot start on {}: that is the disk of {:.300} (see its file {}); mount "
                    "the right disk",
                    owner, path_.string(), stored.owner, kDiskLabelName));
  }
  if (!is_formatted(directory)) {
    directory_ = FileDescriptor();
    return;
  }
  write_if_possible(node_, [&] {
    if (lock_.emplace(directory / kNodeLockName).set_mode(FileLock::Mode::kExclusive)) return;
    throw InputError(
        fmt::format("process {0} cannot start as {1}: process {2} already runs as {1} on {3}",
                    getpid(), format_node_id(node_),
                    find_lock_holder(directory / kNodeLockName).value_or(0), path_.string()));
  });
  label_ = read_disk_label(directory).value_or(stored);  // It may have just been formatted.
  stored_disk_id_ = label_.disk_id;
  if (label_.disk_id == 0)
    label_ = {.owner = owner, .disk_id = draw_system_random() | 1, .is_adopted = true};
  write_if_possible(node_, [&] {
    if (label_.ledger_version < kLedgerVersion) write_disk_label(directory, label_);
    stored_disk_id_ = label_.disk_id;
  });
  spdlog::info("{} has disk_id={:016x}", path_.string(), label_.disk_id);
}

void ClaimedDisk::raise_version(uint16_t version) try {
  if (version <= std::max<uint32_t>(label_.ledger_version, kLedgerVersion)) return;
  label_.ledger_version = version;
  write_disk_label(get_open_path(), label_);
} catch (const std::system_error& error) {
  // The managers refuse an older build in any case.
  spdlog::warn("cannot write cluster version {} to {}: {}", version, kDiskLabelName, error.what());
}

fs::path ClaimedDisk::get_open_path() const {
  return fmt::format("/proc/self/fd/{}", directory_.get());
}

Config ClaimedDisk::redirect_config(Config config) const {
  config.nodes.at(node_).data_directory = get_open_path();
  return config;
}

DiskReport ClaimedDisk::create_report(std::string format_command) const {
  DiskReport report{label_.disk_id, std::move(format_command), /*ledger_id=*/0, label_.is_adopted};
  if (label_.disk_id == 0) return report;
  try {
    const NodeFilesPointer files = open_node_directory(get_open_path(), node_.role);
    if (node_.role == Role::kTrigger) {
      report.ledger_id = read_ledger_id(get_open_path());
      for (const RunNumber run : files->list_runs()) report.last_run = run;
    } else {
      const LedgerSummary summary = Ledger(std::vector{files}).get_summary();
      report.ledger_id = summary.ledger_id;
      report.archived_incarnation = summary.get_storage_node(node_.index).incarnation;
    }
  } catch (const std::runtime_error&) {
    // The role repairs its files, and its Witness reveals another ledger.
  }
  return report;
}

bool ClaimedDisk::has_other_disk() const try {
  return label_.disk_id == 0
             ? is_formatted(path_)
             : read_disk_label(path_).value_or(DiskLabel{}).disk_id != stored_disk_id_;
} catch (const std::system_error&) {
  return false;
}

}  // namespace talvik
