#include "offline/query/recorded_luminosity_blocks.h"

#include <nlohmann/json.hpp>

#include "offline/reader/outcomes/kept_outcome_stream.h"
#include "offline/reader/transferred/run_directory.h"
#include "wire/message_types.h"

namespace talvik {

RecordedLuminosityBlocks read_recorded_blocks(const Ledger& ledger, const RunIndex& run,
                                              uint32_t first_block, uint32_t end_block) {
  const RunNumber number = run.start.run;
  const bool is_pruned = ledger.get_summary().is_pruned(number);
  RecordedLuminosityBlocks blocks{compute_run_id(run.start),
                                  static_cast<uint32_t>(run.luminosity_blocks.size())};
  blocks.pruned_count =
      is_pruned ? blocks.block_count : ledger.get_summary().retention.get_prune(number).block_count;
  for (uint32_t index = 0; index < std::min(end_block, blocks.block_count); ++index) {
    const LuminositySummary& block = run.luminosity_blocks[index];
    if (index >= first_block) blocks.event_count += block.count_kept_events();
    blocks.prunable_end = blocks.end_event = block.interval.end_event;
  }
  if (is_pruned || blocks.end_event <= run.start.first_event) return blocks;
  const EventNumber last_event = blocks.end_event - 1;
  const EventSpan span{last_event - std::min<EventNumber>(last_event, kMaxBlockEvents),
                       blocks.end_event};
  ErrorList errors;
  KeptOutcomeStream outcomes(ledger, ledger.read_run_header(number, last_event), span, errors);
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    const EventInterval events = block->outcome.get_batch_events();
    if (events.end > blocks.end_event)
      blocks.prunable_end = std::min(blocks.prunable_end, events.first);
  }
  errors.throw_first_error();
  return blocks;
}

nlohmann::json encode_recorded_blocks(const RecordedLuminosityBlocks& blocks) {
  return {{"run_id", blocks.run_id},
          {"block_count", blocks.block_count},
          {"pruned_count", blocks.pruned_count},
          {"event_count", blocks.event_count},
          {"end_event", blocks.end_event},
          {"prunable_end", blocks.prunable_end}};
}

RecordedLuminosityBlocks decode_recorded_blocks(const nlohmann::json& document) {
  return {document.at("run_id"),      document.at("block_count"), document.at("pruned_count"),
          document.at("event_count"), document.at("end_event"),   document.at("prunable_end")};
}

}  // namespace talvik
