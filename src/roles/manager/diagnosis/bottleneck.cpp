#include "roles/manager/diagnosis/bottleneck.h"

#include <cmath>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kMeasurementInterval = 100ms;
constexpr Duration kAveragingTime = 300ms;
constexpr Duration kLogStallTime = 150ms;
constexpr Duration kSilenceTime = 500ms;
constexpr Duration kMaxRecoveryTime = 500ms;
// After a shorter pause or isolation of the manager, no report is old enough for an alarm.
constexpr Duration kInterruptionTime = 1s;
// No stage of a working cluster but the selection takes this long.
constexpr double kQueueSeconds = 0.1;
constexpr double kSaturation = 0.85;
// Threads that take turns on too few processors delay messages, although none is always busy.
constexpr Duration kMaxManagerQueueDelay = 20ms;
// One node is named if its utilization, or its queue, is this many times that of every other.
constexpr double kUtilizationOutlierFactor = 1.25;
constexpr double kQueueOutlierFactor = 2;
constexpr double kStorageOutlierFactor = 4;

}  // namespace

BottleneckMonitor::BottleneckMonitor(const Inputs& inputs, Time now)
    : inputs_(inputs),
      ledger_(inputs.replica.get_state()),
      load_meter_(inputs.transport, kAveragingTime),
      tick_time_(now),
      measurement_time_(now),
      running_start_time_(now),
      listening_start_time_(now),
      storing_start_time_(now),
      outage_{BusyCause::kManager, now, ledger_.is_run_open() ? now + kMaxRecoveryTime : now} {}

void BottleneckMonitor::update_bottleneck(Time now) {
  load_meter_.update_load(now);
  const Duration tick_interval = now - std::exchange(tick_time_, now);
  if (tick_interval > kInterruptionTime) running_start_time_ = now;
  if (tick_interval > kLogStallTime) {
    // A late tick is a queue delay, which the load meter reports only when its interval ends.
    stall_reason_ =
        tick_interval > kInterruptionTime ? BusyCause::kManager : BusyCause::kManagerCpu;
    stall_recovery_end_time_ = now + std::min(tick_interval, kMaxRecoveryTime);
    outage_ = {*find_manager_limit(now), now - tick_interval, stall_recovery_end_time_};
  }
  update_trigger_outage(now);
  if (now < measurement_time_ + kMeasurementInterval) return;
  if (is_isolated(kInterruptionTime, now)) listening_start_time_ = now;
  const uint64_t decided_count = total_statistics_.stages[Stage::kCommit].event_count;
  take_measurements(now - std::exchange(measurement_time_, now), now);
  bottleneck_ = find_cause(now);
  const bool is_stalled = ledger_.is_run_open() &&
                          total_statistics_.stages[Stage::kCommit].event_count == decided_count;
  const bool has_failure = inputs_.replica.get_write_age(now) > kLogStallTime ||
                           2 * filters_.silent.count >= filters_.usable_count;
  if ((is_stalled && has_failure) || inputs_.storage.is_absent())
    outage_end_time_ = now + kMaxRecoveryTime;
}

Duration BottleneckMonitor::get_running_time(Time now) const {
  return now - tick_time_ > kInterruptionTime ? 0ns : now - running_start_time_;
}

Duration BottleneckMonitor::get_listening_time(Time now) const {
  // Stalled connections are closed before an isolation counts as an interruption.
  if (is_isolated(kLogStallTime, now)) return 0ns;
  return std::min(get_running_time(now), now - listening_start_time_);
}

TriggerOutage BottleneckMonitor::get_trigger_outage(Time now) const {
  if (!trigger_outage_) return {};
  return {now - trigger_outage_->first, now - trigger_outage_->second};
}

void BottleneckMonitor::update_trigger_outage(Time now) {
  const PeerState<TriggerStatus>& trigger = inputs_.trigger;
  const bool is_down =
      !trigger.has_reported_within(kSilenceTime, now) || !trigger.status.disk_error.empty();
  const bool was_down = std::exchange(is_trigger_down_, is_down);
  if (!is_down) return;
  const Time start_time =
      was_down ? trigger_outage_->first : trigger.status_time.value_or(Time::min());
  trigger_outage_ = {std::max(start_time, now - get_listening_time(now)), now};
}

