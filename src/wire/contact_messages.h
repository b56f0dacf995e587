// The messages that find out which nodes can reach which.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// How often a filter probes each of ManagerStatus::probed_sources. One readout gets at most 2,000
/// probes a second from all filters together.
constexpr Duration get_contact_probe_interval(size_t filter_count) {
  return std::max<Duration>(500us * filter_count, 100ms);
}

/// Filter to the active manager, after each interval of probes.
struct ReadoutContacts {
  static constexpr MessageType kType = MessageType::kReadoutContacts;
  std::vector<SourceId> reached_sources;  ///< A message of theirs has arrived in the interval.
  /// The other probed sources. Empty if the filter misses storage too, and so is itself cut off.
  std::vector<SourceId> missed_sources;
  TALVIK_FIELDS(reached_sources, missed_sources)
};

/// Active manager to the standbys, while it misses nodes that a run needs.
struct CensusRequest {
  static constexpr MessageType kType = MessageType::kCensusRequest;
  uint64_t id = 0;
  Duration poll_time{};       ///< How long to wait for the nodes' answers.
  std::vector<NodeId> peers;  ///< The nodes to poll.
  TALVIK_FIELDS(id, poll_time, peers)
};

/// Standby to the active manager.
struct CensusResult {
  static constexpr MessageType kType = MessageType::kCensusResult;
  uint64_t id = 0;
  std::vector<NodeId> peers;  ///< The nodes that answered.
  TALVIK_FIELDS(id, peers)
};

/// Standby to the other managers, every second once it has lacked a node's connection for 3 s.
struct StandbyConnections {
  static constexpr MessageType kType = MessageType::kStandbyConnections;
  std::vector<NodeId> absent_peers;  ///< Not connected, and neither managers nor retired.
  TALVIK_FIELDS(absent_peers)
};

/// Active manager to the standbys, while its write to the log is late, and its own queue may be the
/// cause. It replaces the previous one.
struct TakeoverDeferral {
  static constexpr MessageType kType = MessageType::kTakeoverDeferral;
  uint64_t epoch = 0;
  Duration duration{};  ///< For this long, an unchanged log is no reason for a takeover.
  TALVIK_FIELDS(epoch, duration)
};

/// Active manager to the standbys, before it resigns in favour of one of them.
struct Succession {
  static constexpr MessageType kType = MessageType::kSuccession;
  uint16_t successor = 0;
  TALVIK_FIELDS(successor)
};

}  // namespace talvik
