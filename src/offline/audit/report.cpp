#include "offline/audit/report.h"

#include <nlohmann/json.hpp>

#include "offline/audit/outcome_audit.h"
#include "offline/audit/statistics.h"
#include "offline/audit/storage_audit.h"

namespace talvik {
namespace {

using nlohmann::json;

RunNumber find_trigger_disk_fault(const LedgerIndex& index) {
  RunNumber last_run = 0;
  for (const RunIndex& run : index.runs) {
    const Config config = parse_run_config(run.start);
    for (const FaultConfig& fault : expand_faults(config, run.start.run)) {
      if (fault.disk != DiskState::kIntact && is_fault_target(config, fault, kTriggerId)) {
        last_run = run.start.run;
      }
    }
  }
  return last_run;
}

/// A luminosity block that the ledger has not closed has no known end.
bool has_plausible_times(const RunIndex& run, const TriggerInterval& chunk) {
  if (chunk.luminosity_block >= run.luminosity_blocks.size()) {
    return chunk.end_time - chunk.start_time <= std::chrono::years(1);
  }
  return chunk.end_time <= run.luminosity_blocks[chunk.luminosity_block].interval.end_time;
}

class ReportBuilder {
 public:
  ReportBuilder(const DataSource& source, const ReportOptions& options)
      : source_(source),
        options_(options),
        archives_(source),
        ledger_(std::vector{source.storage_nodes.at(archives_.get_reference_node())}) {}

  json build_report();

 private:
  std::vector<const RunIndex*> select_runs();
  void read_run(const RunIndex& run, RunStatistics& statistics);
  std::optional<TriggerChunk> handle_lost_triggers(const RunIndex& run, uint32_t block);
  /// Reports an exception from `function` as an audit error, if there is an audit.
  void catch_defects(const std::function<void()>& function);
  json format_audit() const;

