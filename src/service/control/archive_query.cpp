#include "service/control/archive_query.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/system.h"
#include "http/client.h"
#include "http/server.h"
#include "offline/query/recorded_luminosity_blocks.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr Duration kQueryTimeout = 4s;
constexpr Duration kNodeTimeout = 2s;
// The sum of a long run reads thousands of files.
constexpr Duration kHistogramTimeout = 30s;
constexpr Duration kTriggerTimeout = 500ms;
constexpr Duration kRetryInterval = 20ms;

/// Returns the reporting storage nodes, the most advanced archive first. Omits an empty retired
/// node, because a restoration of the log does not need its archive.
std::vector<uint16_t> rank_storage_nodes(const ClusterStatus& status) {
  std::vector<uint16_t> indices;
  for (size_t index = 0; index < status.storage_nodes.size(); ++index) {
    const StorageReport& node = status.storage_nodes[index];
    if (is_reporting(node) && (!node.retired || node.status.stored_bytes > 0))
      indices.push_back(index);
  }
  std::ranges::stable_sort(indices, std::greater(), [&](uint16_t index) {
    return status.storage_nodes[index].status.archived.sequence;
  });
  return indices;
}

/// Gets `path` from a storage node whose archive holds every entry that `status` covers. Returns
/// `std::nullopt` if that node has no such resource. It asks the nodes `indices` in turn, and by
/// default all that report.
std::optional<json> query_archive(const Config& config, const ClusterStatus& status,
                                  const std::string& path, QueryParameters parameters = {},
                                  std::vector<uint16_t> indices = {},
                                  Duration node_timeout = kNodeTimeout) {
  parameters.erase("min_sequence");
  parameters.emplace("min_sequence", std::to_string(status.sequence));
  const std::string target = httplib::append_query_params(path, parameters);
  if (indices.empty()) indices = rank_storage_nodes(status);
  const Time deadline = get_monotonic_time() + kQueryTimeout;
  std::string failure = "none is reporting";
  std::optional<json> partial_answer;  // Another node may have the files that its sender lacks.
  while (!indices.empty() && get_monotonic_time() < deadline) {
    const NodeId node{Role::kStorage, indices.front()};
    indices.erase(indices.begin());
    const httplib::Result result = send_http_request(config, node, target, node_timeout);
    if (result && result->status == 200) {
      json answer = json::parse(result->body);
      if (!answer.contains("errors")) return answer;
      if (!partial_answer) partial_answer = std::move(answer);
      continue;
    }
    if (result && result->status == 404) return std::nullopt;
    if (result && (result->status == 400 || result->status == 409 || result->status == 410)) {
      throw HttpError(result->status, get_error_message(result->status, result->body));
    }
    failure = describe_http_failure(config, node, result);
    indices.push_back(node.index);
    std::this_thread::sleep_for(kRetryInterval);
  }
  if (partial_answer) return partial_answer;
  throw HttpError(502, "no storage node with an up-to-date ledger archive answers: " + failure);
}

[[noreturn]] void throw_unknown_run(const ClusterStatus& status, RunNumber run) {
  throw HttpError(404, fmt::format("run={} does not exist; the last run is {}", run, status.run));
}

/// `event` must have no outcome in the archive.
bool is_beyond_lower_bound(const Config& config, const ClusterStatus& status, RunNumber run,
                           EventNumber event) {
  if (run == status.run)
    return status.is_count_lower_bound && event >= status.first_event + status.triggered;
  const std::optional<json> summary =
      query_archive(config, status, fmt::format("/v1/runs/{}/summary", run), {{"end_block", "0"}});
  return summary && summary->value("count_is_lower_bound", false) &&
         event >= summary->at("first_event").get<EventNumber>();
}