// The nodes of a manager that cannot commit may have followed another one.
bool BottleneckMonitor::is_isolated(Duration min_time, Time now) const {
  if (inputs_.replica.get_write_age(now) < min_time ||
      inputs_.trigger.has_reported_within(min_time, now)) {
    return false;
  }
  for (uint16_t node = 0; node < inputs_.settings.get_node_count(Role::kStorage); ++node) {
    if (inputs_.storage.get_peer(node).has_reported_within(min_time, now)) return false;
  }
  return true;
}

void BottleneckMonitor::take_measurements(Duration interval, Time now) {
  const std::vector<SourceId> previous_sources = std::exchange(readouts_, {}).silent_sources;
  filters_ = {};
  if (ledger_.is_run_open()) {
    readouts_ =
        survey_readouts(inputs_.sources, ledger_, inputs_.trigger.status, inputs_.clock, now);
    filters_ =
        surveyor_.survey_filters(inputs_.scheduler.get_filters(), readouts_.required_count, now);
  }
  if (inputs_.trigger.status.busy_cause) credit_shortage_end_time_ = now + kMaxRecoveryTime;
  silent_sources_.clear();
  std::ranges::set_intersection(previous_sources, readouts_.silent_sources,
                                std::back_inserter(silent_sources_));

  const double decay = std::exp(-to_seconds(interval) / to_seconds(kAveragingTime));
  const FarmStatistics& totals = inputs_.scheduler.get_statistics();
  for (size_t stage = 0; stage < FarmStatistics::kStageCount; ++stage) {
    const FarmStatistics::StageSum& previous = total_statistics_.stages[stage];
    RecentStage& recent = recent_stages_[stage];
    recent.seconds = decay * recent.seconds + totals.stages[stage].seconds - previous.seconds;
    recent.event_count =
        decay * recent.event_count +
        static_cast<double>(totals.stages[stage].event_count - previous.event_count);
  }
  total_statistics_ = totals;
  recent_seconds_ = decay * recent_seconds_ + to_seconds(interval);
  measure_storage(decay, now);
  if (now >= saturation_end_time_) saturation_.reset();
  if (const std::optional<BusyCause> cause = find_saturated_resource()) {
    saturation_ = cause;
    saturation_end_time_ = now + kMaxRecoveryTime;
  }
}

void BottleneckMonitor::measure_storage(double decay, Time now) {
  const std::optional<EventHolder> holder = inputs_.scheduler.find_oldest_holder();
  const bool is_storing = holder && holder->stage == EventStage::kStoring;
  if (!std::exchange(is_oldest_event_storing_, is_storing) || !is_storing)
    storing_start_time_ = now;
  storage_nodes_.resize(inputs_.settings.get_node_count(Role::kStorage),
                        {.sync_time = now, .idle_time = now});
  for (size_t index = 0; index < storage_nodes_.size(); ++index) {
    const PeerState<StorageStatus>& peer = inputs_.storage.get_peer(index);
    const bool is_in_use = peer.connected && peer.status.writable && ledger_.get_storage(index).up;
    const uint64_t sequence = peer.status.archived.sequence;
    StorageNode& node = storage_nodes_[index];
    node.is_in_use = is_in_use;
    node.backlog =
        is_in_use ? decay * node.backlog + static_cast<double>(peer.status.unsynced_bytes) : 0;
    if (!is_in_use || peer.status.unsynced_bytes == 0) node.idle_time = now;
    const uint64_t lag = std::max(ledger_.position.sequence, sequence) - sequence;
    node.ledger_lag = is_in_use ? decay * node.ledger_lag + static_cast<double>(lag + 1) : 0;
    if (std::exchange(node.archived_sequence, sequence) != sequence || !is_in_use ||
        sequence == ledger_.position.sequence) {
      node.sync_time = now;
    }
  }
}

// The mean time of the events that have left `stage` lately. It tends to 0 if none has.
double BottleneckMonitor::get_stage_seconds(Stage stage) const {
  return recent_stages_[stage].seconds / std::max(recent_stages_[stage].event_count, 0.1);
}

// After an outage, the oldest event is already old when its write begins.
double BottleneckMonitor::get_storing_seconds() const {
  return to_seconds(measurement_time_ - storing_start_time_);
}

