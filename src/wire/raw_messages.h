// The messages that save a readout's raw fragments, which are in no event, through a filter.
#pragma once

#include "ledger/raw_batch.h"
#include "wire/message_types.h"

namespace talvik {

/// Readout to any filter, repeated until a RawCommit follows. The payload is the fragments.
struct RawWrite {
  static constexpr MessageType kType = MessageType::kRawWrite;
  RawContents contents;
  EventNumber first_event = 0;  ///< Of the batch. Each repetition has another one.
  TALVIK_FIELDS(contents, first_event)
};

/// Filter to manager, once, when the batch has two copies.
struct RawReport {
  static constexpr MessageType kType = MessageType::kRawReport;
  RawBatch batch;
  std::array<uint64_t, 2> storage_incarnations{};
  TALVIK_FIELDS(batch, storage_incarnations)
};

/// Manager to readout, after the commit of a RawBatch.
struct RawCommit {
  static constexpr MessageType kType = MessageType::kRawCommit;
  RawContents contents;
  TALVIK_FIELDS(contents)
};

}  // namespace talvik
