#include "ledger/records.h"

#include <algorithm>

#include "ledger/decided_ranges.h"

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
  if (const auto* kept = std::get_if<KeptEvents>(&record)) function(kept->batch);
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

void for_each_outcome(const KeptEvents& kept, const OutcomeFunction& function) {
  if (!is_well_formed(kept)) return;
  const BlockOutcome& batch = kept.batch;
  BlockOutcome part = batch;
  part.batch_events = batch.get_events();
  const uint64_t mean_bytes = batch.payload_bytes / batch.kept.size();
  for (auto event = batch.kept.begin(); event != batch.kept.end();) {
    const uint32_t first_index = event->index;
    part.first_event = batch.first_event + first_index;
    part.kept.clear();
    part.filter = event->filter.value_or(batch.filter);
    for (; event != batch.kept.end() && event->index == first_index + part.kept.size() &&
           event->filter.value_or(batch.filter) == part.filter;
         ++event) {
      part.kept.emplace_back(*event).index -= first_index;
    }
    part.event_count = part.kept.size();
    part.payload_bytes = mean_bytes * part.event_count +
                         (first_index == 0 ? batch.payload_bytes % batch.kept.size() : 0);
    for (MissingRange& missing : part.missing) missing.count = part.event_count;
    function(part);
  }
}

void add_batch_part(BlockOutcome& batch, const BlockOutcome& part) {
  const EventInterval events = part.get_batch_events();
  const size_t known_count = batch.kept.size();
  if (known_count == 0) {
    batch = part;
    if (!part.batch_events) return;
    batch.first_event = events.first;
    batch.event_count = events.count_events();
    for (MissingRange& missing : batch.missing) missing.count = batch.event_count;
  } else {
    batch.kept.insert(batch.kept.end(), part.kept.begin(), part.kept.end());
    batch.payload_bytes += part.payload_bytes;
  }
  for (KeptEvent& event : std::span(batch.kept).subspan(known_count))
    event.index += part.first_event - events.first;
}

void for_each_outcome(const LedgerRecord& record, const OutcomeFunction& function) {
  if (const auto* kept = std::get_if<KeptEvents>(&record)) for_each_outcome(*kept, function);
  if (const auto* outcome = std::get_if<BlockOutcome>(&record)) function(*outcome);
  if (const auto* rejected = std::get_if<RejectedEvents>(&record)) {
    for_each_outcome(*rejected, function);
  }
}

std::vector<EventInterval> list_decided_intervals(std::span<const LedgerRecord> records,
                                                  RunNumber run) {
  std::vector<EventInterval> intervals;
  for (const LedgerRecord& record : records) {
    for_each_range(record, [&](RunNumber record_run, EventInterval events, uint16_t /*filter*/) {
      if (record_run == run) intervals.push_back(events);
    });
  }
  // Most are those of one RejectedEvents, which comes first and is sorted.
  const auto unsorted = std::ranges::is_sorted_until(intervals, {}, &EventInterval::first);
  std::ranges::sort(unsorted, intervals.end(), {}, &EventInterval::first);
  std::ranges::inplace_merge(intervals, unsorted, {}, &EventInterval::first);
  return intervals;
}

void OutcomeCounts::add_outcome(const BlockOutcome& outcome) {
  rejected += outcome.event_count;
  for (const KeptEvent& event : outcome.kept) {
    if (event.index >= outcome.event_count) continue;
    if (event.is_reduced()) {
      ++reduced;
      reduced_bytes += event.record_size;
    } else {
      --rejected;
      ++((event.flags & kEventIncomplete) != 0 ? incomplete : accepted);
    }
  }
  reassigned += outcome.assignment_count > 1 ? outcome.event_count : 0;
  payload_bytes += outcome.payload_bytes;
}

uint64_t estimate_kept_bytes(const BlockOutcome& outcome, uint64_t header_bytes) {
  const uint64_t whole_bytes =
      outcome.payload_bytes / std::max(outcome.event_count, 1U) + header_bytes;
  uint64_t bytes = 0;
  for (const KeptEvent& event : outcome.kept)
    bytes += event.is_reduced() ? event.record_size : whole_bytes;
  return bytes;
}

size_t estimate_encoded_size(const BlockOutcome& outcome) {
  constexpr size_t kKeptEventSize = 24;
  size_t size = sizeof outcome + outcome.missing.size() * sizeof(MissingRange);
  for (const KeptEvent& event : outcome.kept) {
    size += kKeptEventSize + event.high_paths.size() * sizeof(uint16_t);
  }
  return size;
}

bool has_several_parts(const BlockOutcome& batch) {
  return batch.kept.size() != batch.event_count ||
         std::ranges::any_of(batch.kept, [](const KeptEvent& event) { return !!event.filter; });
}

bool is_well_formed(const KeptEvents& kept) {
  const BlockOutcome& batch = kept.batch;
  const auto is_mask = [&](const MissingRange& range) {
    return range.reason == MissingReason::kMasked && range.first_index == 0 &&
           range.count == batch.event_count;
  };
  return !batch.kept.empty() && batch.kept.front().index == 0 &&
         uint64_t{batch.kept.back().index} + 1 == batch.event_count &&
         std::ranges::adjacent_find(batch.kept, std::greater_equal(), &KeptEvent::index) ==
             batch.kept.end() &&
         std::ranges::all_of(batch.missing, is_mask);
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
    if (event.index < next_index || event.index >= outcome.event_count) return false;
    const bool is_incomplete = (event.flags & kEventIncomplete) != 0;
    if (event.is_reduced() ? event.flags != kEventReduced || must_be_kept[event.index]
                           : is_incomplete != (is_masked || must_be_kept[event.index])) {
      return false;
    }
    must_be_kept[event.index] = false;
    next_index = event.index + 1;
  }
  return outcome.missing.empty() || std::ranges::count(must_be_kept, true) == 0;
}

}  // namespace talvik