double BottleneckMonitor::get_slot_utilization() const {
  const double selecting_count = recent_stages_[Stage::kSelection].seconds / recent_seconds_;
  return std::min(selecting_count / std::max(filters_.slot_count, 1.0), 1.0);
}

BusyCause BottleneckMonitor::find_cause(Time now) {
  if (const std::optional<BusyCause> cause = find_outage(now)) {
    const Time start_time = now < outage_.recovery_end_time + kMeasurementInterval
                                ? outage_.start_time
                                : now - kMeasurementInterval;
    outage_ = {*cause, start_time, now + std::min(now - start_time, kMaxRecoveryTime)};
  }
  if (const auto cause = find_silent_readout(now)) return *cause;
  if (now < outage_.recovery_end_time) return outage_.cause;
  if (!ledger_.is_run_open()) return {};
  if (const auto cause = find_stopped_filters()) return *cause;
  if (const auto cause = find_slow_stage(now)) return *cause;
  if (saturation_) return *saturation_;
  if (const auto cause = find_manager_limit(now)) return *cause;
  return find_missing_credit(now).value_or(BusyCause::kUnknown);
}

// Returns a failure that stops all progress. A saturated manager hears everything late.
std::optional<BusyCause> BottleneckMonitor::find_outage(Time now) const {
  if (!inputs_.trigger.status.disk_error.empty()) return BusyCause{BusyCause::kTriggerDisk, 0};
  std::optional<BusyCause> cause;
  if (inputs_.replica.get_write_age(now) > kLogStallTime) {
    cause = {BusyCause::kEtcd, silent_etcd_member_.value_or(BusyCause::kNoIndex)};
  } else if (get_listening_time(now) > kSilenceTime) {
    cause = inputs_.trigger.has_reported_within(kSilenceTime, now) ? find_storage_outage(now)
                                                                   : BusyCause(kTriggerId);
  }
  return cause ? find_manager_limit(now).value_or(*cause) : cause;
}

std::optional<BusyCause> BottleneckMonitor::find_manager_limit(Time now) const {
  const uint16_t index = inputs_.replica.get_head().manager;
  if (now < stall_recovery_end_time_) return BusyCause{stall_reason_, index};
  if (load_meter_.get_utilization() > kSaturation ||
      load_meter_.get_queue_delay() > kMaxManagerQueueDelay)
    return BusyCause{BusyCause::kManagerCpu, index};
  if (load_meter_.get_link_utilization() > kSaturation)
    return BusyCause{BusyCause::kManagerLink, index};
  if (inputs_.scheduler.get_admission().is_overloaded()) {
    // The rate of the link may be unknown, or the limit may lie beyond it.
    const bool is_cpu =
        load_meter_.get_utilization() > std::max(load_meter_.get_link_utilization(), 0.5);
    return BusyCause{is_cpu ? BusyCause::kManagerCpu : BusyCause::kManagerLink, index};
  }
  return saturation_ && saturation_->get_node() == NodeId{Role::kManager, index} ? saturation_
                                                                                 : std::nullopt;
}

std::optional<BusyCause> BottleneckMonitor::find_storage_outage(Time now) const {
  const StorageMonitor& storage = inputs_.storage;
  const std::vector<uint16_t> writable = storage.get_writable_nodes(now);
  if (storage.get_domains().spans_domains(writable)) {
    if (!is_storage_full_) return std::nullopt;
    return BusyCause{BusyCause::kStorage, storage.find_fullest_node()};
  }
  BusyCause cause = BusyCause::kStorage;
  for (uint16_t node = 0; node < inputs_.settings.get_node_count(Role::kStorage); ++node) {
    if (std::ranges::binary_search(writable, node) ||
        inputs_.settings.members.is_retired({Role::kStorage, node}))
      continue;
    // If no node or disk answers, nothing shows that the fault is not in what they share.
    const PeerState<StorageStatus>& peer = storage.get_peer(node);
    if (writable.empty() && (!peer.has_reported_within(kSilenceTime, now) ||
                             peer.status.disk_health == DiskHealth::kStalled))
      continue;
    cause.index = node;
    if (ledger_.get_storage(node).up) break;  // It failed after those that are down already.
  }
  return cause;
}

