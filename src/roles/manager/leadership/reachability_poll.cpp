#include "roles/manager/leadership/reachability_poll.h"

#include <utility>

#include "wire/filter_messages.h"
#include "wire/manager_messages.h"

namespace talvik {
namespace {

constexpr Duration kSilenceTimeout = 1s;
constexpr Duration kFilterSilenceTimeout = kIdleStatusTimeout + 250ms;
constexpr Duration kPollTime = 250ms;
// A node that returns has this long to reach the active manager after it has reached a standby.
constexpr Duration kRequestInterval = 500ms;
// For this long, the other standbys leave the takeover to the successor.
constexpr Duration kSuccessionTime = 1s;
// Each takeover restarts every timeout, so the time between two successions doubles.
constexpr Duration kMinSuccessionBackoff = 2s;
constexpr Duration kMaxSuccessionBackoff = 64s;

constexpr std::array kPeerRoles = {Role::kTrigger, Role::kReadout, Role::kFilter, Role::kStorage};

}  // namespace

size_t ReachabilityPoll::count_peers() const {
  size_t count = 0;
  for (const Role role : kPeerRoles) count += settings_.get_node_count(role);
  return count - settings_.members.retired_nodes.size();
}

std::vector<NodeId> ReachabilityPoll::list_peers() const {
  std::vector<NodeId> peers;
  for (const Role role : kPeerRoles) {
    for (NodeId id{role}; id.index < settings_.get_node_count(role); ++id.index) {
      if (!settings_.members.is_retired(id)) peers.push_back(id);
    }
  }
  return peers;
}

bool ReachabilityPoll::handle_message(const Frame& frame, Time now) {
  const auto handle_request = [&](CensusRequest& request) {
    requester_ = frame.peer;
    request_ = std::move(request);
    poll_start_time_ = now;
    answer_time_ = now + request_.poll_time;
    // The active manager may have reloaded before this one.
    std::erase_if(request_.peers, [this](NodeId peer) {
      return peer.role == Role::kManager || peer.index >= settings_.get_node_count(peer.role);
    });
    for (const NodeId peer : request_.peers) transport_.send(peer, WitnessRequest{});
  };
  const auto handle_result = [&](const CensusResult& result) {
    if (result.id == request_id_)
      results_[frame.peer.index] = {result.peers.begin(), result.peers.end()};
  };
  const auto handle_succession = [&](const Succession& succession) {
    record_succession(now);
    succession_end_time_ = succession.successor == index_ ? now : now + kSuccessionTime;
  };
  return dispatch_message<CensusRequest>(frame, handle_request) ||
         dispatch_message<CensusResult>(frame, handle_result) ||
         dispatch_message<Succession>(frame, handle_succession);
}

void ReachabilityPoll::handle_contact(NodeId peer, Time now) {
  std::vector<Time>& times = contact_times_[static_cast<size_t>(peer.role)];
  if (peer.index >= times.size()) times.resize(peer.index + 1);
  times[peer.index] = now;
}

Time ReachabilityPoll::get_contact_time(NodeId peer) const {
  const std::vector<Time>& times = contact_times_[static_cast<size_t>(peer.role)];
  return peer.index < times.size() ? times[peer.index] : Time{};
}

void ReachabilityPoll::handle_role_change(Time now) {
  role_time_ = now;
  ++request_id_;
  results_.clear();
  reachable_peers_.clear();
  answer_time_ = kNever;
}

Time ReachabilityPoll::advance_as_standby(Time now) {
  if (now >= answer_time_) {
    answer_time_ = kNever;
    std::erase_if(request_.peers,
                  [this](NodeId peer) { return get_contact_time(peer) < poll_start_time_; });
    transport_.send(requester_, CensusResult{request_.id, std::move(request_.peers)});
  }
  return answer_time_;
}

// The other filters replace a few that are missed.
ReachabilityPoll::Contacts ReachabilityPoll::list_contacts(
    const std::vector<SourceId>& masked_sources, Time processed_time) const {
  Contacts contacts;
  for (const NodeId peer : list_peers()) {
    const Duration timeout = peer.role == Role::kFilter ? kFilterSilenceTimeout : kSilenceTimeout;
    if (get_contact_time(peer) >= std::max(processed_time - timeout, role_time_)) {
      contacts.heard_peers.push_back(peer);
    } else if (processed_time - timeout > role_time_ &&
               (peer.role != Role::kReadout ||
                !std::ranges::binary_search(masked_sources, peer.index))) {
      contacts.missed_peers.push_back(peer);
    }
  }
  if (std::ranges::count(contacts.missed_peers, Role::kFilter, &NodeId::role) <
      std::ranges::count(contacts.heard_peers, Role::kFilter, &NodeId::role)) {
    std::erase_if(contacts.missed_peers, [](NodeId peer) { return peer.role == Role::kFilter; });
  }
  return contacts;
}

// Either way the successor hears more nodes, so no two managers yield to each other.
bool ReachabilityPoll::is_better(const std::set<NodeId>& standby_peers,
                                 const Contacts& contacts) const {
  const bool has_missed_peer = std::ranges::any_of(contacts.missed_peers, [&](NodeId peer) {
    return reachable_peers_.contains(peer) && standby_peers.contains(peer);
  });
  const size_t heard_count = contacts.heard_peers.size();
  return has_missed_peer &&
         (std::ranges::includes(standby_peers, contacts.heard_peers) ||
          (2 * heard_count < count_peers() && standby_peers.size() > heard_count));
}

std::optional<uint16_t> ReachabilityPoll::find_successor(
    const std::vector<SourceId>& masked_sources, Duration receive_delay, Time now) {
  const Contacts contacts = list_contacts(masked_sources, now - receive_delay);
  std::optional<uint16_t> successor;
  for (const auto& [standby, peers] : results_) {
    if (is_better(peers, contacts) && (!successor || peers.size() > results_.at(*successor).size()))
      successor = standby;
  }
  if (successor) {
    record_succession(now);
    send_to_standbys(Succession{*successor});
  } else if (now >= std::max(request_time_, succession_time_ + succession_backoff_)) {
    request_census(contacts, now);
  }
  return successor;
}

void ReachabilityPoll::request_census(const Contacts& contacts, Time now) {
  reachable_peers_.clear();
  for (const auto& [standby, peers] : std::exchange(results_, {})) {
    std::ranges::set_intersection(peers, contacts.missed_peers,
                                  std::inserter(reachable_peers_, reachable_peers_.end()));
  }
  ++request_id_;
  if (contacts.missed_peers.empty()) return;
  request_time_ = now + kRequestInterval;
  // A node may answer this, although it sends no status.
  for (const NodeId peer : contacts.missed_peers) transport_.send(peer, WitnessRequest{});
  send_to_standbys(CensusRequest{request_id_, kPollTime,
                                 reachable_peers_.empty() ? contacts.missed_peers : list_peers()});
}

void ReachabilityPoll::send_to_standbys(const auto& message) {
  for (NodeId id{Role::kManager}; id.index < settings_.manager_count; ++id.index) {
    transport_.send(id, message);
  }
}

void ReachabilityPoll::record_succession(Time now) {
  const bool is_recent =
      now - std::exchange(succession_time_, now) < 2 * succession_backoff_ + kMinSuccessionBackoff;
  succession_backoff_ = std::clamp(is_recent ? 2 * succession_backoff_ : 0ns, kMinSuccessionBackoff,
                                   kMaxSuccessionBackoff);
}

}  // namespace talvik
