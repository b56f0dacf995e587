#include "offline/audit/report.h"

#include <nlohmann/json.hpp>

#include "offline/audit/outcome_audit.h"
#include "offline/audit/storage_audit.h"
#include "offline/audit/transfer_audit.h"
#include "offline/query/statistics.h"
#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/run_index_reader.h"
#include "offline/reader/transferred/transferred_run.h"

namespace talvik {
namespace {

using nlohmann::json;

/// True if the scenario of a run from `run` to `last_run` replaces the trigger's disk.
bool has_trigger_disk_fault(const Ledger& ledger, RunNumber run, RunNumber last_run) {
  for (; run <= last_run; ++run) {
    const Config config = parse_run_config(ledger.read_run_header(run, 0).start);
    for (const FaultConfig& fault : expand_faults(config, run)) {
      if (fault.disk != DiskState::kIntact && is_fault_target(config, fault, kTriggerId))
        return true;
    }
  }
  return false;
}

/// True if a restarted trigger has declared that it lacks the whole record of `block`.
bool is_loss_declared(const RunIndex& run, const TriggerInterval& block) {
  return std::ranges::any_of(run.trigger_restarts, [&](const TriggerRestart& loss) {
    return loss.is_record_lost && loss.recorded_end <= block.first_event &&
           block.end_event <= loss.known_end;
  });
}

/// A luminosity block that the ledger has not closed has no known end.
bool has_plausible_times(const RunIndex& run, const TriggerInterval& chunk) {
  if (chunk.luminosity_block >= run.luminosity_blocks.size()) {
    return chunk.end_time - chunk.start_time <= std::chrono::years(1);
  }
  return chunk.end_time <= run.luminosity_blocks[chunk.luminosity_block].interval.end_time;
}

/// What the report sums over its runs.
struct ReportParts {
  Findings findings;
  uint64_t ledger_entry_count = 0;
  Statistics total;
  json details = json::array();
  json series = json::array();
};

/// Reads only the ledger files of the selected runs, and the last one.
class ReportBuilder {
 public:
  ReportBuilder(const DataSource& source, const ReportOptions& options, ReportParts& parts)
      : source_(source),
        options_(options),
        parts_(parts),
        findings_(parts.findings),
        ledger_(open_ledger()) {}

  void add_runs();

 private:
  /// An audit goes on after archives that differ, and reports them.
  Ledger open_ledger() const {
    return Ledger(source_,
                  options_.audit ? Ledger::OnConflict::kSkipShorter : Ledger::OnConflict::kThrow);
  }
  std::vector<RunNumber> select_runs();
  /// Audits the ledger files of run `number`, and returns its index as they give it.
  RunIndex audit_ledger(RunNumber number);
  /// Warns of each deletion during or after `run` that committed late, or may still commit.
  void report_deletions(const RunIndex& run);
  void scan_archives(LedgerFileRange files);
  void add_run(RunNumber number);
  /// Like add_run, but takes the files that a retirement deletes meanwhile for no damage.
  void add_kept_run(RunNumber number);
  /// Takes a new snapshot of the ledger if that has retired run `number`.
  bool detect_retirement(RunNumber number);
  /// Throws InputError if the options ask for the audit of that retired run without a destination.
  void check_retired_run(RunNumber number) const;
  /// Audits the selected runs that are retired, from their records at `destination`.
  void audit_retired_runs(const std::filesystem::path& destination);
  void read_run(const RunIndex& run, RunStatistics& statistics);
  std::optional<TriggerChunk> handle_lost_triggers(const RunIndex& run, uint32_t block);
  /// Reports an exception from `function` as an audit error, if there is an audit.
  void catch_defects(const std::function<void()>& function);

