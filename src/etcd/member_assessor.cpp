#include "etcd/member_assessor.h"

#include <cmath>

#include "etcd/supervisor/etcd_process.h"

namespace talvik {
namespace {

constexpr Duration kStallTimeout = 2s;

}  // namespace

// A member whose sync hangs still answers from memory, and names its last leader.
bool MemberAssessor::is_stalled(size_t member, const etcd::Status& status, uint64_t highest_index,
                                Time now) {
  const Progress current{status.applied_index(), now};
  Progress& progress = progress_.try_emplace(member, current).first->second;
  if (current.applied_index != progress.applied_index || current.applied_index == highest_index)
    progress = current;
  return now - progress.time >= kStallTimeout;
}

EtcdHealth MemberAssessor::assess_poll(const std::vector<std::optional<etcd::Status>>& statuses,
                                       Time now) {
  uint64_t highest_index = 0;
  for (const std::optional<etcd::Status>& status : statuses) {
    if (status) highest_index = std::max(highest_index, status->applied_index());
  }
  EtcdHealth health;
  std::vector<uint16_t> leaderless_members;
  std::optional<uint16_t> leader;
  for (size_t member = 0; member < statuses.size(); ++member) {
    const std::optional<etcd::Status>& status = statuses[member];
    if (!status || status->is_learner() || is_stalled(member, *status, highest_index, now)) {
      health.absent_members.push_back(member);
      continue;
    }
    if (status->leader_id() == 0) leaderless_members.push_back(member);
    if (etcd::is_leader(*status)) leader = member;
    health.quota_fraction = std::max(
        health.quota_fraction,
        std::floor(100 * static_cast<double>(status->used_bytes()) / kEtcdQuotaBytes) / 100);
    for (const std::string& error : status->errors()) {
      health.is_full |= error.find("NOSPACE") != std::string::npos;
    }
  }
  std::vector<uint16_t>& absent = health.absent_members;
  health.has_quorum = 2 * (absent.size() + leaderless_members.size()) < statuses.size();
  if (!leader) leaderless_members.clear();
  std::ranges::set_intersection(leaderless_members, lagging_members_, std::back_inserter(absent));
  lagging_members_ = std::move(leaderless_members);
  if (absent.size() > 1 && absent.size() == statuses.size()) absent.clear();
  if (!absent.empty() && !(health.has_quorum && leader)) health.limiting_member = absent.front();
  std::ranges::sort(absent);
  return health;
}

}  // namespace talvik
