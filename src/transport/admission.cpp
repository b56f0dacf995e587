#include "transport/admission.h"

#include <sys/utsname.h>
#include <unistd.h>

#include "base/log.h"
#include "base/system.h"
#include "base/version.h"

namespace talvik {
namespace {

constexpr Duration kRefusalLifetime = 5s;
constexpr size_t kMaxRememberedProcesses = 4;
constexpr size_t kMaxListedDifferences = 3;

ProcessIdentity create_process_identity() {
  utsname system{};
  uname(&system);
  return {std::chrono::system_clock::now().time_since_epoch() / 1ns, draw_system_random(), getpid(),
          system.nodename};
}

std::string format_process(const ProcessIdentity& process) {
  return fmt::format("process {} on {:.64}", process.process_id, process.host_name);
}

}  // namespace

Admission::Admission(const Config& config, NodeId self)
    : config_(config), self_(self), members_(&config.nodes) {
  NodeProfile profile{get_own_build(), create_process_identity()};
  if (const auto own = config.nodes.find(self);
      own != config.nodes.end() && self.role != Role::kFilter) {
    profile.address = fmt::format("{}:{}", own->second.endpoint.host, own->second.endpoint.port);
  }
  for (size_t role = 0; role < kRoleCount; ++role) {
    profile.settings = list_shared_settings(config, self.role, static_cast<Role>(role));
    profiles_[role] = profile;
  }
}

void Admission::require_version(uint16_t version) {
  for (NodeProfile& profile : profiles_)
    profile.build.oldest_version = std::max(profile.build.oldest_version, version);
}

std::string Admission::find_version_conflict(NodeId peer, const Build& build) const {
  const Build& own = get_profile(peer.role).build;
  const uint16_t version = std::min(own.newest_version, build.newest_version);
  if (own.supports(version) && build.supports(version)) return {};
  return fmt::format("{} has {:.400}, but {} has {}", format_node_id(peer), describe_build(build),
                     format_node_id(self_), describe_build(own));
}

bool Admission::is_possible_dialer(NodeId peer) const {
  const bool can_be_added = (peer.role == Role::kFilter && peer.index < kMaxFilters) ||
                            (peer.role == Role::kStorage && peer.index <= UINT8_MAX);
  const bool is_in_pool =
      peer.role == Role::kFilter && self_.role == Role::kFilter && peer.index > self_.index;
  return (can_be_added || members_->contains(peer)) && (should_dial(peer, self_) || is_in_pool);
}

std::string Admission::admit_peer(NodeId peer, const NodeProfile& profile, bool is_connected) {
  if (std::string reason = find_disagreement(peer, profile); !reason.empty()) return reason;
  std::vector<ProcessIdentity>& processes = admitted_processes_[peer];
  if (is_connected && std::ranges::count(processes, profile.process) > 0 &&
      processes.back() < profile.process) {
    return fmt::format("{} runs as {}, but so does the earlier {}", format_process(profile.process),
                       format_node_id(peer), format_process(processes.back()));
  }
  std::erase(processes, profile.process);
  if (processes.size() == kMaxRememberedProcesses) processes.erase(processes.begin());
  processes.push_back(profile.process);
  refusals_.erase(peer);
  return {};
}

std::string Admission::find_disagreement(NodeId peer, const NodeProfile& profile) const {
  const auto describe = [&](std::string_view peer_text, std::string_view own_text) {
    return fmt::format("{} has {:.400}, but {} has {:.400}", format_node_id(peer), peer_text,
                       format_node_id(self_), own_text);
  };
  const NodeProfile& own = get_profile(peer.role);
  if (std::string reason = find_version_conflict(peer, profile.build); !reason.empty())
    return reason;
  std::vector<SettingDifference> differences;
  if (profile.settings != own.settings)
    differences = compare_settings(profile.settings, own.settings);
  // One of two releases may lack a key.
  if (profile.build.newest_version != own.build.newest_version)
    std::erase_if(differences, std::mem_fn(&SettingDifference::is_one_sided));
  if (!differences.empty()) {
    differences.resize(std::min(differences.size(), kMaxListedDifferences));
    std::vector<std::string> peer_values;
    std::vector<std::string> own_values;
    for (const auto& [key, peer_value, own_value] : differences) {
      peer_values.push_back(fmt::format("{}={}", key, peer_value));
      own_values.push_back(fmt::format("{}={}", key, own_value));
    }
    return describe(fmt::to_string(fmt::join(peer_values, ", ")),
                    fmt::to_string(fmt::join(own_values, ", ")));
  }
  const auto member = members_->find(peer);
  // Only a manager gives a filter work, so no other node needs a reload for a new filter.
  if (peer.role == Role::kFilter && (member != members_->end() || self_.role != Role::kManager))
    return {};
  if (member == members_->end()) {
    return fmt::format("{} is not in the cluster file that {} has loaded", format_node_id(peer),
                       format_node_id(self_));
  }
  const std::string address =
      fmt::format("{}:{}", member->second.endpoint.host, member->second.endpoint.port);
  return profile.address == address
             ? ""
             : describe("the address " + profile.address, "it at " + address);
}

void Admission::record_refusal(NodeId peer, const std::string& reason, Time now) {
  Refusal& refusal = refusals_[peer];
  if (refusal.reason != reason || now - refusal.time > kRefusalLifetime)
    spdlog::error("connection refused: {}", reason);
  refusal = {reason, now};
}

std::vector<RefusedPeer> Admission::list_refusals(Time now) const {
  std::vector<RefusedPeer> peers;
  for (const auto& [peer, refusal] : refusals_) {
    if (now - refusal.time <= kRefusalLifetime) peers.push_back({peer, refusal.reason});
  }
  return peers;
}

}  // namespace talvik