  const DataSource& source_;
  const ReportOptions& options_;
  ReportParts& parts_;
  Findings& findings_;
  Ledger ledger_;
  RunIndexReader index_reader_;
  std::optional<ArchiveAudit> archives_;
  std::optional<bool> has_trigger_disk_fault_;  ///< Of the current run; computed when first needed.
};

std::vector<RunNumber> ReportBuilder::select_runs() {
  const LedgerSummary& summary = ledger_.get_summary();
  std::set<RunNumber> numbers(options_.runs.begin(), options_.runs.end());
  if (numbers.empty() && source_.only_run) numbers.insert(*source_.only_run);
  std::vector<RunNumber> runs;
  for (const RunNumber number : numbers) {
    if (options_.audit && !source_.live && number > summary.run &&
        std::ranges::count(source_.trigger->list_runs(), number) > 0) {
      continue;  // The ledger has lost the run, which check_unknown_runs reports.
    }
    ledger_.check_run_exists(number);
    source_.check_holds_run(number);
    if (options_.audit && ledger_.is_retired(number)) {
      check_retired_run(number);
      continue;
    }
    runs.push_back(number);
  }
  if (!numbers.empty()) return runs;
  ledger_.check_end_is_intact();
  // No entry starts two runs, which bounds the loop for a damaged summary.
  const uint64_t last_run = std::min<uint64_t>(summary.run, summary.position.sequence);
  for (uint64_t run = options_.audit ? summary.retention.last_retired_run + 1ULL : 1;
       run <= last_run; ++run) {
    if (source_.live && options_.audit && run == summary.run &&
        summary.state != RunState::kStopped) {
      findings_.warnings.add_error("run={} is in progress and was skipped", run);
    } else {
      runs.push_back(run);
    }
  }
  return runs;
}

void ReportBuilder::check_retired_run(RunNumber number) const {
  if (source_.only_run || (!options_.runs.empty() && options_.destinations.empty()))
    throw InputError(fmt::format("run={} is retired; audit its transferred files", number));
}

bool ReportBuilder::detect_retirement(RunNumber number) {
  try {
    Ledger later = open_ledger();
    if (!later.is_retired(number) || !later.is_consistent_with(ledger_.get_summary())) return false;
    ledger_ = std::move(later);
    return true;
  } catch (const std::runtime_error&) {
    return false;
  }
}

void ReportBuilder::add_kept_run(RunNumber number) {
  if (!ledger_.is_retired(number)) {
    const Findings findings = findings_;
    const Statistics total = parts_.total;
    const size_t run_count = parts_.details.size();
    const size_t second_count = parts_.series.size();
    try {
      catch_defects([&] { add_run(number); });
      if ((findings_.errors.count == findings.errors.count &&
           findings_.warnings.count == findings.warnings.count) ||
          !detect_retirement(number)) {
        return;
      }
    } catch (const std::runtime_error&) {
      if (!detect_retirement(number)) throw;
    }
    findings_ = findings;
    parts_.total = total;
    parts_.details.get_ref<json::array_t&>().resize(run_count);
    parts_.series.get_ref<json::array_t&>().resize(second_count);
    archives_.reset();
  }
  options_.audit ? check_retired_run(number) : add_run(number);
}

RunIndex ReportBuilder::audit_ledger(RunNumber number) {
  const Retention& retention = ledger_.get_summary().retention;
  scan_archives({retention.get_first_file(number), retention.get_last_file(number)});
  const RunIndex* scanned = archives_->get_index().find_run(number);
  if (scanned == nullptr) {
    throw std::runtime_error(fmt::format("no ledger archive is intact up to run={}", number));
  }
  archives_->check_run(*scanned, findings_);
  report_deletions(*scanned);
  RunIndex run = *scanned;
  ledger_.set_retention(run);
  return run;
}

void ReportBuilder::report_deletions(const RunIndex& run) {
  for (const Notice& notice : run.notices) {
    if (notice.kind == Notice::kDeletion) findings_.warnings.add_error("{}", notice.message);
  }
  if (source_.only_run || run.start.run != ledger_.get_summary().run) return;
  if (!run.actions.empty() && run.actions.back().command.starts_with(kPreparationPrefix)) {
    findings_.warnings.add_error(
        "the last command is `{}`, so the cluster may still delete that data; keep the files at "
        "the destinations",
        run.actions.back().command);
  }
}

void ReportBuilder::scan_archives(LedgerFileRange files) {
  if (archives_ && archives_->get_files() == files) return;
  const uint64_t counted_sequence = std::max(
      archives_ ? archives_->get_index().position.sequence : 0, files.first * kLedgerFileEntries);
  archives_.emplace(source_, files);
  const uint64_t end_sequence = archives_->get_index().position.sequence;
  parts_.ledger_entry_count += std::max(end_sequence, counted_sequence) - counted_sequence;
  if (end_sequence > ledger_.get_summary().position.sequence) ledger_ = open_ledger();
  archives_->check_archives(ledger_.get_summary(), findings_);
}

void ReportBuilder::add_run(RunNumber number) {
  RunIndex run = options_.audit ? audit_ledger(number) : index_reader_.read_index(ledger_, number);
  if (options_.audit) {
    RunIndex header = ledger_.read_run_header(number);
    run.moves = std::move(header.moves);
    if (header.last_sequence > run.last_sequence &&
        ledger_.count_archives(header.last_sequence) < 2) {
      findings_.errors.add_error(
          "run={}: only one ledger archive has its relocation at sequence={}", number,
          header.last_sequence);
    }
  }
  RunStatistics statistics(run);
  if (run.retired) {
    statistics.add_summary();
  } else {
    catch_defects([&] { read_run(run, statistics); });
  }
  statistics.finish_run();
  parts_.total.add_statistics(statistics.get_statistics());
  parts_.details.push_back(
      statistics.format_json({.max_path_count = options_.has_block_paths ? UINT64_MAX : 0}));
  statistics.append_series(parts_.series);
}

/// Adds `run` from its records at `destination`.
void add_transferred_run(const std::filesystem::path& destination, RunNumber run,
                         ReportOptions options, ReportParts& parts) {
  const std::optional<RunDirectory> directory = find_run_directory(destination, run);
  if (directory && !directory->read_block_count()) {
    return parts.findings.errors.add_error("the transfer of run={} is not complete", run);
  }
  DataSource source = open_local_source(get_transferred_records(destination, run));
  source.holds_events = false;
  options.runs = {run};
  if (options.audit) options.destinations.push_back(destination);
  ReportBuilder(source, options, parts).add_runs();
}

void ReportBuilder::audit_retired_runs(const std::filesystem::path& destination) {
  const LedgerSummary& summary = ledger_.get_summary();
  const std::vector<EventInterval> received_runs = find_received_runs(summary, destination);
  ReportOptions options = options_;
  options.destinations.clear();
  const uint64_t last_run =
      std::min<uint64_t>(summary.retention.last_retired_run, summary.position.sequence);
  for (uint64_t run = 1; run <= last_run; ++run) {
    const bool is_requested = std::ranges::count(options_.runs, run) > 0;
    if (!is_requested && !options_.runs.empty()) continue;
    catch_defects([&] {
      const std::optional<RunDirectory> directory = find_run_directory(destination, run);
      if (!directory || directory->read_identity().value_or(RunIdentity{}).run_id !=
                            compute_run_id(ledger_.read_run_index(run).start)) {
        const bool is_expected = is_requested || intersects(received_runs, {run, run + 1});
        return (is_expected ? findings_.errors : findings_.warnings)
            .add_error("{} does not hold the retired run={}", destination.string(), run);
      }
      ReportParts parts;  // The report's counts are those of the cluster's own files.
      add_transferred_run(destination, run, options, parts);
      findings_.errors.add_errors(destination.string(), parts.findings.errors);
      findings_.warnings.add_errors(destination.string(), parts.findings.warnings);
    });
  }
}

void ReportBuilder::add_runs() {
  const std::vector<RunNumber> runs = select_runs();
  if (options_.audit && ledger_.get_summary().run == 0) catch_defects([&] { scan_archives({}); });
  for (const RunNumber run : runs) add_kept_run(run);
  for (const std::filesystem::path& destination : options_.destinations) {
    if (!source_.only_run) catch_defects([&] { audit_retired_runs(destination); });
  }
  if (options_.audit)
    catch_defects([&] { check_unknown_runs(source_, ledger_.get_summary(), findings_); });
  if (options_.runs.empty() && ledger_.get_summary().run < source_.last_run) {
    findings_.errors.add_error(
        "the outcome log has run={}, but the archives that answer end at run={}", source_.last_run,
        ledger_.get_summary().run);
  }
  if (!ledger_.get_conflict().empty()) findings_.errors.add_error("{}", ledger_.get_conflict());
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
  if (!has_trigger_disk_fault_) {
    has_trigger_disk_fault_ = has_trigger_disk_fault(
        ledger_, run.start.run, source_.only_run.value_or(ledger_.get_summary().run));
  }
  const bool allowed =
      block < closed_count && (options_.allow_lost_trigger_record || *has_trigger_disk_fault_ ||
                               is_loss_declared(run, run.luminosity_blocks[block].interval));
  (allowed ? findings_.warnings : findings_.errors)
      .add_error("the trigger record {} is missing, truncated or damaged",
                 get_trigger_record_path(run.start.run, block));
  if (block >= closed_count) return std::nullopt;
  return TriggerChunk{.run = run.start.run,
                      .interval = run.luminosity_blocks[block].interval,
                      .ends_luminosity_block = true,
                      .ends_run = run.state == RunState::kStopped && block + 1 == closed_count};
}

void ReportBuilder::read_run(const RunIndex& run, RunStatistics& statistics) {
  const RunNumber number = run.start.run;
  has_trigger_disk_fault_.reset();
  std::optional<OutcomeAudit> outcome_audit;
  std::optional<StorageAudit> storage_audit;
  if (options_.audit && run.state != RunState::kStopped) {
    findings_.errors.add_error("run={} is not stopped: the ledger ends with state={}", number,
                               get_run_state_name(run.state));
  } else if (options_.audit) {
    catch_defects([&] { outcome_audit.emplace(run, options_.rejected_sample_size, findings_); });
    if (!run.pruned && source_.holds_events)
      storage_audit.emplace(source_, *archives_, ledger_.get_summary(), run, findings_);
  }
  // The audit of a destination finds the same loss in its stream files.
  if (options_.audit && source_.holds_events) {
    for (const EventInterval& blocks : run.lost_blocks) {
      if (blocks.first == kRawLossBlock) {
        findings_.errors.add_error("run={} has lost raw fragments", number);
        continue;
      }
      findings_.errors.add_error("run={}: the luminosity blocks {} to {} have lost events", number,
                                 blocks.first, blocks.end - 1);
    }
  }
  const TriggerIndex trigger_index = create_trigger_index(ledger_, run);
  TriggerStream triggers(source_, ledger_, trigger_index, findings_.errors);
  triggers.set_loss_handler([&](uint32_t block) {
    std::optional<TriggerChunk> replacement = handle_lost_triggers(run, block);
    if (replacement) statistics.add_lost_block(block);
    return replacement;
  });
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
  statistics.add_overhead(outcomes.get_overhead());
  triggers.read_remaining_chunks();
  if (outcome_audit) outcome_audit->finish_audit(outcomes.get_next_event());
  if (storage_audit) storage_audit->finish_audit(list_raw_batches(ledger_, number));
  if (outcome_audit) {
    for (const RawBatch& batch : list_distinct_raw_batches(ledger_, number))
      findings_.raw_fragment_count += batch.contents.fragment_count;
  }
  if (outcome_audit && !source_.only_run) {
    check_trigger_copies(source_, ledger_.get_summary(), trigger_index, findings_);
  }
  for (const std::filesystem::path& destination : options_.destinations) {
    audit_transferred_run(ledger_, run, destination, findings_);
  }
}

json format_audit(const ReportParts& parts) {
  const Findings& findings = parts.findings;
  return {{"ok", findings.errors.count == 0},
          {"errors", findings.errors.messages},
          {"error_count", findings.errors.count},
          {"warnings", findings.warnings.messages},
          {"warning_count", findings.warnings.count},
          {"ledger_entries", parts.ledger_entry_count},
          {"verified_bytes", findings.verified_bytes},
          {"verified_events", findings.verified_event_count},
          {"raw_fragments", findings.raw_fragment_count},
          {"transferred_events", findings.transferred_event_count},
          {"transferred_bytes", findings.transferred_bytes},
          {"recomputed_kept_verdicts", findings.recomputed_kept_count},
          {"recomputed_rejected_verdicts", findings.recomputed_rejected_count}};
}

json format_report(ReportParts parts, bool has_audit) {
  json report = parts.total.format_json();
  report["runs"] = std::move(parts.details);
  report["series"] = std::move(parts.series);
  if (has_audit) {
    report["audit"] = format_audit(parts);
  } else if (parts.findings.errors.count > 0) {
    report["defects"] = parts.findings.errors.messages;
  }
  // User text and file names need not be UTF-8, and json::dump throws on such strings.
  return json::parse(report.dump(-1, ' ', false, json::error_handler_t::replace));
}

}  // namespace

json create_report(const DataSource& source, const ReportOptions& options) {
  ReportParts parts;
  ReportBuilder(source, options, parts).add_runs();
  return format_report(std::move(parts), options.audit);
}

json create_report(const std::filesystem::path& data_directory, const ReportOptions& options) {
  return create_report(open_local_source(data_directory), options);
}

json create_destination_report(const std::filesystem::path& destination,
                               const ReportOptions& options) {
  const std::vector<RunNumber> listed =
      options.runs.empty() ? list_run_directories(destination) : options.runs;
  std::vector<RunNumber> unidentified_runs = list_unidentified_runs(destination);
  std::set<RunNumber> runs(listed.begin(), listed.end());
  if (!options.runs.empty())
    std::erase_if(unidentified_runs, [&](RunNumber run) { return !runs.contains(run); });
  runs.insert(unidentified_runs.begin(), unidentified_runs.end());
  if (runs.empty()) {
    throw InputError(
        fmt::format("{} is not a data directory, and not a destination of talvik transfer",
                    destination.string()));
  }
  ReportParts parts;
  for (const RunNumber run : runs) {
    if (std::ranges::count(unidentified_runs, run) == 0) {
      add_transferred_run(destination, run, options, parts);
    } else {
      parts.findings.errors.add_error("run={} cannot be read: {} is missing", run,
                                      RunDirectory(destination, run).get_identity_path().string());
    }
  }
  if (options.audit && options.runs.empty()) {
    for (const std::string& warning : describe_absent_runs(destination))
      parts.findings.warnings.add_error("{}", warning);
  }
  return format_report(std::move(parts), options.audit);
}

}  // namespace talvik
