#include "offline/transfer/timing_flags.h"

#include <deque>

#include "offline/reader/outcomes/outcome_stream.h"

namespace talvik {
namespace {

/// Returns `std::nullopt` if the trigger cannot be read, and no copy replaces its file.
std::optional<TriggerFile> find_trigger_file(const Dataset& source, const Ledger& ledger,
                                             RunNumber run, uint32_t block) {
  const TriggerOrigin origin = ledger.find_trigger_origin(run);
  // TriggerFiles waits for every storage node, and needs the trigger in an open run.
  // The nodes that have answered for `ledger` come first, because any other may be silent.
  std::deque<NodeFilesPointer> nodes = {source.trigger};
  for (const auto& [index, node] : source.storage_nodes) {
    nodes.insert(ledger.get_node_errors().contains(index) ? nodes.end() : nodes.begin(), node);
  }
  for (const NodeFilesPointer& node : nodes) {
    TriggerFile file = try_read_trigger_file(*node, run, block, origin);
    if (file.is_original()) return file;
  }
  try {
    return TriggerFiles(source, run, origin).read_file(block);
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

TriggerTime find_trigger_time(const TriggerFile& file, EventNumber event) {
  const auto chunk = std::ranges::partition_point(file.chunks, [event](const TriggerChunk& other) {
    return other.interval.end_event <= event;
  });
  if (chunk == file.chunks.end() || chunk->interval.first_event > event) return {};
  return get_trigger_time(*chunk, event);
}

}  // namespace

TimingFlagTable read_timing_flags(const Dataset& source, const Ledger& ledger, const RunIndex& run,
                                  const TriggerInterval& block) {
  if (block.first_event == block.end_event) return {};
  const std::optional<TriggerFile> file =
      find_trigger_file(source, ledger, run.start.run, block.luminosity_block);
  TimingFlagTable table;
  ErrorList errors;
  OutcomeStream outcomes(ledger, run, errors, {block.first_event, block.end_event});
  while (const std::optional<DecidedBlock> decided = outcomes.read_block()) {
    for (const KeptEvent& kept : decided->outcome.kept) {
      const EventNumber event = decided->outcome.first_event + kept.index;
      const uint8_t flags = decided->get_timing_flags(
          file ? find_trigger_time(*file, event) : TriggerTime{.accuracy = TriggerTime::kExact});
      if (flags != 0) table.push_back({event, flags});
    }
  }
  errors.throw_first_error();
  return table;
}

}  // namespace talvik
