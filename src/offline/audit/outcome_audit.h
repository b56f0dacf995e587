#pragma once

#include "offline/audit/luminosity_audit.h"
#include "offline/reader/outcomes/outcome_stream.h"
#include "offline/scan/recomputer.h"

namespace talvik {

/// The checks of one run that need no event file: outcomes against the trigger record, luminosity
/// blocks, the reasons for missing sources, and a sample of the rejections.
class OutcomeAudit {
 public:
  /// `run` and `findings` must outlive it. See ReportOptions for `rejected_sample_size`.
  OutcomeAudit(const RunIndex& run, std::optional<uint64_t> rejected_sample_size,
               Findings& findings);

  void add_chunk(const TriggerChunk& chunk);
  /// `times` has one element for each event of `block`.
  void add_block(const DecidedBlock& block, std::span<const TriggerTime> times);
  /// Call it after the last chunk and block. `end_event` follows the last event with an outcome.
  void finish_audit(EventNumber end_event);

 private:
  struct Rejection {
    talvik_trigger trigger;
    std::vector<SourceId> masked_sources;
    uint64_t paths = 0;  // Those that keep its record, if it has one.
  };

  void check_missing_sources(const DecidedBlock& block, std::span<const TriggerTime> times);
  bool is_justified(const MissingRange& range, EventNumber event, const TriggerTime& time) const;
  void check_luminosity_blocks();
  void check_trigger_restarts();
  void check_rejections();

  const RunIndex& run_;
  Findings& findings_;
  LuminosityAudit luminosity_{run_, findings_};
  Config config_;
  RecomputationScope scope_;
  std::optional<SyntheticOracle> oracle_;
  std::vector<FaultConfig> long_delays_;  ///< Those after which a readout gives up on a fragment.
  std::multimap<SourceId, SourceOutage> outages_;
  std::map<uint32_t, TriggerInterval> trigger_blocks_;
  bool trigger_record_ended_ = false;
  uint64_t sample_stride_ = 0;  ///< Every such rejection is recomputed; 0 means none.
  uint64_t rejections_until_sample_ = 0;
  std::vector<Rejection> rejections_;
};

}  // namespace talvik
