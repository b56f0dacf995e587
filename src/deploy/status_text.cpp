#include "deploy/status_text.h"

#include <fmt/format.h>

#include <algorithm>
#include "wire/storage_messages.h"

namespace talvik {
namespace {

constexpr size_t kMaxListedNodes = 5;

template <class Report, class Predicate>
void append_nodes(std::vector<NodeId>& nodes, Role role, const std::vector<Report>& reports,
                  Predicate predicate) {
  for (size_t index = 0; index < reports.size(); ++index) {
    if (predicate(reports[index])) nodes.push_back({role, static_cast<uint16_t>(index)});
  }
}

void append_storage_reasons(std::vector<std::string>& reasons, const ClusterStatus& status) {
  for (size_t index = 0; index < status.storage_nodes.size(); ++index) {
    if (!status.storage_nodes[index].connected) continue;
    const StorageStatus& storage = status.storage_nodes[index].status;
    const auto append = [&](bool applies, const std::string& text) {
      if (applies) reasons.push_back(fmt::format("storage:{} {}", index, text));
    };
    append(!storage.writable, "is not writable");
    append(storage.disk_health != DiskHealth::kWorking, "has a disk that fails or hangs");
    append(storage.lacks_trigger_record && status.state == RunState::kStopped,
           "lacks a part of the trigger record");
    append(storage.missing_batch_count > 0,
           fmt::format("lacks {} batches", storage.missing_batch_count));
    append(storage.single_copy_batch_count > 0,
           fmt::format("holds the only copy of {} batches", storage.single_copy_batch_count));
    append(storage.published_sequence < status.run_stop_sequence,
           fmt::format("has archived {} and published {} of {} ledger entries",
                       storage.archived.sequence, storage.published_sequence,
                       status.run_stop_sequence));
  }
  if (const uint64_t count = count_unavailable_batches(status)) {
    reasons.push_back(fmt::format("{} batches are only on storage nodes that are down", count));
  }
}

}  // namespace

std::vector<NodeId> find_silent_nodes(const ClusterStatus& status) {
  const auto is_silent = [](const auto& report) {
    return !report.retired && (!report.connected || !report.age);
  };
  std::vector<NodeId> nodes;
  if (is_silent(status.trigger)) nodes.push_back(kTriggerId);
  append_nodes(nodes, Role::kReadout, status.readouts, is_silent);
  append_nodes(nodes, Role::kFilter, status.filters, is_silent);
  append_nodes(nodes, Role::kStorage, status.storage_nodes, is_silent);
  for (const RefusedPeer& peer : status.absent_disks) std::erase(nodes, peer.node);
  return nodes;
}

std::vector<NodeId> find_blocked_filters(const ClusterStatus& status) {
  std::vector<NodeId> nodes;
  append_nodes(nodes, Role::kFilter, status.filters, [](const FilterReport& filter) {
    return filter.connected && filter.status.blocked_on;
  });
  return nodes;
}

bool are_all_filters_drained(const ClusterStatus& status) {
  return std::ranges::all_of(
      status.filters, [](const FilterReport& filter) { return filter.draining || filter.retired; });
}

std::string format_node_list(const std::vector<NodeId>& nodes) {
  std::vector<std::string> names(std::min(nodes.size(), kMaxListedNodes));
  std::transform(nodes.data(), nodes.data() + names.size(), names.begin(), format_node_id);
  std::string text = fmt::format("{}", fmt::join(names, ", "));
  if (nodes.size() > names.size()) text += fmt::format(" and {} more", nodes.size() - names.size());
  return text;
}

std::string format_progress(const ClusterStatus& status, const ClusterStatus& previous) {
  const ClusterStatus run_start;
  const ClusterStatus& base = previous.run == status.run ? previous : run_start;
  const double seconds = std::max(to_seconds(status.run_time - base.run_time), 0.0);
  const auto get_rate = [&](uint64_t count, uint64_t base_count) {
    return seconds > 0 && count > base_count ? static_cast<double>(count - base_count) / seconds
                                             : 0;
  };
  const uint64_t decided = count_decided_events(status);
  std::string line = fmt::format(
      "run {} {} {:.1f}s | {:.2f} kHz {:.2f} GB/s | accepted {} rejected {} incomplete {} "
      "in flight {} | dead {:.2f}% | latency {:.0f} ms",
      status.run, get_run_state_name(status.state), to_seconds(status.run_time),
      get_rate(decided, count_decided_events(base)) / 1e3,
      get_rate(status.counts.payload_bytes, base.counts.payload_bytes) / 1e9,
      status.counts.accepted, status.counts.rejected, status.counts.incomplete,
      count_events_in_flight(status), 100 * get_dead_time_fraction(status),
      1e3 * to_seconds(status.max_latency));
  if (status.busy_cause) line += " | busy " + format_busy_cause(*status.busy_cause);
  return line;
}

std::string describe_wait_reasons(const ClusterStatus& status) {
  std::vector<std::string> reasons = {fmt::format("run {} is {} with {} of {} events decided",
                                                  status.run, get_run_state_name(status.state),
                                                  count_decided_events(status), status.triggered)};
  if (!is_run_in_progress(status))
    std::ranges::copy(status.unmet_start_conditions, std::back_inserter(reasons));
  if (!status.refusal.empty()) reasons.push_back(status.refusal);
  for (const auto& [node, reason] : status.absent_disks)
    reasons.push_back(format_node_id(node) + ": " + reason);
  if (!status.refused_nodes.empty()) reasons.push_back(status.refused_nodes.front().reason);
  if (status.commit_age > 1s) {
    reasons.push_back(fmt::format("the outcome log has accepted no write for {:.1f} s",
                                  to_seconds(status.commit_age)));
  }
  if (const auto nodes = find_silent_nodes(status); !nodes.empty()) {
    reasons.push_back("no report from " + format_node_list(nodes));
  }
  if (const auto nodes = find_blocked_filters(status); !nodes.empty()) {
    const auto cause = status.filters[nodes.front().index].status.blocked_on;
    reasons.push_back(fmt::format("{} blocked, the first on {}", format_node_list(nodes),
                                  format_node_id(cause.value_or(NodeId{}))));
  }
  if (is_run_in_progress(status) && are_all_filters_drained(status)) {
    reasons.emplace_back(
        "every filter is drained; while `talvik up` runs, use `talvik ctl undrain`");
  } else if (count_decided_events(status) < status.triggered) {
    reasons.push_back(fmt::format("event {} waits for {}", status.decided_below,
                                  format_busy_cause(status.bottleneck)));
  }
  std::vector<NodeId> occupied;
  append_nodes(occupied, Role::kReadout, status.readouts, [](const ReadoutReport& report) {
    return report.connected && report.status.held_bytes > 0;
  });
  if (!occupied.empty()) reasons.push_back("fragments are held by " + format_node_list(occupied));
  append_storage_reasons(reasons, status);
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace talvik