std::optional<BusyCause> BottleneckMonitor::find_silent_readout(Time now) const {
  const BusyCause::Reason outage_reason = outage_.cause.reason;
  const bool may_be_reconnecting =
      now < outage_.recovery_end_time &&
      (outage_reason == BusyCause::kManager || outage_reason == BusyCause::kTrigger);
  if (silent_sources_.empty() || may_be_reconnecting || get_listening_time(now) < kSilenceTime)
    return std::nullopt;
  // The silence of most readouts points to what they share.
  const bool is_general =
      silent_sources_.size() > std::max<size_t>(readouts_.required_count / 2, 1);
  return explain_late_readout(
      {BusyCause::kReadout, is_general ? BusyCause::kNoIndex : silent_sources_.front()}, now);
}

std::optional<BusyCause> BottleneckMonitor::find_stopped_filters() const {
  if (filters_.usable_count == 0) return BusyCause::kFilter;
  if (2 * (filters_.stalled.count + filters_.silent.count) < filters_.usable_count)
    return std::nullopt;
  if (filters_.stalled.count >= filters_.silent.count)
    return BusyCause{BusyCause::kSelection, filters_.stalled.first_index};
  return find_manager_limit(measurement_time_)
      .value_or(BusyCause{BusyCause::kFilter, filters_.silent.count == 1
                                                  ? filters_.silent.first_index
                                                  : BusyCause::kNoIndex});
}

// Returns the cause if the wait for fragments, for storage or for the commit takes the longest.
std::optional<BusyCause> BottleneckMonitor::find_slow_stage(Time now) const {
  const double oldest_seconds = to_seconds(inputs_.clock.get_event_age(ledger_.decided_below, now));
  if (readouts_.lag_seconds.get_value() > std::max(kQueueSeconds, oldest_seconds / 2)) {
    return explain_late_readout(
        {BusyCause::kReadoutLag, readouts_.lag_seconds.find_outlier(kQueueOutlierFactor)}, now);
  }
  double farm_seconds = 0;
  for (const Stage stage : {Stage::kAssignment, Stage::kBuild, Stage::kSlotWait, Stage::kSelection})
    farm_seconds += get_stage_seconds(stage);
  const double commit_seconds = get_stage_seconds(Stage::kCommit);
  // A write that does not end is in no mean.
  const double storage_seconds =
      std::max(get_stage_seconds(Stage::kStorage),
               std::min(get_storing_seconds(), oldest_seconds - farm_seconds));
  if (std::max(storage_seconds, commit_seconds) < std::max(farm_seconds, kQueueSeconds))
    return std::nullopt;
  if (storage_seconds > commit_seconds) return explain_slow_storage();
  return find_manager_limit(now).value_or(BusyCause::kEtcd);
}

std::optional<BusyCause> BottleneckMonitor::find_saturated_resource() const {
  const uint16_t manager = inputs_.replica.get_head().manager;
  const NodeLoad& trigger = inputs_.trigger.status.counters.load;
  const auto describe_peak = [](BusyCause::Reason reason, const PeakFinder& peak) {
    return std::pair(peak.get_value(),
                     BusyCause{reason, peak.find_outlier(kUtilizationOutlierFactor)});
  };
  const auto [utilization, cause] = std::max<std::pair<double, BusyCause>>({
      {load_meter_.get_utilization(), {BusyCause::kManagerCpu, manager}},
      {load_meter_.get_link_utilization(), {BusyCause::kManagerLink, manager}},
      {trigger.get_utilization(), {BusyCause::kTriggerCpu, 0}},
      {trigger.link_percent / 100.0, {BusyCause::kTriggerLink, 0}},
      describe_peak(BusyCause::kReadoutCpu, readouts_.thread_utilization),
      describe_peak(BusyCause::kReadoutLink, readouts_.link_utilization),
      {filters_.thread_utilization, BusyCause::kFilterCpu},
      {filters_.link_utilization, BusyCause::kFilterLink},
      {get_slot_utilization(), BusyCause::kSlots},
  });
  if (utilization > kSaturation) return cause;
  if (load_meter_.get_queue_delay() <= kMaxManagerQueueDelay) return std::nullopt;
  return BusyCause{BusyCause::kManagerCpu, manager};
}

