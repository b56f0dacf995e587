#include "offline/query/queries.h"

#include <nlohmann/json.hpp>

#include "offline/query/statistics.h"
#include "offline/reader/trigger_paths.h"

namespace talvik {
namespace {

using nlohmann::json;

json format_outcome(const RunIndex& run, const DecidedBlock& block, EventNumber event) {
  const BlockOutcome& outcome = block.outcome;
  const auto index = static_cast<uint32_t>(event - outcome.first_event);
  const KeptEvent* kept = find_kept_event(outcome, index);
  const PathList paths = kept != nullptr ? kept->get_paths() : PathList{};
  const TriggerPaths menu(get_run_menu(run).menu);
  json result = {
      {"run", outcome.run},
      {"event", event},
      {"outcome", get_outcome_name(get_outcome_kind(kept))},
      {"flags", json::array()},
      {"paths", menu.list_paths(paths)},
      {"streams", menu.list_tags(paths)},
      {"missing_sources", json::array()},
      {"storage_nodes", json::array()},
      {"filter", outcome.filter},
      {"assignment_count", outcome.assignment_count},
      {"pruned", run.pruned},
      {"sequence", block.sequence},
      {"commit_time_s", block.commit.time ? json(to_seconds(*block.commit.time)) : json()}};
  if (block.commit.time && !block.commit.exact) result["flags"].push_back("latency_bound");
  if (kept == nullptr) return result;
  if ((kept->flags & kEventSelectionError) != 0) result["flags"].push_back("selection_error");
  if (!run.pruned) result["storage_nodes"] = outcome.storage_nodes;
  for (const MissingRange& range : block.get_missing_ranges(index)) {
    result["missing_sources"].push_back(
        {{"source", range.source}, {"reason", get_reason_name(range.reason)}});
  }
  return result;
}

/// Returns the valid chunks of a luminosity block; nothing if its file does not exist.
std::vector<TriggerChunk> read_chunks(const NodeFiles& trigger, RunNumber run, uint32_t block) {
  const Bytes file = trigger.read_trigger_record(run, block).value_or(Bytes{});
  ByteView input = file;
  return parse_trigger_chunks(input, run, block);
}

}  // namespace

json query_outcome(const Ledger& ledger, RunNumber run, EventNumber event) {
  const RunIndex header = ledger.read_run_header(run, event);
  if (const std::optional<DecidedBlock> block = find_decided_block(ledger, header, event)) {
    json outcome = format_outcome(header, *block, event);
    outcome["trigger_incarnation"] = ledger.find_trigger_incarnation(run);
    return outcome;
  }
  throw InputError(fmt::format("run={} event={} has no committed outcome", run, event));
}

json query_trigger(const NodeFiles& trigger, RunNumber run, EventNumber event,
                   uint64_t incarnation) {
  // A binary search. Files are missing wherever the trigger ran on another disk.
  uint32_t block = 0;
  std::vector<TriggerChunk> end_chunks;  // Of the block `end`, unless that follows the record.
  for (uint32_t end = trigger.count_trigger_records(run, incarnation); block < end;) {
    const uint32_t middle = block + (end - block) / 2;
    uint32_t probe = middle;
    std::vector<TriggerChunk> chunks = read_chunks(trigger, run, probe);
    while (chunks.empty() && probe > block) chunks = read_chunks(trigger, run, --probe);
    if (chunks.empty() || chunks.back().interval.end_event <= event) {
      block = middle + 1;
    } else {
      end = probe;
      end_chunks = std::move(chunks);
    }
  }
  for (const TriggerChunk& chunk : end_chunks) {
    const TriggerInterval& interval = chunk.interval;
    if (event < interval.first_event || event >= interval.end_event) continue;
    const TriggerTime time = get_trigger_time(chunk, event);
    return {
        {"run", run},
        {"event", event},
        {"luminosity_block", block},
        {"trigger_type", time.type},
        {"trigger_record_lost", time.accuracy == TriggerTime::kLowerBound},
        {"time_s", time.accuracy == TriggerTime::kExact ? json(to_seconds(time.time)) : json()}};
  }
  throw InputError(fmt::format("run={} event={} is not in the trigger record", run, event));
}

}  // namespace talvik
