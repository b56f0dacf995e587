#include "roles/manager/storage/storage_monitor.h"

#include <algorithm>
#include <map>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kSilenceTimeout = 300ms;
// An absence cancels the writes in progress, which a few late statuses must not do.
constexpr Duration kMinAbsenceTime = 200ms;
// While storage is absent, each kept event leaves a gap in the ledger's state and its checkpoint.
constexpr size_t kMaxAbsenceGapCount = 1 << 15;
// So does each one that waits for slow storage. These take 4 MiB, and the log refuses 10.
constexpr size_t kMaxLedgerGapCount = 1 << 18;
constexpr uint64_t kAmpleSpaceFactor = 16;
constexpr Duration kCongestionLifetime = 500ms;
constexpr Duration kStalledEventAge = 1s;
constexpr size_t kMaxMessageSize = 1 << 20;
constexpr uint64_t kMaxUnconfirmedEntries = 2000;
// The log keeps this many entries for a connected node that is behind the two most advanced ones.
constexpr uint64_t kSlackEntries = 1000;
// Assumed for a node that has not reported. The sum over all nodes cannot overflow.
constexpr uint64_t kMaxFreeBytes = uint64_t{1} << 47;
// The assigned events fit even if their kept fraction is this multiple of the run's.
constexpr double kKeptFractionMargin = 4;
// Each StorageChange aborts all relocations, so a disk that fails repeatedly returns ever later.
// These bound that delay, relative to `storage.timeout`.
constexpr int kMinReturnDelayDivisor = 10;
constexpr int kMaxReturnDelayFactor = 30;

}  // namespace

StorageMonitor::StorageMonitor(const ManagerSettings& settings, Transport& transport,
                               const LedgerTail& tail, Time now)
    : settings_(settings),
      transport_(transport),
      tail_(tail),
      ledger_(tail.get_state()),
      domains_(settings.members),
      nodes_(settings_.members.storage_domains.size()) {
  restart_timeouts(now);
  update_retirements(now);
}

bool StorageMonitor::handle_status(uint16_t node, const StorageStatus& status, Time now) {
  if (status.disk_health > DiskHealth::kFailing) return false;
  StorageNode& state = nodes_[node];
  if (status.incarnation != state.status.incarnation) state.return_delay = {};
  if (!state.connected) state.sent_sequence = status.received_sequence;
  state.update(status, now);
  state.timeout_start = now;
  state.decided_count =
      ledger_.counts.accepted + ledger_.counts.rejected + ledger_.counts.incomplete;
  state.counted_run = ledger_.run;
  if (status.unsynced_bytes > settings_.max_unsynced_size || status.is_link_full)
    state.congestion_end = now + kCongestionLifetime;
  update_disk_fault(node, now);
  stream_entries();
  return true;
}

bool StorageMonitor::has_working_disk(uint16_t node, Time now) const {
  return nodes_[node].has_reported_within(kSilenceTimeout, now) &&
         nodes_[node].status.disk_health == DiskHealth::kWorking;
}

void StorageMonitor::update_disk_fault(uint16_t node, Time now) {
  StorageNode& state = nodes_[node];
  const DiskHealth disk_health = state.status.disk_health;
  // If the disks of all domains stall, they share a cause, and a relocation would gain nothing.
  bool is_own_fault = disk_health == DiskHealth::kFailing;
  for (size_t other = 0; other < nodes_.size() && disk_health == DiskHealth::kStalled; ++other) {
    is_own_fault |= !domains_.share_domain(node, other) && has_working_disk(other, now);
  }
  state.disk_fault_start = is_own_fault ? std::min(state.disk_fault_start, now) : kNever;
  if (disk_health == DiskHealth::kWorking) return;
  if (now - std::exchange(state.disk_fault_end, now) >
      2 * kMaxReturnDelayFactor * settings_.storage_timeout) {
    state.return_delay = {};
  }
}

bool StorageMonitor::has_failed_disk(uint16_t node) const {
  const StorageNode& state = nodes_[node];
  // An idle node notices a stall that it shares only with its next probe.
  const Duration timeout = state.status.disk_health == DiskHealth::kStalled
                               ? std::max(settings_.storage_timeout, 2 * kDiskProbeInterval)
                               : settings_.storage_timeout;
  return state.disk_fault_start != kNever && *state.status_time - state.disk_fault_start > timeout;
}

