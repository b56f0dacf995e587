#pragma once

#include <cstdint>
#include <optional>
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
  /// An absent member without which there is no quorum or no leader. Unset if none of several
  /// members answers, because that may be the manager's fault.
  std::optional<uint16_t> limiting_member;

  bool operator==(const EtcdHealth&) const = default;
};

}  // namespace talvik
