#include "roles/manager/menus/menu_schedule.h"

#include <utility>

namespace talvik {

MenuSchedule::MenuSchedule(const LedgerState& ledger, const RunClock& clock, Transport& transport,
                           uint64_t epoch)
    : ledger_(ledger), clock_(clock), transport_(transport), epoch_(epoch) {
  handle_commit();
}

void MenuSchedule::handle_commit() {
  const std::pair revision(ledger_.menus.revision, ledger_.menus.merged_change_count);
  if (std::exchange(revision_, revision) == revision) return;
  const RunMenu& run_menu = ledger_.menus.run_menu;
  const CompactMenu unprescaled{
      .selection_id = run_menu.menu.code.compute_id(ledger_.run_menu_generation),
      .description_id = describe_selection(run_menu.menu).compute_id(),
      .reduction = create_reduction(run_menu.menu)};
  menus_.clear();
  for (size_t version = 0; version <= run_menu.changes.size(); ++version) {
    CompactMenu menu = unprescaled;
    const std::vector<double> prescales = run_menu.get_prescales(version);
    for (size_t path = 0; path < prescales.size(); ++path) {
      if (prescales[path] != 1)
        menu.prescales.push_back({static_cast<uint16_t>(path), prescales[path]});
    }
    menus_.emplace_back(menu.compute_id(), menu);
  }
}

// Returns the first event of each change whose luminosity block has begun.
std::vector<EventNumber> MenuSchedule::find_first_events() const {
  const RunMenu& run_menu = ledger_.menus.run_menu;
  std::vector<EventNumber> events = run_menu.first_events;
  while (events.size() < run_menu.changes.size()) {
    const auto event =
        clock_.get_triggers().find_first_event(run_menu.changes[events.size()].luminosity_block);
    if (!event) break;
    // A trigger that has lost its record may move decided events to a later block.
    events.push_back(
        std::max({*event, ledger_.get_decided_end(), events.empty() ? 0 : events.back()}));
  }
  return events;
}

MenuSchedule::Version MenuSchedule::find_version(EventNumber event) const {
  const std::vector<EventNumber> first_events = find_first_events();
  const auto next = std::ranges::upper_bound(first_events, event);
  return {static_cast<size_t>(next - first_events.begin()),
          next == first_events.end() ? UINT64_MAX : *next};
}

EventNumber MenuSchedule::find_boundary(EventNumber event) const {
  return std::min(
      find_version(event).end_event,
      clock_.get_triggers().find_first_event(get_luminosity_block(event) + 1).value_or(UINT64_MAX));
}

uint32_t MenuSchedule::get_luminosity_block(EventNumber event) const {
  const TriggerSpan* span = clock_.get_triggers().find_span(event);
  return std::max(span != nullptr ? span->luminosity_block : 0,
                  ledger_.luminosity.luminosity_block);
}

bool MenuSchedule::has_menu(EventInterval events, uint64_t menu_id) const {
  const Version version = find_version(events.first);
  return menus_[version.index].first == menu_id && events.end <= version.end_event;
}

uint64_t MenuSchedule::announce_menu(uint16_t filter, EventNumber event) {
  const auto& [id, menu] = menus_[find_version(event).index];
  if (filter >= announced_ids_.size()) announced_ids_.resize(filter + 1);
  if (std::exchange(announced_ids_[filter], id) != id)
    transport_.send({Role::kFilter, filter}, MenuAnnouncement{epoch_, menu});
  return id;
}

void MenuSchedule::reset_announcement(uint16_t filter) {
  if (filter < announced_ids_.size()) announced_ids_[filter].reset();
}

EventNumber MenuSchedule::collect_starts(std::vector<LedgerRecord>& records,
                                         EventNumber durable_end) const {
  const std::vector<EventNumber> events = find_first_events();
  for (const EventNumber event :
       std::span(events).subspan(ledger_.menus.run_menu.first_events.size())) {
    if (event < durable_end) records.emplace_back(PrescaleStart{ledger_.run, event});
  }
  // A new manager may get a report before it knows the luminosity block of its events.
  return std::min(durable_end, clock_.get_triggers().get_events().end);
}

void MenuSchedule::count_paths(EventNumber event, PathView fired, PathView kept) {
  if (fired.empty()) return;
  std::vector<PathCount>& counts = counts_[get_luminosity_block(event)];
  if (fired.back() >= counts.size()) {
    uncollected_count_ += fired.back() + 1 - counts.size();
    counts.resize(fired.back() + 1);
  }
  for (const uint16_t path : fired) ++counts[path].fired;
  for (const uint16_t path : kept) ++counts.at(path).kept;
}

void MenuSchedule::count_unknown_types(EventInterval events) {
  const std::vector<TriggerType> types =
      clock_.get_triggers().get_types({events.first, static_cast<uint32_t>(events.count_events())});
  for (size_t index = 0; index < types.size(); ++index) {
    if (types[index] == kUnknownTriggerType)
      ++unknown_type_counts_[get_luminosity_block(events.first + index)];
  }
}

void MenuSchedule::collect_counts(std::vector<LedgerRecord>& records) {
  uncollected_count_ = 0;
  for (const auto& [block, counts] : std::exchange(counts_, {})) {
    records.emplace_back(
        PathCounts{ledger_.run, block, compress_path_counts(pack_path_counts(counts))});
  }
  for (const auto& [block, event_count] : std::exchange(unknown_type_counts_, {})) {
    records.emplace_back(UnknownTypeCount{ledger_.run, block, event_count});
  }
}

}  // namespace talvik
