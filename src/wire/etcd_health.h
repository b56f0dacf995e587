#pragma once

#include <cstdint>
#include <vector>

namespace talvik {

/// What one manager has learned by polling the etcd members.
struct EtcdHealth {
  bool has_quorum = true;
  bool is_full = false;       ///< etcd has raised its NOSPACE alarm.
  double quota_fraction = 0;  ///< Of the largest database, in steps of 0.01.
  /// The members that do not vote. A member that lacks a leader only because others are silent is
  /// not among them.
  std::vector<uint16_t> absent_members;
  /// The member that a late commit waits for: the leader, or an absent one if there is no quorum.
  uint16_t limiting_member = 0;

  bool operator==(const EtcdHealth&) const = default;
};

}  // namespace talvik
