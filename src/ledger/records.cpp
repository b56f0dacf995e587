#include "ledger/records.h"

#include <algorithm>

namespace talvik {

std::string_view get_run_state_name(RunState state) {
  constexpr std::array<std::string_view, 5> kNames = {"ready", "running", "paused", "draining",
                                                      "stopped"};
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

BlockOutcome create_outcome(const RawBatch& batch) {
  return {.run = batch.contents.run,
          .first_event = batch.first_event,
          .event_count = 1,
          .payload_bytes = batch.contents.size_bytes,
          .batch_id = batch.batch_id,
          .storage_nodes = batch.storage_nodes,
          .kept = {KeptEvent{}}};
}

void for_each_batch(const LedgerRecord& record, const OutcomeFunction& function) {
  const auto* outcome = std::get_if<BlockOutcome>(&record);
  if (outcome != nullptr && !outcome->kept.empty()) function(*outcome);
  if (const auto* batch = std::get_if<RawBatch>(&record)) function(create_outcome(*batch));
}

void for_each_outcome(const RejectedEvents& rejected, const OutcomeFunction& function) {
  const std::vector<RejectedRange> ranges = rejected.unpack_ranges();
  uint64_t remaining_count = 0;
  for (const RejectedRange& range : ranges)
    remaining_count += range.events.end - range.events.first;
  uint64_t remaining_bytes = rejected.payload_bytes;
  BlockOutcome outcome{.run = rejected.run};
  for (const SourceId source : rejected.masked_sources) {
    outcome.missing.push_back({source, MissingReason::kMasked});
  }
  for (const RejectedRange& range : ranges) {
    outcome.first_event = range.events.first;
    outcome.event_count = range.events.end - range.events.first;
    outcome.filter = range.filter;
    outcome.assignment_count = range.assignment_count;
    outcome.payload_bytes = outcome.event_count == remaining_count
                                ? remaining_bytes
                                : remaining_bytes / remaining_count * outcome.event_count;
    remaining_bytes -= outcome.payload_bytes;
    remaining_count -= outcome.event_count;
    for (MissingRange& missing : outcome.missing) missing.count = outcome.event_count;
    function(outcome);
  }
}

void for_each_outcome(const LedgerRecord& record, const OutcomeFunction& function) {
  if (const auto* outcome = std::get_if<BlockOutcome>(&record)) function(*outcome);
  if (const auto* rejected = std::get_if<RejectedEvents>(&record)) {
    for_each_outcome(*rejected, function);
  }
}

size_t estimate_encoded_size(const BlockOutcome& outcome) {
  constexpr size_t kKeptEventSize = 18;
  size_t size = sizeof outcome + outcome.missing.size() * sizeof(MissingRange);
  for (const KeptEvent& event : outcome.kept) {
    size += kKeptEventSize + event.high_paths.size() * sizeof(uint16_t);
  }
  return size;
}

bool is_well_formed(const BlockOutcome& outcome, uint16_t source_count) {
  if (estimate_encoded_size(outcome) > kMaxOutcomeSize ||
      (!outcome.kept.empty() && outcome.storage_nodes[0] == outcome.storage_nodes[1])) {
    return false;
  }
  std::vector<bool> must_be_kept(outcome.event_count);
  bool is_masked = false;
  for (const MissingRange& range : outcome.missing) {
    if (range.source >= source_count || range.reason > MissingReason::kDesynchronized ||
        uint64_t{range.first_index} + range.count > outcome.event_count) {
      return false;
    }
    if (range.reason == MissingReason::kMasked) {
      if (range.count != outcome.event_count) return false;
      is_masked = true;
    } else {
      std::fill_n(must_be_kept.begin() + range.first_index, range.count, true);
    }
  }
  uint32_t next_index = 0;
  for (const KeptEvent& event : outcome.kept) {
    if (event.index < next_index || event.index >= outcome.event_count ||
        ((event.flags & kEventIncomplete) != 0) != (is_masked || must_be_kept[event.index])) {
      return false;
    }
    must_be_kept[event.index] = false;
    next_index = event.index + 1;
  }
  return outcome.missing.empty() || std::ranges::count(must_be_kept, true) == 0;
}

}  // namespace talvik