  const DataSource& source_;
  const ReportOptions& options_;
  ArchiveAudit archives_;
  Ledger ledger_;
  Findings findings_;
  /// The last run whose scenario replaces the trigger's disk, or 0. Computed when first needed.
  std::optional<RunNumber> trigger_disk_fault_run_;
};

std::vector<const RunIndex*> ReportBuilder::select_runs() {
  const LedgerIndex& index = archives_.get_index();
  std::set<RunNumber> numbers(options_.runs.begin(), options_.runs.end());
  if (numbers.empty() && source_.only_run) numbers.insert(*source_.only_run);
  std::vector<const RunIndex*> runs;
  for (const RunNumber number : numbers) {
    if (options_.audit && index.find_run(number) == nullptr &&
        std::ranges::count(source_.trigger->list_runs(), number) > 0) {
      continue;  // The ledger has lost the run, which check_archives reports.
    }
    runs.push_back(&index.get_run(number));
  }
  if (!numbers.empty()) return runs;
  for (const RunIndex& run : index.runs) {
    if (source_.live && options_.audit && run.state != RunState::kStopped) {
      findings_.warnings.add_error("run={} is in progress and was skipped", run.start.run);
    } else {
      runs.push_back(&run);
    }
  }
  return runs;
}

void ReportBuilder::catch_defects(const std::function<void()>& function) {
  try {
    function();
  } catch (const std::runtime_error& error) {
    if (!options_.audit) throw;
    findings_.errors.add_error("{}", error.what());
  }
}

std::optional<TriggerChunk> ReportBuilder::handle_lost_triggers(const RunIndex& run,
                                                                uint32_t block) {
  const size_t closed_count = run.luminosity_blocks.size();
  if (block >= closed_count && run.state != RunState::kStopped) return std::nullopt;
  if (!trigger_disk_fault_run_)
    trigger_disk_fault_run_ = find_trigger_disk_fault(archives_.get_index());
  const bool allowed = block < closed_count && (options_.allow_lost_trigger_record ||
                                                run.start.run <= *trigger_disk_fault_run_);
  (allowed ? findings_.warnings : findings_.errors)
      .add_error("the trigger record {} is missing, truncated or damaged",
                 get_trigger_record_path(run.start.run, block));
  if (!allowed) return std::nullopt;
  return TriggerChunk{.run = run.start.run,
                      .interval = run.luminosity_blocks[block].interval,
                      .ends_luminosity_block = true,
                      .ends_run = run.state == RunState::kStopped && block + 1 == closed_count};
}

void ReportBuilder::read_run(const RunIndex& run, RunStatistics& statistics) {
  const RunNumber number = run.start.run;
  std::optional<OutcomeAudit> outcome_audit;
  std::optional<StorageAudit> storage_audit;
  if (options_.audit && run.state != RunState::kStopped) {
    findings_.errors.add_error("run={} is not stopped: the ledger ends with state={}", number,
                               get_run_state_name(run.state));
  } else if (options_.audit) {
    catch_defects([&] { outcome_audit.emplace(run, options_.rejected_sample_size, findings_); });
    if (!run.pruned) storage_audit.emplace(source_, archives_, run.start, findings_);
  }
  TriggerStream triggers(source_.trigger, ledger_, number, findings_.errors,
                         run.luminosity_blocks.size());
  triggers.set_loss_handler([&](uint32_t block) { return handle_lost_triggers(run, block); });
  triggers.set_observer([&](const TriggerChunk& chunk) {
    if (has_plausible_times(run, chunk.interval)) {
      statistics.add_chunk(chunk);
    } else {
      findings_.errors.add_error(
          "the trigger record {} claims the time from {:.0f} s to {:.0f} s, beyond the end of its "
          "luminosity block",
          get_trigger_record_path(number, chunk.interval.luminosity_block),
          to_seconds(chunk.interval.start_time), to_seconds(chunk.interval.end_time));
    }
    if (outcome_audit) outcome_audit->add_chunk(chunk);
  });
  OutcomeStream outcomes(ledger_, run, findings_.errors);
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    const std::vector<TriggerTime> times =
        triggers.get_times(block->outcome.first_event, block->outcome.event_count);
    statistics.add_block(*block, times);
    if (outcome_audit) outcome_audit->add_block(*block, times);
    if (storage_audit) storage_audit->add_block(*block, times);
  }
  triggers.read_remaining_chunks();
  if (outcome_audit) outcome_audit->finish_audit(outcomes.get_next_event());
  if (storage_audit) storage_audit->finish_audit();
}

json ReportBuilder::format_audit() const {
  return {{"ok", findings_.errors.count == 0},
          {"errors", findings_.errors.messages},
          {"error_count", findings_.errors.count},
          {"warnings", findings_.warnings.messages},
          {"warning_count", findings_.warnings.count},
          {"ledger_entries", archives_.get_index().position.sequence},
          {"verified_bytes", findings_.verified_bytes},
          {"verified_events", findings_.verified_event_count},
          {"recomputed_kept_verdicts", findings_.recomputed_kept_count},
          {"recomputed_rejected_verdicts", findings_.recomputed_rejected_count}};
}

json ReportBuilder::build_report() {
  const std::vector<const RunIndex*> runs = select_runs();
  if (options_.audit) {
    uint64_t required_sequence = 0;
    for (const RunIndex* run : runs) {
      required_sequence = std::max(required_sequence, run->last_sequence);
    }
    catch_defects([&] { archives_.check_archives(required_sequence, findings_); });
  }
  Statistics total;
  json details = json::array();
  json series = json::array();
  for (const RunIndex* run : runs) {
    RunStatistics statistics(*run);
    catch_defects([&] { read_run(*run, statistics); });
    statistics.finish_run();
    total.add_statistics(statistics.get_statistics());
    details.push_back(statistics.format_json());
    statistics.append_series(series);
  }
  json report = total.format_json();
  report["runs"] = std::move(details);
  report["series"] = std::move(series);
  if (options_.audit) {
    report["audit"] = format_audit();
  } else if (findings_.errors.count > 0) {
    report["defects"] = findings_.errors.messages;
  }
  // User text and file names need not be UTF-8, and json::dump throws on such strings.
  return json::parse(report.dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace

json create_report(const DataSource& source, const ReportOptions& options) {
  return ReportBuilder(source, options).build_report();
}

json create_report(const std::filesystem::path& data_directory, const ReportOptions& options) {
  return create_report(open_local_source(data_directory), options);
}

json create_cluster_report(const Config& cluster, const ReportOptions& options) {
  return create_report(open_cluster_source(cluster), options);
}

}  // namespace talvik
