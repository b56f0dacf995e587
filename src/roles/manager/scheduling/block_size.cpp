// The part of FarmModel that sizes blocks.
#include "roles/manager/scheduling/farm_model.h"

namespace talvik {
namespace {

// A transfer justifies blocks of this multiple of its own size, or more if their time fits the
// budget even when it grows in proportion.
constexpr double kMaxExtrapolation = 3;
// A larger block saves little, and a few long builds leave some of the farm's links idle.
constexpr double kEfficientBlockSize = 128;
// Below this many requests a second in the whole farm, a fuller block saves nothing that is worth a
// wait. The manager's part of a block counts as several requests.
constexpr double kNegligibleRequestRate = 12'000;
constexpr double kRequestsPerAssignment = 16;
// The share of one core that the manager spends on the two messages of each block.
constexpr double kBlockMessageLoad = 0.25;
// A block that exceeds the slots costs much more latency, so the manager works harder first.
constexpr double kMaxBlockMessageLoad = 0.7;
// The slots of a pool start the events of one block within this share of the latency limit.
constexpr double kPooledBlockShare = 0.02;
// The slots of a pool stay busy only while several of its blocks are being built at once.
constexpr double kMaxPooledSlotShare = 0.125;
// The share of its time that a member of a busy pool spends on requests.
constexpr double kPooledRequestShare = 0.25;
// The requests a second that each readout gets at most from the builders of pools.
constexpr double kPooledRequestRate = 6000;
// RequestRateLimit enlarges a block up to these sizes. Beyond them, the slots idle between blocks,
// and a response needs further packets.
constexpr double kMaxLimitedSlotShare = 0.5;
constexpr double kMaxLimitedResponseBytes = 64e3;

}  // namespace

// The latency that an event may lose because it travels in a block. Larger blocks shorten the
// queues of requests and of reports, so the time in those queues adds to it.
double FarmModel::get_block_budget(const SelectionCosts& costs) const {
  const double tail_seconds = costs.get_mean() + kTailFactor * costs.get_deviation();
  const double slack_seconds = limit_seconds_ - kTailFactor * overhead_seconds_.get_value() -
                               tail_seconds - kTailFactor * single_event_seconds_.get_value();
  // On busy processors all these times grow, which alone would shrink the blocks and so add load.
  // Any queue may therefore take what the selection leaves of half of the limit. Only a standing
  // one may take more.
  const double spare_seconds = std::max(limit_seconds_ / 2 - tail_seconds, 0.0);
  const double seconds = slack_seconds / kTailFactor +
                         std::min(kTailFactor * request_queue_seconds_.get_value(), spare_seconds);
  const double standing_seconds = get_standing_queue(sustained_request_queue_seconds_) +
                                  get_standing_queue(sustained_round_trip_seconds_);
  return std::max(seconds, kMinBudgetShare * limit_seconds_) + kTailFactor * standing_seconds;
}

Duration FarmModel::get_fill_timeout(const BlockTarget& target, size_t source_count) const {
  const double request_count = static_cast<double>(source_count) + kRequestsPerAssignment;
  const double seconds = request_count / kNegligibleRequestRate;
  // Bytes queue at a shared link in proportion to the block size, so their wait replaces this one.
  return from_seconds(std::min(
      get_block_budget(target.selection) / 2,
      std::clamp(seconds - byte_queue_seconds_.get_value(), seconds / kTailFactor, seconds)));
}

double FarmModel::get_block_size(const BlockTarget& target, Duration extra_budget,
                                 uint64_t event_bytes) const {
  const auto bytes = static_cast<double>(std::max<uint64_t>(event_bytes, 1));
  const double budget = get_block_budget(target.selection) + to_seconds(extra_budget);
  double size = fit_transfer(target, budget, bytes);
  if (target.filter_count > 1) {
    const double mean = target.selection.get_mean();
    // A block may wait as long for its slots as its messages queue, since a larger one shortens
    // those queues. See journal/whole-farm-on-machines.md.
    const double queue_seconds =
        request_queue_seconds_.get_value() +
        std::max(round_trip_seconds_.get_value() - min_round_trip_seconds_.get_value(), 0.0);
    const double start_seconds = std::min(kPooledBlockShare * limit_seconds_ + queue_seconds +
                                              std::max(to_seconds(extra_budget), 0.0),
                                          kMaxPooledSlotShare * mean) +
                                 get_standing_queue(sustained_request_queue_seconds_) +
                                 get_standing_queue(sustained_round_trip_seconds_);
    const double request_seconds =
        get_request_seconds() / kPooledRequestShare / static_cast<double>(target.filter_count);
    size = std::min(size, target.slot_count * std::max(start_seconds, request_seconds) / mean);
  } else {
    size = std::min(size, fit_filter_slots(target, budget, bytes));
  }
  return std::max(size, get_min_block_size(target));
}

double FarmModel::get_min_block_size(const BlockTarget& target) const {
  const double event_load = 2 * event_rate_.get_value() * message_seconds_;
  // Each block also costs every readout a request, however cheap the manager's messages are.
  const double cheap_size =
      std::max(event_load / kBlockMessageLoad,
               event_rate_.get_value() /
                   (target.filter_count > 1 ? kPooledRequestRate : kNegligibleRequestRate));
  return std::max({std::min<double>(cheap_size, target.slot_count),
                   event_load / kMaxBlockMessageLoad, get_readout_block_size(target)});
}

double FarmModel::get_readout_block_size(const BlockTarget& target) const {
  const double max_queue_size =
      target.slot_count * to_seconds(get_max_queue_time()) / target.selection.get_mean();
  return std::max(std::min(readout_block_size_, max_queue_size),
                  std::min({event_rate_.get_value() / request_rate_limit_.get_value(),
                            kMaxLimitedSlotShare * target.slot_count,
                            kMaxLimitedResponseBytes / fragment_bytes_}));
}

// The largest block whose transfer takes at most `budget` longer than that of a single event.
double FarmModel::fit_transfer(const BlockTarget& target, double budget, double event_bytes) const {
  const TransferCost cost = get_transfer_cost(target.build);
  if (cost.measured_bytes == 0) return 2;
  const double event_seconds = std::max(cost.byte_seconds * event_bytes, 1e-12);
  // The bytes may take as long as the requests, which would otherwise be most of the work. A
  // backlog raises the budget, but a transfer beyond the limit would save nothing more.
  budget = std::min(std::max(budget, get_request_seconds()),
                    std::clamp(kEfficientBlockSize * event_seconds, limit_seconds_ / kTailFactor,
                               limit_seconds_));
  return std::min(
      1 + budget / event_seconds,
      std::max(get_proven_size(target.build, budget, target.slot_count, event_bytes), 2.0));
}

// The largest block whose transfer and wait for the slots of a single filter fit `budget`. Half of
// the slots count as free, because a block that is too large for them makes the next filter wait
// longer for its own, and so frees more. The other events start one by one.
double FarmModel::fit_filter_slots(const BlockTarget& target, double budget,
                                   double event_bytes) const {
  const TransferCost cost = get_transfer_cost(target.build);
  if (cost.measured_bytes == 0) return 2;
  const double transfer_seconds = cost.byte_seconds * event_bytes;
  const double start_count = std::max(target.slot_count / 2.0, 1.0);
  const double slack_seconds = budget - target.selection.get_deviation() / target.slot_count -
                               (start_count - 1) * transfer_seconds;
  return start_count + std::max(slack_seconds, 0.0) /
                           (transfer_seconds + target.selection.get_mean() / target.slot_count);
}

// The largest block that the measured transfers justify. A filter may be much slower than the
// farm's fastest, so it starts with what other filters' first transfers would move within the
// limit.
double FarmModel::get_proven_size(const BuildCosts& costs, double transfer_budget,
                                  uint32_t slot_count, double event_bytes) const {
  const TransferCost cost = get_transfer_cost(costs);
  const double size =
      std::max(cost.scale_bytes(transfer_budget),
               kMaxExtrapolation * std::max(cost.measured_bytes, farm_cost_.measured_bytes)) /
      event_bytes;
  if (costs.get_transfer_count() >= kMinOwnTransfers) return size;
  const TransferCost own_cost = costs.get_transfer_cost(single_event_seconds_.get_value());
  const double own_bytes = std::min(
      std::max(kMaxExtrapolation * own_cost.measured_bytes, own_cost.scale_bytes(transfer_budget)),
      own_cost.scale_bytes(kCreditMargin * limit_seconds_));
  return std::min(size,
                  std::max({limit_seconds_ / std::max(first_event_seconds_.get_value(), 1e-12),
                            static_cast<double>(slot_count), own_bytes / event_bytes}));
}

}  // namespace talvik
