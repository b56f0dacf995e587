#include "roles/manager/scheduling/pool_planner.h"

#include <map>
#include <utility>

namespace talvik {
namespace {

// A burst to the whole farm would delay the manager's writes to the outcome log.
constexpr size_t kMaxLayoutsPerCall = 100;

}  // namespace

void PoolPlanner::set_members(const Membership& members) {
  std::map<uint16_t, std::vector<uint16_t>> racks;
  for (uint16_t filter = 0; filter < members.filter_count; ++filter)
    racks[filter < members.filter_racks.size() ? members.filter_racks[filter] : 0].push_back(
        filter);
  groups_.clear();
  for (const auto& [rack, filters] : racks) {
    const size_t first_group = groups_.size();
    const size_t group_count = (filters.size() + kMaxPoolSize - 1) / kMaxPoolSize;
    groups_.resize(first_group + group_count);
    for (size_t index = 0; index < filters.size(); ++index)
      groups_[first_group + index * group_count / filters.size()].filters.push_back(filters[index]);
  }
  sent_may_lend_.assign(members.filter_count, std::nullopt);
}

void PoolPlanner::handle_disconnect(uint16_t filter) {
  if (filter < sent_may_lend_.size()) sent_may_lend_[filter].reset();
}

void PoolPlanner::send_layouts(const FilterTable& filters) {
  size_t sent_count = 0;
  for (size_t step = 0; step < groups_.size() && sent_count < kMaxLayoutsPerCall; ++step)
    sent_count += send_group_layouts(groups_[next_group_++ % groups_.size()], filters);
  is_settled_ = sent_count == 0;
}

size_t PoolPlanner::send_group_layouts(Group& group, const FilterTable& filters) {
  size_t sent_count = 0;
  size_t position = 0;
  bool has_changed = false;  // Among the lower filters.
  for (const uint16_t index : group.filters) {
    const FilterState& filter = filters.get_filter(index);
    if (!filter.connected || !filter.status.address) continue;
    if (position < group.addresses.size() && group.addresses[position].filter < index) {
      group.addresses.resize(position);
      has_changed = true;
    }
    const bool may_lend = filter.exclusions.none();
    if (std::exchange(sent_may_lend_[index], may_lend) != may_lend || has_changed) {
      const auto lower = std::span(group.addresses).first(position);
      transport_.send({Role::kFilter, index},
                      PoolLayout{epoch_, may_lend, {lower.begin(), lower.end()}});
      ++sent_count;
    }
    const FilterAddress address{index, *filter.status.address};
    if (position == group.addresses.size() || group.addresses[position] != address) {
      group.addresses.resize(position);
      group.addresses.push_back(address);
      has_changed = true;
    }
    ++position;
  }
  group.addresses.resize(position);
  return sent_count;
}

}  // namespace talvik
