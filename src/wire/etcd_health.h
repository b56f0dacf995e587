#pragma once

#include <cstdint>
#include <optional>
#include <string>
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
  /// Why the stopped members refuse a cold start, with advice for the operator.
  std::optional<std::string> cold_start_refusal;

  bool operator==(const EtcdHealth&) const = default;
};

}  // namespace talvik
