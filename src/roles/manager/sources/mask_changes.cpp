#include "roles/manager/sources/mask_changes.h"

#include <fmt/core.h>

namespace talvik {
namespace {

using Records = std::vector<LedgerRecord>;

using Masks = std::vector<SourceMask>;

Masks list_masks(const LedgerState& ledger, SourceId source) {
  Masks masks;
  std::ranges::copy_if(ledger.masks, std::back_inserter(masks),
                       [source](const SourceMask& mask) { return mask.source == source; });
  return masks;
}

/// Returns the masks of `source` that the manager must not end before their `scheduled_end`.
Masks list_operator_masks(const LedgerState& ledger, SourceId source) {
  Masks masks = list_masks(ledger, source);
  // Any later mask would have replaced the SourceFailure, so the automatic one is the last.
  if (!masks.empty() && ledger.get_source_failure(source).response == SourceFailure::kMask)
    masks.pop_back();
  return masks;
}

/// Returns the event from which on `masks` have no gap and no scheduled end, or SourceMask::kOpen.
/// Their ends do not decrease, so one pass joins them.
EventNumber find_open_mask(const Masks& masks) {
  EventNumber first_event = SourceMask::kOpen;
  for (size_t index = masks.size(); index-- > 0;) {
    if (masks[index].scheduled_end >= first_event)
      first_event = std::min(first_event, masks[index].events.first);
  }
  return first_event;
}

bool has_mask_from(const Masks& masks, EventNumber event) {
  return std::ranges::any_of(masks, [&](const auto& mask) { return mask.events.end > event; });
}

/// True if `command` postpones one of `masks` that has not begun.
bool postpones_mask(const Command& command, const Masks& masks, EventNumber triggered_end) {
  const EventNumber first_event = find_open_mask(masks);
  return command.from_event > first_event && first_event > triggered_end;
}

/// Returns the records that apply `command` to the `masks` of `source` from `event` on.
Records create_changes(const LedgerState& ledger, const Command& command, SourceId source,
                       const Masks& masks, EventNumber event, EventNumber triggered_end) {
  // The source may have failed by `from_event`, so only the manager can tell when the mask may end.
  const auto create_unmask = [&](EventNumber end_event) {
    const bool ends_mask = std::ranges::any_of(masks, [&](const SourceMask& mask) {
      return mask.events.first < end_event && end_event < mask.events.end;
    });
    const auto kind =
        ends_mask && command.from_event ? SourceChange::kScheduledUnmask : SourceChange::kUnmask;
    return SourceChange{ledger.run, source, kind, end_event};
  };
  if (command.kind == Command::kUnmask) {
    const SourceChange unmask = create_unmask(event);
    const bool has_effect = unmask.kind == SourceChange::kUnmask
                                ? has_mask_from(masks, event)
                                : masks.back().scheduled_end > event;
    return has_effect ? Records{unmask} : Records{};
  }
  const SourceChange mask{ledger.run, source, SourceChange::kMask, event};
  if (postpones_mask(command, masks, triggered_end))
    return {create_unmask(find_open_mask(masks)), mask};
  return event < find_open_mask(masks) ? Records{mask} : Records{};
}

Records create_records(const LedgerState& ledger, const Command& command, EventNumber event,
                       EventNumber triggered_end) {
  Records records;
  Records takeovers;
  const bool is_scheduled = event > triggered_end;
  for (const SourceId source : command.get_target_indices()) {
    const SourceFailure failure = ledger.get_source_failure(source);
    const bool has_automatic_mask = failure.response == SourceFailure::kMask;
    const auto change_masks = [&](const Masks& masks) {
      return create_changes(ledger, command, source, masks, event, triggered_end);
    };
    const Masks operator_masks = list_operator_masks(ledger, source);
    Records changes = change_masks(operator_masks);
    // A repetition of the schedule takes over no automatic mask.
    if (is_scheduled && changes.empty() && has_mask_from(operator_masks, triggered_end)) continue;
    if (has_automatic_mask && is_scheduled && !changes.empty()) {
      // A change of the schedule leaves the automatic mask in place, which must remain the last.
      const EventNumber earliest = ledger.get_decided_end();
      collect_automatic_unmask(ledger, source, earliest, records);
      const EventNumber first_event =
          std::max(earliest, list_masks(ledger, source).back().events.first);
      changes.emplace_back(SourceChange{ledger.run, source, SourceChange::kMask, first_event});
      changes.emplace_back(SourceFailure{ledger.run, source, failure.response, failure.cause});
    } else if (failure.response == SourceFailure::kHold && !changes.empty() &&
               (is_scheduled || command.kind == Command::kUnmask)) {
      // The next trigger still needs the source.
      changes.emplace_back(failure);
    } else {
      if (has_automatic_mask) changes = change_masks(list_masks(ledger, source));
      const bool is_silent = failure.cause == SourceFailure::kSilent;
      const SourceFailure takeover = create_unhandled_failure(ledger, source, is_silent);
      // The operator takes over an automatic mask, which then stays until an unmask command.
      if (changes.empty() ? has_automatic_mask : is_silent) takeovers.emplace_back(takeover);
    }
    records.insert(records.end(), changes.begin(), changes.end());
  }
  records.insert(records.end(), takeovers.begin(), takeovers.end());
  return records;
}

}  // namespace

SourceFailure create_unhandled_failure(const LedgerState& ledger, SourceId source, bool is_silent) {
  return {ledger.run, source, SourceFailure::kNone,
          is_silent ? SourceFailure::kSilent : SourceFailure::kDown};
}

EventNumber find_triggered_end(const LedgerState& ledger, const TriggerStatus& trigger) {
  return std::max({ledger.get_decided_end(), ledger.reservation.issued_end,
                   trigger.totals.end_event, trigger.unmask_event});
}

EventNumber find_next_trigger(const LedgerState& ledger, const TriggerStatus& trigger) {
  return ledger.is_run_open() ? find_triggered_end(ledger, trigger) : SourceMask::kOpen - 1;
}

bool has_operator_mask(const LedgerState& ledger, SourceId source, EventNumber event) {
  return std::ranges::any_of(list_operator_masks(ledger, source), [event](const SourceMask& mask) {
    return mask.events.first <= event && event < mask.scheduled_end;
  });
}

// An unmask ends every mask of the source, so those of the operator are recorded again. Their ends
// do not decrease in the ledger's order, so none of these records shortens an earlier mask.
void collect_automatic_unmask(const LedgerState& ledger, SourceId source, EventNumber event,
                              Records& records) {
  const auto add_change = [&](SourceChange::Kind kind, EventNumber first_event) {
    records.emplace_back(SourceChange{ledger.run, source, kind, first_event});
  };
  add_change(SourceChange::kUnmask, event);
  for (const SourceMask& mask : list_operator_masks(ledger, source)) {
    const EventNumber first_event = std::max(mask.events.first, event);
    if (mask.scheduled_end <= first_event) continue;
    add_change(SourceChange::kMask, first_event);
    if (mask.scheduled_end != SourceMask::kOpen)
      add_change(SourceChange::kScheduledUnmask, mask.scheduled_end);
  }
}

std::vector<SourceId> find_sources_to_unmask(const LedgerState& ledger, const Command& command,
                                             EventNumber triggered_end) {
  if (command.kind != Command::kMask && command.kind != Command::kUnmask) return {};
  std::vector<SourceId> sources = command.get_target_indices();
  std::erase_if(sources, [&](SourceId source) {
    const Masks masks = list_masks(ledger, source);
    return command.kind == Command::kMask ? !postpones_mask(command, masks, triggered_end)
                                          : !has_mask_from(masks, triggered_end);
  });
  return sources;
}

std::variant<Records, std::string> translate_mask_command(const LedgerState& ledger,
                                                          const Command& command,
                                                          EventNumber triggered_end,
                                                          EventNumber default_event) {
  if (command.from_event && !ledger.is_run_open())
    return "from_event needs a run in progress; between runs, the command applies to the whole run";
  const bool is_mask = command.kind == Command::kMask;
  const EventNumber earliest = ledger.get_decided_end();
  EventNumber event = command.from_event.value_or(default_event);
  if (event < earliest || event == SourceMask::kOpen) {
    return fmt::format("from_event={} is out of range: the earliest possible event is {}", event,
                       earliest);
  }
  // A masked readout may have missed the triggers so far.
  if (!is_mask) event = std::max(event, triggered_end);
  Records records = create_records(ledger, command, event, triggered_end);
  if (!records.empty()) return records;
  if (is_mask) return "it is already masked";
  return event > triggered_end ? "it is not masked, or its unmask is scheduled no later"
                               : "it is not masked";
}

}  // namespace talvik
