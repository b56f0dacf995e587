#include "service/control/status_json.h"

#include <fmt/core.h>
#include <nlohmann/json.hpp>

#include <charconv>

#include "service/control/status_summary.h"
#include "wire/trigger_messages.h"

namespace talvik {
namespace {

using nlohmann::json;

// Each visit_members overload lists the JSON members of a type once, for both directions.
template <class Value, class Type>
concept Of = std::same_as<std::remove_const_t<Value>, Type>;

/// A BusyCause has two members: the name of its node or reason, and then this one.
template <class Cause>
struct CauseReason {
  Cause& cause_reference;
};

template <class Cause>
void visit_cause(const char* key, const char* reason_key, Cause& cause, auto& visit) {
  CauseReason<Cause> reason{cause};
  visit(key, cause);
  visit(reason_key, reason);
}

void visit_members(Of<NodeCounters> auto& counters, auto& visit) {
  visit("malformed_frames", counters.malformed_frames);
  visit("other_run_messages", counters.other_run_messages);
  visit("discarded_fragments", counters.discarded_fragments);
  visit("thread_busy_percent", counters.load.busy_percent);
  visit("thread_cpu_percent", counters.load.cpu_percent);
  visit("link_percent", counters.load.link_percent);
  visit("queue_delay_s", counters.load.queue_delay);
}

void visit_members(Of<DeadTime> auto& dead_time, auto& visit) {
  visit_cause("cause", "reason", dead_time.cause, visit);
  visit("duration_s", dead_time.duration);
}

void visit_members(Of<RefusedPeer> auto& peer, auto& visit) {
  visit("node", peer.node);
  visit("reason", peer.reason);
}

void visit_members(Of<BuildReport> auto& report, auto& visit) {
  visit("name", report.build.name);
  visit("oldest_version", report.build.oldest_version);
  visit("newest_version", report.build.newest_version);
  visit("nodes", report.nodes);
}

void visit_members(Of<RestartProgress> auto& restart, auto& visit) {
  visit("id", restart.id);
  visit("remaining_nodes", restart.remaining_nodes);
  visit("current_nodes", restart.current_nodes);
  visit("wait_reason", restart.wait_reason);
  visit("error", restart.error);
}

void visit_report_members(auto& report, auto& visit) {
  visit("connected", report.connected);
  visit("age_s", report.age);
  visit("retired", report.retired);
  visit_members(report.status.counters, visit);
}

void visit_members(Of<NodeReport<TriggerStatus>> auto& trigger, auto& visit) {
  visit_report_members(trigger, visit);
  visit("run", trigger.status.run);
  visit("clock_s", trigger.status.run_time);
  visit("finished", trigger.status.finished);
  visit("paused_time_s", trigger.status.totals.paused_time);
  visit("silent_sources", trigger.status.silent_sources);
  visit("free_bytes", trigger.status.free_disk_bytes);
  visit("disk_error", trigger.status.disk_error);
  visit("device_error", trigger.status.device_error);
  visit("reading_error", trigger.status.reading_error);
  visit("credit", trigger.status.credit);
}

void visit_members(Of<ReadoutReport> auto& readout, auto& visit) {
  visit_report_members(readout, visit);
  visit("down", readout.down);
  visit("masked", readout.masked);
  visit("masked_automatically", readout.is_masked_automatically);
  visit("desynchronized", readout.is_desynchronized);
  visit("holds_trigger", readout.holds_trigger);
  visit("fragment_lag_s", readout.fragment_lag);
  visit("response_lag_s", readout.response_lag);
  visit("resolved_below", readout.status.resolved_below);
  visit("held_bytes", readout.status.held_bytes);
  visit("capacity_bytes", readout.status.capacity_bytes);
  visit("lost_fragments", readout.missing.lost);
  visit("corrupt_fragments", readout.missing.corrupt);
  visit("desynchronized_fragments", readout.missing.desynchronized);
  visit("source_silent", readout.status.is_source_silent);
  visit("has_raw_tail", readout.status.has_raw_tail);
  visit("source_message", readout.status.health.message);
  visit("plugin_name", readout.status.plugin_name);
  visit("plugin_version", readout.status.plugin_version);
}

void visit_members(Of<FilterReport> auto& filter, auto& visit) {
  visit_report_members(filter, visit);
  visit("draining", filter.draining);
  visit("assigned_events", filter.assigned_events);
  visit("decided_events", filter.decided_events);
  visit("selection_errors", filter.selection_errors);
  visit("failing", filter.failing);
  visit("preparing", filter.preparing);
  visit("menu_error", filter.menu_error);
  visit("other_settings", filter.has_other_settings);
  visit("worker_bytes", filter.status.worker_bytes);
  visit("lost_workers", filter.status.lost_worker_count);
  visit("slots", filter.status.slot_count);
  visit("pool", filter.status.pool);
  visit("building", filter.is_building);
  visit("dispatching", filter.status.is_dispatching);
  visit("lending", filter.status.may_lend);
  visit("guest_events", filter.status.guest_count);
  visit("selection_stalled", filter.status.is_selection_stalled);
  visit("byte_credits", filter.status.byte_credits);
  visit("blocked_on", filter.status.blocked_on);
  visit("held_bytes", filter.status.held_bytes);
  visit("peak_bytes", filter.status.peak_bytes);
}

void visit_members(Of<StorageReport> auto& storage, auto& visit) {
  visit_report_members(storage, visit);
  visit("up", storage.up);
  visit("writable", storage.status.writable);
  visit("archived_sequence", storage.status.archived.sequence);
  visit("published_sequence", storage.status.published_sequence);
  visit("checked_sequence", storage.status.checked_sequence);
  visit("disk_health", storage.status.disk_health);
  visit("missing_batches", storage.status.missing_batch_count);
  visit("unavailable_batches", storage.status.unavailable_batch_count);
  visit("lost_ledger_files", storage.status.lost_ledger_file_count);
  visit("single_copy_batches", storage.status.single_copy_batch_count);
  visit("free_bytes", storage.status.free_bytes);
  visit("stored_bytes", storage.status.stored_bytes);
  visit("unsynced_bytes", storage.status.unsynced_bytes);
  visit("trigger_copy_sequence", storage.status.trigger_copy.sequence);
  visit("trigger_copy_awaited_nodes", storage.status.trigger_copy.awaited_nodes);
}

void visit_members(Of<TransferReport> auto& transfer, auto& visit) {
  visit("run", transfer.run);
  visit("followed", transfer.is_followed);
  visit("backlog_bytes", transfer.backlog_bytes);
  visit("backlog_s", transfer.backlog_age);
  visit("max_backlog_s", transfer.max_backlog_age);
}

void visit_members(Of<MenuReport> auto& menu, auto& visit) {
  visit("name", menu.name);
  visit("version", menu.version);
  visit("library", menu.library);
  visit("sha256", menu.sha256);
  visit("configured", menu.is_configured);
  visit("next_run_error", menu.next_run_error);
  visit("unapplied_edit", menu.ignores_cluster_file);
  visit("recorded", menu.is_recorded);
  visit("selection_hash", menu.selection_hash);
  visit("next_library", menu.next_library);
  visit("next_sha256", menu.next_sha256);
  visit("next_files", menu.next_files);
}

void visit_members(Of<ClusterStatus> auto& status, auto& visit) {
  visit("active", status.active);
  visit("active_manager", status.active_manager);
  visit("epoch", status.epoch);
  visit("sequence", status.sequence);
  visit("refusal", status.refusal);
  visit("entry_defect", status.entry_defect);
  visit("run", status.run);
  visit("state", status.state);
  visit("first_event", status.first_event);
  visit("decided_below", status.decided_below);
  visit("playback_run", status.playback_run);
  visit("luminosity_blocks", status.luminosity_block_count);
  visit("accepted", status.counts.accepted);
  visit("rejected", status.counts.rejected);
  visit("incomplete", status.counts.incomplete);
  visit("reduced", status.counts.reduced);
  visit("reduced_bytes", status.counts.reduced_bytes);
  visit("reassigned", status.counts.reassigned);
  visit("payload_bytes", status.counts.payload_bytes);
  visit("triggered", status.triggered);
  visit("count_is_lower_bound", status.is_count_lower_bound);
  visit("vetoed", status.vetoed);
  visit("run_time_s", status.run_time);
  visit("paused_time_s", status.paused_time);
  visit("dead_times", status.dead_times);
  visit("unreported_time_s", status.unreported_time);
  visit("uncounted_time_s", status.uncounted_time);
  visit("provisional_time_s", status.provisional_time);
  visit("provisional_dead_time_s", status.provisional_dead_time);
  visit("provisional_vetoed", status.provisional_vetoed);
  visit_cause("busy_cause", "busy_reason", status.busy_cause, visit);
  visit_cause("bottleneck", "bottleneck_reason", status.bottleneck, visit);
  visit("draining_events", status.draining_event_count);
  visit("oldest_event_age_s", status.oldest_event_age);
  visit("mean_latency_s", status.mean_latency);
  visit("max_latency_s", status.max_latency);
  visit("overhead_p50_s", status.overhead[0]);
  visit("overhead_p99_s", status.overhead[1]);
  visit("overhead_p999_s", status.overhead[2]);
  visit("overhead_max_s", status.overhead[3]);
  visit("commit_age_s", status.commit_age);
  visit("epoch_age_s", status.epoch_age);
  visit("masked_rejected", status.masked_rejected_count);
  visit("resyncs", status.resync_count);
  visit("resyncing", status.is_resyncing);
  visit("hedges", status.hedge_count);
  visit("blocks", status.farm.block_count);
  visit("slot_time_s", status.farm.slot_seconds);
  for (size_t index = 0; index < FarmStatistics::kStageCount; ++index) {
    const std::string name(FarmStatistics::kStageNames[index]);
    visit((name + "_events").c_str(), status.farm.stages[index].event_count);
    visit((name + "_time_s").c_str(), status.farm.stages[index].seconds);
  }
  visit("run_stop_sequence", status.run_stop_sequence);
  visit("storage_change_sequence", status.storage_change_sequence);
  visit("refused_nodes", status.refused_nodes);
  visit("absent_disks", status.absent_disks);
  visit("menu", status.menu);
  visit("transfer", status.transfer);
  visit("cluster_version", status.cluster_version);
  visit("builds", status.builds);
  visit("restart", status.restart);
  visit("ready", status.ready);
  visit("start_obstacles", status.unmet_start_conditions);
  visit("settled", status.settled);
  visit("etcd_quorum", status.etcd.has_quorum);
  visit("absent_etcd_members", status.etcd.absent_members);
  visit_members(status.counters, visit);
  visit("trigger", status.trigger);
  visit("readouts", status.readouts);
  visit("filters", status.filters);
  visit("storage_nodes", status.storage_nodes);
}

RunState parse_run_state(const std::string& name) {
  for (const RunState state : kRunStates) {
    if (get_run_state_name(state) == name) return state;
  }
  throw InputError(fmt::format("state=\"{}\" is not a run state", name));
}

constexpr std::array<std::string_view, 3> kDiskHealthNames = {"working", "stalled", "failing"};

DiskHealth parse_disk_health(const std::string& name) {
  const auto* const match = std::ranges::find(kDiskHealthNames, name);
  if (match != kDiskHealthNames.end())
    return static_cast<DiskHealth>(match - kDiskHealthNames.begin());
  throw InputError(fmt::format("disk_health=\"{}\" is unknown", name));
}

template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;

template <class T>
json encode_value(const T& value) {
  if constexpr (std::is_arithmetic_v<T> || std::same_as<T, std::string>) {
    return value;
  } else if constexpr (std::same_as<T, Duration>) {
    return to_seconds(value);
  } else if constexpr (std::same_as<T, NodeId>) {
    return format_node_id(value);
  } else if constexpr (std::same_as<T, BusyCause>) {
    return format_busy_cause(value);
  } else if constexpr (requires { value.cause_reference; }) {
    const std::optional<BusyCause> cause = value.cause_reference;
    return cause ? json(cause->get_reason_name()) : json();
  } else if constexpr (std::same_as<T, RunState>) {
    return get_run_state_name(value);
  } else if constexpr (std::same_as<T, DiskHealth>) {
    return kDiskHealthNames.at(static_cast<size_t>(value));
  } else if constexpr (Optional<T>) {
    return value ? encode_value(*value) : json();
  } else if constexpr (Sequence<T>) {
    json elements = json::array();
    for (const auto& element : value) elements.push_back(encode_value(element));
    return elements;
  } else {
    json object;
    auto add_member = [&](const char* key, const auto& member) {
      object[key] = encode_value(member);
    };
    visit_members(value, add_member);
    return object;
  }
}

template <class T>
void decode_value(const json& source, T& value) {
  if constexpr (std::is_arithmetic_v<T> || std::same_as<T, std::string>) {
    source.get_to(value);
  } else if constexpr (std::same_as<T, Duration>) {
    value = std::chrono::round<Duration>(std::chrono::duration<double>(source.get<double>()));
  } else if constexpr (std::same_as<T, NodeId>) {
    value = parse_node_name(source.get<std::string>());
  } else if constexpr (std::same_as<T, BusyCause>) {
    if (const std::string name = source; name.find(':') != std::string::npos)
      value = parse_node_name(name);
  } else if constexpr (requires { value.cause_reference; }) {
    if (const std::optional<BusyCause> cause = value.cause_reference)
      value.cause_reference = BusyCause{parse_busy_reason(source.get<std::string>()), cause->index};
  } else if constexpr (std::same_as<T, RunState>) {
    value = parse_run_state(source.get<std::string>());
  } else if constexpr (std::same_as<T, DiskHealth>) {
    value = parse_disk_health(source.get<std::string>());
  } else if constexpr (Optional<T>) {
    if (!source.is_null()) decode_value(source, value.emplace());
  } else if constexpr (Sequence<T>) {
    for (const json& element : source) decode_value(element, value.emplace_back());
  } else {
    // During an upgrade, the manager may be of the previous release, which lacks a member.
    auto read_member = [&](const char* key, auto& member) {
      if (source.contains(key)) decode_value(source[key], member);
    };
    visit_members(value, read_member);
  }
}

}  // namespace

json encode_status(const ClusterStatus& status) { return encode_value(status); }

ClusterStatus decode_status(const json& document) {
  ClusterStatus status;
  decode_value(document, status);
  return status;
}

NodeId parse_node_name(std::string_view name) {
  const size_t separator = name.find(':');
  if (const auto role = parse_role(name.substr(0, separator));
      role && separator != std::string_view::npos) {
    NodeId node{*role};
    const auto [end, error] = std::from_chars(name.begin() + separator + 1, name.end(), node.index);
    if (error == std::errc() && end == name.end()) return node;
  }
  throw InputError(fmt::format("\"{}\" is not a node name such as readout:17 or filter:3", name));
}

}  // namespace talvik