// With no resource saturated, finds the credit of the filters or the readouts that has run out.
std::optional<BusyCause> BottleneckMonitor::find_missing_credit(Time now) const {
  if (2 * filters_.storage_bound_count > filters_.builder_count ||
      find_blocking_node(Role::kStorage))
    return explain_slow_storage();
  const double build_seconds = get_stage_seconds(Stage::kBuild);
  PeakFinder lag_seconds;
  for (const auto& [source, votes] : filters_.lag_votes)
    lag_seconds.add_value(source, to_seconds(votes.get_mean_lag()));
  if (2 * lag_seconds.get_value() > build_seconds)
    return BusyCause{BusyCause::kReadoutLag, lag_seconds.find_outlier(kQueueOutlierFactor)};
  if (const std::optional<NodeId> readout = find_blocking_node(Role::kReadout))
    return BusyCause{BusyCause::kReadout, readout->index};
  if (filters_.occupied_slot_count > kSaturation * filters_.slot_count &&
      get_stage_seconds(Stage::kSlotWait) + get_stage_seconds(Stage::kSelection) >= build_seconds) {
    // A filter leaves its slots idle while the products that await storage fill its memory.
    const bool is_storage_slow =
        get_storing_seconds() > 0 || get_stage_seconds(Stage::kStorage) > kQueueSeconds;
    if (is_storage_slow && 2 * get_slot_utilization() < 1) return explain_slow_storage();
    return BusyCause::kSlots;
  }
  if (2 * filters_.memory_bound_count > filters_.builder_count) return BusyCause::kFilterMemory;

  const double selection_seconds = get_stage_seconds(Stage::kSelection);
  const double backlog_seconds =
      to_seconds(inputs_.clock.get_event_age(inputs_.scheduler.get_next_event(), now));
  if (backlog_seconds + build_seconds > kQueueSeconds) {
    // A block also counts as unbuilt while its assignment or its report is on the way.
    const FilterTable& table = inputs_.scheduler.get_filters();
    const FilterLoad& load = table.get_total_load();
    if (2 * load.unbuilt_event_count > load.count_events() &&
        build_seconds > to_seconds(table.get_model().get_round_trip())) {
      const auto source = inputs_.scheduler.get_timer().get_last_sources().find_usual_source();
      return source && readouts_.required_count > 1 ? BusyCause{BusyCause::kReadoutLag, *source}
                                                    : BusyCause::kBuild;
    }
    return std::nullopt;
  }
  // Without a source the trigger has no credit, although no buffer is full.
  if (ledger_.get_masked_sources(ledger_.get_decided_end()).size() >= ledger_.source_count)
    return std::nullopt;
  // No event waits in a queue, so the buffers hold less than the events in normal processing.
  const double oldest_seconds = to_seconds(inputs_.clock.get_event_age(ledger_.decided_below, now));
  const double normal_seconds = 2 * (selection_seconds + kQueueSeconds);
  // A brief shortage ends before it is measured, so the trigger must have its cause in advance.
  const bool can_fill = readouts_.buffer_share_per_second * normal_seconds > 1;
  if (oldest_seconds > normal_seconds || (!can_fill && now >= credit_shortage_end_time_))
    return std::nullopt;
  return BusyCause{BusyCause::kReadoutBuffer,
                   readouts_.buffer_share_per_event.find_outlier(kQueueOutlierFactor)};
}

// Returns the node of `role` whose answer is overdue at most of the builders.
std::optional<NodeId> BottleneckMonitor::find_blocking_node(Role role) const {
  for (const auto& [node, count] : filters_.blocked_counts) {
    if (node.role == role && 2 * count > filters_.builder_count) return node;
  }
  return std::nullopt;
}

// A saturated readout, or manager, also delays the reports from which `symptom` is measured.
BusyCause BottleneckMonitor::explain_late_readout(BusyCause symptom, Time now) const {
  const bool is_saturated =
      saturation_ &&
      (saturation_->reason == BusyCause::kReadoutCpu ||
       saturation_->reason == BusyCause::kReadoutLink) &&
      (saturation_->index == symptom.index ||
       (!saturation_->get_node() && symptom.reason == BusyCause::kReadoutLag));
  return is_saturated ? *saturation_ : find_manager_limit(now).value_or(symptom);
}

BusyCause BottleneckMonitor::explain_slow_storage() const {
  const BusyCause storage_cause{BusyCause::kStorage, find_slow_storage_node()};
  for (const SourceId source : ledger_.down_sources) {
    if (ledger_.is_masked(source, ledger_.decided_below)) continue;
    // Its incomplete events load all storage nodes alike.
    return storage_cause.get_node() ? storage_cause
                                    : BusyCause{BusyCause::kMissingFragments, source};
  }
  if (const auto source = inputs_.quality.get_flooding_source())
    return {BusyCause::kMissingFragments, *source};
  return storage_cause;
}

