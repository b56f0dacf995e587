#include "service/control/text_output.h"

#include <fmt/chrono.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <algorithm>

#include "ledger/event_timings.h"
#include "offline/query/recorded_fraction_text.h"

namespace talvik {
namespace {

using nlohmann::json;

std::string get_text(const json& value) {
  return value.is_string() ? value.get<std::string>() : value.dump();
}

/// Escapes control characters, so that a comment can neither forge a line nor control the terminal.
std::string escape_text(const json& value) {
  const std::string quoted = fmt::format("{:?}", get_text(value));
  std::string text;
  for (const char character : std::string_view(quoted).substr(1, quoted.size() - 2)) {
    if (character == '"') text.pop_back();  // The result is not quoted, so it needs no backslash.
    text += character;
  }
  return text;
}

std::string format_utc_time(const json& unix_time_s) {
  return fmt::format("{:%F %T}", fmt::gmtime(static_cast<std::time_t>(unix_time_s.get<double>())));
}

std::string format_attribution(const json& user, const json& comment) {
  const std::string name = get_text(user).empty() ? "(no name)" : escape_text(user);
  return get_text(comment).empty() ? name : fmt::format("{}: {}", name, escape_text(comment));
}

std::string format_row(std::string_view label, std::string_view text) {
  return fmt::format("  {:<10}{}\n", label, text);
}

std::string format_finding(const json& finding) {
  std::string severity = finding.at("severity");
  std::ranges::transform(severity, severity.begin(), toupper);
  const std::string advice = finding.at("advice");
  return fmt::format("{}: {}.{}{}\n", severity, escape_text(finding.at("message")),
                     advice.empty() ? "" : " ", advice);
}

std::string format_state_counts(json counts) {
  std::string text = fmt::format("{} of {} ok", counts.at("ok").dump(), counts.at("total").dump());
  counts.erase("ok");
  counts.erase("total");
  for (const auto& [state, count] : counts.items()) {
    text += fmt::format(", {} {}", count.dump(), state);
  }
  return text;
}

std::string format_transfer_row(const json& transfer) {
  if (!transfer.at("followed")) return {};
  return format_row("transfer", fmt::format("backlog of {:.3f} GB, {:.0f} s",
                                            transfer.at("backlog_bytes").get<double>() / 1e9,
                                            transfer.at("backlog_s").get<double>()));
}

std::string format_excluded_rows(const json& nodes_by_state) {
  static const std::map<std::string, std::string_view> descriptions = {
      {"masked", "masked, and responding"},
      {"masked_down", "masked, and not delivering"},
      {"draining", "draining, and still working on events"},
      {"drained", "drained, and safe to stop"},
      {"drained_unreachable", "drained, and not responding"}};
  std::string text;
  for (const auto& [state, nodes] : nodes_by_state.items()) {
    text += format_row("excluded", fmt::format("{} {}", get_text(nodes), descriptions.at(state)));
  }
  return text;
}

std::string format_provisional_row(const json& status) {
  constexpr double kMinShownSeconds = 1;  // A healthy cluster commits its totals sooner.
  const double unreported_seconds = status.value("unreported_time_s", 0.0);
  const double seconds = status.value("provisional_time_s", 0.0) + unreported_seconds;
  if (seconds < kMinShownSeconds) return {};
  return format_row(
      "", fmt::format("provisional: the last {:.1f} s, with {:.1f} s of dead time and "
                      "{} vetoes, are not committed",
                      seconds, status.value("provisional_dead_time_s", 0.0) + unreported_seconds,
                      status.value("provisional_vetoed", uint64_t{0})));
}

std::string format_reduced_row(const json& status) {
  const uint64_t count = status.at("reduced");
  if (count == 0) return {};
  return format_row("reduced",
                    fmt::format("{} of the rejected events have a record, of {} bytes on average",
                                count, status.at("reduced_bytes").get<uint64_t>() / count));
}

std::string format_run_rows(const json& status) {
  const auto get = [&](const char* key) { return get_text(status.at(key)); };
  return format_row("run",
                    fmt::format("{}, {}, {:.1f} s, {} luminosity blocks", get("run"), get("state"),
                                status.at("run_time_s").get<double>(), get("luminosity_blocks"))) +
         format_row("events", fmt::format("{} triggered = {} accepted + {} rejected + {} "
                                          "incomplete + {} in flight",
                                          get("triggered"), get("accepted"), get("rejected"),
                                          get("incomplete"), get("in_flight"))) +
         (status.value("count_is_lower_bound", false)
              ? format_row("", "the count is a lower bound: more triggers may have fired")
              : "") +
         format_reduced_row(status) +
         format_row("dead time", fmt::format("{:.3f}%, {} triggers vetoed",
                                             status.at("dead_time_fraction").get<double>() * 100,
                                             get("vetoed"))) +
         format_provisional_row(status) + format_row("recorded", format_recorded_fraction(status));
}

std::string format_recent_rows(const json& sample) {
  const auto get = [&](const char* key) { return sample.at(key).get<double>(); };
  return format_row("rate", fmt::format("{:.0f} Hz triggered, {:.0f} Hz accepted, {:.3f} GB/s",
                                        get("trigger_rate_hz"), get("accept_rate_hz"),
                                        get("built_bytes_per_s") / 1e9)) +
         format_row("latency",
                    fmt::format("{:.0f} ms mean, {:.0f} ms max; overhead {:.0f} ms at p99.9",
                                get("mean_latency_s") * 1e3, get("max_latency_s") * 1e3,
                                get("overhead_p999_s") * 1e3));
}

/// Returns an empty string if `object` has no elements at `key`.
template <class Function>
std::string format_list_row(const char* label, const json& object, const char* key,
                            Function format_element) {
  std::vector<std::string> texts;
  for (const json& element : object.value(key, json::array())) {
    texts.push_back(format_element(element));
  }
  return texts.empty() ? "" : format_row(label, fmt::to_string(fmt::join(texts, ", ")));
}

/// Shows the builds only while an upgrade is not finalized, or if they differ.
std::string format_upgrade_rows(const json& status) {
  const json& builds = status.at("builds");
  const json& version = status.at("cluster_version");
  std::string text;
  for (const json& build : builds) {
    if (builds.size() == 1 && build.at("newest_version") == version) break;
    text += format_row("build",
                       fmt::format("{}, cluster version {}: {}", escape_text(build.at("name")),
                                   build["newest_version"].dump(), get_text(build.at("nodes"))));
  }
  if (std::ranges::any_of(builds,
                          [&](const json& build) { return build["newest_version"] > version; }))
    text += format_row("upgrade", "not finalized; data has cluster version " + version.dump());
  const json& restart = status.at("restart");
  const std::string nodes = restart.at("remaining_nodes");
  if (nodes.empty()) return text;
  return text + format_row("restart", restart.at("error") == ""
                                          ? fmt::format("of {}; waiting for {}", nodes,
                                                        escape_text(restart.at("wait_reason")))
                                          : fmt::format("has ended before {}: {}", nodes,
                                                        escape_text(restart["error"])));
}

}  // namespace

std::string format_status_text(const std::string& document) {
  const json status = json::parse(document);
  std::string text = format_finding(status.at("diagnosis"));
  for (const json& alarm : status.at("alarms")) {
    if (alarm != status.at("diagnosis")) text += format_finding(alarm);
  }
  if (status.at("run") != 0) text += format_run_rows(status);
  if (const json credit = status.at("trigger").value("credit", json()); !credit.is_null()) {
    text += format_row("credit", credit.dump() + " more events may fire");
  }
  if (!status.at("recent").is_null()) text += format_recent_rows(status.at("recent"));
  const json& counts = status.at("node_counts");
  const size_t manager = status.at("active_manager");
  return text + format_row("readouts", format_state_counts(counts.at("readouts"))) +
         format_row("filters", format_state_counts(counts.at("filters"))) +
         format_row("storage", format_state_counts(counts.at("storage_nodes"))) +
         format_transfer_row(status.at("transfer")) +
         format_excluded_rows(status.at("excluded_nodes")) +
         format_row("version", fmt::format("{}, commit {}", get_text(status.at("version")),
                                           get_text(status.at("commit")))) +
         format_upgrade_rows(status) +
         format_row("manager",
                    fmt::format("manager:{}, epoch {}", manager, status.at("epoch").dump())) +
         format_row("console", get_text(status.at("managers").at(manager)) + "/");
}

std::string format_event_text(const std::string& document) {
  const json event = json::parse(document);
  std::string outcome = event.at("outcome");
  std::ranges::replace(outcome, '_', ' ');
  std::string text = fmt::format("run {}, event {}: {}\n", event.at("run").dump(),
                                 event.at("event").dump(), outcome);
  if (event.contains("latency_s")) {
    text += format_row("triggered", fmt::format("at {:.6f} s, in luminosity block {}",
                                                event["trigger_time_s"].get<double>(),
                                                event["luminosity_block"].dump()));
    text += format_row("latency", fmt::format("{:.1f} ms", event["latency_s"].get<double>() * 1e3));
  }
  if (event.contains("stages_s")) {
    std::vector<std::string> stages;
    stages.reserve(kLatencyStageNames.size());
    for (const std::string_view name : kLatencyStageNames)
      stages.push_back(
          fmt::format("{} {:.1f}", name, event["stages_s"].value(std::string(name), 0.0) * 1e3));
    text += format_row("stages", fmt::format("{} ms", fmt::join(stages, ", ")));
    text += format_row("last source", "readout:" + event.at("last_source").dump());
  }
  if (event.contains("filter")) text += format_row("built by", "filter:" + event["filter"].dump());
  if (event.value("pruned", false))
    text += format_row("pruned", "the run's event files are deleted");
  text += format_list_row("stored on", event, "storage_nodes",
                          [](const json& node) { return "storage:" + node.dump(); });
  text += format_list_row("missing", event, "missing_sources", [](const json& missing) {
    return fmt::format("readout:{} ({})", missing.at("source").dump(),
                       get_text(missing.at("reason")));
  });
  return text + format_list_row("paths", event, "paths", get_text) +
         format_list_row("streams", event, "streams", get_text) +
         format_list_row("flags", event, "flags", get_text);
}

std::string format_runs_text(const json& runs) {
  constexpr std::string_view kRow = "{:>6}  {:<19} {:>9}  {:<8} {:>11} {:>10} {:>10} {:>9}  {}\n";
  std::string text = fmt::format(kRow, "run", "start (UTC)", "duration", "state", "triggered",
                                 "accepted", "incomplete", "dead time", "user and comment");
  for (const json& run : runs) {
    const auto seconds = std::lround(run.at("duration_s").get<double>());
    std::string state = run.at("state");
    if (run.at("pruned")) state = "pruned";
    if (run.at("retired")) state = "retired";
    std::string attribution = format_attribution(run.at("user"), run.at("comment"));
    if (run.value("count_is_lower_bound", false))
      attribution.insert(0, "(count is a lower bound) ");
    if (run.value("playback", false)) attribution.insert(0, "(playback) ");
    if (!get_text(run.at("stop_comment")).empty()) {
      attribution += "; stopped by " + format_attribution(run.at("stop_user"), run["stop_comment"]);
    }
    text += fmt::format(
        kRow, run.at("run").dump(), format_utc_time(run.at("start_unix_time_s")),
        fmt::format("{}:{:02}:{:02}", seconds / 3600, seconds / 60 % 60, seconds % 60), state,
        run.at("triggered").dump(), run.at("accepted").dump(), run.at("incomplete").dump(),
        fmt::format("{:.3f}%", run.at("dead_time_fraction").get<double>() * 100), attribution);
  }
  return text;
}

std::string format_log_text(const json& entries) {
  constexpr std::string_view kRow = "{:<19} {:>6}  {:<8}  {}\n";
  std::string text = fmt::format(kRow, "time (UTC)", "run", "kind", "message");
  for (const json& entry : entries) {
    const std::string message = escape_text(entry.at("message"));
    const bool is_command = entry.at("kind") == "command";
    text += fmt::format(
        kRow, format_utc_time(entry.at("unix_time_s")), entry.at("run").dump(),
        get_text(entry.at(is_command || entry["kind"] == "cleared" ? "kind" : "severity")),
        is_command ? fmt::format("{}, by {}", message,
                                 format_attribution(entry.at("user"), entry.at("comment")))
                   : fmt::format("{}: {}", escape_text(entry.at("code")), message));
  }
  return text;
}

}  // namespace talvik
