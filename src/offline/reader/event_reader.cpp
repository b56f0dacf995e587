#include <algorithm>
#include <deque>
#include <future>

#include "offline/reader/batch_finder.h"
#include "offline/reader/outcome_stream.h"
#include "offline/reader/run_state.h"

namespace talvik {
namespace {

/// One read task covers consecutive batches of about this size, to amortize its thread.
constexpr uint64_t kTaskBytes = 4 << 20;
constexpr size_t kMaxTaskCount = 8;

/// An event, or the error that takes the position of the events with no good copy.
using ReadResult = std::variant<StoredEvent, std::runtime_error>;

StoredEvent create_event(const DecidedBlock& block, const StoredEventView& view,
                         uint16_t source_count) {
  const auto index = static_cast<uint32_t>(view.header.event - block.outcome.first_event);
  StoredEvent event{.run = block.outcome.run,
                    .event = view.header.event,
                    .outcome = get_outcome_kind(find_kept_event(block.outcome, index)),
                    .selected = was_selection_run(block.get_missing_ranges(index)),
                    .selection_error = (view.header.flags & kEventSelectionError) != 0,
                    .paths = view.header.paths,
                    .missing_sources = list_missing_sources(view, source_count)};
  event.fragments.resize(source_count);
  for (const FragmentHeader* fragment : view.fragments) {
    event.trigger_time_ns = fragment->trigger_time_ns;
    event.fragments[fragment->source] = {reinterpret_cast<const uint8_t*>(fragment + 1),
                                         fragment->payload_size};
  }
  return event;
}

class PrefetchingEventReader final : public EventReader {
 public:
  PrefetchingEventReader(RunStatePointer run, EventSpan span, std::optional<uint64_t> path_mask)
      : run_(std::move(run)),
        span_(span),
        path_mask_(path_mask),
        outcomes_(run_->ledger, run_->header, errors_, span.first_event),
        finder_(run_->dataset, run_->info.run) {}

  std::optional<StoredEvent> read_event() override {
    while (results_.empty()) {
      while (!exhausted_ && tasks_.size() < kMaxTaskCount) start_task();
      if (tasks_.empty()) {
        errors_.throw_first_error();
        return std::nullopt;
      }
      auto task = std::move(tasks_.front());
      tasks_.pop_front();
      results_ = task.get();
    }
    ReadResult result = std::move(results_.front());
    results_.pop_front();
    if (const auto* error = std::get_if<std::runtime_error>(&result)) throw *error;
    return std::get<StoredEvent>(std::move(result));
  }

 private:
  bool is_requested(EventNumber event, uint64_t paths) const {
    return span_.first_event <= event && event < span_.end_event &&
           (!path_mask_ || (paths & *path_mask_) != 0);
  }

  void start_task() {
    std::vector<DecidedBlock> blocks;
    for (uint64_t size = 0; size < kTaskBytes && !exhausted_;) {
      std::optional<DecidedBlock> block = outcomes_.read_block();
      exhausted_ = !block || block->get_end_event() >= span_.end_event;
      if (!block || std::ranges::none_of(block->outcome.kept, [&](const KeptEvent& kept) {
            return is_requested(block->outcome.first_event + kept.index, kept.paths);
          })) {
        continue;
      }
      size += estimate_batch_size(block->outcome, run_->info.source_count);
      blocks.push_back(std::move(*block));
    }
    tasks_.push_back(std::async(std::launch::async, [this, blocks = std::move(blocks)] {
      std::deque<ReadResult> results;
      for (const DecidedBlock& block : blocks) read_events(block, results);
      return results;
    }));
  }

  void read_events(const DecidedBlock& block, std::deque<ReadResult>& results) {
    try {
      const auto buffer = std::make_shared<ReadBuffer>();
      const BatchView batch = finder_.fetch_batch(block.outcome, *buffer);
      for (const StoredEventView& view : batch.events) {
        if (!is_requested(view.header.event, view.header.paths)) continue;
        StoredEvent event = create_event(block, view, batch.header.source_count);
        event.memory = buffer;
        results.emplace_back(std::move(event));
      }
    } catch (const std::runtime_error& error) {
      const char* hint =
          run_->info.stopped ? "" : " (the run is not stopped, so they may be staged)";
      results.emplace_back(std::runtime_error(error.what() + std::string(hint)));
    }
  }

  RunStatePointer run_;
  EventSpan span_;
  std::optional<uint64_t> path_mask_;
  ErrorList errors_;
  OutcomeStream outcomes_;
  BatchFinder finder_;
  bool exhausted_ = false;
  std::deque<ReadResult> results_;
  /// Last, so that its destructor waits for the threads before the other members are destroyed.
  std::deque<std::future<std::deque<ReadResult>>> tasks_;
};

}  // namespace

std::unique_ptr<EventReader> create_event_reader(RunStatePointer run, EventSpan span,
                                                 std::optional<uint64_t> path_mask) {
  return std::make_unique<PrefetchingEventReader>(std::move(run), span, path_mask);
}

}  // namespace talvik
