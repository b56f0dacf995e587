#include "roles/trigger/accounting/busy_cause_finder.h"

#include <utility>

namespace talvik {
namespace {

// A manager, the hardware or this process has stalled after this time. The end of such an outage
// takes as long again to show in the manager's diagnosis.
constexpr Duration kStallTimeout = 300ms;
constexpr Duration kSlowSyncTime = 100ms;
constexpr Duration kMaxDiagnosisAge = 1s;

// A saturated readout delays its credit too.
BusyCause explain_hold(BusyCause cause, BusyCause bottleneck) {
  const bool is_saturation =
      bottleneck.reason == BusyCause::kReadoutCpu || bottleneck.reason == BusyCause::kReadoutLink;
  return is_saturation && bottleneck.index == cause.index ? bottleneck : cause;
}

}  // namespace

void BusyCauseFinder::begin_run(bool is_late, const TriggerOutage& outage, Time now) {
  call_time_ = now;
  if (!is_late) return;
  late_begin_time_ = now;
  observed_outage_ = outage;
  handle_stall(now);
}

// The record also ends while no manager confirms its dead time, so its end does not date a failure.
std::vector<TimeInterval> BusyCauseFinder::find_unobserved_intervals(Duration run_time,
                                                                     Time now) const {
  if (!late_begin_time_) return {};
  const Duration begin_time = run_time - (now - *late_begin_time_);
  return {{0ns, begin_time - observed_outage_.start_age},
          {begin_time - observed_outage_.end_age, begin_time}};
}

void BusyCauseFinder::handle_stall(Time now) {
  outage_cause_ = kTriggerId;
  stall_end_time_ = outage_end_time_ = now;
  awaits_readouts_ = true;
}

BusyCause BusyCauseFinder::find_cause(const Evidence& evidence, Time now) {
  if (now - std::exchange(call_time_, now) > evidence.tick + kStallTimeout) handle_stall(now);
  // After a stall of this process, all other evidence is out of date.
  if (outage_cause_ == kTriggerId && now - outage_end_time_ < kStallTimeout) return kTriggerId;
  if (const std::optional<BusyCause> cause = find_outage(evidence, now)) {
    outage_cause_ = *cause;
    outage_end_time_ = now;
    awaits_readouts_ |= evidence.is_resyncing;
  }
  const Duration recovery_time = now - outage_end_time_;
  const bool is_held_after_resync =
      outage_cause_ == BusyCause::kResync && !evidence.is_resyncing && evidence.hold;
  if (recovery_time < kStallTimeout && !is_held_after_resync) {
    // The manager may have said why its own statuses are late.
    const BusyCause bottleneck = evidence.manager.get_status().bottleneck;
    const bool is_explained = outage_cause_.reason == BusyCause::kManager &&
                              bottleneck.get_node() == outage_cause_.get_node() &&
                              now - evidence.manager.get_status_time() < kMaxDiagnosisAge;
    return is_explained ? bottleneck : outage_cause_;
  }
  const bool lacks_credit = evidence.credit.source && !evidence.credit.end_event;
  const bool may_be_reconnecting =
      evidence.hold && evidence.hold->are_readouts_reconnecting && outage_cause_ == kTriggerId;
  awaits_readouts_ &= (lacks_credit || may_be_reconnecting) && recovery_time < kCreditTimeout;
  if (awaits_readouts_) return outage_cause_;
  outage_cause_ = {};
  if (evidence.hold)
    return explain_hold(evidence.hold->cause, evidence.manager.get_status().bottleneck);
  if (evidence.sync_time > kSlowSyncTime) return {BusyCause::kTriggerDisk, 0};
  if (lacks_credit) return {BusyCause::kReadout, *evidence.credit.source};
  return evidence.manager.get_status().bottleneck;
}

BusyCause BusyCauseFinder::explain_manager_silence(const Evidence& evidence, Time now) const {
  if (manager_wait_ && now - manager_wait_->first < kStallTimeout) return manager_wait_->second;
  if (evidence.is_link_suspect) return BusyCause::kUnknown;
  const ManagerFollower& manager = evidence.manager;
  const Time status_time = manager.get_status_time();
  // A stall of this process closes connections, and the statuses that follow it may have waited.
  if (status_time < stall_end_time_ + kStallTimeout && now < stall_end_time_ + kCreditTimeout)
    return BusyCause::kUnknown;
  // A trigger that has heard no readout either may be the one that is cut off.
  if (credit_time_ > status_time + kStallTimeout / 2) return manager.get_manager();
  return now - status_time <= kStallTimeout ? BusyCause::kManager : BusyCause::kUnknown;
}

std::optional<BusyCause> BusyCauseFinder::find_outage(const Evidence& evidence, Time now) const {
  if (evidence.hardware_silence > evidence.tick + kStallTimeout) return BusyCause::kHardware;
  const ManagerFollower& manager = evidence.manager;
  if (!manager.is_connected() || now - manager.get_status_time() > kStallTimeout)
    return explain_manager_silence(evidence, now);
  if (!evidence.is_resyncing) return std::nullopt;
  // A resync waits for every readout.
  const BusyCause bottleneck = manager.get_status().bottleneck;
  return bottleneck.reason == BusyCause::kReadout && bottleneck.get_node() ? bottleneck
                                                                           : BusyCause::kResync;
}

}  // namespace talvik
