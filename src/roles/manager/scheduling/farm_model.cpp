#include "roles/manager/scheduling/farm_model.h"

#include <bit>
#include <utility>

namespace talvik {
namespace {

// A cost is accepted up to this share: periodic reports of the manager's core, and a delay of the
// latency limit.
constexpr double kNegligibleShare = 0.1;
// The builders of pools send no report at the end of a block, so their periodic ones may take more.
constexpr double kPooledReportShare = 0.2;
constexpr uint64_t kBlocksPerProbe = 128;
// The farm starts with this many requests outstanding, and adds a block with each build.
constexpr int64_t kInitialRequestCount = 8192;
constexpr int64_t kMinFarmBuildCount = 4;
// Builds may always queue for this share of the latency limit, times kCreditMargin.
constexpr double kMinBuildQueueShare = 0.25;
// A queue of reports also drops some. Four losses in a row delay one by this many round trips.
constexpr double kRetransmissionFactor = 16;
constexpr double kReadoutSaturation = 0.85;
// With more events or bytes in a response, its request is a negligible part of a readout's work.
constexpr double kMaxReadoutBlockSize = 256;
constexpr double kMaxReadoutResponseBytes = 256e3;
constexpr Duration kMinReportInterval = 2ms;
// For each unit of the interval factor above 1: a share of the latency limit, and events.
constexpr double kOverloadReportShare = 0.05;
constexpr double kOverloadBlockSize = 8;

}  // namespace

FarmModel::FarmModel(Duration latency_limit)
    : limit_seconds_(to_seconds(latency_limit)),
      event_rate_(std::max(1e3 * limit_seconds_, 1.0)),
      build_window_(to_seconds(get_max_queue_time())),
      first_event_seconds_(kSampleWindow),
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

void FarmModel::add_build(const BuildTimes& times, uint32_t event_count, const BuildCosts& costs,
                          std::optional<Duration> report_age, BuildWindow::Load unbuilt, Time now) {
  // While blocks still grow, further ones would only add requests.
  if (2 * event_count > latest_block_size_) ++build_count_;
  event_bytes_.add_sample(
      std::min<double>(static_cast<double>(times.byte_count) / event_count, kMaxPayloadSize));
  mean_costs_.add_build(times, to_seconds(times.transfer), event_count, now);
  initial_costs_ = mean_costs_;
  initial_costs_.reset_transfers();
  const double unqueued_seconds =
      times.has_transfer() ? add_transfer(times, event_count, costs, now) : 0;
  if (report_age) {
    unqueued_report_seconds_.add_sample(to_seconds(*report_age - times.total) + unqueued_seconds);
  }
  update_request_rate_limit(event_count, now);
  const double report_seconds =
      std::max(unqueued_report_seconds_.get_value(), to_seconds(report_interval_));
  build_window_.add_build(event_count, times.total, unbuilt, report_seconds + get_queue_allowance(),
                          now);
}

void FarmModel::update_request_rate_limit(uint32_t event_count, Time now) {
  block_events_.add_sample(event_count);
  const double queue_seconds =
      to_seconds(get_build_time()) -
      farm_cost_.get_seconds(block_events_.get_value() * event_bytes_.get_value());
  request_rate_limit_.add_build(queue_seconds > get_queue_allowance(),
                                event_rate_.get_value() / block_events_.get_value(), now);
}

// Returns the time of the transfer without its queue.
double FarmModel::add_transfer(const BuildTimes& times, uint32_t event_count,
                               const BuildCosts& costs, Time now) {
  const double seconds = to_seconds(times.transfer);
  if (event_count == 1) probe_seconds_ = {probe_seconds_[1], seconds};
  if (event_count == 1 || seconds < single_event_seconds_.get_value()) {
    single_event_seconds_.add_sample(seconds, now);
  }
  farm_cost_ = mean_costs_.get_transfer_cost(single_event_seconds_.get_value());
  if (farm_cost_.measured_bytes == 0) return seconds;
  if (event_count > 1 && costs.get_transfer_count() <= kMinOwnTransfers) {
    first_event_seconds_.add_sample(
        std::max(subtract_common_queue(times) - single_event_seconds_.get_value(), 0.0) /
        event_count);
  }
  const auto byte_count = static_cast<double>(times.byte_count);
  const double farm_seconds = farm_cost_.get_seconds(byte_count);
  const double queue_seconds = std::max(seconds - farm_seconds, 0.0);
  transfer_queue_seconds_.add_sample(queue_seconds);
  // Requests and bytes are charged for the queue in proportion to their own times.
  const double request_share = farm_cost_.fixed_seconds / farm_seconds;
  byte_queue_seconds_.add_sample((1 - request_share) * queue_seconds);
  // A filter that is always slower than the farm's fastest gains nothing from a larger block.
  const double own_seconds = get_transfer_cost(costs).get_seconds(byte_count);
  request_queue_seconds_.add_sample(request_share *
                                    std::clamp(seconds - own_seconds, 0.0, limit_seconds_));
  // A single event has all the requests and few bytes. A longer queue than it meets is one of
  // bytes, which larger blocks would lengthen.
  const double standing_seconds = std::min(request_queue_seconds_.get_value(), get_probe_queue());
  sustained_request_queue_seconds_.add_sample(
      std::max(standing_seconds, kMinBudgetShare * limit_seconds_), now);
  return seconds - queue_seconds;
}

// A filter waits for a slow readout before its transfer begins, so no transfer time shows the queue
// of a saturated one. The farm's fewest builds must still end within the latency limit.
void FarmModel::add_readout_load(double utilization, size_t source_count, Duration interval) {
  fragment_bytes_ = std::max(event_bytes_.get_value(), 1.0) / static_cast<double>(source_count);
  const double factor = std::exp2(std::min(to_seconds(interval) / limit_seconds_, 1.0));
  if (utilization <= kReadoutSaturation || to_seconds(get_build_time()) <= get_queue_allowance()) {
    readout_block_size_ /= factor;
    return;
  }
  readout_block_size_ =
      std::min({factor * std::max<double>(readout_block_size_, latest_block_size_),
                kMaxReadoutBlockSize, kMaxReadoutResponseBytes / fragment_bytes_,
                event_rate_.get_value() * limit_seconds_ / kMinFarmBuildCount});
}

// A long selection keeps many filters warm, so as many builds need no cold filter.
double FarmModel::get_queue_allowance() const {
  return std::max(selection_costs_.get_mean(), kMinBuildQueueShare * limit_seconds_);
}

// A shorter delay is jitter, which fewer messages would not remove.
double FarmModel::get_standing_queue(const RecentMinimum& sustained_seconds) const {
  return std::max(sustained_seconds.get_value() - kNegligibleShare * limit_seconds_, 0.0);
}

Duration FarmModel::get_max_queue_time() const {
  return from_seconds(kTailFactor * limit_seconds_);
}

Duration FarmModel::get_report_delay() const {
  return std::min(
      from_seconds(kRetransmissionFactor * get_standing_queue(sustained_round_trip_seconds_)),
      get_max_queue_time());
}

void FarmModel::add_storage_time(Duration time, Time now) {
  storage_seconds_.add_sample(to_seconds(time));
  storage_queue_end_time_ =
      std::max(storage_queue_end_time_, now + std::min(time, kCostDoublingTime));
}

Duration FarmModel::get_storage_time(Time now) const {
  return std::max(storage_queue_end_time_ - now, 0ns);
}

double FarmModel::get_probe_queue() const {
  return std::ranges::min(probe_seconds_) - single_event_seconds_.get_value();
}

// The time that the requests of one block take, without their round trip.
double FarmModel::get_request_seconds() const {
  return std::max(farm_cost_.fixed_seconds - min_round_trip_seconds_.get_value(), 0.0);
}

double FarmModel::subtract_common_queue(const BuildTimes& times) const {
  const double seconds = to_seconds(times.transfer);
  if (farm_cost_.measured_bytes == 0) return seconds;
  return std::min(seconds, std::max(seconds - get_probe_queue(),
                                    farm_cost_.get_seconds(static_cast<double>(times.byte_count))));
}

void FarmModel::add_commit_time(double seconds, Time now) {
  commit_seconds_.add_sample(seconds);
  overhead_seconds_.add_sample(
      round_trip_seconds_.get_value() + storage_seconds_.get_value() + commit_seconds_.get_value(),
      now);
}

void FarmModel::add_round_trip(Duration time, Time now) {
  round_trip_seconds_.add_sample(std::min(to_seconds(time), limit_seconds_));
  min_round_trip_seconds_.add_sample(to_seconds(time), now);
  sustained_round_trip_seconds_.add_sample(round_trip_seconds_.get_value(), now);
}

// Reports that queue show a limit that the manager's processor time does not, such as its link.
// Events that wait longer than the limit for the log gain nothing from early reports.
void FarmModel::set_message_cost(Duration message_cost, int64_t busy_filter_count,
                                 bool is_pooling) {
  message_seconds_ = to_seconds(message_cost);
  const double core_share = is_pooling ? kPooledReportShare : kNegligibleShare;
  const double seconds =
      std::max({static_cast<double>(busy_filter_count) * message_seconds_ / core_share,
                round_trip_seconds_.get_value() - min_round_trip_seconds_.get_value(),
                commit_seconds_.get_value() - limit_seconds_});
  report_interval_ =
      std::max({from_seconds(std::min(seconds, limit_seconds_)),
                std::min(get_report_delay(), get_max_queue_time() / 2), kMinReportInterval});
}

void FarmModel::set_interval_factor(double factor) {
  interval_factor_ = factor;
  report_interval_ = std::max(report_interval_,
                              from_seconds((factor - 1) * kOverloadReportShare * limit_seconds_));
}

// A block that outlasts the report interval saves no message.
double FarmModel::get_overload_block_size(const BlockTarget& target, double min_size) const {
  return std::min(std::max((interval_factor_ - 1) * kOverloadBlockSize, min_size),
                  target.slot_count * to_seconds(report_interval_) /
                      std::max(target.selection.get_mean(), 1e-9));
}

TransferCost FarmModel::get_transfer_cost(const BuildCosts& costs) const {
  const TransferCost cost = costs.get_transfer_cost(single_event_seconds_.get_value());
  return costs.get_transfer_count() >= kMinOwnTransfers && cost.measured_bytes > 0 ? cost
                                                                                   : farm_cost_;
}

// A queue for the processor or a readout is no reason for further builders, which would lengthen
// it.
double FarmModel::get_builder_seconds(const BuildCosts& costs, uint64_t byte_count) const {
  const TransferCost cost = get_transfer_cost(costs);
  if (cost.measured_bytes == 0) return costs.get_transfer_seconds();
  return cost.get_seconds(static_cast<double>(byte_count));
}

// The first probes may meet cold caches and connections, so they come more often.
bool FarmModel::take_probe() {
  return std::has_single_bit(++block_count_) || block_count_ % kBlocksPerProbe == 0;
}

bool FarmModel::has_slot_credit(const BlockTarget& target) const {
  // The members of a pool share one credit, or only the slowest would have any. Passing a block on
  // takes about as long as its build.
  const Duration build_time =
      target.filter_count > 1 ? 2 * get_build_time() : target.build.get_build_time();
  // A build that outlasted an outage says little about the next one.
  const double refill_seconds = std::min(to_seconds(build_time), limit_seconds_) +
                                round_trip_seconds_.get_value() + to_seconds(kMinReportInterval);
  return static_cast<double>(-target.free_slot_count) * target.selection.get_mean() <
         target.slot_count * (kCreditMargin * refill_seconds + to_seconds(report_interval_));
}

bool FarmModel::fills_link(const BuildCosts& costs, int64_t unbuilt_bytes) const {
  const TransferCost cost = get_transfer_cost(costs);
  // A block also holds its credit while it repairs losses. Each takes a round trip for the timeout,
  // the probe and the repetition.
  const double idle_seconds =
      kCreditMargin * (round_trip_seconds_.get_value() + 3 * min_round_trip_seconds_.get_value());
  const auto bytes = static_cast<double>(unbuilt_bytes);
  return cost.measured_bytes == 0 ||
         std::max(cost.get_seconds(cost.measured_bytes) - round_trip_seconds_.get_value(), 0.0) *
                 bytes / cost.measured_bytes >=
             kCreditMargin * idle_seconds;
}

// The limit on blocks is a slow start: the first ones are too small to be efficient.
bool FarmModel::has_build_credit(int64_t block_count, int64_t event_count,
                                 size_t source_count) const {
  if ((block_count - build_count_) * static_cast<int64_t>(source_count) > kInitialRequestCount)
    return false;
  return block_count < kMinFarmBuildCount || build_count_ == 0 ||
         static_cast<double>(event_count) <
             std::max(build_window_.get_size(),
                      kCreditMargin * event_rate_.get_value() * get_queue_allowance());
}

}  // namespace talvik
