// The datagrams of the emulated detector. All fields are little-endian.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

namespace udp_detector {

inline constexpr int64_t kCrossingNs = 25;
inline constexpr int64_t kOrbitCrossingCount = 3564;
inline constexpr unsigned kCounterBitCount = 24;
/// A front end keeps this many fragments until they are acknowledged, then overwrites the oldest.
inline constexpr uint32_t kFrontEndDepth = 65536;
inline constexpr uint32_t kMaxPayloadSize = 64000;
/// The physics triggers have the types from 1 to before this one.
inline constexpr uint16_t kCalibrationType = 4;

enum class Operation : uint32_t { kPing, kStart, kJoin, kPause, kHold, kResume, kReset, kStop };

/// To the trigger unit, which answers with a Status. The sender repeats it at any interval; each
/// repetition also sets the credits and `next_record`. kPing changes nothing.
struct Command {
  Operation operation = Operation::kPing;
  uint32_t run = 0;
  uint64_t fencing_token = 0;
  uint64_t serial = 0;  ///< Rises with each datagram of one token. An older datagram is ignored.
  uint64_t run_id = 0;
  uint64_t credit_limit = 0;
  uint64_t next_record = 0;  ///< The host has the lower records. kStart: the first event number.
  uint64_t reset_count = 0;  ///< kReset: it does nothing if it has been reset this often.
  int64_t start_time_ns = 0;
  int64_t luminosity_block_ns = 0;
  /// At most `calibration_credit` events from this one on are calibration triggers.
  uint64_t calibration_credit_start = 0;
  uint64_t calibration_credit = UINT64_MAX;
};

struct Record {
  uint64_t crossing : 48;  ///< Since the start of the run.
  uint64_t type : 16;
};

/// From the trigger unit, in answer to a command and after new triggers. If the records do not fit
/// into an answer, continuations follow it, which have a `serial` of 0 and the next records.
struct Status {
  uint64_t fencing_token = 0;  ///< The highest that it has seen.
  uint64_t serial = 0;         ///< Of the last command that it has executed.
  uint64_t run_id = 0;
  int64_t clock_ns = 0;
  int64_t time_ns = 0;
  int64_t dead_time_ns = 0;
  int64_t luminosity_block_ns = 0;
  uint64_t next_event = 0;
  uint64_t vetoed_count = 0;
  uint64_t first_record = 0;   ///< The event of `records[0]`. Except in a continuation, the oldest.
  int64_t paused_time_ns = 0;  ///< The part of `dead_time_ns` in kPause.
  uint64_t record_count = 0;   ///< The datagram ends after these records.
  std::array<Record, 1024> records;

  size_t get_size() const { return offsetof(Status, records) + record_count * sizeof(Record); }
};

/// To a front end. The first goes to the detector's main port, and later ones to the port that
/// answers it. The front end sends at most `window_size` fragments beyond those acknowledged.
struct LinkRequest {
  uint32_t source = 0;
  /// By trigger type: the number of cells that it reads out. With 0 it sends nothing.
  std::array<uint32_t, kCalibrationType + 1> payload_sizes{};
  uint32_t window_size = 0;
  uint32_t next_sequence = 0;  ///< Acknowledges the lower ones. Ignored at the main port.
};

/// From a front end. One byte for each cell follows. Without them it only advances the link.
/// kStart loads the first event number into the counter, and kReset clears it.
struct FragmentHeader {
  uint32_t sequence = 0;         ///< It counts the triggers of all types and runs.
  uint32_t oldest_sequence = 0;  ///< The front end no longer has the lower ones.
  uint32_t counter = 0;          ///< Its own count of triggers, in 24 bits.
  uint32_t orbit = 0;            ///< This and `bunch` are the crossing of the trigger.
  uint16_t bunch = 0;
  uint16_t reset_count = 0;
  uint32_t run = 0;
  uint32_t type = 0;
  uint32_t skipped_count = 0;  ///< The sequence numbers just before this one that have no datagram.
};

}  // namespace udp_detector
