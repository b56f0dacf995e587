#include "service/control/offline_query.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "offline/query/queries.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/scan/data_source.h"
#include "service/control/archive_query.h"

namespace talvik {
namespace {

using nlohmann::json;

/// The queries of offline/query/queries.h throw InputError for an event that is not in their files.
std::optional<json> find_record(const std::function<json()>& query) {
  try {
    return query();
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

std::string query_event_offline(const std::filesystem::path& data_directory, RunNumber run,
                                EventNumber event) {
  const DataSource source = open_local_source(data_directory);
  source.check_holds_run(run);
  const Ledger ledger(source);
  // Throws for an unknown or a retired run.
  const RunIndex header = ledger.read_run_header(run, event);
  std::optional<json> outcome = find_record([&] { return query_outcome(ledger, run, event); });
  std::optional<json> trigger;
  // This needs no index of the run, which may take minutes to read.
  if (outcome && outcome->contains("trigger_checksum")) {
    try {
      trigger = query_trigger(*source.trigger, run, event, outcome->at("trigger_block"),
                              outcome->at("trigger_checksum"));
    } catch (const std::runtime_error&) {
      // A copy may have the event.
    }
    erase_trigger_checksum(*outcome);
  }
  if (!trigger && (outcome || header.state != RunState::kStopped)) {
    trigger = find_record([&] {
      return query_trigger({source, read_trigger_index(ledger, run)}, event);
    });
  }
  if (outcome) {
    add_trigger_members(*outcome,
                        trigger ? *trigger : query_lost_trigger(ledger.read_run_index(run), event));
    return outcome->dump() + "\n";
  }
  // Hardware goes on firing, within its credit, after the trigger record of an open run has ended.
  const bool may_have_fired =
      header.state != RunState::kStopped && event >= header.start.first_event;
  if (trigger || may_have_fired) {
    throw std::runtime_error(fmt::format(
        "{} has no outcome for run={} event={}, which {}; start the cluster and ask again",
        data_directory.string(), run, event,
        trigger ? "was triggered" : "may have been triggered"));
  }
  if (event >= header.start.first_event && is_count_lower_bound(ledger.read_run_index(run)))
    throw std::runtime_error(describe_uncounted_event(run, event));
  return json{{"run", run}, {"event", event}, {"outcome", "not_triggered"}}.dump() + "\n";
}

}  // namespace talvik
