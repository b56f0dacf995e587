#include "roles/storage/credit_issuer.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/assert.h"

namespace talvik::storage {
namespace {

/// An unused credit stops counting after this time, so a paused filter blocks no other.
constexpr Duration kCreditLifetime = 100ms;
/// The incomplete events in front of the disk take about this long to write.
constexpr Duration kIncompleteQueueTime = 20ms;
/// Likewise for accepted events, under `max_write_rate`.
constexpr Duration kAcceptedQueueTime = 100ms;
constexpr double kAssumedWriteRate = 200e6;
/// A node with a lower write latency grants at once. A slower one waits for a part of its latency.
constexpr Duration kFastWriteLatency = 16ms;
constexpr int kGrantDelayDivisor = 8;
constexpr int kHedgeDelayFactor = 3;
constexpr Duration kMaxGrantDelay = 50ms;
/// Spares small batches the round trip of a request.
constexpr uint32_t kStandingCreditBytes = 256 << 10;

Duration get_grant_delay(WriteCreditRequest::Kind kind, Duration write_latency) {
  if (write_latency <= kFastWriteLatency) return {};
  // If all of storage has a backlog, the late write ends within this time, and a hedge would only
  // add to the backlog.
  if (kind == WriteCreditRequest::kHedge) return kHedgeDelayFactor * write_latency;
  return std::min(write_latency / kGrantDelayDivisor, kMaxGrantDelay);
}

}  // namespace

CreditIssuer::CreditIssuer(const StorageConfig& config, Transport& transport)
    : transport_(transport),
      // One group of writes arrives while the previous one is synced.
      limit_bytes_(std::min(2 * config.max_unsynced_size, config.memory)),
      max_write_rate_(config.max_write_rate),
      incomplete_limit_bytes_(static_cast<uint64_t>(
          to_seconds(kIncompleteQueueTime) *
          (config.max_write_rate > 0 ? config.max_write_rate : kAssumedWriteRate))) {}

bool CreditIssuer::handle_request(uint16_t filter, const WriteCreditRequest& request, Time now) {
  if (request.kind >= WriteCreditRequest::kKindCount || request.size_bytes > kMaxPayloadSize) {
    return false;
  }
  const Key key{filter, request.batch_id};
  const Credit credit{request.size_bytes, request.kind, Credit::kRequested, now};
  if (credits_.try_emplace(key, credit).second) requests_.at(request.kind).push_back(key);
  return true;
}

void CreditIssuer::use_credit(uint16_t filter, uint64_t batch_id, uint64_t size_bytes) {
  const auto entry = credits_.try_emplace({filter, batch_id}, Credit{size_bytes}).first;
  set_state(entry->second, Credit::kUsed);
}

void CreditIssuer::release_credit(uint16_t filter, uint64_t batch_id) {
  if (auto entry = credits_.extract({filter, batch_id})) {
    set_state(entry.mapped(), Credit::kRequested);
  }
}

void CreditIssuer::handle_disconnect(uint16_t filter) {
  auto entry = credits_.lower_bound({filter, 0});
  while (entry != credits_.end() && entry->first.first == filter) {
    release_credit(filter, (entry++)->first.second);
  }
}

uint32_t CreditIssuer::get_standing_credit(Duration write_latency) const {
  return write_latency <= kFastWriteLatency && !has_backlog() ? kStandingCreditBytes : 0;
}

Time CreditIssuer::grant_credits(Duration write_latency, Time now) {
  while (const Credit* credit = find_first(grants_, Credit::kGranted)) {
    if (now < credit->time + kCreditLifetime) break;
    release_credit(grants_.front().first, grants_.front().second);
  }
  Time wake_time = kNever;
  for (std::deque<Key>& queue : requests_) {
    while (Credit* credit = find_first(queue, Credit::kRequested)) {
      const Duration delay = get_grant_delay(credit->kind, write_latency);
      if (now < credit->time + delay) {
        wake_time = std::min(wake_time, credit->time + delay);
        break;
      }
      if (!has_room(*credit)) {
        const Credit* oldest = find_first(grants_, Credit::kGranted);
        if (oldest != nullptr) wake_time = std::min(wake_time, oldest->time + kCreditLifetime);
        break;
      }
      set_state(*credit, Credit::kGranted);
      credit->time = now;
      grants_.push_back(queue.front());
      transport_.send({Role::kFilter, queue.front().first}, WriteCredit{queue.front().second});
    }
  }
  return wake_time;
}

CreditIssuer::Credit* CreditIssuer::find_first(std::deque<Key>& queue, Credit::State state) {
  for (; !queue.empty(); queue.pop_front()) {
    const auto entry = credits_.find(queue.front());
    if (entry != credits_.end() && entry->second.state == state) return &entry->second;
  }
  return nullptr;
}

// Each limit may be exceeded by one batch, so a batch of any size gets its turn.
bool CreditIssuer::has_room(const Credit& credit) const {
  const auto [accepted_bytes, hedge_bytes, incomplete_bytes] = granted_bytes_;
  if (credit.kind == WriteCreditRequest::kIncomplete) {
    return incomplete_bytes < std::max(incomplete_limit_bytes_, credit.size_bytes + 1);
  }
  // A batch whose holder is cut off from its filter has only the hedge.
  if (credit.kind == WriteCreditRequest::kHedge && hedge_bytes == 0) return true;
  return accepted_bytes + hedge_bytes < get_limit_bytes();
}

uint64_t CreditIssuer::get_limit_bytes() const {
  if (max_write_rate_ == 0) return limit_bytes_;
  const Duration queue_time = std::max(kAcceptedQueueTime, 2 * sync_time_);
  return std::min(limit_bytes_, static_cast<uint64_t>(to_seconds(queue_time) * max_write_rate_));
}

bool CreditIssuer::has_backlog() const {
  return std::reduce(granted_bytes_.begin(), granted_bytes_.end()) >= get_limit_bytes() / 4;
}

void CreditIssuer::set_state(Credit& credit, Credit::State state) {
  uint64_t& granted_bytes = granted_bytes_.at(credit.kind);
  if (std::exchange(credit.state, state) != Credit::kRequested) {
    TALVIK_ASSERT(credit.size_bytes <= granted_bytes, "size_bytes={} granted_bytes={}",
                  credit.size_bytes, granted_bytes);
    granted_bytes -= credit.size_bytes;
  }
  if (state != Credit::kRequested) granted_bytes += credit.size_bytes;
}

}  // namespace talvik::storage
