#include "offline/audit/storage_audit.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <future>

#include "format/raw_fragments.h"
#include "offline/reader/trigger_paths.h"
#include "offline/scan/recomputer.h"

namespace talvik {
namespace {

/// The kept events of a window bound the manifests' memory; its bytes bound a request's duration.
constexpr uint64_t kMaxWindowEvents = 100'000;
constexpr uint64_t kMaxWindowBytes = 8'000'000'000;

}  // namespace

StorageAudit::StorageAudit(const DataSource& source, const ArchiveAudit& archives,
                           const LedgerSummary& ledger, const RunIndex& run, Findings& findings)
    : source_(source),
      archives_(archives),
      ledger_(ledger),
      run_(run.start.run),
      source_count_(run.start.source_count),
      locator_(run),
      menus_(get_run_menu(run)),
      reduction_(create_reduction(menus_.menu)),
      findings_(findings),
      window_first_event_(ledger.get_pruned_end(run.start.run)) {}

void StorageAudit::add_block(const DecidedBlock& block, std::span<const TriggerTime> times) {
  const BlockOutcome& outcome = block.outcome;
  const EventInterval events = outcome.get_batch_events();
  if (outcome.kept.empty() || events.first < window_first_event_) return;
  ExpectedBatch& batch = window_[events.first];
  add_batch_part(batch.block.outcome, outcome);
  batch_end_ = std::max(batch_end_, events.end);
  for (const KeptEvent& kept : outcome.kept) batch.kept_times.push_back(times[kept.index]);
  window_event_count_ += outcome.kept.size();
  window_bytes_ += estimate_batch_size(outcome, source_count_);
  if (block.get_end_event() >= batch_end_ &&
      (window_event_count_ >= kMaxWindowEvents || window_bytes_ >= kMaxWindowBytes)) {
    check_window(block.get_end_event() - 1);
  }
}

void StorageAudit::finish_audit(std::vector<RawBatch> raw_batches) {
  std::ranges::sort(raw_batches, {}, &RawBatch::first_event);
  for (const RawBatch& batch : raw_batches) {
    if (batch.first_event >= kFirstBlockRawEvent && window_first_event_ < kFirstBlockRawEvent) {
      check_window(kFirstBlockRawEvent - 1);
      window_first_event_ = ledger_.skip_pruned_batches(run_, window_first_event_);
    }
    DecidedBlock block{create_outcome(batch)};
    block.outcome.storage_nodes = locator_.get_holders(block.outcome);
    add_block(block, std::array{TriggerTime{}});
  }
  check_window(UINT64_MAX);
}

void StorageAudit::check_window(EventNumber last_event) {
  const Findings earlier = findings_;
  while (window_first_event_ <= last_event && window_first_event_ != UINT64_MAX) {
    scan_window(last_event);
    if (findings_.errors.count == earlier.errors.count) break;
    // A transfer may have pruned batches since `ledger_` was read. The others are scanned again.
    const EventNumber pruned_end = Ledger(source_, Ledger::OnConflict::kSkipShorter)
                                       .get_summary()
                                       .skip_pruned_batches(run_, window_first_event_);
    if (pruned_end <= window_first_event_) break;
    findings_ = earlier;
    window_first_event_ = pruned_end;
    window_.erase(window_.begin(), window_.lower_bound(pruned_end));
    for (auto& [first_event, batch] : window_) batch.copies.clear();
  }
  window_.clear();
  window_first_event_ = std::max(window_first_event_, last_event + 1);
  window_event_count_ = 0;
  window_bytes_ = 0;
}

void StorageAudit::scan_window(EventNumber last_event) {
  const ScanRequest request{run_, window_first_event_, last_event};
  std::map<uint16_t, std::future<ScanManifest>> scans;
  for (const auto& [node, scanner] : source_.scanners) {
    if (!archives_.is_reachable(node)) continue;
    scans[node] = std::async(std::launch::async, &NodeScanner::scan_events, scanner, request);
  }
  for (auto& [node, scan] : scans) {
    ScanManifest manifest;
    try {
      manifest = scan.get();
    } catch (const std::runtime_error& error) {
      manifest.errors.add_error("{}", error.what());
    }
    add_copies(node, std::move(manifest));
  }
  for (const auto& [first_event, batch] : window_) check_batch(batch);
}

void StorageAudit::add_copies(uint16_t node, ScanManifest manifest) {
  // A node that is down cannot delete the copies that were relocated from it.
  const bool down = ledger_.get_storage_node(node).down;
  ErrorList& errors = down ? findings_.warnings : findings_.errors;
  const std::string name = format_node_id({Role::kStorage, node});
  errors.add_errors(name, manifest.errors);
  uint64_t stale_count = 0;
  for (BatchManifest& stored : manifest.batches) {
    const auto expected = window_.find(stored.first_event);
    if (expected != window_.end() && expected->second.block.outcome.batch_id == stored.batch_id &&
        std::ranges::count(expected->second.block.outcome.storage_nodes, node) > 0) {
      expected->second.copies.push_back({node, std::move(stored)});
    } else if (down) {
      ++stale_count;
    } else {
      errors.add_error("{}: run={} first_event={} batch_id={} is published but not committed there",
                       name, run_, stored.first_event, stored.batch_id);
    }
  }
  if (stale_count > 0) {
    errors.add_error("{} is down and holds {} stale batches of run={}", name, stale_count, run_);
  }
}

void StorageAudit::check_batch(const ExpectedBatch& batch) {
  const BlockOutcome& outcome = batch.block.outcome;
  ErrorList& errors = findings_.errors;
  const uint64_t initial_error_count = errors.count;
  const auto add_error = [&](const std::string& text) {
    errors.add_error("run={}: the batch at first_event={} {}", run_, outcome.first_event, text);
  };
  if (outcome.storage_nodes[0] == outcome.storage_nodes[1]) add_error("names one node twice");
  for (const uint16_t node : outcome.storage_nodes) {
    const auto count = std::ranges::count(batch.copies, node, &Copy::node);
    if (count != 1) add_error(fmt::format("has {} copies on storage:{}; expected 1", count, node));
  }
  const BatchManifest* stored = nullptr;
  for (const auto& [node, copy] : batch.copies) {
    findings_.verified_bytes += copy.size;
    if (!copy.defect.empty()) {
      add_error(fmt::format("is damaged on storage:{}: {}", node, copy.defect));
    } else if (stored == nullptr) {
      stored = &copy;
    } else if (copy.content_hash != stored->content_hash || copy.size != stored->size) {
      add_error("has copies that differ");
    }
  }
  if (stored == nullptr || is_raw_batch(outcome.first_event)) return;
  if (stored->event_count != outcome.event_count || stored->events.size() != outcome.kept.size()) {
    add_error(fmt::format("stores {} of {} events, but the ledger keeps {} of {}",
                          stored->events.size(), stored->event_count, outcome.kept.size(),
                          outcome.event_count));
    return;
  }
  for (size_t index = 0; index < outcome.kept.size(); ++index) {
    check_event(batch, index, stored->events[index]);
  }
  if (errors.count == initial_error_count) findings_.verified_event_count += outcome.kept.size();
}

void StorageAudit::check_event(const ExpectedBatch& batch, size_t kept_index,
                               const EventManifest& stored) {
  const KeptEvent& kept = batch.block.outcome.kept[kept_index];
  const EventNumber event = batch.block.outcome.first_event + kept.index;
  const auto add_error = [&](const std::string& text) {
    findings_.errors.add_error("run={} event={}: {}", run_, event, text);
  };
  if (stored.event != event || stored.flags != kept.flags || stored.paths != kept.get_paths()) {
    add_error(fmt::format("the ledger has flags={} paths={}; stored are event={} flags={} paths={}",
                          kept.flags, fmt::join(kept.get_paths(), ","), stored.event, stored.flags,
                          fmt::join(stored.paths, ",")));
    return;
  }
  const TriggerTime& trigger = batch.kept_times[kept_index];
  if (trigger.accuracy == TriggerTime::kExact && stored.trigger_time &&
      *stored.trigger_time != trigger.time) {
    add_error(fmt::format("the stored trigger_time_ns={} differs from the trigger record's {}",
                          stored.trigger_time->count(), trigger.time.count()));
  }
  const std::vector<MissingRange> missing = batch.block.get_missing_ranges(kept.index);
  const bool is_selected = was_selection_run(missing) && (kept.flags & kEventSelectionError) == 0;
  if (kept.is_reduced() != (is_selected && reduction_.is_reduced(stored.paths))) {
    add_error(fmt::format("flags={} contradict the streams of paths={}", kept.flags,
                          fmt::join(stored.paths, ",")));
  }
  if (stored.record) {
    const std::string defect = find_record_defect(kept, list_sources(missing), *stored.record);
    if (!defect.empty()) add_error(defect);
    return;
  }
  if (!std::ranges::equal(missing, stored.missing_sources, {}, &MissingRange::source)) {
    add_error(fmt::format("the stored event lacks sources [{}], but the ledger lists [{}]",
                          fmt::join(stored.missing_sources, " "),
                          fmt::join(list_sources(missing), " ")));
  }
  if (!stored.verdict || !was_selection_run(missing)) return;
  ++findings_.recomputed_kept_count;
  const uint64_t paths = apply_run_prescales(stored.verdict->paths, menus_, run_, event);
  if ((kept.flags & kEventSelectionError) != 0) {
    // A timeout or a killed worker cannot be reproduced, and the event is stored whole.
    if (!stored.verdict->error) {
      findings_.warnings.add_error("run={} event={}: selection_error does not recur", run_, event);
    }
  } else if (stored.verdict->error || paths != kept.paths || kept.paths == 0) {
    add_error(fmt::format("kept with paths={}, but the recomputed verdict is paths={} error={}",
                          kept.paths, paths, stored.verdict->error));
  }
}

std::string StorageAudit::find_record_defect(const KeptEvent& kept,
                                             const std::vector<SourceId>& masked_sources,
                                             const RecordManifest& record) const {
  const PathList paths = kept.get_paths();
  std::vector<SourceId> sources = reduction_.list_sources(paths, source_count_);
  std::erase_if(sources,
                [&](SourceId source) { return std::ranges::count(masked_sources, source) > 0; });
  if (record.sources != sources) {
    return fmt::format("the record has sources [{}], but its streams keep [{}]",
                       fmt::join(record.sources, " "), fmt::join(sources, " "));
  }
  for (const std::string& name : record.product_names) {
    if (!reduction_.keeps_product(paths, name))
      return fmt::format("the record has product={}, which its streams do not keep", name);
  }
  if (record.size == kept.record_size) return {};
  return fmt::format("the record has size={}, but the ledger has record_size={}", record.size,
                     kept.record_size);
}

}  // namespace talvik
