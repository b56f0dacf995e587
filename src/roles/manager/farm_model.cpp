#include "roles/manager/farm_model.h"

#include <bit>
#include <utility>

namespace talvik {
namespace {

constexpr double kSampleWindow = 32;
constexpr double kRateWindowMs = 250;
// 99.9% of the selections end within this many standard deviations above the mean. Messages,
// storage and the commit are allowed this multiple of their mean, and so is a block's budget.
constexpr double kTailFactor = 3;
// Of the latency limit. A selection that leaves no time still gets blocks.
constexpr double kMinBudgetShare = 0.04;
// Likewise. A longer round trip to the filters is a queue at the manager.
constexpr double kMaxRoundTripShare = 0.1;
// A transfer justifies blocks of this multiple of its own size, or more if their time fits the
// budget even when it grows in proportion.
constexpr double kMaxExtrapolation = 3;
// With fewer transfers, all of a filter's own may have met contention, so the farm's count.
constexpr uint64_t kMinOwnTransfers = 3;
constexpr uint64_t kBlocksPerProbe = 128;
// Credits cover this multiple of the mean time that they must bridge.
constexpr double kCreditMargin = 2;
// The farm may always have this many requests outstanding, also before any measurement.
constexpr int64_t kMinFarmRequests = 8192;
// The queue at a saturated readout, as a share of the latency limit.
constexpr double kReadoutQueueShare = 0.5;
constexpr int64_t kMinQueuedBlocks = 4;
// Without a saturated readout, slow builds may be due to the filters, and more of them may help.
constexpr double kUnexplainedQueueShare = 2;
// Below this many requests a second in the whole farm, a fuller block saves nothing that is worth a
// wait. The manager's part of a block counts as several requests.
constexpr double kNegligibleRequestRate = 12'000;
constexpr double kRequestsPerAssignment = 16;
// The shares of one core that the manager spends on the two messages of each block, and on all
// further reports.
constexpr double kBlockMessageLoad = 0.25;
constexpr double kExtraReportLoad = 0.1;
// A block that exceeds the slots costs much more latency, so the manager works harder first.
constexpr double kMaxBlockMessageLoad = 0.7;
constexpr Duration kMinReportInterval = 2ms;

}  // namespace

FarmModel::FarmModel(Duration latency_limit)
    : limit_seconds_(to_seconds(latency_limit)),
      event_rate_(kRateWindowMs),
      peak_event_interval_(kCostDoublingTime / 10),
      readout_window_(kSampleWindow),
      unqueued_report_seconds_(kSampleWindow),
      storage_seconds_(kSampleWindow),
      commit_seconds_(kSampleWindow),
      round_trip_seconds_(kSampleWindow),
      report_interval_(kMinReportInterval) {}

void FarmModel::add_available_events(EventNumber available_below, Time now) {
  if (available_below <= rate_sample_.first || now < rate_sample_.second + 1ms) return;
  const auto [previous_event, previous_time] = std::exchange(rate_sample_, {available_below, now});
  if (previous_event == 0) return;
  const double seconds = to_seconds(now - previous_time);
  event_rate_.add_sample(static_cast<double>(available_below - previous_event) / seconds,
                         1e3 * seconds);
}

void FarmModel::add_build(const BuildTimes& times, uint32_t event_count, const CostModel& costs,
                          std::optional<Duration> report_age, Time now) {
  ++build_count_;
  mean_costs_.add_build(times, to_seconds(times.transfer), event_count, now);
  if (event_rate_.has_samples()) peak_event_interval_.add_sample(1 / event_rate_.get_value(), now);
  double queue_seconds = 0;
  if (times.has_transfer()) {
    const double seconds = to_seconds(times.transfer);
    if (event_count == 1) probe_seconds_ = {probe_seconds_[1], seconds};
    if (event_count == 1 || seconds < single_event_seconds_.get_value()) {
      single_event_seconds_.add_sample(seconds, now);
    }
    const auto byte_count = static_cast<double>(times.byte_count);
    const TransferCost farm_cost = get_transfer_cost(mean_costs_);
    if (farm_cost.measured_bytes > 0) {
      queue_seconds = std::max(seconds - get_transfer_cost(costs).get_seconds(byte_count), 0.0);
      // Requests and bytes are charged for the queue in proportion to their own times.
      request_queue_seconds_.add_sample(std::min(queue_seconds, limit_seconds_) *
                                        farm_cost.fixed_seconds /
                                        farm_cost.get_seconds(byte_count));
    }
  }
  if (report_age) unqueued_report_seconds_.add_sample(to_seconds(*report_age) - queue_seconds);
}

// The events that were ahead of a build are scaled to the number that would give the target queue.
void FarmModel::update_readout_window(const BuildTimes& times, int64_t unbuilt_count) {
  const double seconds = to_seconds(times.total);
  const double own_seconds =
      get_transfer_cost(mean_costs_).get_seconds(static_cast<double>(times.byte_count));
  const double gain = (own_seconds + kReadoutQueueShare * limit_seconds_) / std::max(seconds, 1e-6);
  readout_window_.add_sample(static_cast<double>(unbuilt_count) * std::min(gain, kCreditMargin));
}

void FarmModel::add_storage_time(Duration time, Time now) {
  storage_seconds_.add_sample(to_seconds(time));
  storage_queue_end_time_ =
      std::max(storage_queue_end_time_, now + std::min(time, kCostDoublingTime));
}

Duration FarmModel::get_storage_time(Time now) const {
  return std::max(storage_queue_end_time_ - now, 0ns);
}

double FarmModel::subtract_common_queue(const BuildTimes& times) const {
  const double seconds = to_seconds(times.transfer);
  const TransferCost farm_cost = get_transfer_cost(mean_costs_);
  if (farm_cost.measured_bytes == 0) return seconds;
  const double queue_seconds = std::ranges::min(probe_seconds_) - single_event_seconds_.get_value();
  return std::min(seconds, std::max(seconds - queue_seconds,
                                    farm_cost.get_seconds(static_cast<double>(times.byte_count))));
}

void FarmModel::add_commit_time(double seconds, Time now) {
  commit_seconds_.add_sample(seconds);
  overhead_seconds_.add_sample(
      round_trip_seconds_.get_value() + storage_seconds_.get_value() + commit_seconds_.get_value(),
      now);
}

void FarmModel::add_round_trip(Duration time, Time now) {
  round_trip_seconds_.add_sample(std::min(to_seconds(time), limit_seconds_));
  sustained_round_trip_seconds_.add_sample(round_trip_seconds_.get_value(), now);
}

// Reports that queue show a limit that the manager's processor time does not, such as its link.
// Events that wait longer than the limit for the manager or for the log gain nothing from early
// reports.
void FarmModel::set_message_cost(Duration message_cost, int64_t busy_filter_count,
                                 Duration backlog_age) {
  message_seconds_ = to_seconds(message_cost);
  const double backlog_seconds =
      saturation_ == BusyCause::kManagerCpu ? to_seconds(backlog_age) : 0;
  const double seconds =
      std::max({static_cast<double>(busy_filter_count) * message_seconds_ / kExtraReportLoad,
                round_trip_seconds_.get_value(),
                backlog_seconds + commit_seconds_.get_value() - limit_seconds_,
                is_manager_link_saturated() ? limit_seconds_ : 0});
  report_interval_ = std::max(from_seconds(std::min(seconds, limit_seconds_)), kMinReportInterval);
}

double FarmModel::get_reserved_seconds() const {
  return kTailFactor * overhead_seconds_.get_value();
}

Duration FarmModel::get_max_hold_time() const {
  return from_seconds(std::max(limit_seconds_ - get_reserved_seconds(), 0.0));
}

TransferCost FarmModel::get_transfer_cost(const CostModel& costs) const {
  const TransferCost cost = costs.get_transfer_cost(single_event_seconds_.get_value());
  return costs.get_transfer_count() >= kMinOwnTransfers && cost.measured_bytes > 0
             ? cost
             : mean_costs_.get_transfer_cost(single_event_seconds_.get_value());
}

// Larger blocks shorten the queues of requests and of reports, so the time in those queues adds to
// the budget.
Duration FarmModel::get_block_budget(const CostModel& costs) const {
  const double tail_seconds =
      costs.get_selection_mean() + kTailFactor * costs.get_selection_deviation();
  const double slack_seconds = limit_seconds_ - get_reserved_seconds() - tail_seconds -
                               kTailFactor * single_event_seconds_.get_value();
  const double report_queue_seconds = std::max(
      sustained_round_trip_seconds_.get_value() - kMaxRoundTripShare * limit_seconds_, 0.0);
  return from_seconds(std::max(slack_seconds / kTailFactor, kMinBudgetShare * limit_seconds_) +
                      kTailFactor * (request_queue_seconds_.get_value() + report_queue_seconds));
}

Duration FarmModel::get_fill_timeout(const CostModel& costs, size_t source_count) const {
  const double request_count = static_cast<double>(source_count) + kRequestsPerAssignment;
  return std::min(get_block_budget(costs) / 2,
                  from_seconds(request_count / kNegligibleRequestRate));
}

double FarmModel::get_block_size(const CostModel& costs, Duration budget, uint32_t slot_count,
                                 double free_slot_count, uint64_t event_bytes) const {
  const double event_load = 2 * event_rate_.get_value() * message_seconds_;
  const double min_size = std::max(std::min<double>(event_load / kBlockMessageLoad, slot_count),
                                   event_load / kMaxBlockMessageLoad);
  const TransferCost cost = get_transfer_cost(costs);
  const auto bytes = static_cast<double>(std::max<uint64_t>(event_bytes, 1));
  const double transfer_seconds = std::max(cost.byte_seconds * bytes, 1e-12);
  const double slot_seconds = costs.get_selection_mean() / slot_count;
  // The largest block of which `start_count` events start at once, and the others one by one after
  // `delay`.
  const auto fit_block = [&](double start_count, double delay) {
    const double wait_budget = std::max(to_seconds(budget) - delay, 0.0);
    const double slack_seconds = wait_budget - (start_count - 1) * transfer_seconds;
    return start_count + std::max(slack_seconds, 0.0) / (transfer_seconds + slot_seconds);
  };
  // Free slots are never fewer than half, because a block that is too large for them makes the
  // next filter wait longer for its own, and so frees more. An event beyond all slots waits for
  // the fastest of its own block.
  const double deviation = costs.get_selection_deviation();
  // A backlog raises the budget, but a transfer beyond the limit would save nothing more.
  const double transfer_budget = std::min(to_seconds(budget), limit_seconds_);
  const double max_growth =
      std::max(kMaxExtrapolation, transfer_budget / kTailFactor /
                                      std::max(cost.get_seconds(cost.measured_bytes), 1e-6));
  const double max_bytes =
      std::max(max_growth * cost.measured_bytes,
               kMaxExtrapolation * get_transfer_cost(mean_costs_).measured_bytes);
  const double size = std::min(
      {1 + transfer_budget / transfer_seconds, std::max(max_bytes / bytes, 2.0),
       fit_block(std::max({free_slot_count, slot_count / 2.0, 1.0}), deviation / slot_count),
       fit_block(slot_count,
                 std::max(costs.get_selection_mean() - deviation - slot_seconds, 0.0))});
  return std::max(size, min_size);
}

// The first probes may meet cold caches and connections, so they come more often.
bool FarmModel::take_probe() {
  return std::has_single_bit(++block_count_) || block_count_ % kBlocksPerProbe == 0;
}

double FarmModel::get_slot_credits(const CostModel& costs, uint32_t slot_count) const {
  // A build that outlasted an outage says little about the next one.
  const double refill_seconds = std::min(to_seconds(costs.get_build_time()), limit_seconds_) +
                                round_trip_seconds_.get_value() + to_seconds(kMinReportInterval);
  return slot_count * (1 + (kCreditMargin * refill_seconds + to_seconds(report_interval_)) /
                               costs.get_selection_mean());
}

bool FarmModel::fills_link(const CostModel& costs, int64_t unbuilt_bytes) const {
  const TransferCost cost = get_transfer_cost(costs);
  const double idle_seconds = kCreditMargin * round_trip_seconds_.get_value();
  const auto bytes = static_cast<double>(unbuilt_bytes);
  return cost.measured_bytes == 0 ||
         std::max(cost.get_seconds(cost.measured_bytes) - round_trip_seconds_.get_value(), 0.0) *
                 bytes / cost.measured_bytes >=
             kCreditMargin * idle_seconds;
}

// By Little's law, a window in events bounds the time for which builds queue.
// The limit on blocks is a slow start: the first ones are too small to be efficient.
bool FarmModel::has_build_credit(int64_t block_count, int64_t event_count,
                                 size_t source_count) const {
  if (is_readout_saturated() && block_count >= kMinQueuedBlocks &&
      static_cast<double>(event_count) >= readout_window_.get_value()) {
    return false;
  }
  const int64_t min_block_count =
      1 + kMinFarmRequests / std::max<int64_t>(static_cast<int64_t>(source_count), 1);
  const double window_seconds =
      kUnexplainedQueueShare * limit_seconds_ +
      std::max(unqueued_report_seconds_.get_value(), to_seconds(report_interval_));
  return block_count < min_block_count ||
         (block_count < min_block_count + build_count_ &&
          static_cast<double>(event_count) * peak_event_interval_.get_value() < window_seconds);
}

}  // namespace talvik
