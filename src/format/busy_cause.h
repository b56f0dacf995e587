#pragma once

#include "base/node_id.h"

namespace talvik {

/// What keeps the detector busy, or an event undecided: a reason, and a node only if a measurement
/// singles that node out. docs/guides/shift.md explains each reason.
struct BusyCause {
  /// These values are stored. The first six are those of Role, and say no more than the role.
  enum Reason : uint8_t {
    kTrigger,
    kReadout,
    kManager,
    kFilter,
    kStorage,
    kEtcd,
    kUnknown,
    kHardware,
    kResync,
    kTriggerDisk,
    kTriggerCpu,
    kTriggerLink,
    kManagerCpu,
    kManagerLink,
    kReadoutCpu,
    kReadoutLink,
    kReadoutLag,
    kReadoutBuffer,
    kMissingFragments,
    kBuild,
    kFilterCpu,
    kFilterLink,
    kFilterMemory,
    kSlots,
    kSelection,
    kUnmeasured,  ///< No continuous clock measured this time, so its luminosity block is not good.
  };
  static constexpr uint16_t kNoIndex = UINT16_MAX;

  Reason reason = kUnknown;
  uint16_t index = kNoIndex;  ///< Of a node of the role that `reason` concerns.
  TALVIK_FIELDS(reason, index)

  constexpr BusyCause() = default;
  // NOLINTBEGIN(google-explicit-constructor): a reason or a node alone is a cause.
  constexpr BusyCause(Reason reason, uint16_t index = kNoIndex) : reason(reason), index(index) {}
  constexpr BusyCause(NodeId node) : reason(static_cast<Reason>(node.role)), index(node.index) {}
  // NOLINTEND(google-explicit-constructor)
  auto operator<=>(const BusyCause&) const = default;

  std::optional<NodeId> get_node() const;
  /// Returns a name such as "readout_link".
  std::string_view get_reason_name() const;
};

/// Returns the name of the node, such as "readout:17", or of the reason if there is no node.
std::string format_busy_cause(BusyCause cause);
/// Returns kUnknown for a `name` that this build does not know.
BusyCause::Reason parse_busy_reason(std::string_view name);

}  // namespace talvik