bool StorageMonitor::may_retire(uint16_t node, Time now) const {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const StorageReport other{nodes_[index].get_report(now), ledger_.get_storage(index).up};
    const bool is_ready = nodes_[index].is_retired
                              ? !other.up
                              : has_two_copies_of_all(other, ledger_.storage_change_sequence);
    if (index != node && !is_ready) return false;
  }
  return true;
}

bool StorageMonitor::may_end_retirement(uint16_t node, Time now) const {
  const auto has_unavailable_batches = [](const StorageNode& other) {
    return !other.is_retired && other.status.unavailable_batch_count > 0;
  };
  return (node >= nodes_.size() || nodes_[node].is_retired) && !ledger_.get_storage(node).up &&
         std::ranges::count(ledger_.retired_storage_nodes, node) == 0 && may_retire(node, now) &&
         std::ranges::none_of(nodes_, has_unavailable_batches);
}

void StorageMonitor::update_retirements(Time now) {
  for (size_t index = 0; index < nodes_.size(); ++index) {
    bool& is_retired = nodes_[index].is_retired;
    is_retired = is_listed_as_retired(index) &&
                 (is_retired || !ledger_.get_storage(index).up || may_retire(index, now));
  }
}

void StorageMonitor::handle_request(uint16_t node, RelocationRequest request) {
  if (request.relocation.kept_node == node) nodes_[node].request = std::move(request);
}

void StorageMonitor::handle_disconnect(uint16_t node) { nodes_[node].connected = false; }

void StorageMonitor::restart_timeouts(Time now) {
  for (StorageNode& node : nodes_) {
    node.timeout_start = now;
    node.disk_fault_start = kNever;
  }
}

void StorageMonitor::update_members(Time now) {
  domains_ = FailureDomains(settings_.members);
  while (nodes_.size() < settings_.get_node_count(Role::kStorage))
    nodes_.emplace_back().timeout_start = now;
  update_retirements(now);
}

bool StorageMonitor::is_congested(Time now) const {
  const auto is_node_congested = [now](const StorageNode& node) {
    return now < node.congestion_end;
  };
  return 2 * std::ranges::count_if(nodes_, is_node_congested) >= std::ssize(nodes_);
}

uint64_t StorageMonitor::get_storable_bytes(Time now) const {
  std::map<uint16_t, uint64_t> bytes_by_domain;
  uint64_t total_bytes = 0;
  uint64_t largest_domain_bytes = 0;
  for (const uint16_t index : get_writable_nodes(now)) {
    const StorageNode& node = nodes_[index];
    const uint64_t free_bytes = node.status_time ? node.status.free_bytes : UINT64_MAX;
    const uint64_t bytes =
        std::min(free_bytes - std::min(free_bytes, settings_.reserved_space), kMaxFreeBytes);
    total_bytes += bytes;
    largest_domain_bytes = std::max(
        largest_domain_bytes, bytes_by_domain[settings_.members.storage_domains[index]] += bytes);
  }
  return std::min(total_bytes / kCopyCount, total_bytes - largest_domain_bytes);
}

EventNumber StorageMonitor::get_storable_below(uint64_t mean_event_bytes, Time now) const {
  if (is_absent_ && ledger_.decided_above.size() < kMaxAbsenceGapCount) return UINT64_MAX;
  const OutcomeCounts& counts = ledger_.counts;
  const auto kept_count = static_cast<double>(counts.accepted + counts.incomplete + 1);
  const double kept_fraction = std::min(
      kKeptFractionMargin * kept_count / (kept_count + static_cast<double>(counts.rejected)), 1.0);
  const double record_bytes = kKeptFractionMargin * static_cast<double>(counts.reduced_bytes) /
                              (kept_count + static_cast<double>(counts.rejected));
  const auto bytes_per_event =
      static_cast<uint64_t>(kept_fraction * static_cast<double>(mean_event_bytes) + record_bytes);
  const uint64_t event_count = get_storable_bytes(now) / std::max<uint64_t>(bytes_per_event, 1);
  // The decided events would add little to so much space, and each gap costs a step.
  const EventNumber decided_end = ledger_.get_decided_end();
  const EventNumber end = event_count / kAmpleSpaceFactor > decided_end - ledger_.decided_below
                              ? ledger_.decided_below + event_count
                              : ledger_.skip_undecided_events(std::max<uint64_t>(event_count, 1));
  return ledger_.decided_above.size() < kMaxLedgerGapCount ? end : std::min(end, decided_end);
}

