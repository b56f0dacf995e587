#include "roles/manager/sources/resync.h"

#include <fmt/core.h>

#include "roles/manager/run_control/trigger_reservations.h"

namespace talvik {

Notice create_recovery_notice(const LedgerState& ledger, Duration run_time, std::string code,
                              std::string message) {
  return {.run = ledger.run,
          .unix_time_ns = static_cast<int64_t>(ledger.trigger.run_id + run_time.count()),
          .kind = Notice::kRecovery,
          .severity = Severity::kNotice,
          .code = std::move(code),
          .message = std::move(message)};
}

std::optional<EventNumber> find_counter_origin(const LedgerState& ledger,
                                               const TriggerStatus& trigger) {
  const bool is_current = ledger.trigger.is_resync_requested && ledger.is_run_open() &&
                          !trigger.finished && trigger.run == ledger.run &&
                          trigger.incarnation == ledger.reservation.incarnation &&
                          trigger.resync_count == ledger.trigger.resync_count;
  return is_current ? trigger.final_count : std::nullopt;
}

std::optional<BusyCause> collect_resync(const LedgerState& ledger, const TriggerStatus& trigger,
                                        const SourceMonitor& sources, Duration run_time,
                                        std::vector<LedgerRecord>& records) {
  const std::optional<EventNumber> origin = find_counter_origin(ledger, trigger);
  if (!origin) return BusyCause::kHardware;
  if (origin != get_durable_end(ledger, trigger)) return BusyCause::kTriggerDisk;
  for (SourceId source = 0; source < ledger.source_count; ++source) {
    const EventNumber awaited = ledger.find_undecided(sources.get_resolved_below(source)).first;
    const bool is_masked = std::ranges::any_of(ledger.masks, [&](const SourceMask& mask) {
      return mask.source == source && mask.events.first <= awaited && mask.events.end >= *origin;
    });
    if (awaited < *origin && !is_masked && !ledger.is_down(source))
      return BusyCause{BusyCause::kReadout, source};
  }
  records.emplace_back(Resync{ledger.run, origin});
  records.emplace_back(create_recovery_notice(
      ledger, run_time, "counters_reset",
      fmt::format("resync {} resets the front ends' counters before event {}",
                  ledger.trigger.resync_count + 1, *origin)));
  return std::nullopt;
}

}  // namespace talvik
