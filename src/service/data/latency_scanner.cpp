#include "service/data/latency_scanner.h"

#include <sys/resource.h>

#include "http/server.h"
#include "offline/query/statistics.h"
#include "offline/scan/data_routes.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr Duration kAnswerTimeout = 300ms;

}  // namespace

json LatencyScanner::query_latency(const Ledger& ledger, RunNumber run) {
  ledger.check_run_exists(run);
  if (run == ledger.get_summary().run && ledger.get_summary().state != RunState::kStopped) {
    throw HttpError(409, fmt::format("run={} is not stopped", run));
  }
  std::unique_lock lock(mutex_);
  if (run != run_) {
    if (scan_.valid() && scan_.wait_for(0s) != std::future_status::ready) {
      throw HttpError(409, fmt::format("the latency of run={} is still being computed", run_));
    }
    scanned_count_ = 0;
    scan_ = std::async(std::launch::async, [this, ledger, run] { return scan_run(ledger, run); });
    run_ = run;
  }
  const std::shared_future<json> scan = scan_;
  lock.unlock();
  if (scan.wait_for(kAnswerTimeout) != std::future_status::ready) {
    return {{"run", run}, {"complete", false}, {"scanned_events", scanned_count_.load()}};
  }
  lock.lock();
  if (run == run_) run_ = 0;  // A later scan may find records that this one could not read.
  return scan.get();
}

json LatencyScanner::scan_run(const Ledger& ledger, RunNumber run) {
  setpriority(PRIO_PROCESS, gettid(), kScanNiceness);
  const RunIndex index = ledger.read_run_header(run);
  ErrorList errors;
  RunStatistics statistics(index);
  OutcomeStream outcomes(ledger, index, errors);
  TriggerStream triggers(cluster_, ledger, run, errors);
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    if (is_cancelled_) throw std::runtime_error("the node is stopping");
    const BlockOutcome& outcome = block->outcome;
    statistics.add_block(*block, triggers.get_times(outcome.first_event, outcome.event_count));
    scanned_count_ += outcome.event_count;
  }
  errors.throw_first_error();
  statistics.add_overhead(outcomes.get_overhead());
  statistics.finish_run();
  const json totals = statistics.get_statistics().format_json();
  json result = {{"run", run}, {"complete", true}, {"scanned_events", scanned_count_.load()}};
  for (const char* name : {"latency_ms", "accepted_latency_ms", "overhead_ms", "late",
                           "latency_limit_ms", "unknown_latency"}) {
    result[name] = totals.at(name);
  }
  return result;
}

}  // namespace talvik