StorageBudget StorageMonitor::create_budget(uint64_t mean_event_bytes) const {
  uint64_t event_bytes = std::max(mean_event_bytes, settings_.nominal_event_bytes);
  for (const StorageNode& node : nodes_) {
    if (node.connected) event_bytes = std::max(event_bytes, node.status.mean_event_bytes);
  }
  return {std::min(event_bytes, kMaxFreeBytes), settings_.large_fragment_bytes,
          settings_.reserved_space};
}

std::optional<StorageLimit> StorageMonitor::get_trigger_limit(uint64_t mean_event_bytes,
                                                              Duration oldest_event_age,
                                                              Time now) const {
  StorageBudget budget = create_budget(mean_event_bytes);
  uint64_t decided_count = UINT64_MAX;
  std::pair<uint64_t, uint16_t> fullest{UINT64_MAX, 0};  // The free bytes and the node.
  for (const uint16_t index : get_writable_nodes(now)) {
    const StorageNode& node = nodes_[index];
    if (!node.status_time) return std::nullopt;
    budget.add_node(node.status, settings_.members.storage_domains[index]);
    decided_count =
        std::min(decided_count, node.counted_run == ledger_.run ? node.decided_count : 0);
    fullest = std::min(fullest, {node.status.free_bytes, index});
  }
  const std::optional<uint64_t> event_count = budget.count_events();
  if (!event_count) return std::nullopt;
  const EventNumber base = ledger_.first_event + decided_count;
  const uint64_t raw_count = std::min(unsaved_raw_bytes_ / budget.get_copy_bytes(), *event_count);
  StorageLimit limit{base + std::min(*event_count - raw_count, UINT64_MAX - base)};
  if (oldest_event_age < kStalledEventAge) limit.cause = NodeId{Role::kStorage, fullest.second};
  return limit;
}

std::vector<uint64_t> StorageMonitor::list_repair_reserves(uint64_t mean_event_bytes,
                                                           EventNumber fired_end, Time now) const {
  if (!ledger_.is_run_open()) return {};
  // While the budget is unknown, as during a node's pause, no space is known to be spare.
  const StorageLimit limit =
      get_trigger_limit(mean_event_bytes, {}, now).value_or(StorageLimit{fired_end});
  const uint64_t undecided_count = ledger_.count_undecided_below(fired_end);
  const uint64_t spare_count = EventInterval{fired_end, limit.end_event}.count_events();
  if (undecided_count == 0 && (spare_count == 0 || ledger_.state != RunState::kRunning)) return {};
  const StorageBudget budget = create_budget(mean_event_bytes);
  std::vector<uint64_t> reserves;
  for (const StorageNode& node : nodes_) {
    // A node may use its share of the spare space, or all but a copy of each undecided event.
    const uint64_t copy_count = budget.count_copies(node.status);
    const uint64_t usable_count = std::max(std::min(spare_count / nodes_.size(), copy_count),
                                           copy_count - std::min(copy_count, undecided_count));
    reserves.push_back(node.status_time
                           ? node.status.free_bytes - usable_count * budget.get_copy_bytes()
                           : kMaxFreeBytes);
  }
  return reserves;
}

StorageReport StorageMonitor::create_report(uint16_t node, uint64_t mean_event_bytes,
                                            Time now) const {
  StorageReport report{nodes_[node].get_report(now), ledger_.get_storage(node).up};
  report.status.writable &= create_budget(mean_event_bytes).count_copies(report.status) > 0;
  // An operator discards a disk that stores 0 bytes, which only the node itself can know.
  if (!nodes_[node].status_time) report.status.stored_bytes = 1;
  report.retired = nodes_[node].is_retired;
  if (report.retired && report.status.stored_bytes == 0) {
    std::vector<StorageReport> reports;
    reports.reserve(nodes_.size());
    for (size_t index = 0; index < nodes_.size(); ++index)
      reports.push_back({nodes_[index].get_report(now), ledger_.get_storage(index).up});
    if (!is_trigger_record_replaced(reports, settings_.members.storage_domains, node,
                                    ledger_.storage_change_sequence))
      report.status.stored_bytes = 1;
  }
  report.is_new =
      !ledger_.get_storage(node).known && now - nodes_[node].timeout_start < kReportTimeout;
  report.reserved_bytes = settings_.reserved_space;
  report.is_retirement_deferred = is_listed_as_retired(node) && !report.retired;
  report.lacks_trimmed_entries = report.status.received_sequence + 1 < tail_.get_first_sequence();
  return report;
}

