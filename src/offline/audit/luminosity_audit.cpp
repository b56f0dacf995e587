#include "offline/audit/luminosity_audit.h"

#include "format/time_accounting.h"

namespace talvik {
namespace {

// Before ledger version 4, a trigger that lost its disk moved decided events to other blocks. That
// cannot be repaired, so it must not keep the run from being transferred.
bool may_have_moved_events(const RunIndex& run) {
  return !run.has_progress() && !run.trigger_restarts.empty();
}

}  // namespace

LuminosityAudit::LuminosityAudit(const RunIndex& run, Findings& findings)
    : run_(run),
      findings_(findings),
      contradictions_(may_have_moved_events(run) ? findings.warnings : findings.errors) {
  load_prescales();
}

void LuminosityAudit::load_prescales() {
  if (block_index_ >= run_.luminosity_blocks.size()) return;
  const EventNumber first_event = run_.luminosity_blocks[block_index_].interval.first_event;
  prescales_ = run_.menus.get_prescales(run_.menus.get_version(first_event));
  kept_counts_.assign(prescales_.size(), 0);
}

void LuminosityAudit::add_outcome(const BlockOutcome& outcome) {
  for (const KeptEvent& kept : outcome.kept) {
    const EventNumber event = outcome.first_event + kept.index;
    close_blocks(event);
    const PathList paths = kept.get_paths();
    if (apply_prescales(paths, prescales_, outcome.run, event) != paths) {
      contradictions_.add_error(
          "run={} event={} is kept against the prescales of luminosity_block={}", outcome.run,
          event, block_index_);
    }
    for (const uint16_t path : paths) {
      if (path < kept_counts_.size()) ++kept_counts_[path];
    }
  }
}

void LuminosityAudit::close_blocks(EventNumber event) {
  const std::vector<LuminositySummary>& blocks = run_.luminosity_blocks;
  while (block_index_ < blocks.size() && blocks[block_index_].interval.end_event <= event) {
    check_block(blocks[block_index_]);
    ++block_index_;
    load_prescales();
  }
}

void LuminosityAudit::check_block(const LuminositySummary& block) {
  const TriggerInterval& interval = block.interval;
  const std::string subject =
      fmt::format("run={} luminosity_block={}", run_.start.run, block_index_);
  if (get_live_time(interval) < 0ns) {
    contradictions_.add_error("{} has more dead and paused time than its length", subject);
  }
  std::vector<PathCount> counts(prescales_.size());
  add_path_counts(counts, block.path_counts);
  const uint64_t triggered = interval.end_event - interval.first_event;
  for (size_t path = 0; path < prescales_.size(); ++path) {
    const auto [fired, kept] = counts[path];
    if (kept == kept_counts_[path] && kept <= fired && fired <= triggered &&
        (prescales_[path] != 1 || kept == fired)) {
      continue;
    }
    contradictions_.add_error(
        "{}: path={} has fired={} kept={} at prescale={}, but it kept {} of the block's {} events",
        subject, run_.menus.menu.paths[path].name, fired, kept, prescales_[path],
        kept_counts_[path], triggered);
  }
}

void LuminosityAudit::check_prescale_starts() {
  const RunMenu& menus = run_.menus;
  const std::vector<LuminositySummary>& blocks = run_.luminosity_blocks;
  if (blocks.empty()) return;
  const EventNumber end_event = blocks.back().interval.end_event;
  for (size_t index = 0; index < menus.changes.size(); ++index) {
    const uint32_t block = menus.changes[index].luminosity_block;
    const EventNumber expected =
        block < blocks.size() ? blocks[block].interval.first_event : end_event;
    const EventNumber actual =
        index < menus.first_events.size() ? menus.first_events[index] : end_event;
    if (actual == expected) continue;
    contradictions_.add_error(
        "run={} luminosity_block={} begins at event={}, but its prescales at event={}",
        run_.start.run, block, expected, actual);
  }
}

void LuminosityAudit::finish_audit() {
  close_blocks(UINT64_MAX);
  check_prescale_starts();
}

}  // namespace talvik
