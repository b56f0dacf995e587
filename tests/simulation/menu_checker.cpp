#include "simulation/menu_checker.h"

namespace talvik::simulation {

void MenuChecker::check_record(const LedgerRecord& record) {
  if (const auto* menu = std::get_if<MenuRecord>(&record); menu != nullptr && menu->run != 0) {
    run_ = {.number = menu->run, .has_reduced_streams = !menu->menu.streams.empty()};
    for (const MenuPath& path : menu->menu.paths) run_.prescales[0].push_back(path.prescale);
  } else if (const auto* change = std::get_if<PrescaleChange>(&record)) {
    run_.unstarted_changes.push_back(*change);
  } else if (const auto* start = std::get_if<PrescaleStart>(&record)) {
    check_start(*start);
  } else if (const auto* counts = std::get_if<PathCounts>(&record)) {
    add_path_counts(run_.block_counts[counts->luminosity_block], counts->packed_counts);
    add_path_counts(run_.total_counts, counts->packed_counts);
  } else if (const auto* block = std::get_if<LuminosityBlock>(&record)) {
    check_block(block->interval);
  } else if (std::holds_alternative<RunStateChange>(record)) {
    simulator_.require(run_.total_counts == count_results(0, UINT64_MAX),
                       "wrong path counts: run={}", run_.number);
  }
}

PathList MenuChecker::add_outcome(EventNumber event, const PathList& fired) {
  simulator_.require(!run_.prescales.empty(), "wrong verdict: event={} has no menu", event);
  if (run_.prescales.empty()) return {};
  run_.decided_end = std::max(run_.decided_end, event + 1);
  PathList kept = apply_prescales(fired, std::prev(run_.prescales.upper_bound(event))->second,
                                  run_.number, event);
  if (!fired.empty()) run_.results[event] = {fired, kept};
  return kept;
}

void MenuChecker::check_start(const PrescaleStart& start) {
  simulator_.require(!run_.unstarted_changes.empty() && start.first_event >= run_.decided_end,
                     "wrong verdict: run={} changes the prescales of decided event={}", start.run,
                     start.first_event);
  if (run_.unstarted_changes.empty()) return;
  const PrescaleChange& change = run_.unstarted_changes.front();
  std::vector<double> prescales = run_.prescales.rbegin()->second;
  for (const auto& [path, prescale] : change.prescales) prescales.at(path) = prescale;
  run_.prescales[start.first_event] = prescales;
  run_.starts.emplace(change.luminosity_block, start.first_event);
  run_.unstarted_changes.pop_front();
}

void MenuChecker::check_block(const TriggerInterval& block) {
  const uint32_t number = block.luminosity_block;
  for (auto [start, end] = run_.starts.equal_range(number); start != end; ++start) {
    simulator_.require(
        start->second == block.first_event,
        "wrong boundary: run={} luminosity_block={} begins at event={}, its prescales at {}",
        run_.number, number, block.first_event, start->second);
  }
  simulator_.require(run_.unstarted_changes.empty() || block.first_event == block.end_event ||
                         run_.unstarted_changes.front().luminosity_block > number,
                     "wrong boundary: run={} luminosity_block={} lacks its prescales", run_.number,
                     number);
  simulator_.require(run_.block_counts[number] == count_results(block.first_event, block.end_event),
                     "wrong path counts: run={} luminosity_block={}", run_.number, number);
}

std::vector<PathCount> MenuChecker::count_results(EventNumber first_event,
                                                  EventNumber end_event) const {
  std::vector<PathCount> counts;
  for (auto result = run_.results.lower_bound(first_event);
       result != run_.results.end() && result->first < end_event; ++result) {
    const auto& [fired, kept] = result->second;
    counts.resize(std::max<size_t>(counts.size(), fired.back() + 1));
    for (const uint16_t path : fired) ++counts[path].fired;
    for (const uint16_t path : kept) ++counts[path].kept;
  }
  return counts;
}

}  // namespace talvik::simulation