uint16_t StorageMonitor::find_fullest_node() const {
  const auto get_rank = [](const StorageNode& node) {
    return std::pair(!node.connected, node.status.free_bytes);
  };
  return std::ranges::min_element(nodes_, {}, get_rank) - nodes_.begin();
}

void StorageMonitor::stream_entries() {
  // `talvik restore-log` skips a retired node, so its archive must never be the longest.
  uint64_t archived_end = 0;
  for (const StorageNode& node : nodes_) {
    if (!node.is_retired) archived_end = std::max(archived_end, node.status.archived.sequence + 1);
  }
  for (size_t index = 0; index < nodes_.size(); ++index) {
    StorageNode& node = nodes_[index];
    const uint64_t confirmed = std::max(node.status.received_sequence, tail_.get_first_sequence());
    const uint64_t end = std::min({tail_.get_next_sequence(), confirmed + kMaxUnconfirmedEntries,
                                   node.is_retired ? archived_end : UINT64_MAX});
    uint64_t next = std::max(node.sent_sequence + 1, tail_.get_first_sequence());
    while (node.connected && next < end) {
      LedgerEntries message{.first_sequence = next};
      for (size_t size = 0; next < end && size < kMaxMessageSize; ++next) {
        size += message.entries.emplace_back(tail_.get_entry(next)).size();
      }
      transport_.send({Role::kStorage, static_cast<uint16_t>(index)}, message);
      node.sent_sequence = next - 1;
    }
  }
}

std::optional<StorageChange> StorageMonitor::create_change(uint16_t node, Time now) {
  const StorageState committed = ledger_.get_storage(node);
  const auto down = committed.up || !committed.known
                        ? std::optional(StorageChange{node, false, committed.incarnation})
                        : std::nullopt;
  if (node >= nodes_.size()) return down;  // The cluster file no longer has it.
  StorageNode& state = nodes_[node];
  if (now - state.timeout_start > settings_.storage_timeout) return down;
  const bool is_reporting = state.has_reported_within(kSilenceTimeout, now);
  const StorageChange up{node, true, state.status.incarnation};
  // A node hands over and deletes copies only once the ledger has its incarnation, so each process
  // is first marked up.
  if (is_reporting && committed.incarnation != up.incarnation) return up;
  if (state.is_retired) return down;
  if (committed.up) {
    if (!has_failed_disk(node)) return std::nullopt;
    state.return_delay =
        std::clamp(2 * state.return_delay, settings_.storage_timeout / kMinReturnDelayDivisor,
                   kMaxReturnDelayFactor * settings_.storage_timeout);
    return down;
  }
  const bool has_recovered =
      has_working_disk(node, now) && now - state.disk_fault_end >= state.return_delay;
  return has_recovered ? std::optional(up) : std::nullopt;
}

void StorageMonitor::collect_records(std::vector<LedgerRecord>& records, Time now) {
  const size_t initial_count = records.size();
  update_retirements(now);
  for (size_t index = 0; index < std::max(nodes_.size(), ledger_.storage.size()); ++index) {
    if (const auto change = create_change(index, now)) {
      records.emplace_back(*change);
    } else if (may_end_retirement(index, now)) {
      records.emplace_back(StorageRetirement{static_cast<uint16_t>(index)});
    }
  }
  for (StorageNode& node : nodes_) {
    // One relocation per entry bounds the entry's size.
    if (!node.request || records.size() > initial_count) continue;
    if (is_valid_request(*node.request)) records.emplace_back(std::move(node.request->relocation));
    node.request.reset();
  }
}

