#include <fmt/format.h>

#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

constexpr Duration kMaxTriggerCopyDelay = 5s;

constexpr double kMinFreeFraction = 0.1;
constexpr size_t kMaxListedRuns = 4;

/// True if the nodes that are up have proved that they hold two copies of every saved event.
bool are_all_copies_verified(const ClusterStatus& status) {
  const auto is_verified = [&](const StorageReport& node) {
    return !node.up || (has_two_copies_of_all(node, status.storage_change_sequence) &&
                        node.status.lost_ledger_file_count == 0);
  };
  return std::ranges::any_of(status.storage_nodes, &StorageReport::up) &&
         std::ranges::all_of(status.storage_nodes, is_verified) &&
         count_unavailable_batches(status) == 0;
}

void check_presence(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  const Severity severity =
      alarms.status.has_storage_pair ? Severity::kWarning : alarms.get_outage_severity();
  IndexList unreachable = find_nodes(nodes, "unreachable");
  std::erase_if(unreachable, [&](uint16_t index) { return nodes[index].is_new; });
  alarms.add_group(severity, "storage_unreachable", Role::kStorage, unreachable,
                   "not reporting: its events have at most one reachable copy",
                   "Restart it. After storage.timeout, its events are copied to other nodes.");
  alarms.add_group(severity, "storage_down", Role::kStorage, find_nodes(nodes, "down"), "down",
                   are_all_copies_verified(alarms.status)
                       ? "Restart or replace it; an empty disk is fine after `talvik format`."
                       : "Restart it, and keep its disk, even if it needs another one: that disk "
                         "may hold the last copy of some events.");
  alarms.add_group(Severity::kWarning, "retirement_deferred", Role::kStorage,
                   find_nodes_if(nodes, std::mem_fn(&StorageReport::is_retirement_deferred)),
                   "not yet retired: another storage node is absent or under repair",
                   "Keep it running, and restore the other nodes. The retirement then begins.");
}

void check_disks(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  bool has_fault = false;
  const IndexList indices = find_nodes_if(nodes, [&](const StorageReport& node) {
    const bool is_faulty = is_reporting(node) && node.status.disk_health != DiskHealth::kWorking;
    has_fault |= is_faulty;
    return is_faulty || get_node_state(node) == "unwritable";
  });
  alarms.add_group(
      Severity::kCritical, "disk_unwritable", Role::kStorage, indices,
      has_fault ? "cannot write: its disk fails, hangs or is erased"
                : "cannot write: its disk is full or failing",
      has_fault ? "After storage.timeout, its events are copied to other nodes. Keep the node "
                  "running, and keep its disk until `storage_down` says that an empty one is fine."
                : "Free space with `talvik transfer --prune`, and read its log. Keep its disk.");
}

void check_data_loss(AlarmList& alarms) {
  // Both holders of a lost batch report it.
  std::map<std::tuple<RunNumber, size_t, size_t>, LostEvents> losses_by_pair;
  for (size_t index = 0; index < alarms.status.storage_nodes.size(); ++index) {
    const StorageReport& storage = alarms.status.storage_nodes[index];
    if (!is_reporting(storage)) continue;
    for (const LostEvents& loss : storage.status.lost_events) {
      const size_t other = loss.other_holder;
      LostEvents& known =
          losses_by_pair[{loss.run, std::min(index, other), std::max(index, other)}];
      if (std::tie(loss.event_count, loss.batch_count) >=
          std::tie(known.event_count, known.batch_count))
        known = loss;
    }
  }
  if (losses_by_pair.empty()) return;
  std::map<RunNumber, LostEvents> losses_by_run;
  for (const auto& [key, loss] : losses_by_pair) losses_by_run[loss.run].add_events(loss);
  std::vector<std::string> texts;
  for (size_t run_count = 0; const auto& [run, loss] : losses_by_run) {
    if (run_count++ == kMaxListedRuns) {
      texts.push_back(fmt::format("events of {} more runs", losses_by_run.size() - kMaxListedRuns));
      break;
    }
    if (loss.event_count > 0) {
      texts.push_back(fmt::format("{} stored events of run {}, from event {} to {}",
                                  loss.event_count, run, loss.first_event, loss.last_event));
    }
    if (loss.raw_batch_count > 0)
      texts.push_back(
          fmt::format("{} batches of raw fragments of run {}", loss.raw_batch_count, run));
  }
  const auto holder = static_cast<uint16_t>(std::get<1>(losses_by_pair.begin()->first));
  alarms.findings.push_back(
      {Severity::kCritical, "data_loss", NodeId{Role::kStorage, holder},
       fmt::format("No running storage node has a copy of {}", fmt::join(texts, "; ")),
       "Restore the files from a disk or a copy, or accept the loss with `talvik transfer --prune "
       "--allow-lost-events`."});
  for (const auto& [run, loss] : losses_by_run)
    alarms.findings.back().subjects.emplace_back(fmt::format("run {}", run));
}

/// True if runs were taken, and no running node can tell where their events are.
bool is_archive_absent(const AlarmList& alarms) {
  return alarms.status.run > 0 && alarms.has_listened() && !has_ledger_archive(alarms.status) &&
         find_nodes(alarms.status.storage_nodes, "unreachable").empty();
}

