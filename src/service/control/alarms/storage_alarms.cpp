#include <fmt/format.h>

#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

constexpr double kMinFreeFraction = 0.1;
constexpr size_t kMaxListedRuns = 4;

void check_presence(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  const Severity severity =
      alarms.status.has_storage_pair ? Severity::kWarning : alarms.get_outage_severity();
  alarms.add_group(severity, "storage_unreachable", Role::kStorage,
                   find_nodes(nodes, "unreachable"),
                   "not reporting: its events have at most one reachable copy",
                   "Restart it. After storage.timeout, its events are copied to other nodes.");
  alarms.add_group(severity, "storage_down", Role::kStorage, find_nodes(nodes, "down"), "down",
                   "Restart or replace it; an empty disk is fine.");
  alarms.add_group(Severity::kCritical, "disk_unwritable", Role::kStorage,
                   find_nodes(nodes, "unwritable"), "cannot write: its disk is full or failing",
                   "Free space with `talvik transfer --prune`, or replace the disk.");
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
      if (loss.event_count >= known.event_count) known = loss;
    }
  }
  if (losses_by_pair.empty()) return;
  std::map<RunNumber, LostEvents> losses_by_run;
  for (const auto& [key, loss] : losses_by_pair) losses_by_run[loss.run].add_events(loss);
  std::vector<std::string> texts;
  for (const auto& [run, loss] : losses_by_run) {
    if (texts.size() == kMaxListedRuns) {
      texts.push_back(fmt::format("events of {} more runs", losses_by_run.size() - texts.size()));
      break;
    }
    texts.push_back(fmt::format("{} stored events of run {}, from event {} to {}", loss.event_count,
                                run, loss.first_event, loss.last_event));
  }
  const auto holder = static_cast<uint16_t>(std::get<1>(losses_by_pair.begin()->first));
  alarms.findings.push_back(
      {Severity::kCritical, "data_loss", NodeId{Role::kStorage, holder},
       fmt::format("No running storage node has a copy of {}", fmt::join(texts, "; ")),
       "Restore the files from a disk or a copy, or accept the loss with `talvik transfer --prune "
       "--allow-lost-events`."});
}

void check_availability(AlarmList& alarms) {
  const uint64_t batch_count = count_unavailable_batches(alarms.status);
  if (batch_count == 0) return;
  alarms.findings.push_back(
      {Severity::kCritical, "copies_unavailable", std::nullopt,
       fmt::format("{} batches of events are only on storage nodes that are down or retired",
                   batch_count),
       "Keep their disks, and start those nodes. `talvik up` or `talvik reload` starts a retired "
       "one until it has handed over its copies."});
}

void check_ledger_loss(AlarmList& alarms) {
  uint64_t file_count = 0;
  const IndexList indices = find_nodes_if(alarms.status.storage_nodes, [&](const auto& storage) {
    if (!is_reporting(storage)) return false;
    file_count = std::max<uint64_t>(file_count, storage.status.lost_ledger_file_count);
    return storage.status.lost_ledger_file_count > 0;
  });
  alarms.add_group(Severity::kCritical, "ledger_loss", Role::kStorage, indices,
                   fmt::format("lacking {} ledger files that are intact on no node", file_count),
                   "`talvik audit` names their runs. Restore the files from a disk or a copy.");
}

void check_copies(AlarmList& alarms) {
  const std::vector<StorageReport>& nodes = alarms.status.storage_nodes;
  uint64_t batch_count = 0;
  const IndexList indices = find_nodes_if(nodes, [&](const StorageReport& storage) {
    if (!is_reporting(storage)) return false;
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
  // Until a restarted node has checked the whole ledger, its counts are too low.
  const IndexList unchecked = find_nodes_if(nodes, [](const StorageReport& storage) {
    return is_reporting(storage) && storage.status.published_sequence == 0 &&
           storage.status.missing_batch_count == 0;
  });
  alarms.add_group(Severity::kWarning, "copies_unchecked", Role::kStorage, unchecked,
                   "comparing its files with the ledger: events may have only one copy",
                   "Stop no storage node until this clears.");
}

void check_disk_space(AlarmList& alarms) {
  IndexList indices;
  uint64_t least_free_bytes = UINT64_MAX;
  for (const uint16_t index : find_nodes(alarms.status.storage_nodes, "ok")) {
    const StorageStatus& storage = alarms.status.storage_nodes[index].status;
    const auto free_bytes = static_cast<double>(storage.free_bytes);
    if (free_bytes < kMinFreeFraction * (free_bytes + static_cast<double>(storage.stored_bytes)) ||
        is_full_soon(storage.free_bytes, alarms.activity.get_fill_rate({Role::kStorage, index}))) {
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

void check_storage_nodes(AlarmList& alarms) {
  check_data_loss(alarms);
  check_availability(alarms);
  check_ledger_loss(alarms);
  check_presence(alarms);
  check_copies(alarms);
  check_disk_space(alarms);
}

}  // namespace talvik