/// Names the state of an event that has no committed outcome.
const char* classify_undecided_event(const Config& config, const ClusterStatus& status,
                                     RunNumber run, EventNumber event, Time request_time) {
  if (status.commit_age > kReportTimeout) {
    throw HttpError(503, "the manager cannot reach the outcome log, so its view may be outdated");
  }
  check_confirmation(status, request_time);
  if (run == 0 || run > status.run) throw_unknown_run(status, run);
  if (is_beyond_lower_bound(config, status, run, event))
    throw HttpError(409, describe_uncounted_event(run, event));
  if (run != status.run || !is_run_in_progress(status) || event < status.first_event) {
    return "not_triggered";
  }
  if (event < status.decided_below) {
    throw HttpError(502, fmt::format("event={} is below decided_below={} but not in the archive",
                                     event, status.decided_below));
  }
  if (event - status.first_event < status.triggered) return "in_flight";
  // The reading may count events whose records this manager lacks, or whose time is yet to come.
  const TriggerStatus& reading = status.trigger.status;
  if (!is_reporting(status.trigger) || status.trigger_reading_time < request_time ||
      reading.run != run || event < reading.totals.end_event) {
    throw OutdatedStatus(502,
                         fmt::format("event={} has no outcome, and the trigger does not report "
                                     "whether it has issued it",
                                     event));
  }
  return "not_triggered";
}

/// Returns the trigger's record of an event, from the first node that has its time. Returns
/// `std::nullopt` if none knows the event, and one that may have the record does not answer.
std::optional<json> query_trigger_record(const Config& config, const ClusterStatus& status,
                                         RunNumber run, EventNumber event, const json& outcome) {
  std::optional<json> record;
  bool have_all_answered = is_reporting(status.trigger) &&
                           std::ranges::all_of(status.storage_nodes, [](const StorageReport& node) {
                             return !node.up || is_reporting(node);
                           });
  const auto fetch_exact_record = [&](NodeId node, const std::string& target, Duration timeout) {
    const httplib::Result result = send_http_request(config, node, target, timeout);
    if (!result || result->status != 200) {
      const bool is_down = node.role == Role::kStorage && !status.storage_nodes[node.index].up;
      have_all_answered &= is_down || (result && result->status == 404);
      return false;
    }
    return !record.emplace(json::parse(result->body)).value("trigger_record_lost", false);
  };
  if (is_reporting(status.trigger) && outcome.contains("trigger_checksum") &&
      fetch_exact_record(kTriggerId,
                         fmt::format("/v1/runs/{}/events/{}?block={}&checksum={}", run, event,
                                     outcome["trigger_block"].get<uint32_t>(),
                                     outcome["trigger_checksum"].get<uint64_t>()),
                         kTriggerTimeout)) {
    return record;
  }
  const std::string path = fmt::format("/v1/runs/{}/triggers/{}", run, event);
  const Time deadline = get_monotonic_time() + kQueryTimeout;
  for (const uint16_t index : rank_storage_nodes(status)) {
    if (get_monotonic_time() >= deadline ||
        fetch_exact_record({Role::kStorage, index}, path + "?min_sequence=0", kNodeTimeout))
      return record;
  }
  if (record || !have_all_answered) return record;
  return query_archive(config, status, path, {{"is_file_lost", "true"}});
}

}  // namespace

void check_confirmation(const ClusterStatus& status, Time request_time) {
  if (status.confirmation_time >= request_time) return;
  throw OutdatedStatus(503, "the outcome log has not confirmed that this manager is still active");
}

std::string describe_uncounted_event(RunNumber run, EventNumber event) {
  return fmt::format(
      "event={} has no outcome but may have fired, because the trigger count of run={} is a lower "
      "bound; `talvik dump --raw` lists the fragments beyond that count",
      event, run);
}

void erase_trigger_checksum(json& outcome) {
  outcome.erase("trigger_block");
  outcome.erase("trigger_checksum");
}

