// The files that a correct cluster leaves after run 1, as a model that tests can damage. Writing
// it computes every checksum and the hash chain, so only a semantic check can detect the damage.
#pragma once

#include <algorithm>

#include "ledger/ledger_file.h"
#include "offline/scan/recomputer.h"

namespace talvik {

struct RecordedEvent {
  EventNumber event = 0;
  uint16_t flags = 0;
  uint64_t paths = 0;
  std::vector<Bytes> fragments;  ///< Each is a header and a padded payload.

  FragmentHeader& get_header(size_t index) {
    return *reinterpret_cast<FragmentHeader*>(fragments.at(index).data());
  }
};

struct RecordedBatch {
  BatchHeader header;
  std::vector<RecordedEvent> events;
  std::vector<uint16_t> nodes;  ///< Those that publish it.
};

struct RunShape {
  std::string scenario;  ///< The TOML of the run's configuration.
  uint64_t event_count = 0;
  Duration trigger_period = 1ms;  ///< Event i of the run is scheduled at i times this.
  uint32_t event_bytes = 1600;    ///< What the outcomes count for each event.
  uint32_t block_size = 8;
  uint32_t chunk_size = 10;  ///< Events per trigger chunk.
  uint32_t luminosity_block_size = 100;
  /// The time from the end of a block's last trigger period to its commit.
  Duration commit_delay = 20ms;
  /// Sources that are masked for the whole run.
  std::vector<SourceId> masked_sources;
};

class RecordedRun {
 public:
  /// The run ends with an empty luminosity block. Each chunk has one veto and 1% dead time.
  explicit RecordedRun(RunShape shape);

  /// Replaces `directory`.
  void write_files(const std::filesystem::path& directory) const;

  /// Returns the outcome that contains `event`.
  BlockOutcome& find_outcome(EventNumber event);
  LedgerEntry& find_entry(EventNumber event);
  BlockOutcome& find_outcome(const RecordedBatch& batch) {
    return find_outcome(batch.header.first_event);
  }
  /// Returns the event with all fragments that are neither masked nor destroyed by a fault.
  RecordedEvent build_event(EventNumber event, SyntheticOracle& oracle) const;
  void append_entry(LedgerRecord record);

  Config config;
  std::vector<TriggerChunk> chunks;
  std::vector<LedgerEntry> entries;
  std::vector<RecordedBatch> batches;

 private:
  talvik_trigger get_trigger(EventNumber event) const;
  std::vector<TriggerInterval> record_triggers();
  void decide_block(BlockOutcome& outcome, RecordedBatch& batch, SyntheticOracle& oracle,
                    Recomputer& recomputer) const;

  RunShape shape_;
};

/// Writes a ledger archive with `entries` into the directory of a storage node.
void write_archive(const std::filesystem::path& node_directory, std::vector<LedgerEntry> entries);

}  // namespace talvik
