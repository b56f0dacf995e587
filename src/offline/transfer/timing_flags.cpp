#include "offline/transfer/timing_flags.h"

#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {
namespace {

/// Returns `std::nullopt` if a node that is not read may have a better file. The trigger of an open
/// run is not read: it may hang, and has declared to the ledger what its file lacks.
std::optional<TriggerFile> find_trigger_file(const Dataset& source, const Ledger& ledger,
                                             const RunIndex& run, uint32_t block) {
  const TriggerIndex index = create_trigger_index(ledger, run);
  if (run.state != RunState::kStopped) {
    for (const auto& [node, files] : source.storage_nodes) {
      if (ledger.get_node_errors().contains(node)) continue;
      if (TriggerFile file = index.try_read_file(*files, block); file.is_original) return file;
    }
    return std::nullopt;
  }
  try {
    TriggerFile file = TriggerFiles(source, index, ledger.get_node_errors()).read_file(block);
    if (file.failed_nodes.empty()) return file;
  } catch (const std::runtime_error&) {
    // The transfer of the run's records reports the trigger.
  }
  return std::nullopt;
}

/// Returns what the ledger knows about the record of `event`.
TriggerTime get_declared_time(const RunIndex& run, EventNumber event) {
  const bool is_lost = std::ranges::any_of(run.trigger_restarts, [&](const TriggerRestart& loss) {
    return loss.is_record_lost && loss.recorded_end <= event && event < loss.possible_end;
  });
  return {.accuracy = is_lost ? TriggerTime::kLowerBound : TriggerTime::kExact};
}

}  // namespace

TimingFlagTable read_timing_flags(const Dataset& source, const Ledger& ledger, const RunIndex& run,
                                  const TriggerInterval& block) {
  if (block.first_event == block.end_event) return {};
  const std::optional<TriggerFile> file =
      find_trigger_file(source, ledger, run, block.luminosity_block);
  TimingFlagTable table;
  ErrorList errors;
  OutcomeStream outcomes(ledger, run, errors, {block.first_event, block.end_event});
  while (const std::optional<DecidedBlock> decided = outcomes.read_block()) {
    for (const KeptEvent& kept : decided->outcome.kept) {
      const EventNumber event = decided->outcome.first_event + kept.index;
      const uint8_t flags = decided->get_timing_flags(file ? find_trigger_time(*file, event)
                                                           : get_declared_time(run, event));
      if (flags != 0) table.push_back({event, flags});
    }
  }
  errors.throw_first_error();
  return table;
}

}  // namespace talvik
