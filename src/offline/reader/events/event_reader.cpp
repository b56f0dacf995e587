#include "offline/reader/events/event_reader.h"

#include <utility>

#include "offline/reader/events/event_context.h"
#include "offline/reader/outcomes/kept_outcome_stream.h"
#include "offline/reader/run_state.h"

namespace talvik {
namespace {

/// A task grows by up to this size to end all its batches, which the next one would read again.
constexpr uint64_t kMaxTaskExcessBytes = 8 << 20;

/// Returns what the ledger says about the event.
StoredEvent describe_kept_event(const DecidedBlock& block, const KeptEvent& kept) {
  return {.run = block.outcome.run,
          .event = block.outcome.first_event + kept.index,
          .outcome = get_outcome_kind(&kept),
          .selected = was_selection_run(block.get_missing_ranges(kept.index)),
          .selection_error = (kept.flags & kEventSelectionError) != 0,
          .paths = kept.paths,
          .path_indices = kept.get_paths(),
          .reduced = kept.is_reduced()};
}

bool contains_event(EventSpan span, EventNumber event) {
  return span.first_event <= event && event < span.end_event;
}

std::deque<ReadResult> read_events(BatchFinder& finder, const std::vector<DecidedBlock>& blocks,
                                   EventSpan span) {
  std::map<BatchKey, size_t> batch_indices;
  std::deque<BlockOutcome> joined_outcomes;
  std::vector<const BlockOutcome*> outcomes;
  for (const DecidedBlock& block : blocks) {
    const auto [entry, is_new] =
        batch_indices.emplace(block.outcome.get_batch_key(), outcomes.size());
    if (is_new) outcomes.push_back(&joined_outcomes.emplace_back());
    add_batch_part(joined_outcomes[entry->second], block.outcome);
  }
  std::vector<FetchedBatch> batches = finder.fetch_batches(outcomes);
  std::deque<ReadResult> results;
  for (const DecidedBlock& block : blocks) {
    FetchedBatch& batch = batches[batch_indices.at(block.outcome.get_batch_key())];
    if (!batch.memory) {
      // The first part of the batch reports the failure.
      if (!batch.failure.empty())
        results.emplace_back(std::runtime_error(std::exchange(batch.failure, {})));
      continue;
    }
    auto view = std::ranges::lower_bound(batch.view.events, block.outcome.first_event, {},
                                         [](const auto& event) { return event.header.event; });
    for (const KeptEvent& kept : block.outcome.kept) {
      while (view->header.event < block.outcome.first_event + kept.index) ++view;
      if (!contains_event(span, view->header.event)) continue;
      StoredEvent event = create_event(block, kept, *view, batch.view.header.source_count);
      event.memory = batch.memory;
      results.emplace_back(std::move(event));
    }
  }
  return results;
}

/// Plans the reads of the requested events of a run on the storage nodes.
class StoredRunPlanner {
 public:
  StoredRunPlanner(RunStatePointer run, EventSpan span, std::optional<std::string> stream)
      : run_(std::move(run)),
        span_(span),
        stream_(std::move(stream)),
        outcomes_(run_->ledger, run_->header, span, errors_),
        finder_(run_->dataset, run_->info.run, {span.first_event, span.end_event},
                BatchFinder::Scope::kStagedToo) {}

  ReadTask plan_task(uint64_t size_bytes) {
    std::optional<EventNumber> first_event;
    const auto read_block = [&] {
      while (!next_block_ && (next_block_ = outcomes_.read_block())) {
        if (!is_requested(*next_block_)) next_block_.reset();
      }
      // An error ends the task, so that it keeps its position among the events.
      std::optional<DecidedBlock> block;
      if (errors_.count == 0) block.swap(next_block_);
      if (block && !first_event) first_event = block->outcome.first_event;
      return block;
    };
    ReadTask task =
        plan_batch_reads(finder_, read_block, span_, run_->info.source_count, size_bytes);
    if (!task) return plan_errors();
    return [this, task = std::move(task), first_event] {
      std::deque<ReadResult> results = task();
      explain_failures(results, *first_event);
      std::erase_if(results, [this](const ReadResult& result) {
        const auto* event = std::get_if<StoredEvent>(&result);
        return event != nullptr && !is_in_stream(*event);
      });
      return results;
    };
  }

 private:
  ReadTask plan_errors() {
    if (errors_.count == 0) return {};
    return [messages = errors_.take_messages()] {
      std::deque<ReadResult> results;
      for (const std::string& message : messages) results.emplace_back(std::runtime_error(message));
      return results;
    };
  }

