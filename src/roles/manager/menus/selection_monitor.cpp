#include "roles/manager/menus/selection_monitor.h"

#include <fmt/core.h>

#include <utility>

#include "wire/control.h"

namespace talvik {
namespace {

constexpr Duration kFetchTimeout = 200ms;
constexpr size_t kMaxDescriptionCount = 16;

}  // namespace

std::string describe_mismatch(const SelectionState& state, uint64_t description_id) {
  if (state.phase == SelectionState::kFailed) return state.error;
  if (state.phase != SelectionState::kReady || state.description_id == description_id) return {};
  return "its plug-in reports another version or other paths than the menu has, has booked other "
         "histograms, or has loaded "
         "other dependencies or selection.files, which its log lists";
}

void SelectionMonitor::handle_status(uint16_t filter, SelectionStatus status) {
  peers_[filter].status = std::move(status);
}

bool SelectionMonitor::handle_description(SelectionDescription description) {
  if (description.path_names.empty() || description.path_names.size() > kMaxPathCount) return false;
  if (descriptions_.size() >= kMaxDescriptionCount) descriptions_.clear();
  const uint64_t id = description.compute_id();
  descriptions_.emplace(id, std::move(description));
  next_fetch_time_ = {};
  return true;
}

void SelectionMonitor::send_request(const SelectionRequest& request) {
  const Bytes body = encode(request);
  const uint64_t hash = compute_crc64(body);
  for (auto& [filter, peer] : peers_) {
    if (std::exchange(peer.request_hash, hash) == hash) continue;
    transport_.send_frame({Role::kFilter, filter}, SelectionRequest::kType, body, {});
  }
}

const SelectionStatus* SelectionMonitor::find_status(uint16_t filter) const {
  const auto peer = peers_.find(filter);
  return peer == peers_.end() ? nullptr : &peer->second.status;
}

size_t SelectionMonitor::count_filters() const {
  return std::ranges::count_if(peers_, [&](const auto& peer) { return is_in_service(peer.first); });
}

bool SelectionMonitor::is_counted(uint16_t filter, Time now) const {
  return is_in_service(filter) &&
         filters_.get_filter(filter).has_reported_within(kReportTimeout, now);
}

SelectionMonitor::Summary SelectionMonitor::summarize_selection(
    uint64_t selection_id, std::optional<uint64_t> description_id, Time now) const {
  std::vector<std::pair<uint16_t, SelectionState>> states;
  std::map<uint64_t, size_t> description_counts;
  Summary summary;
  for (const auto& [filter, peer] : peers_) {
    if (!is_counted(filter, now)) continue;
    const SelectionState& state =
        states.emplace_back(filter, peer.status.get_state(selection_id)).second;
    if (state.phase != SelectionState::kReady) continue;
    const size_t count = ++description_counts[state.description_id];
    if (count > description_counts[summary.description_id])
      summary.description_id = state.description_id;
  }
  summary.description_id = description_id.value_or(summary.description_id);
  for (const auto& [filter, state] : states) {
    const std::string mismatch = describe_mismatch(state, summary.description_id);
    if (!mismatch.empty()) {
      if (summary.failed_count++ == 0)
        summary.error = fmt::format("filter:{}: {}", filter, mismatch);
    } else if (state.phase == SelectionState::kReady) {
      summary.ready_filters.push_back(filter);
    } else {
      ++summary.preparing_count;
    }
  }
  return summary;
}

const SelectionDescription* SelectionMonitor::fetch_description(uint64_t selection_id,
                                                                const Summary& summary, Time now) {
  if (summary.ready_filters.empty()) return nullptr;
  const auto description = descriptions_.find(summary.description_id);
  if (description != descriptions_.end()) return &description->second;
  if (now < next_fetch_time_) return nullptr;
  next_fetch_time_ = now + kFetchTimeout;
  const uint16_t filter = summary.ready_filters[fetch_count_++ % summary.ready_filters.size()];
  transport_.send({Role::kFilter, filter}, DescriptionRequest{selection_id});
  return nullptr;
}

}  // namespace talvik
