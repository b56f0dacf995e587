#pragma once

#include "offline/audit/transfer_audit.h"
#include "offline/transfer/destination.h"
#include "offline/transfer/loss_confirmation.h"
#include "offline/transfer/remote_destination.h"

namespace talvik {

/// The cluster did not yield an event of the block, or another process has taken the block over.
/// No manifest is published then.
struct EventReadError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Finds intact copies of the events of one luminosity block whose batch no storage node can serve.
class EventSalvager {
 public:
  /// `source` and `expected` must outlive it. Throws std::runtime_error if one of `remotes` fails.
  EventSalvager(const Dataset& source, const ExpectedLuminosityBlock& expected,
                const std::vector<ClaimedDirectory>& directories,
                const std::vector<RemoteDestination>& remotes);

  /// Returns the copy of `event` for each of its streams, from the present and the replaced stream
  /// files at any destination. The result is empty unless every stream of the event has a copy.
  std::map<std::string, StoredEvent> find_transferred_copies(EventNumber event) const;
  /// Searches the damaged copies of the event's batch on every storage node. Each event can be
  /// taken once.
  std::optional<StoredEvent> take_stored_event(EventNumber event);
  /// Returns the error of each storage node that could not be searched.
  const SearchFailures& get_failures() const { return failures_; }

 private:
  void add_stream_file(const std::string& stream, const StreamFilePointer& file);
  void search_batch(const BlockOutcome& outcome);
  void add_stored_event(const StoredEventView& view, const std::shared_ptr<const Bytes>& memory);

  const Dataset& source_;
  const ExpectedLuminosityBlock& expected_;
  TriggerPaths paths_;
  std::multimap<std::string, StreamFilePointer> stream_files_;
  std::set<BatchKey> searched_batches_;
  std::map<EventNumber, StoredEvent> stored_events_;
  SearchFailures failures_;
};

/// Throws EventReadError if `file`, which may be null, has an intact copy of one of `lost_events`.
/// `name` is its path or URL.
void check_no_event_dropped(const StreamFilePointer& file, const std::string& name,
                            const std::vector<EventNumber>& lost_events);

}  // namespace talvik
