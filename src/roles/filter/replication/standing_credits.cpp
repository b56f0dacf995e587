#include "roles/filter/replication/standing_credits.h"

#include <algorithm>

#include "roles/common/failure_domains.h"

namespace talvik {
namespace {

// A shorter round trip is not worth the polls.
constexpr Duration kLongRoundTrip = 3ms;
// All filters together send a storage node at most one poll in this time.
constexpr Duration kFarmPollInterval = 500us;

}  // namespace

void StandingCredits::handle_poll_result(uint16_t node, const CreditPollResult& result, Time now) {
  StorageNode& state = nodes_[node];
  state.credit = result.credit;
  state.expiry = now + kStandingCreditLifetime;
  state.round_trip = now - std::clamp(Time(result.poll_time), now - kStandingCreditLifetime, now);
  min_round_trip_ = std::min(min_round_trip_.value_or(Duration::max()), state.round_trip);
}

void StandingCredits::handle_write(uint16_t node, uint64_t batch_id, uint64_t size_bytes) {
  StorageNode& state = nodes_[node];
  if (state.unacknowledged_sizes.emplace(batch_id, size_bytes).second)
    state.unacknowledged_bytes += size_bytes;
}

void StandingCredits::handle_write_result(uint16_t node, const BatchWriteResult& result, Time now) {
  StorageNode& state = nodes_[node];
  state.credit = result.credit;
  state.expiry = now + kStandingCreditLifetime;
  if (const auto sent = state.unacknowledged_sizes.extract(result.key.batch_id))
    state.unacknowledged_bytes -= sent.mapped();
}

bool StandingCredits::has_long_path() const { return min_round_trip_ >= kLongRoundTrip; }

bool StandingCredits::has_credit(uint16_t node, uint64_t size_bytes, Time now) {
  const StorageNode& state = nodes_[node];
  // On a short path, a request costs little and may find a faster node.
  if (now >= state.expiry || (!has_long_path() && state.credit.write_time > kFastWriteTime))
    return false;
  // The bytes in transit do not queue at the node.
  const uint64_t factor = has_long_path() ? *min_round_trip_ / kLongRoundTrip : 1;
  return state.unacknowledged_bytes + size_bytes <= factor * state.credit.size_bytes;
}

void StandingCredits::rank_nodes(NodeList& nodes, Time now) {
  if (!has_long_path()) return;
  std::ranges::stable_sort(nodes, {}, [&](uint16_t node) {
    const StorageNode& state = nodes_[node];
    const double seconds =
        to_seconds(state.credit.write_time) + to_seconds(state.round_trip - *min_round_trip_);
    return std::pair(now >= state.expiry, std::max(seconds, to_seconds(kFastWriteTime)));
  });
}

Time StandingCredits::get_poll_time() const {
  return !min_round_trip_ || has_long_path() ? poll_time_ : kNever;
}

void StandingCredits::poll_nodes(const NodeList& nodes, Time now) {
  const size_t poll_count = std::min<size_t>(nodes.size(), 2 * kCopyCount);
  const Duration interval =
      kFarmPollInterval *
      static_cast<int64_t>(filter_count_ * poll_count / std::max<size_t>(nodes.size(), 1));
  poll_time_ = now + std::max(interval, kStandingCreditLifetime / 2);
  if (interval >= kStandingCreditLifetime) return;  // The credit would expire between two polls.
  NodeList polled_nodes = nodes;
  rank_nodes(polled_nodes, now);
  polled_nodes.resize(std::min<size_t>(nodes.size(), kCopyCount));
  for (const uint16_t node : nodes) {
    if (polled_nodes.size() < poll_count && std::ranges::count(polled_nodes, node) == 0)
      polled_nodes.push_back(node);
  }
  for (const uint16_t node : polled_nodes)
    transport_.send({Role::kStorage, node}, CreditPoll{now.time_since_epoch()});
}

}  // namespace talvik