// Returns BusyCause::kNoIndex unless a node does worse than all others, or its disk hangs while
// another one works.
uint16_t BottleneckMonitor::find_slow_storage_node() const {
  // It reports, and yet does not sync the ledger.
  const auto hung_node = std::ranges::find_if(storage_nodes_, [&](const StorageNode& node) {
    return measurement_time_ - node.sync_time > kSilenceTime;
  });
  if (hung_node != storage_nodes_.end()) {
    const bool has_working_disk = std::ranges::any_of(storage_nodes_, [&](const StorageNode& node) {
      return node.is_in_use && node.sync_time - hung_node->sync_time > kSilenceTime / 2;
    });
    return has_working_disk ? hung_node - storage_nodes_.begin() : BusyCause::kNoIndex;
  }
  PeakFinder backlog;
  PeakFinder ledger_lag;
  for (size_t node = 0; node < storage_nodes_.size(); ++node) {
    backlog.add_value(node, storage_nodes_[node].backlog);
    ledger_lag.add_value(node, storage_nodes_[node].ledger_lag);
  }
  // A node that the writes do not reach has the smallest backlog of all.
  if (const std::optional<NodeId> node = find_blocking_node(Role::kStorage)) return node->index;
  const uint16_t late_node = ledger_lag.find_outlier(kStorageOutlierFactor);
  if (late_node != BusyCause::kNoIndex) return late_node;
  // A node that syncs all that it gets now and then keeps up.
  const uint16_t node = backlog.find_outlier(kStorageOutlierFactor);
  return node != BusyCause::kNoIndex &&
                 measurement_time_ - storage_nodes_[node].idle_time > kSilenceTime
             ? node
             : BusyCause::kNoIndex;
}

BusyCause BottleneckMonitor::find_stall_cause() const {
  const bool has_room = bottleneck_.reason == BusyCause::kReadoutBuffer &&
                        measurement_time_ >= credit_shortage_end_time_;
  const BusyCause bottleneck = has_room ? BusyCause{} : bottleneck_;
  BusyCause default_cause = bottleneck;
  // A generator announces its lost triggers only when every unmasked readout has answered.
  if (bottleneck == BusyCause::kUnknown || bottleneck.reason == BusyCause::kReadoutBuffer) {
    for (const SourceFailure& failure : ledger_.source_failures) {
      if (failure.response == SourceFailure::kHold && ledger_.is_down(failure.source))
        default_cause = {BusyCause::kReadout, failure.source};
    }
  }
  const std::optional<EventHolder> holder = inputs_.scheduler.find_oldest_holder();
  if (!holder || bottleneck.get_node() || measurement_time_ < outage_.recovery_end_time)
    return default_cause;
  const FilterState& filter = inputs_.scheduler.get_filters().get_filter(holder->filter);
  if (!filter.connected || filter.is_silent) return {BusyCause::kFilter, holder->filter};
  if (get_storing_seconds() > to_seconds(kMaxRecoveryTime)) return explain_slow_storage();
  const BusyCause selection_cause{BusyCause::kSelection,
                                  filter.status.oldest_slot_owner.value_or(holder->filter)};
  if (filter.status.is_selection_stalled) return selection_cause;
  // The holder has reported, so it is direct evidence where the farm shows no cause. An event
  // that it has only just got was delayed by something else.
  if (default_cause == BusyCause::kUnknown && holder->stage == EventStage::kUnselected &&
      !filter.status.blocked_on && measurement_time_ > holder->start_time + kMaxRecoveryTime)
    return selection_cause;
  return default_cause;
}

Duration BottleneckMonitor::get_response_lag(SourceId source) const {
  const auto votes = filters_.lag_votes.find(source);
  // A saturated filter finds every source late.
  const bool is_saturated =
      std::max(filters_.thread_utilization, filters_.link_utilization) > kSaturation;
  return (is_saturated ? 0ns : filters_.common_lag) +
         (votes == filters_.lag_votes.end() ? 0ns : votes->second.get_mean_lag());
}

}  // namespace talvik
