#include "roles/filter/histogram_accumulator.h"

#include <set>
#include <utility>

#include "base/checksum.h"
#include "base/random.h"

namespace talvik {
namespace {

// A lost filter takes its unsent sums with it. A larger farm sends them less often, so that a
// storage node gets at most 200 reports a second, and those at the ends of luminosity blocks.
constexpr Duration kMinSendInterval = 1s;
constexpr Duration kSendIntervalPerFilter = 5ms;
constexpr Duration kRetryInterval = 100ms;
// A node that is briefly not writable keeps its reports. Otherwise a stall of one node, and a later
// one of the other, would leave no complete file.
constexpr Duration kWritableTimeout = 10s;
// Further events are omitted, as while nothing commits.
constexpr size_t kMaxHeldBytes = 128 << 20;
constexpr size_t kMaxOpenBlockCount = 3;

}  // namespace

void HistogramAccumulator::set_connected(uint16_t storage_node, bool is_connected) {
  connections_.erase(storage_node);
  if (!is_connected) return;
  StorageConnection& connection = connections_[storage_node];
  if (std::ranges::count(writable_nodes_, storage_node) > 0)
    connection.writable_time = status_time_;
}

void HistogramAccumulator::handle_status(const ManagerStatus& status, Time now) {
  writable_nodes_ = status.writable_storage;
  status_time_ = now;
  for (const uint16_t node : status.writable_storage) {
    if (const auto entry = connections_.find(node); entry != connections_.end())
      entry->second.writable_time = now;
  }
  for (const uint16_t node : layout_ ? choose_storage_nodes(now) : std::vector<uint16_t>())
    connections_.at(node).end_block = status.closed_block_count + kMaxOpenBlockCount;
  const bool has_run_ended = status.run != run_ || status.state == RunState::kStopped;
  std::erase_if(sums_, [&](const auto& entry) {
    return (has_run_ended || entry.first < status.closed_block_count) &&
           send_sums(entry.first, entry.second.sums);
  });
  release_attempts(has_run_ended ? ReleaseState{UINT64_MAX} : status.released);
  if (std::exchange(run_, status.run) == status.run) return;
  sums_.clear();
  layout_.reset();
  for (auto& [node, connection] : connections_)
    connection = {.writable_time = connection.writable_time};
}

void HistogramAccumulator::release_attempts(const ReleaseState& released) {
  std::erase_if(attempts_, [&](const auto& entry) {
    const HeldAttempt& attempt = entry.second;
    if (!released.contains({attempt.range.first, attempt.range.get_end()})) return false;
    for (const HeldEvent& event : attempt.events) held_bytes_ -= event.fills.size();
    return true;
  });
}

bool HistogramAccumulator::add_block(const Assignment& assignment, uint64_t selection_id) {
  if (assignment.run != run_) return false;
  if (!layout_) layout_ = selection_.get_histogram_layout(selection_id);
  if (!layout_) return false;
  attempts_.try_emplace(assignment.attempt,
                        HeldAttempt{assignment.events, assignment.luminosity_block,
                                    std::vector<HeldEvent>(assignment.events.count)});
  return true;
}

void HistogramAccumulator::add_event(AttemptId attempt, uint32_t index, const Verdict* verdict) {
  const auto entry = attempts_.find(attempt);
  if (entry == attempts_.end()) return;
  HeldEvent& event = entry->second.events.at(index);
  if (verdict == nullptr || verdict->error) {
    event.state = HeldEvent::kUnselected;
  } else if (held_bytes_ + verdict->fills.size() <= kMaxHeldBytes) {
    event = {HeldEvent::kSelected, verdict->fills};
    held_bytes_ += event.fills.size();
  }
}

void HistogramAccumulator::handle_wins(const WinningEvents& wins, Time now) {
  if (wins.run != run_) return;
  for (const auto& [id, first_event, bits] : wins.attempts) {
    const auto entry = attempts_.find(id);
    if (entry == attempts_.end()) continue;
    HeldAttempt& attempt = entry->second;
    HistogramSums& sums = get_sums(attempt.luminosity_block, now);
    for (size_t bit = 0; bit < 8 * bits.size(); ++bit) {
      const uint64_t index = first_event + bit - attempt.range.first;
      if ((bits[bit / 8] >> bit % 8 & 1U) == 0 || index >= attempt.events.size()) continue;
      const HeldEvent event = std::exchange(attempt.events[index], {});
      held_bytes_ -= event.fills.size();
      if (event.state == HeldEvent::kSelected) sums.add_event(event.fills);
      if (event.state == HeldEvent::kUnselected) sums.add_unselected_event();
    }
  }
}

HistogramSums& HistogramAccumulator::get_sums(uint32_t luminosity_block, Time now) {
  if (const auto open = sums_.find(luminosity_block); open != sums_.end()) return open->second.sums;
  if (sums_.size() == kMaxOpenBlockCount) {
    send_sums(sums_.begin()->first, sums_.begin()->second.sums);
    sums_.erase(sums_.begin());
  }
  const Duration interval =
      std::max(kMinSendInterval, kSendIntervalPerFilter * members_.filter_count);
  return sums_.emplace(luminosity_block, OpenSums{HistogramSums(*layout_), now + interval})
      .first->second.sums;
}

Time HistogramAccumulator::advance(Time now) {
  Time deadline = kNever;
  for (auto entry = sums_.begin(); entry != sums_.end();) {
    auto& [sums, send_time] = entry->second;
    if (now >= send_time && send_sums(entry->first, sums)) {
      entry = sums_.erase(entry);
      continue;
    }
    if (now >= send_time) send_time = now + kRetryInterval;
    deadline = std::min(deadline, send_time);
    ++entry;
  }
  return deadline;
}

// All filters rank the nodes alike in one run. So if one of the first two fails, or one filter does
// not reach it, the other still gets every report.
std::vector<uint16_t> HistogramAccumulator::choose_storage_nodes(Time min_time) const {
  const std::vector<uint16_t>& domains = members_.storage_domains;
  std::vector<uint16_t> nodes;
  for (const auto& [node, connection] : connections_) {
    if (node < domains.size() && connection.writable_time >= min_time) nodes.push_back(node);
  }
  if (nodes.empty()) return nodes;
  std::ranges::sort(nodes, {}, [this](uint16_t node) { return combine_seeds(run_, node); });
  std::stable_partition(nodes.begin() + 1, nodes.end(),
                        [&](uint16_t node) { return domains[node] != domains[nodes.front()]; });
  nodes.resize(std::min<size_t>(nodes.size(), 2));
  return nodes;
}

bool HistogramAccumulator::send_sums(uint32_t luminosity_block, const HistogramSums& sums) {
  std::set<uint16_t> nodes;
  for (const Time min_time : {status_time_, status_time_ - kWritableTimeout})
    std::ranges::copy(choose_storage_nodes(min_time), std::inserter(nodes, nodes.end()));
  if (nodes.empty()) return false;
  // Added nodes may have displaced both of those that have the block's earlier reports.
  for (const auto& [node, connection] : connections_) {
    if (luminosity_block < connection.end_block &&
        connection.writable_time >= status_time_ - kWritableTimeout)
      nodes.insert(node);
  }
  const Bytes packed = encode(sums.pack_sums());
  for (const uint16_t node : nodes) {
    const Bytes layout =
        std::exchange(connections_.at(node).has_layout, true) ? Bytes() : encode(*layout_);
    transport_.send({Role::kStorage, node},
                    HistogramReport{run_, luminosity_block, static_cast<uint32_t>(layout.size()),
                                    compute_crc32c(packed, compute_crc32c(layout))},
                    std::array<ByteView, 2>{layout, packed});
  }
  return true;
}

}  // namespace talvik
