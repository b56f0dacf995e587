// The messages that take a selection's histograms from the builders to the storage nodes
// (docs/reference/selection.md). None is sent in a run whose selection has booked nothing.
#pragma once

#include "format/histogram_cells.h"
#include "wire/message_types.h"

namespace talvik {

struct AttemptWins {
  uint64_t attempt = 0;
  EventNumber first_event = 0;
  Bytes event_bits;  ///< Bit i % 8 of byte i / 8 stands for `first_event` + i.
  TALVIK_FIELDS(attempt, first_event, event_bits)
};

/// Manager to builder: the committed outcomes of these events are from its attempts. It names each
/// event once, before the ManagerStatus that releases it. A new manager does not repeat it.
struct WinningEvents {
  static constexpr MessageType kType = MessageType::kWinningEvents;
  RunNumber run = 0;
  std::vector<AttemptWins> attempts;
  TALVIK_FIELDS(run, attempts)
};

/// Builder to two storage nodes: the sums of events that no other report to that node covers. The
/// payload is a HistogramLayout of `layout_size` bytes, and then a PackedHistograms.
struct HistogramReport {
  static constexpr MessageType kType = MessageType::kHistogramReport;
  static constexpr size_t kMaxPayloadSize = 128 << 20;
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  uint32_t layout_size = 0;       ///< 0 unless it is the first report of the run on its connection.
  uint32_t payload_checksum = 0;  ///< CRC32C.
  TALVIK_FIELDS(run, luminosity_block, layout_size, payload_checksum)
};

/// Storage node to manager, periodically: what its histograms of the run add up to.
struct HistogramTotals {
  static constexpr MessageType kType = MessageType::kHistogramTotals;
  RunNumber run = 0;
  HistogramCoverage coverage;
  std::vector<double> path_seconds;  ///< By path; empty if the selection does not time them.
  TALVIK_FIELDS(run, coverage, path_seconds)
};

}  // namespace talvik