  bool is_in_stream(const StoredEvent& event) const {
    return !stream_ || std::ranges::binary_search(run_->paths.list_streams(event), *stream_);
  }

  bool is_requested(const DecidedBlock& block) const {
    const BlockOutcome& outcome = block.outcome;
    return std::ranges::any_of(outcome.kept, [&](const KeptEvent& kept) {
      return contains_event(span_, outcome.first_event + kept.index) &&
             (!stream_ || is_in_stream(describe_kept_event(block, kept)));
    });
  }

  void explain_failures(std::deque<ReadResult>& results, EventNumber first_event) const {
    std::optional<std::string> hint;
    for (ReadResult& result : results) {
      if (const auto* error = std::get_if<std::runtime_error>(&result)) {
        if (!hint) hint = find_hint(first_event);
        result = std::runtime_error(error->what() + *hint);
      }
    }
  }

  std::string find_hint(EventNumber first_event) const {
    try {
      if (first_event < Ledger(run_->dataset).get_summary().get_pruned_end(run_->info.run)) {
        return " (they have been pruned since this reader was opened)";
      }
    } catch (const std::runtime_error&) {
      // An exception would discard the task's readable events.
    }
    return {};
  }

  RunStatePointer run_;
  EventSpan span_;
  std::optional<std::string> stream_;
  ErrorList errors_;
  KeptOutcomeStream outcomes_;
  std::optional<DecidedBlock> next_block_;  ///< Requested, and in no task yet.
  BatchFinder finder_;
};

}  // namespace

StoredEvent create_event(const DecidedBlock& block, const KeptEvent& kept,
                         const StoredEventView& view, uint16_t source_count) {
  StoredEvent event = describe_kept_event(block, kept);
  event.missing_sources = kept.is_reduced() ? list_sources(block.get_missing_ranges(kept.index))
                                            : list_missing_sources(view, source_count);
  if (const std::optional<Duration> time = view.get_trigger_time())
    event.trigger_time_ns = time->count();
  for (const ProductView& product : view.trailer.products)
    event.products.push_back({std::string(product.name), product.data});
  set_event_context(event, view.trailer.context);
  event.fragments.resize(source_count);
  for (const FragmentHeader* fragment : view.fragments) {
    event.fragments[fragment->source] = {reinterpret_cast<const uint8_t*>(fragment + 1),
                                         fragment->payload_size};
  }
  return event;
}

ReadTask plan_batch_reads(BatchFinder& finder, const KeptOutcomeSource& outcomes, EventSpan span,
                          uint16_t source_count, uint64_t size_bytes) {
  std::vector<DecidedBlock> blocks;
  EventNumber batch_end = 0;
  for (uint64_t size = 0; size < size_bytes || (size < size_bytes + kMaxTaskExcessBytes &&
                                                blocks.back().get_end_event() < batch_end);) {
    std::optional<DecidedBlock> block = outcomes();
    if (!block) break;
    size += estimate_batch_size(block->outcome, source_count) +
            kEventOverheadBytes * block->outcome.kept.size();
    batch_end = std::max(batch_end, block->outcome.get_batch_events().end);
    blocks.push_back(std::move(*block));
  }
  if (blocks.empty()) return {};
  return [&finder, blocks = std::move(blocks), span] { return read_events(finder, blocks, span); };
}

std::optional<StoredEvent> read_next_intact_event(EventReader& reader, ErrorList& errors) {
  while (true) {
    try {
      return reader.read_event();
    } catch (const std::runtime_error& error) {
      errors.add_error("{}", error.what());
    }
  }
}

std::unique_ptr<EventReader> StoredRun::open_events(
    EventSpan span, const std::optional<std::string>& stream) const {
  if (info.pruned)
    throw InputError(fmt::format("run={} is pruned: only its outcomes remain", info.run));
  if (std::max(span.first_event, info.first_event) < header.pruned_blocks.end_event) {
    throw InputError(fmt::format(
        "run={}: the events below {} are pruned; read the transferred files, or start there",
        info.run, header.pruned_blocks.end_event));
  }
  const auto planner =
      std::make_shared<StoredRunPlanner>(shared_from_this(), limit_span(span), stream);
  return create_prefetching_reader(
      [planner](uint64_t size_bytes) { return planner->plan_task(size_bytes); });
}

}  // namespace talvik