void add_trigger_members(json& outcome, const json& trigger) {
  const json& time = trigger.at("time_s");
  const json commit_time = outcome.at("commit_time_s");
  outcome["luminosity_block"] = trigger.at("luminosity_block");
  outcome["trigger_time_s"] = time;
  if (trigger.contains("trigger_type")) outcome["trigger_type"] = trigger["trigger_type"];
  if (trigger.value("trigger_record_lost", false))
    outcome["flags"].push_back("trigger_record_lost");
  if (time.is_null() || commit_time.is_null()) return;
  outcome["latency_s"] = commit_time.get<double>() - time.get<double>();
}

json query_event(const Config& config, const ClusterStatus& status, RunNumber run,
                 EventNumber event, Time request_time) {
  const std::string path = fmt::format("/v1/runs/{}/events/{}", run, event);
  std::optional<json> outcome;
  if (run != 0 && run <= status.run) outcome = query_archive(config, status, path);
  if (!outcome) {
    return {{"run", run},
            {"event", event},
            {"outcome", classify_undecided_event(config, status, run, event, request_time)}};
  }
  const std::optional<json> record = query_trigger_record(config, status, run, event, *outcome);
  erase_trigger_checksum(*outcome);
  if (record) add_trigger_members(*outcome, *record);
  return std::move(*outcome);
}

json query_run_summary(const Config& config, const ClusterStatus& status, RunNumber run,
                       QueryParameters parameters) {
  auto summary =
      query_archive(config, status, fmt::format("/v1/runs/{}/summary", run), std::move(parameters));
  if (!summary) throw_unknown_run(status, run);
  return std::move(*summary);
}

json query_run_latency(const Config& config, const ClusterStatus& status, RunNumber run) {
  // Each repetition of the query must reach the node that has begun the scan.
  std::vector<uint16_t> indices = rank_storage_nodes(status);
  std::erase_if(indices, [&](uint16_t index) { return !status.storage_nodes[index].up; });
  if (!indices.empty()) indices = {std::ranges::min(indices)};
  auto latency =
      query_archive(config, status, fmt::format("/v1/runs/{}/latency", run), {}, indices);
  if (!latency) throw_unknown_run(status, run);
  return std::move(*latency);
}

json query_run_histograms(const Config& config, const ClusterStatus& status, RunNumber run,
                          QueryParameters parameters) {
  if (run == 0 || run > status.run) throw_unknown_run(status, run);
  parameters.erase("nodes");
  parameters.emplace("nodes", fmt::to_string(fmt::join(rank_storage_nodes(status), ".")));
  auto answer = query_archive(config, status, fmt::format("/v1/runs/{}/histograms", run),
                              std::move(parameters), {}, kHistogramTimeout);
  if (!answer) throw_unknown_run(status, run);
  return std::move(*answer);
}

RecordedLuminosityBlocks query_recorded_blocks(const Config& config, ClusterStatus status,
                                               const Command& command) {
  const bool is_open = command.run == status.run && is_run_in_progress(status);
  const uint32_t end_block =
      command.kind == Command::kPruneBlocks ? command.pruned_blocks.block_count : UINT32_MAX;
  // A forced deletion of a whole run must work although its ledger files are lost.
  if (command.run > status.run || (!command.receipt && command.kind != Command::kPruneBlocks))
    return {};
  if (is_open && end_block > status.luminosity_block_count) {
    return {.block_count = status.luminosity_block_count};
  }
  // A closed block never changes, and a full disk cannot archive the latest entries.
  status.sequence = 0;
  const std::optional<json> answer = query_archive(
      config, status, fmt::format("/v1/runs/{}/recorded-blocks", command.run),
      {{"first_block", std::to_string(command.receipt ? command.receipt->first_block : 0)},
       {"end_block", std::to_string(end_block)}});
  if (!answer) throw_unknown_run(status, command.run);
  return decode_recorded_blocks(*answer);
}

json forward_shift_query(const Config& config, const ClusterStatus& status, const std::string& path,
                         QueryParameters parameters) {
  std::optional<json> answer = query_archive(config, status, path, std::move(parameters));
  if (!answer) throw HttpError(502, "the storage node does not serve " + path);
  return std::move(*answer);
}

}  // namespace talvik
