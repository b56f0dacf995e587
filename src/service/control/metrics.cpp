#include "service/control/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include "base/latency_histogram.h"
#include "base/version.h"
#include "format/time_accounting.h"
#include "service/control/diagnosis.h"
#include "service/control/status_summary.h"
#include "wire/storage_messages.h"

namespace talvik {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  /// Starts the family "talvik_" + `name`: a counter if `name` ends with "_total", else a gauge.
  MetricSet& add_family(const std::string& name, const char* help) {
    using prometheus::MetricType;
    families_.push_back({"talvik_" + name, help,
                         name.ends_with("_total") ? MetricType::Counter : MetricType::Gauge});
    return *this;
  }

  /// Adds a sample to the latest family.
  template <class Value>
  MetricSet& add_value(Value value, Labels labels = {}) {
    prometheus::ClientMetric& metric = families_.back().metric.emplace_back();
    metric.label = std::move(labels);
    if constexpr (std::same_as<Value, Duration>) {
      metric.gauge.value = to_seconds(value);
    } else {
      metric.gauge.value = static_cast<double>(value);
    }
    metric.counter.value = metric.gauge.value;
    return *this;
  }

  /// Leaves out the nodes that do not report, whose values would be out of date.
  template <class Report, class Function>
  void add_node_values(Role role, const std::vector<Report>& reports, Function get_value) {
    for (size_t index = 0; index < reports.size(); ++index) {
      if (!is_reporting(reports[index])) continue;
      add_value(get_value(reports[index]),
                {{"node", format_node_id({role, static_cast<uint16_t>(index)})}});
    }
  }

  template <class Report>
  void add_state_counts(Role role, const std::vector<Report>& reports,
                        std::initializer_list<const char*> states) {
    for (const char* state : states) {
      add_value(find_nodes(reports, state).size(),
                {{"role", std::string(get_role_name(role))}, {"state", state}});
    }
  }

