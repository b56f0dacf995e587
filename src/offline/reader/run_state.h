#pragma once

#include "offline/reader/ledger.h"
#include "offline/reader/trigger_paths.h"
#include "talvik/reader.h"

namespace talvik {

/// A run on storage nodes, or in transferred files. Thread-safe.
struct RunReader::State {
  virtual ~State() = default;
  /// `stream` must be a stream of the run.
  virtual std::unique_ptr<EventReader> open_events(
      EventSpan span, const std::optional<std::string>& stream) const = 0;
  virtual std::unique_ptr<OutcomeReader> open_outcomes(EventSpan span) const = 0;
  virtual std::unique_ptr<RawFragmentReader> open_raw_fragments() const = 0;
  virtual std::vector<LuminosityBlockEntry> read_block_entries(
      const BlockConditions& conditions) const = 0;
  virtual RunMenu read_menus() const = 0;

  void set_start(const RunStart& start);

  TriggerPaths paths;
  RunInfo info;
};

/// A std::shared_ptr must own it.
struct StoredRun final : RunReader::State, std::enable_shared_from_this<StoredRun> {
  StoredRun(Dataset source, RunNumber run);
  std::unique_ptr<EventReader> open_events(EventSpan span,
                                           const std::optional<std::string>& stream) const override;
  std::unique_ptr<OutcomeReader> open_outcomes(EventSpan span) const override;
  std::unique_ptr<RawFragmentReader> open_raw_fragments() const override;
  std::vector<LuminosityBlockEntry> read_block_entries(
      const BlockConditions& conditions) const override;
  RunMenu read_menus() const override { return get_run_menu(ledger.read_run_index(info.run)); }
  /// Ends a `span` without an end at RunInfo::end_event.
  EventSpan limit_span(EventSpan span) const {
    return {span.first_event, span.end_event == UINT64_MAX ? info.end_event : span.end_event};
  }

  Dataset dataset;
  Ledger ledger;
  RunIndex header;
};

/// For commands: says on standard error where the data of an open run ends.
void warn_if_open(const RunInfo& run);

using RunStatePointer = std::shared_ptr<const StoredRun>;

}  // namespace talvik
