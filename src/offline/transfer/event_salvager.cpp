#include "offline/transfer/event_salvager.h"

#include "format/damaged_batch.h"
#include "offline/reader/events/event_reader.h"

namespace talvik {
namespace {

/// Returns `std::nullopt` unless `file` has an intact copy of `event`.
std::optional<StoredEvent> read_intact_event(const StreamFile& file, EventNumber event) {
  try {
    return file.open_events({event, event + 1})->read_event();
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace

EventSalvager::EventSalvager(const Dataset& source, const ExpectedLuminosityBlock& expected,
                             const std::vector<ClaimedDirectory>& directories,
                             const std::vector<RemoteDestination>& remotes)
    : source_(source), expected_(expected), paths_(expected.description.menus.menu) {
  const LuminosityBlockDescription& description = expected.description;
  for (const ClaimedDirectory& directory : directories) {
    for (const std::string& stream : paths_.list_streams()) {
      const std::filesystem::path path =
          directory.get_path() / get_stream_file_path(description.start.run,
                                                      description.block.interval.luminosity_block,
                                                      stream);
      for (const std::string& name : list_names(path.parent_path())) {
        if (name.starts_with(path.filename().native()))
          add_stream_file(stream, try_open_stream_file(path.parent_path() / name));
      }
      if (&directory != &directories.front()) continue;
      for (const RemoteDestination& remote : remotes)
        add_stream_file(stream, remote.download_stream_file(directory, path));
    }
  }
}

void EventSalvager::add_stream_file(const std::string& stream, const StreamFilePointer& file) {
  if (file && file->get_header().stream == stream &&
      file->get_header().description.agrees_with(expected_.description)) {
    stream_files_.emplace(stream, file);
  }
}

std::map<std::string, StoredEvent> EventSalvager::find_transferred_copies(EventNumber event) const {
  std::map<std::string, StoredEvent> copies;
  for (const auto& [stream, file] : stream_files_) {
    if (copies.contains(stream)) continue;
    if (std::optional<StoredEvent> copy = read_intact_event(*file, event))
      copies.emplace(stream, std::move(*copy));
  }
  if (copies.empty() || copies.size() != paths_.list_streams(copies.begin()->second).size())
    return {};
  return copies;
}

std::optional<StoredEvent> EventSalvager::take_stored_event(EventNumber event) {
  const BlockOutcome& outcome = expected_.find_outcome(event).outcome;
  if (searched_batches_.insert(outcome.get_batch_key()).second) search_batch(outcome);
  stored_events_.erase(stored_events_.begin(), stored_events_.lower_bound(event));
  auto entry = stored_events_.extract(event);
  return entry ? std::optional(std::move(entry.mapped())) : std::nullopt;
}

void EventSalvager::search_batch(const BlockOutcome& outcome) {
  const EventInterval events = outcome.get_batch_events();
  const BatchHeader batch{.source_count = expected_.description.start.source_count,
                          .run = outcome.run,
                          .batch_id = outcome.batch_id,
                          .first_event = events.first,
                          .event_count = static_cast<uint32_t>(events.end - events.first)};
  for (const auto& [node, files] : source_.storage_nodes) {
    if (failures_.contains(node)) continue;
    try {
      const auto memory = std::make_shared<const Bytes>(files->search_events(batch));
      for (const IntactEvent& event : find_intact_events(*memory, batch))
        add_stored_event(event.view, memory);
    } catch (const std::runtime_error& error) {
      failures_[node] = error.what();
    }
  }
}

// Where a batch header is damaged, `view` may be of an attempt that was not committed.
void EventSalvager::add_stored_event(const StoredEventView& view,
                                     const std::shared_ptr<const Bytes>& memory) {
  const EventNumber number = view.header.event;
  if (expected_.outcomes.back().get_end_event() <= number) return;
  const DecidedBlock& block = expected_.find_outcome(number);
  if (number < block.outcome.first_event) return;
  const KeptEvent* kept = find_kept_event(block.outcome, number - block.outcome.first_event);
  if (kept == nullptr || kept->flags != view.header.flags || kept->get_paths() != view.get_paths())
    return;
  StoredEvent event = create_event(block, *kept, view, expected_.description.start.source_count);
  if (event.missing_sources != list_sources(block.get_missing_ranges(kept->index))) return;
  event.memory = memory;
  stored_events_.try_emplace(number, std::move(event));
}

void check_no_event_dropped(const StreamFilePointer& file, const std::string& name,
                            const std::vector<EventNumber>& lost_events) {
  for (const EventNumber event : lost_events) {
    if (!file || !read_intact_event(*file, event)) continue;
    throw EventReadError(fmt::format(
        "{} has event={}, which its replacement would lack; transfer again. If another stream of "
        "that event has lost it for good, first move this file out of the destination",
        name, event));
  }
}

}  // namespace talvik