  std::string serialize() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_run_metrics(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_family("run", "Number of the current or last run.").add_value(status.run);
  metrics.add_family("run_state", "1 for the current run state.");
  for (const RunState state : kRunStates) {
    metrics.add_value(state == status.state, {{"state", std::string(get_run_state_name(state))}});
  }
  metrics.add_family("triggers_total", "Events triggered in this run.").add_value(status.triggered);
  metrics.add_family("vetoes_total", "Triggers vetoed in this run.").add_value(status.vetoed);
  metrics.add_family("resyncs_total", "Resyncs in this run.").add_value(status.resync_count);
  metrics.add_family("outcomes_total", "Outcomes committed in this run.")
      .add_value(status.counts.accepted, {{"outcome", "accepted"}})
      .add_value(status.counts.rejected, {{"outcome", "rejected"}})
      .add_value(status.counts.incomplete, {{"outcome", "incomplete"}});
  metrics.add_family("reduced_events_total", "Rejected events of this run that have a record.")
      .add_value(status.counts.reduced);
  metrics.add_family("reduced_bytes_total", "Size of one copy of this run's records.")
      .add_value(status.counts.reduced_bytes);
  const RecordedFraction fraction = get_recorded_fraction(status);
  metrics
      .add_family("recorded_ratio",
                  "Share of this run's offered triggers selected as complete events.")
      .add_value(fraction.recorded);
  metrics.add_family("unrecorded_ratio",
                     "Share of this run's offered triggers not recorded, by cause.");
  for (const auto& [cause, share] : fraction.unrecorded)
    metrics.add_value(share, {{"cause", cause}});
  metrics.add_family("events_in_flight", "Triggered events without an outcome.")
      .add_value(count_events_in_flight(status));
  metrics.add_family("reassigned_events_total", "Events assigned more than once in this run.")
      .add_value(status.counts.reassigned);
  metrics.add_family("built_bytes_total", "Payload bytes of the events decided in this run.")
      .add_value(status.counts.payload_bytes);
}

void add_timing_metrics(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_family("node_dead_time_seconds_total", "Dead time in this run, by its cause.");
  for (const auto& [name, seconds] : group_dead_times(status.dead_times, format_busy_cause))
    metrics.add_value(seconds, {{"node", name}});
  metrics.add_family("reason_dead_time_seconds_total", "Dead time in this run, by its reason.");
  for (const auto& [name, seconds] :
       group_dead_times(status.dead_times, &BusyCause::get_reason_name))
    metrics.add_value(seconds, {{"reason", name}});
  metrics.add_family("dead_time_seconds_total", "Dead time in this run.")
      .add_value(sum_dead_times(status.dead_times));
  metrics.add_family("active_time_seconds_total", "Live and dead time in this run, without pauses.")
      .add_value(status.run_time - status.paused_time);
  metrics
      .add_family("unreported_time_seconds",
                  "Run time without a report of the trigger, which counts as dead.")
      .add_value(status.unreported_time);
  metrics.add_family("latency_mean_seconds", "Mean latency of the blocks of the last second.")
      .add_value(status.mean_latency);
  metrics.add_family("latency_max_seconds", "Largest latency of the last second.")
      .add_value(status.max_latency);
  metrics.add_family("overhead_seconds", "Latency without the selection time, in the last second.");
  for (size_t index = 0; const char* name : kQuantileNames)
    metrics.add_value(status.overhead[index++], {{"statistic", name}});
  metrics.add_family("draining_events", "Late events that are being decided behind fresh ones.")
      .add_value(status.draining_event_count);
  metrics.add_family("oldest_event_age_seconds", "Age of the oldest event without an outcome.")
      .add_value(status.oldest_event_age);
  metrics.add_family("commit_age_seconds", "Time since the last write to the outcome log.")
      .add_value(status.commit_age);
  metrics.add_family("etcd_quota_ratio", "Used fraction of etcd's quota.")
      .add_value(status.etcd.quota_fraction);
}

void add_load_metrics(const ClusterStatus& status, MetricSet& metrics) {
  const auto add_member = [&](const char* name, const char* help, auto get_value) {
    const auto get_node_value = [&](const auto& report) {
      return get_value(report.status.counters.load);
    };
    metrics.add_family(name, help)
        .add_value(get_value(status.counters.load),
                   {{"node", format_node_id({Role::kManager, status.active_manager})}});
    metrics.add_node_values(Role::kTrigger, std::vector{status.trigger}, get_node_value);
    metrics.add_node_values(Role::kReadout, status.readouts, get_node_value);
  };
  add_member("thread_busy_ratio", "Share of the time in which the busiest thread had work.",
             [](const NodeLoad& load) { return load.get_utilization(); });
  add_member("thread_cpu_ratio", "Share of the time in which it had a processor.",
             [](const NodeLoad& load) { return load.cpu_percent / 100.0; });
  add_member("link_busy_ratio", "Used share of the link's rate; 0 if the rate is unknown.",
             [](const NodeLoad& load) { return load.link_percent / 100.0; });
  add_member("queue_delay_seconds", "Mean wait of an input before the node handles it.",
             [](const NodeLoad& load) { return load.queue_delay; });
}

void add_farm_metrics(const FarmStatistics& farm, MetricSet& metrics) {
  const auto add_stage_values = [&](auto field) {
    for (size_t index = 0; index < FarmStatistics::kStageCount; ++index) {
      metrics.add_value(farm.stages[index].*field,
                        {{"stage", std::string(FarmStatistics::kStageNames[index])}});
    }
  };
  metrics.add_family("stage_events_total", "Events that have passed the stage.");
  add_stage_values(&FarmStatistics::StageSum::event_count);
  metrics.add_family("stage_seconds_total", "Time that those events spent in the stage.");
  add_stage_values(&FarmStatistics::StageSum::seconds);
  metrics.add_family("slot_seconds_total", "Time of all selection slots during runs.")
      .add_value(farm.slot_seconds);
  metrics.add_family("blocks_total", "Blocks assigned for the first time.")
      .add_value(farm.block_count);
}

void add_node_metrics(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_family("nodes", "Nodes by role and state.");
  metrics.add_state_counts(Role::kReadout, status.readouts,
                           {"ok", "unreachable", "down", "masked", "desynchronized"});
  metrics.add_state_counts(Role::kFilter, status.filters,
                           {"ok", "unreachable", "draining", "failing", "mismatched", "preparing",
                            "waiting", "retired"});
  metrics.add_state_counts(Role::kStorage, status.storage_nodes,
                           {"ok", "unreachable", "down", "unwritable", "retired"});
  metrics
      .add_family("failed_sources", "Sources that hold the trigger, or are masked automatically.")
      .add_value(std::ranges::count_if(status.readouts, &ReadoutReport::holds_trigger),
                 {{"response", "hold"}})
      .add_value(std::ranges::count_if(status.readouts, &ReadoutReport::is_masked_automatically),
                 {{"response", "mask"}});
  metrics.add_family("readout_lag_seconds", "Larger of the fragment lag and the response lag.")
      .add_node_values(Role::kReadout, status.readouts, get_lag);
  metrics.add_family("readout_occupancy_ratio", "Used fraction of the readout buffer.")
      .add_node_values(Role::kReadout, status.readouts, get_occupancy);
  metrics.add_family("filter_held_bytes", "Event memory in use.")
      .add_node_values(Role::kFilter, status.filters,
                       [](const auto& filter) { return filter.status.held_bytes; });
  metrics.add_family("filter_worker_bytes", "Memory of the selection's workers.")
      .add_node_values(Role::kFilter, status.filters,
                       [](const auto& filter) { return filter.status.worker_bytes; });
  metrics.add_family("filter_lost_workers_total", "Workers that crashed, timed out or were killed.")
      .add_node_values(Role::kFilter, status.filters,
                       [](const auto& filter) { return filter.status.lost_worker_count; });
  metrics.add_family("filter_decided_events_total", "Events that the filter has decided.")
      .add_node_values(Role::kFilter, status.filters, std::mem_fn(&FilterReport::decided_events));
}

// Sums, because a series for each filter and cause would be 13,500 in a production farm.
void add_pull_metrics(const PullCounters& totals, MetricSet& metrics) {
  metrics.add_family("pull_requests_total", "Requests that the filters have sent to readouts.")
      .add_value(totals.requests);
  metrics.add_family("pull_probes_total", "Probes that the filters have sent for late requests.")
      .add_value(totals.probes);
  metrics.add_family("pull_lost_requests_total", "Requests that were repeated after a packet loss.")
      .add_value(totals.lost_requests);
  metrics.add_family("late_builds_total", "Builds that took over 40% of the latency limit.");
  for (size_t cause = 0; cause < kBuildWaitNames.size(); ++cause) {
    metrics.add_value(totals.late_builds[cause], {{"cause", std::string(kBuildWaitNames[cause])}});
  }
}

void add_quality_metrics(const ClusterStatus& status, MetricSet& metrics) {
  metrics.add_family("readout_lost_fragments_total", "Events for which it had no fragment.")
      .add_node_values(Role::kReadout, status.readouts,
                       [](const auto& readout) { return readout.missing.lost; });
  metrics.add_family("readout_corrupt_fragments_total", "Events in which its fragment was invalid.")
      .add_node_values(Role::kReadout, status.readouts,
                       [](const auto& readout) { return readout.missing.corrupt; });
  metrics.add_family("readout_desynchronized_fragments_total", "Fragments of another trigger.")
      .add_node_values(Role::kReadout, status.readouts,
                       [](const auto& readout) { return readout.missing.desynchronized; });
  metrics.add_family("filter_selection_errors_total", "Events on which its selection failed.")
      .add_node_values(Role::kFilter, status.filters, std::mem_fn(&FilterReport::selection_errors));
}

void add_path_metrics(const ClusterStatus& status, MetricSet& metrics) {
  const auto add_member = [&](const char* name, const char* help, auto PathReport::*member) {
    metrics.add_family(name, help);
    for (const PathReport& path : status.paths) {
      metrics.add_value(path.*member, {{"path", path.name}});
    }
  };
  add_member("path_fired_total", "Events of this run before the prescale.", &PathReport::fired);
  add_member("path_kept_total", "Events of this run after the prescale.", &PathReport::kept);
  add_member("path_prescale", "The current prescale.", &PathReport::prescale);
  if (!status.histogram_events) return;
  metrics.add_family("histogram_events_total", "Events of this run that its histograms cover.");
  metrics.add_value(*status.histogram_events, {});
  metrics.add_family("path_cpu_seconds_total", "The processor time of the path in those events.");
  for (const PathReport& path : status.paths) {
    if (path.cpu_seconds) metrics.add_value(*path.cpu_seconds, {{"path", path.name}});
  }
}

void add_storage_metrics(const ClusterStatus& status, MetricSet& metrics) {
  const auto add_member = [&](const char* name, const char* help, uint64_t StorageStatus::*member) {
    metrics.add_family(name, help)
        .add_node_values(Role::kStorage, status.storage_nodes,
                         [member](const StorageReport& storage) { return storage.status.*member; });
  };
  add_member("storage_free_bytes", "Free disk space.", &StorageStatus::free_bytes);
  add_member("storage_stored_bytes", "Size of the stored data.", &StorageStatus::stored_bytes);
  add_member("storage_single_copy_batches", "Batches held here whose other holder is down.",
             &StorageStatus::single_copy_batch_count);
  add_member("storage_missing_batches", "Batches that belong here and are not yet restored.",
             &StorageStatus::missing_batch_count);
  metrics
      .add_family("transfer_backlog_bytes",
                  "Kept events of the closed luminosity blocks that await their transfer.")
      .add_value(status.transfer.backlog_bytes);
  metrics.add_family("transfer_backlog_seconds", "Time since the oldest of those blocks ended.")
      .add_value(status.transfer.backlog_age);
}

void add_alarm_metrics(const ClusterStatus& status, const RecentActivity& activity,
                       MetricSet& metrics) {
  metrics.add_family("alarm", "1 for each alarm that the console shows.");
  for (const Finding& alarm : find_alarms(status, activity)) {
    metrics.add_value(1, {{"code", std::string(alarm.code)},
                          {"severity", std::string(get_severity_name(alarm.severity))}});
  }
}

}  // namespace

std::string format_metrics(const ClusterStatus& status, const RecentActivity& activity) {
  MetricSet metrics;
  // The nodes report to a manager that cannot commit until another one has taken over.
  const bool may_be_replaced =
      status.manager_count != 1 && status.is_unconfirmed && status.listening_time == 0ns;
  const bool is_active = status.active && !may_be_replaced;
  metrics.add_family("manager_active", "1 on the active manager.").add_value(is_active);
  metrics.add_family("manager_epoch", "Increases at each failover.").add_value(status.epoch);
  metrics.add_family("build_info", "1, with the version and commit of this manager.")
      .add_value(1,
                 {{"version", std::string(get_version())}, {"commit", std::string(get_commit())}});
  if (is_active) {
    add_run_metrics(status, metrics);
    add_timing_metrics(status, metrics);
    add_load_metrics(status, metrics);
    add_farm_metrics(status.farm, metrics);
    add_node_metrics(status, metrics);
    add_pull_metrics(status.pull_totals, metrics);
    add_quality_metrics(status, metrics);
    add_path_metrics(status, metrics);
    add_storage_metrics(status, metrics);
    add_alarm_metrics(status, activity, metrics);
  }
  return metrics.serialize();
}

}  // namespace talvik
