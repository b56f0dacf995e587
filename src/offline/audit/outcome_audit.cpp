#include "offline/audit/outcome_audit.h"

#include <algorithm>

#include "format/time_accounting.h"
#include "ledger/restoration.h"
#include "offline/reader/trigger_paths.h"
#include "offline/scan/parallel.h"

namespace talvik {
namespace {

constexpr uint64_t kMinSampleSize = 2000;
constexpr uint64_t kSampleBytes = 2'000'000'000;
/// The fixed cost of generating a fragment, expressed in payload bytes.
constexpr uint64_t kFragmentCostBytes = 500;
constexpr size_t kMaxBufferedRejections = 1 << 16;

uint64_t choose_sample_size(const RunIndex& run) {
  const OutcomeCounts& counts = run.counts;
  const uint64_t event_bytes =
      counts.payload_bytes / (counts.accepted + counts.rejected + counts.incomplete + 1);
  return std::max(kMinSampleSize,
                  kSampleBytes / (event_bytes + kFragmentCostBytes * run.start.source_count));
}

/// The order of the causes and the entries with no duration carry no information.
Bytes encode_canonical(TriggerInterval interval) {
  std::erase_if(interval.dead_times, [](const DeadTime& time) { return time.duration == 0ns; });
  std::ranges::sort(interval.dead_times, {}, &DeadTime::cause);
  return encode(interval);
}

void report_uncertain_counts(const RunIndex& run, ErrorList& warnings) {
  const auto count_blocks = [&](uint8_t flag) {
    return std::ranges::count_if(run.block_qualities, [flag](const auto& quality) {
      return (quality.uncertainty.flags & flag) != 0;
    });
  };
  if (count_blocks(Uncertainty::kCountIsLowerBound) > 0) {
    warnings.add_error(
        "run={}: the trigger count is a lower bound, because the run ended without "
        "a confirmed final count of the hardware",
        run.start.run);
  }
  if (const auto block_count = count_blocks(Uncertainty::kCountDisputed); block_count > 0) {
    warnings.add_error(
        "run={}: in {} luminosity blocks, the hardware's trigger counter disagrees "
        "with its records or with the fragments",
        run.start.run, block_count);
  }
}

void report_unmeasured_time(const RunIndex& run, ErrorList& warnings) {
  const auto block_count = std::ranges::count_if(run.luminosity_blocks, has_unmeasured_time,
                                                 &LuminositySummary::interval);
  if (block_count == 0) return;
  warnings.add_error("run={}: {} luminosity blocks have time that no continuous clock measured",
                     run.start.run, block_count);
}

void report_restoration(const RunIndex& run, ErrorList& warnings) {
  if (std::ranges::count(run.actions, kRestorationCommand, &OperatorAction::command) == 0) return;
  warnings.add_error(
      "run={}: `restore-log` rebuilt the outcome log during or after this run, without the commits "
      "that no storage node had archived; the storage nodes keep the stored events of those "
      "commits in {}/",
      run.start.run, kUnrecordedDirectory);
}

}  // namespace

OutcomeAudit::OutcomeAudit(const RunIndex& run, std::optional<uint64_t> rejected_sample_size,
                           Findings& findings)
    : run_(run),
      findings_(findings),
      config_(parse_run_config(run.start)),
      scope_(find_recomputation_scope(config_, run)) {
  for (const SourceOutage& outage : run.outages) outages_.emplace(outage.source, outage);
  report_uncertain_counts(run, findings.warnings);
  report_unmeasured_time(run, findings.warnings);
  report_restoration(run, findings.warnings);
  if (scope_.has_other_version) {
    findings.warnings.add_error(
        "run={} used another version of a built-in plug-in, whose output is not recomputed",
        run.start.run);
  }
  if (!scope_.source) return;
  oracle_.emplace(config_);
  long_delays_ = expand_faults(config_, run.start.run);
  std::erase_if(long_delays_, [&](const FaultConfig& fault) {
    return fault.action != FaultAction::kDelayFragments ||
           fault.delay < config_.manager.source_timeout;
  });
  const uint64_t sample_size = rejected_sample_size.value_or(choose_sample_size(run));
  if (sample_size > 0 && scope_.selection) {
    sample_stride_ = (std::max<uint64_t>(run.counts.rejected, 1) - 1) / sample_size + 1;
  }
}

void OutcomeAudit::add_chunk(const TriggerChunk& chunk) {
  const auto [block, added] =
      trigger_blocks_.try_emplace(chunk.interval.luminosity_block, chunk.interval);
  if (!added) block->second.extend(chunk.interval);
  trigger_record_ended_ = chunk.ends_run;
}

void OutcomeAudit::add_block(const DecidedBlock& block, std::span<const TriggerTime> times) {
  const BlockOutcome& outcome = block.outcome;
  const auto absent = std::ranges::find(times, TriggerTime::kAbsent, &TriggerTime::accuracy);
  if (absent != times.end()) {
    findings_.errors.add_error("run={} event={} has an outcome but is not in the trigger record",
                               outcome.run, outcome.first_event + (absent - times.begin()));
  }
  check_missing_sources(block, times);
  luminosity_.add_outcome(outcome);
  if (sample_stride_ == 0) return;
  for_each_event(outcome, [&](uint32_t index, const KeptEvent* kept) {
    if (get_outcome_kind(kept) != OutcomeKind::kRejected || rejections_until_sample_-- > 0) return;
    rejections_until_sample_ = sample_stride_ - 1;
    if (times[index].accuracy != TriggerTime::kExact) return;
    rejections_.push_back(
        {{outcome.first_event + index, times[index].time.count(), outcome.run, times[index].type},
         list_sources(block.get_missing_ranges(index)),
         kept != nullptr ? kept->paths : 0});
  });
  if (rejections_.size() >= kMaxBufferedRejections) check_rejections();
}

void OutcomeAudit::check_missing_sources(const DecidedBlock& block,
                                         std::span<const TriggerTime> times) {
  const BlockOutcome& outcome = block.outcome;
  for (const MissingRange& range : outcome.missing) {
    for (uint32_t index = range.first_index; index < range.first_index + range.count; ++index) {
      const EventNumber event = outcome.first_event + index;
      const char* defect = nullptr;
      if (range.reason != MissingReason::kMasked &&
          get_outcome_kind(find_kept_event(outcome, index)) != OutcomeKind::kIncomplete) {
        defect = "the event is not stored as incomplete";
      } else if (!is_justified(range, event, times[index])) {
        defect = "no ledger record or configured fault explains it";
      }
      if (defect == nullptr) continue;
      findings_.errors.add_error("run={} event={}: source={} is missing as {}, but {}", outcome.run,
                                 event, range.source, get_reason_name(range.reason), defect);
      break;
    }
  }
}

bool OutcomeAudit::is_justified(const MissingRange& range, EventNumber event,
                                const TriggerTime& time) const {
  if (range.source >= run_.start.source_count) return false;
  const bool masked = range.reason == MissingReason::kMasked;
  const bool down = range.reason == MissingReason::kDown;
  const auto [first, last] = outages_.equal_range(range.source);
  const bool recorded = std::any_of(first, last, [&](const auto& element) {
    const SourceOutage& outage = element.second;
    return outage.first_event <= event && event < outage.end_event &&
           masked == (outage.kind == SourceChange::kMask) &&
           (!down || outage.kind == SourceChange::kDown);
  });
  if (recorded || masked || down) return recorded;
  // For any other source, the readout's own answer is the only evidence there can be.
  if (!oracle_ || time.accuracy != TriggerTime::kExact) return true;
  // A delayed fragment also holds back those of the following `delay`.
  const auto delays_fragment = [&](const FaultConfig& fault) {
    return time.time >= fault.at &&
           (!fault.length || time.time < fault.at + *fault.length + fault.delay) &&
           is_fault_target(config_, fault, {Role::kReadout, range.source});
  };
  return std::ranges::any_of(long_delays_, delays_fragment) ||
         oracle_->is_destroyed_by_fault(range.source, {event, time.time.count(), run_.start.run});
}

void OutcomeAudit::check_rejections() {
  std::vector<Verdict> verdicts(rejections_.size());
  constexpr size_t kRejectionsPerThread = 16;
  const size_t thread_count =
      std::min(count_usable_cpus(), rejections_.size() / kRejectionsPerThread + 1);
  run_in_parallel(rejections_.size(), thread_count, [&] {
    return [&, recomputer = Recomputer(config_, scope_)](size_t index) mutable {
      const Rejection& rejection = rejections_[index];
      verdicts[index] =
          recomputer.select_generated_event(rejection.trigger, rejection.masked_sources);
    };
  });
  const RunMenu menus = get_run_menu(run_);
  for (size_t index = 0; index < verdicts.size(); ++index) {
    const uint64_t paths = apply_run_prescales(get_path_mask(verdicts[index].fired_paths), menus,
                                               run_.start.run, rejections_[index].trigger.event);
    if (paths == rejections_[index].paths && !verdicts[index].error) continue;
    findings_.errors.add_error(
        "run={} event={}: rejected, but the recomputed verdict is paths={} error={}",
        run_.start.run, rejections_[index].trigger.event, paths, verdicts[index].error);
  }
  findings_.recomputed_rejected_count += rejections_.size();
  rejections_.clear();
}

void OutcomeAudit::check_luminosity_blocks() {
  ErrorList& errors = findings_.errors;
  const RunNumber run = run_.start.run;
  if (trigger_blocks_.size() != run_.luminosity_blocks.size()) {
    errors.add_error("run={}: the trigger record has {} luminosity blocks, and the ledger {}", run,
                     trigger_blocks_.size(), run_.luminosity_blocks.size());
  }
  EventNumber next_event = run_.start.first_event;
  for (uint32_t index = 0; index < run_.luminosity_blocks.size(); ++index) {
    const LuminositySummary& block = run_.luminosity_blocks[index];
    const TriggerInterval& interval = block.interval;
    const auto recorded = trigger_blocks_.find(index);
    if (interval.first_event != next_event ||
        (recorded != trigger_blocks_.end() &&
         encode_canonical(recorded->second) != encode_canonical(interval))) {
      errors.add_error("run={} luminosity_block={} differs from the trigger record", run, index);
    }
    const uint64_t triggered = interval.end_event - interval.first_event;
    if (block.accepted + block.rejected + block.incomplete != triggered) {
      errors.add_error(
          "run={} luminosity_block={} does not balance: triggered={} accepted={} rejected={} "
          "incomplete={}",
          run, index, triggered, block.accepted, block.rejected, block.incomplete);
    }
    next_event = interval.end_event;
  }
}

void OutcomeAudit::check_trigger_restarts() {
  for (const TriggerRestart& restart : run_.trigger_restarts) {
    if (restart.is_record_lost) {
      findings_.warnings.add_error(
          "run={}: the trigger lost its record from event={} to end_event={}, with its times{}",
          restart.run, restart.recorded_end, restart.known_end,
          run_.has_progress() ? "" : ", vetoes and dead time");
    }
    if (restart.possible_end == restart.known_end) continue;
    findings_.warnings.add_error(
        "run={}: no node could confirm whether events {} to {} were triggered before the trigger "
        "restarted; {}",
        restart.run, restart.known_end, restart.possible_end - 1,
        restart.is_record_lost
            ? "they count as triggered, so that count is an upper bound"
            : "its record says no, which is right unless its disk was restored from a copy");
  }
}

void OutcomeAudit::finish_audit(EventNumber end_event) {
  check_trigger_restarts();
  check_rejections();
  check_luminosity_blocks();
  luminosity_.finish_audit();
  if (!trigger_record_ended_) {
    findings_.errors.add_error("run={}: the trigger record does not end the run", run_.start.run);
  }
  if (trigger_blocks_.empty()) return;
  const EventNumber trigger_end = trigger_blocks_.rbegin()->second.end_event;
  if (end_event < trigger_end) {
    findings_.errors.add_error("run={}: events {} to {} have no outcome", run_.start.run, end_event,
                               trigger_end - 1);
  }
}

}  // namespace talvik