void check_availability(AlarmList& alarms) {
  const uint64_t batch_count = count_unavailable_batches(alarms.status);
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  const bool is_uncounted =
      (alarms.status.run > 0 && std::ranges::none_of(nodes, &StorageReport::up)) ||
      (is_archive_absent(alarms) && !std::ranges::all_of(nodes, is_reporting<StorageStatus>));
  if (batch_count == 0 && !is_uncounted) return;
  Finding alarm{
      Severity::kCritical, "copies_unavailable", std::nullopt,
      fmt::format("{} are only on storage nodes that are down or retired",
                  is_uncounted ? "The ledger and the saved events"
                               : fmt::format("{} batches of events", batch_count)),
      "Keep their disks, and start those nodes. `talvik up` or `talvik reload` starts a retired "
      "one until it has handed over its copies."};
  const IndexList indices = find_nodes_if(nodes, std::not_fn(&StorageReport::up));
  if (!indices.empty()) {
    alarm.node = {Role::kStorage, indices.front()};
    alarm.message += ", among " + format_all_nodes(Role::kStorage, indices);
    add_subjects(alarm, Role::kStorage, indices);
  }
  alarms.findings.push_back(std::move(alarm));
}

void check_ledger_loss(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  if (is_archive_absent(alarms) && std::ranges::all_of(nodes, is_reporting<StorageStatus>)) {
    return alarms.add_group(
        Severity::kCritical, "ledger_loss", Role::kStorage,
        find_nodes_if(nodes, is_reporting<StorageStatus>),
        "lacking the ledger so far, which no node has: no run can be read",
        "Mount or restore a storage node's disk, and restart that node. If all are lost, stop the "
        "cluster and format an empty data directory for every node.");
  }
  uint64_t file_count = 0;
  const IndexList indices = find_nodes_if(nodes, [&](const auto& storage) {
    if (!is_reporting(storage)) return false;
    file_count = std::max<uint64_t>(file_count, storage.status.lost_ledger_file_count);
    return storage.status.lost_ledger_file_count > 0;
  });
  alarms.add_group(
      Severity::kCritical, "ledger_loss", Role::kStorage, indices,
      fmt::format("lacking {} ledger files or run summaries that are intact on no node",
                  file_count),
      "`talvik audit` names their runs. Restore the files from a disk or a copy.");
}

void check_copies(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  uint64_t batch_count = 0;
  const IndexList indices = find_nodes_if(nodes, [&](const StorageReport& storage) {
    if (!is_reporting(storage) ||
        (!storage.up && storage.status.disk_health != DiskHealth::kWorking))
      return false;  // Its counts may be out of date, and the other holders count its batches.
    uint64_t count = storage.status.single_copy_batch_count + storage.status.missing_batch_count;
    for (const LostEvents& loss : storage.status.lost_events) {
      count -= std::min(count, loss.batch_count);
    }
    batch_count += count;
    return count > 0;
  });
  alarms.add_group(Severity::kCritical, "single_copy", Role::kStorage, indices,
                   fmt::format("reporting {} batches of events with only one copy", batch_count),
                   "Stop no storage node until the repair ends. It needs two writable nodes.");
  // Until a node has checked the whole ledger, its counts are too low.
  const IndexList unchecked = find_nodes_if(nodes, [&](const StorageReport& storage) {
    return storage.up && is_reporting(storage) &&
           storage.status.disk_health == DiskHealth::kWorking &&
           !has_checked_copies(storage, alarms.status.storage_change_sequence);
  });
  alarms.add_group(Severity::kWarning, "copies_unchecked", Role::kStorage, unchecked,
                   "comparing its files with the ledger: events may have only one copy",
                   "Stop no storage node until this clears. If it lasts, its log has the cause.");
  if (alarms.activity.trigger_copy_delay < kMaxTriggerCopyDelay) return;
  alarms.add_group(
      Severity::kWarning, "trigger_record_uncopied", Role::kStorage,
      find_nodes_if(nodes, lacks_trigger_record), "lacking a part of the trigger record",
      "Replace no working disk until this clears. If it lasts, its log has the cause.");
}

void check_disk_space(AlarmList& alarms) {
  IndexList indices;
  uint64_t least_free_bytes = UINT64_MAX;
  for (const uint16_t index : find_nodes(alarms.status.storage_nodes, "ok")) {
    const StorageReport& node = alarms.status.storage_nodes[index];
    const StorageStatus& storage = node.status;
    const uint64_t usable_bytes =
        storage.free_bytes - std::min(storage.free_bytes, node.reserved_bytes);
    const auto free_bytes = static_cast<double>(storage.free_bytes);
    if (free_bytes < kMinFreeFraction * static_cast<double>(storage.capacity_bytes) ||
        is_full_soon(usable_bytes, alarms.activity.get_fill_rate({Role::kStorage, index}))) {
      indices.push_back(index);
      least_free_bytes = std::min(least_free_bytes, storage.free_bytes);
    }
  }
  alarms.add_group(
      Severity::kWarning, "disk_filling", Role::kStorage, indices,
      fmt::format("filling up: {:.1f} GB free", static_cast<double>(least_free_bytes) / 1e9),
      "Free space with `talvik transfer --prune`.");
}

}  // namespace

void check_losses(AlarmList& alarms) {
  check_data_loss(alarms);
  check_availability(alarms);
  check_ledger_loss(alarms);
}

void check_storage_nodes(AlarmList& alarms) {
  check_presence(alarms);
  check_disks(alarms);
  check_copies(alarms);
  check_disk_space(alarms);
}

}  // namespace talvik
