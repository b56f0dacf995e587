// The list of message types, and the structures that several messages share.
#pragma once

#include "wire/node.h"

namespace talvik {

enum class MessageType : uint16_t {
  kHello = 1,  // The transport's handshake.
  kManagerStatus,
  kWitness,
  kTriggerBatch,
  kTriggerCredit,
  kTriggerStatus,
  kTriggerRecords,
  kReadoutStatus,
  kFragmentRequest,
  kFragmentResponse,
  kFilterStatus,
  kAssignment,
  kCancellation,
  kOutcomeReport,
  kBlockReturn,
  kBatchWrite,
  kBatchWriteResult,
  kStorageStatus,
  kLedgerEntries,
  kRelocationRequest,
  kWriteQueueHeartbeat = 34,
  kProgressReport = 40,
  kHeldBlock,
  kSelectionRequest,
  kSelectionStatus,
  kDescriptionRequest,
  kDescriptionResponse,
  kMenuAnnouncement,
  kReportEnd,
  kCensusRequest,
  kCensusResult,
  kWitnessRequest,
  kStartWitness,
  kManagerWait,
  kTakeoverDeferral,
  kSuccession = 55,
  kReadoutContacts,
  kStandbyConnections,
  kFilterExclusion,
  kWinningEvents,
  kHistogramReport,
  kHistogramTotals,
  kPoolLayout = 62,
  kSlotOffer,
  kPoolProbe,
  kSlotDemand,
  kSlotGrant,
  kSelectionTask,
  kSelectionResult,
  kSampleRequest = 70,
  kEventSample,
  kSampleOffer,
  kSampleFetch,
  kRawWrite = 76,
  kRawReport,
  kRawCommit,
  kPullProbe = 80,
  kPullEcho,
  kDatagramOffer,  // This and the next two are the transport's.
  kPathTest,
  kKeepalive,
  kAnnouncementRequest = 90,
  kEvidenceRequest,
  kFragmentEvidence,
  kHoldConfirmation,
  kDiskReport = 95,
  kDiskResult,
  kRestartRequest,
  kRestartReport,
  kFirstStoragePeerMessage = 100,
};

/// The largest block.
inline constexpr uint32_t kMaxBlockEvents = 16384;

struct EventRange {
  EventNumber first = 0;
  uint32_t count = 0;
  TALVIK_FIELDS(first, count)
  EventNumber get_end() const { return first + count; }
  bool is_valid() const { return count > 0 && count <= kMaxBlockEvents && get_end() > first; }
  bool operator==(const EventRange&) const = default;
};

/// The recent load of a node; see LoadMeter.
struct NodeLoad {
  uint8_t busy_percent = 0;
  uint8_t cpu_percent = 0;
  uint8_t link_percent = 0;  ///< Of the busier direction; 0 if the rate of the link is unknown.
  Duration queue_delay{};
  TALVIK_FIELDS(busy_percent, cpu_percent, link_percent, queue_delay)
  double get_utilization() const { return busy_percent / 100.0; }
};

/// The counters and the load of the current process.
struct NodeCounters {
  uint64_t malformed_frames = 0;
  uint64_t other_run_messages = 0;
  uint64_t discarded_fragments = 0;
  NodeLoad load;
  DatagramFaults datagram_faults;
  TALVIK_FIELDS(malformed_frames, other_run_messages, discarded_fragments, load, datagram_faults)
};

}  // namespace talvik
