// Live samples of decided events. They pass through a storage node, which has an HTTP port and a
// connection from every filter. Nothing waits for a sample, and nothing repeats a lost one.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// A larger event is not sampled.
inline constexpr size_t kMaxSampleSize = 16 << 20;
inline constexpr uint32_t kMaxSamplesPerRequest = 2000;

/// Storage to every filter: offer one event from each of `count` consecutive groups of `stride`
/// events. Only the event number selects it, so the sample depends neither on an event's content
/// nor on its filter, and the whole farm offers `count` events.
struct SampleRequest {
  static constexpr MessageType kType = MessageType::kSampleRequest;
  RunNumber run = 0;
  EventNumber first_event = 0;
  uint32_t stride = 1;
  uint32_t count = 0;
  TALVIK_FIELDS(run, first_event, stride, count)
};

/// A filter keeps an offered sample for this long.
inline constexpr Duration kSampleHoldTime = 1s;

/// Filter to storage, at the verdict. Only the receiver knows what its link has left for samples.
struct SampleOffer {
  static constexpr MessageType kType = MessageType::kSampleOffer;
  RunNumber run = 0;
  EventNumber event = 0;
  uint32_t size_bytes = 0;
  TALVIK_FIELDS(run, event, size_bytes)
};

/// Storage to filter: send the EventSample of a SampleOffer. An expired one gets no answer.
struct SampleFetch {
  static constexpr MessageType kType = MessageType::kSampleFetch;
  RunNumber run = 0;
  EventNumber event = 0;
  TALVIK_FIELDS(run, event)
};

/// Filter to storage. The payload is the event's fragments, as in an event batch.
struct EventSample {
  static constexpr MessageType kType = MessageType::kEventSample;
  RunNumber run = 0;
  EventNumber event = 0;
  uint16_t source_count = 0;
  uint16_t flags = 0;  ///< As in KeptEvent. An event that no stream keeps has no flag or path.
  std::vector<uint16_t> paths;  ///< The indices of the paths that kept it.
  uint32_t luminosity_block = 0;
  uint16_t trigger_type = 0;
  TALVIK_FIELDS(run, event, source_count, flags, paths, luminosity_block, trigger_type)
};

}  // namespace talvik
