#include "roles/manager/cost_model.h"

#include <cmath>
#include <utility>

namespace talvik {
namespace {

// Messages, the storage write and the commit.
constexpr Duration kFixedLatency = 40ms;
// The selection time that 99.9% of events stay under, in standard deviations above the mean.
constexpr double kTailDeviations = 3;
// Blocks get this share of the latency that is left. The rest is for contention.
constexpr double kBlockShare = 1.0 / 3;
constexpr Duration kMinBlockBudget = 10ms;
// The share of its slots that the least loaded filter of a busy farm has free.
constexpr double kFreeSlotShare = 0.5;
// Slot credits cover this multiple of the mean time that a further block takes to arrive.
constexpr double kRefillMargin = 2;
// A transfer justifies blocks of at most this multiple of its own size.
constexpr double kMaxExtrapolation = 3;
constexpr double kStartBlockSize = 2;
// Without a faster transfer, the cost of a byte doubles in this time.
constexpr Duration kByteCostDoublingTime = 20s;
constexpr Duration kRequestCost = 15us;
// Where processors limit a transfer, one request costs as much as this many bytes. Where the link
// does, it costs almost nothing, so at most kMaxRequestTime of a transfer is charged to it.
constexpr double kRequestBytes = 16'000;
constexpr Duration kMaxRequestTime = 4 * kRequestCost;
constexpr double kMaxRequestLoad = 0.5;

}  // namespace

void CostModel::add_build(const BuildTimes& times, uint32_t event_count, size_t source_count,
                          Time now) {
  build_seconds_.add_sample(to_seconds(times.total));
  event_transfer_seconds_.add_sample(to_seconds(times.transfer) / event_count);
  if (times.byte_count == 0 || times.transfer == 0ns) return;
  const auto bytes = static_cast<double>(times.byte_count);
  const auto request_count = static_cast<double>(source_count);
  const double seconds = to_seconds(times.transfer);
  const double sample = std::max({seconds * bytes / (bytes + request_count * kRequestBytes),
                                  seconds - request_count * to_seconds(kMaxRequestTime),
                                  to_seconds(get_block_budget()) / kMaxExtrapolation}) /
                        bytes;
  const double doubling_count =
      to_seconds(now - std::exchange(build_time_, now)) / to_seconds(kByteCostDoublingTime);
  byte_seconds_ =
      byte_seconds_ > 0 ? std::min(sample, byte_seconds_ * std::exp2(doubling_count)) : sample;
}

void CostModel::add_selections(const SelectionTimes& times) {
  if (times.event_count == 0) return;
  const double count = times.event_count;
  selection_seconds_.add_sample(std::max(to_seconds(times.busy) / count, 1e-9), count);
  capped_seconds_.add_sample(times.capped_sum / count, count);
  capped_square_seconds_.add_sample(times.capped_square_sum / count, count);
}

double CostModel::get_event_cost(uint32_t slot_count) const {
  return std::max(selection_seconds_.get_value() / slot_count, event_transfer_seconds_.get_value());
}

double CostModel::get_slot_credits(uint32_t slot_count) const {
  // A build that outlasted an outage says little about the next one.
  const double refill_seconds =
      to_seconds(std::min(get_build_time(), kLatencyLimit)) + to_seconds(kReportInterval);
  return slot_count * (1 + kRefillMargin * refill_seconds / selection_seconds_.get_value());
}

double CostModel::get_selection_deviation() const {
  const double variance =
      capped_square_seconds_.get_value() - std::pow(capped_seconds_.get_value(), 2);
  return std::sqrt(std::max(variance, 0.0));
}

Duration CostModel::get_block_budget() const {
  const double tail_seconds =
      selection_seconds_.get_value() + kTailDeviations * get_selection_deviation();
  const double spare_seconds = to_seconds(kLatencyLimit - kFixedLatency) - tail_seconds;
  return from_seconds(std::max(kBlockShare * spare_seconds, to_seconds(kMinBlockBudget)));
}

double CostModel::get_block_size(Duration budget, uint32_t slot_count, uint64_t event_bytes,
                                 uint32_t build_count) const {
  if (byte_seconds_ == 0) return std::min<double>(kStartBlockSize, slot_count);
  const double transfer_seconds =
      std::max(build_count * byte_seconds_ * static_cast<double>(event_bytes), 1e-12);
  const double wait_seconds = selection_seconds_.get_value() / slot_count;
  // With few slots, one long selection ahead of an event can take its whole budget.
  const double wait_budget =
      std::max(to_seconds(budget) - get_selection_deviation() / slot_count, 0.0);
  const double free_slot_count = std::max(kFreeSlotShare * slot_count, 1.0);
  return std::min(
      to_seconds(budget) / transfer_seconds,
      (wait_budget + free_slot_count * wait_seconds) / (transfer_seconds + wait_seconds));
}

double get_min_block_size(double event_rate, size_t source_count, size_t filter_count) {
  const double requests_per_block =
      std::max(1.0, static_cast<double>(source_count) /
                        static_cast<double>(std::max<size_t>(filter_count, 1)));
  return event_rate * requests_per_block * to_seconds(kRequestCost) / kMaxRequestLoad;
}

}  // namespace talvik