std::vector<uint16_t> StorageMonitor::get_writable_nodes(Time now) const {
  std::vector<uint16_t> writable;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const StorageNode& node = nodes_[index];
    // Until a new manager hears from a node, it trusts the ledger.
    const bool is_writable =
        node.status_time ? node.connected && node.status.writable && is_committed_incarnation(index)
                         : ledger_.get_storage(index).up;
    if (is_writable && !node.is_retired && !node.is_drained &&
        now - node.timeout_start <= kSilenceTimeout)
      writable.push_back(index);
  }
  return writable;
}

void StorageMonitor::update_absence(Time now) {
  std::vector<uint16_t> present = get_writable_nodes(now);
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const StorageNode& node = nodes_[index];
    if (!node.is_retired && node.has_reported_within(kSilenceTimeout, now) &&
        node.status.free_bytes < settings_.reserved_space + node.status.unsynced_bytes) {
      present.push_back(index);
    }
  }
  absence_start_ = domains_.spans_domains(present) ? kNever : std::min(absence_start_, now);
  is_absent_ = now - kMinAbsenceTime >= absence_start_;
}

uint64_t StorageMonitor::get_trim_sequence() const {
  std::vector<std::pair<uint64_t, uint16_t>> archives;  // The sequence number and the node.
  for (size_t index = 0; index < nodes_.size(); ++index) {
    if (nodes_[index].connected)
      archives.emplace_back(nodes_[index].status.archived.sequence, index);
  }
  std::ranges::sort(archives, std::greater());
  const auto second_domain = std::ranges::find_if(archives, [&](const auto& archive) {
    return !domains_.share_domain(archive.second, archives.front().second);
  });
  if (second_domain == archives.end()) return 0;
  const uint64_t sequence = second_domain->first;
  return std::max(archives.back().first, sequence - std::min(sequence, kSlackEntries)) + 1;
}

bool StorageMonitor::is_settled(Time now) const {
  for (size_t index = nodes_.size(); index < ledger_.storage.size(); ++index) {
    if (ledger_.storage[index].up) return false;
  }
  std::vector<uint16_t> settled_nodes;
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const StorageNode& node = nodes_[index];
    const StorageStatus& status = node.status;
    if (node.is_retired || !has_working_disk(index, now)) {
      if (ledger_.get_storage(index).up || may_end_retirement(index, now)) return false;
    } else if (is_committed_incarnation(index) && status.archived == ledger_.position &&
               status.published_sequence == ledger_.position.sequence &&
               status.missing_batch_count == 0 && status.single_copy_batch_count == 0 &&
               status.unavailable_batch_count == 0 &&
               !(status.writable && status.lacks_trigger_record)) {
      settled_nodes.push_back(index);
    } else {
      return false;
    }
  }
  // Full nodes need no copy of the trigger record, unless the trigger would have the only one.
  if (std::ranges::all_of(settled_nodes,
                          [&](uint16_t node) { return nodes_[node].status.lacks_trigger_record; }))
    return false;
  return std::ranges::any_of(settled_nodes, [&](uint16_t node) {
    return !domains_.share_domain(node, settled_nodes.front());
  });
}

bool StorageMonitor::is_committed_incarnation(uint16_t node) const {
  const StorageState committed = ledger_.get_storage(node);
  return committed.up && committed.incarnation == nodes_[node].status.incarnation;
}

bool StorageMonitor::is_valid_request(const RelocationRequest& request) const {
  const Relocation& relocation = request.relocation;
  const StorageState kept = ledger_.get_storage(relocation.kept_node);
  const StorageState target = ledger_.get_storage(relocation.new_node);
  const StorageState old = ledger_.get_storage(relocation.old_node);
  const auto ends_term = [&](const StorageState& node) {
    return !node.up && node.relocation_sequence > request.basis_sequence;
  };
  const bool has_last_copies = !old.up && std::ranges::none_of(ledger_.storage, ends_term);
  return (kept.up || has_last_copies) && target.up &&
         domains_.must_replace(relocation.kept_node, relocation.old_node, !old.up) &&
         !domains_.share_domain(relocation.kept_node, relocation.new_node) &&
         target.incarnation == request.new_incarnation &&
         request.basis_sequence >= ledger_.storage_change_sequence &&
         request.basis_sequence >= kept.relocation_sequence;
}

}  // namespace talvik
