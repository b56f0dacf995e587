#include "offline/query/queries.h"

#include <nlohmann/json.hpp>
#include <set>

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
  const bool is_pruned = run.pruned || event < run.pruned_blocks.end_event;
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
      {"pruned", is_pruned},
      {"sequence", block.sequence},
      {"commit_time_s", block.commit.time ? json(to_seconds(*block.commit.time)) : json()}};
  if (block.commit.time && !block.commit.exact) result["flags"].push_back("latency_bound");
  for (const MissingRange& range : block.get_missing_ranges(index)) {
    result["missing_sources"].push_back(
        {{"source", range.source}, {"reason", get_reason_name(range.reason)}});
  }
  if (kept == nullptr) return result;
  if ((kept->flags & kEventSelectionError) != 0) result["flags"].push_back("selection_error");
  if (kept->is_reduced()) {
    result["flags"].push_back("reduced");
    result["record_bytes"] = kept->record_size;
  }
  if (!is_pruned) result["storage_nodes"] = outcome.storage_nodes;
  return result;
}

json format_trigger(RunNumber run, EventNumber event, const TriggerTime& time,
                    std::optional<uint32_t> block) {
  return {{"run", run},
          {"event", event},
          {"luminosity_block", block ? json(*block) : json()},
          {"trigger_type", time.type},
          {"trigger_record_lost", time.is_record_lost()},
          {"time_s", time.is_record_lost() ? json() : json(to_seconds(time.time))}};
}

json query_file(const TriggerFile& file, RunNumber run, EventNumber event) {
  const TriggerTime time = find_trigger_time(file, event);
  if (time.accuracy == TriggerTime::kAbsent)
    throw InputError(fmt::format("run={} event={} is not in the trigger record", run, event));
  return format_trigger(run, event, time, time.luminosity_block);
}

/// Returns the luminosity blocks that may have a file, sorted. A damaged ledger can name any
/// number, so the gaps between them are left out.
std::vector<uint32_t> list_blocks(const TriggerFiles& files) {
  const TriggerIndex& index = files.get_index();
  std::set<uint32_t> blocks;
  for (const auto& [block, checksum] : index.checksums) blocks.insert(block);
  for (const auto& [block, totals] : index.released_totals) blocks.insert(block);
  for (uint32_t block = index.count_blocks(), end = files.count_blocks(); block < end; ++block)
    blocks.insert(block);
  return {blocks.begin(), blocks.end()};
}

}  // namespace

json query_outcome(const Ledger& ledger, RunNumber run, EventNumber event) {
  const RunIndex header = ledger.read_run_header(run, event);
  if (const std::optional<DecidedBlock> block = find_decided_block(ledger, header, event)) {
    json outcome = format_outcome(header, *block, event);
    if (const auto late = find_late_event(ledger, header, event, block->sequence)) {
      for (size_t stage = 0; stage < kLatencyStageNames.size(); ++stage)
        outcome["stages_s"][std::string(kLatencyStageNames[stage])] =
            to_seconds(1us * late->stage_times[stage]);
      outcome["last_source"] = late->last_source;
    }
    if (const auto progress = find_trigger_progress(ledger, run, event, block->sequence)) {
      outcome["trigger_block"] = progress->interval.luminosity_block;
      outcome["trigger_checksum"] = progress->checksum;
    }
    return outcome;
  }
  throw InputError(fmt::format("run={} event={} has no committed outcome", run, event));
}

json query_trigger(const TriggerFiles& files, EventNumber event) {
  const std::vector<uint32_t> blocks = list_blocks(files);
  // A binary search. Files are missing wherever the trigger ran on another disk.
  TriggerFile end_file;  // Of `blocks[end]`, unless that follows the record.
  for (size_t first = 0, end = blocks.size(); first < end;) {
    const size_t middle = first + (end - first) / 2;
    size_t probe = middle;
    TriggerFile file = files.read_file(blocks[probe]);
    while (file.chunks.empty() && probe > first) file = files.read_file(blocks[--probe]);
    if (file.chunks.empty() || file.chunks.back().interval.end_event <= event) {
      first = middle + 1;
    } else {
      end = probe;
      end_file = std::move(file);
    }
  }
  return query_file(end_file, files.get_index().run, event);
}

json query_trigger(const NodeFiles& node, RunNumber run, EventNumber event, uint32_t block,
                   uint64_t checksum) {
  const TriggerIndex index{.run = run, .checksums = {{block, checksum}}};
  return query_file(index.read_file(node, block), run, event);
}

json query_lost_trigger(const RunIndex& run, EventNumber event) {
  return format_trigger(run.start.run, event, {}, find_luminosity_block(run, event));
}

}  // namespace talvik
