#include "roles/manager/peer_census.h"

#include <utility>

#include "wire/manager_messages.h"

namespace talvik {
namespace {

// Together, the time for which the active manager hears under half before it resigns.
constexpr Duration kRequestDelay = 750ms;
constexpr Duration kPollTime = 250ms;

constexpr std::array kPeerRoles = {Role::kTrigger, Role::kReadout, Role::kFilter, Role::kStorage};

}  // namespace

size_t PeerCensus::count_peers() const {
  size_t count = 0;
  for (const Role role : kPeerRoles) count += settings_.get_node_count(role);
  return count - settings_.members.retired_nodes.size();
}

bool PeerCensus::handle_message(const Frame& frame, Time now) {
  const auto handle_request = [&](const CensusRequest& request) {
    requester_ = frame.peer;
    answer_time_ = now + request.poll_time;
    poll_peers();
  };
  return dispatch_message<CensusRequest>(frame, handle_request) ||
         dispatch_message<CensusResult>(frame, [this](const CensusResult& result) {
           standby_count_ = std::max<size_t>(standby_count_, result.peer_count);
         });
}

void PeerCensus::poll_peers() {
  witnesses_.clear();
  for (const Role role : kPeerRoles) {
    for (NodeId id{role}; id.index < settings_.get_node_count(role); ++id.index) {
      transport_.send(id, WitnessRequest{});
    }
  }
}

void PeerCensus::handle_witness(NodeId peer) {
  if (answer_time_ != kNever) witnesses_.insert(peer);
}

Time PeerCensus::advance_as_standby(Time now) {
  request_time_ = kNever;
  if (now >= answer_time_) {
    answer_time_ = kNever;
    transport_.send(requester_, CensusResult{static_cast<uint32_t>(witnesses_.size())});
  }
  return answer_time_;
}

bool PeerCensus::check_for_better_standby(size_t responsive_count, Time now) {
  const size_t standby_count = std::exchange(standby_count_, 0);
  if (2 * responsive_count >= count_peers()) {
    request_time_ = kNever;
    return false;
  }
  if (request_time_ == kNever) {
    request_time_ = now + kRequestDelay;
    return false;
  }
  if (now >= request_time_) {
    request_time_ = now + kRequestDelay + kPollTime;
    for (NodeId id{Role::kManager}; id.index < settings_.manager_count; ++id.index) {
      transport_.send(id, CensusRequest{kPollTime});
    }
  }
  return standby_count > responsive_count;
}

}  // namespace talvik
