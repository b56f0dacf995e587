#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "offline/audit/report.h"
#include "offline/query/recorded_fraction_text.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr size_t kMaxListedItems = 10;

uint64_t get_count(const json& object, const char* key) { return object.at(key); }
double get_number(const json& object, const char* key) { return object.at(key); }

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("{:<18}{}\n", label, text);
}

std::string format_known(const json& number, int precision) {
  return number.is_null() ? "unknown" : fmt::format("{:.{}f}", number.get<double>(), precision);
}

std::string format_latency(const json& latency) {
  if (latency.at("max").is_null()) return "unknown";
  return fmt::format("p50 {:.1f} ms, p99 {:.1f} ms, p99.9 {:.1f} ms, max {:.1f} ms",
                     get_number(latency, "p50"), get_number(latency, "p99"),
                     get_number(latency, "p999"), get_number(latency, "max"));
}

/// Lists the members of `object` with the largest values.
std::string format_largest(const json& object, int precision, std::string_view unit) {
  std::multimap<double, std::string, std::greater<>> sorted;
  for (const auto& item : object.items()) sorted.emplace(item.value(), item.key());
  std::string text;
  size_t count = 0;
  for (const auto& [value, key] : sorted) {
    if (count == kMaxListedItems) return fmt::format("{} and {} more", text, sorted.size() - count);
    text += fmt::format("{}{} ({:.{}f} {})", count++ > 0 ? ", " : "", key, value, precision, unit);
  }
  return text;
}

std::string format_totals(const json& report) {
  const double duration = get_number(report, "duration_s");
  const double triggered = get_number(report, "triggered");
  std::string text = format_line(
      "Triggers", fmt::format("{} offered = {} triggered + {} vetoed, in {:.2f} s",
                              get_count(report, "offered"), get_count(report, "triggered"),
                              get_count(report, "vetoed"), duration));
  for (const json& run : report.value("runs", json::array())) {
    if (!run.value("count_is_lower_bound", false)) continue;
    text += format_line(
        "  lower bound",
        fmt::format("run {} ended without a final count, so more triggers may have fired",
                    run.at("run").dump()));
  }
  if (const uint64_t count = report.value("unconfirmed_triggers", uint64_t{0}); count > 0) {
    text += format_line(
        "  unconfirmed",
        fmt::format(
            "{} of the triggered events were only reserved when the trigger lost its record",
            count));
  }
  text += format_line("Outcomes",
                      fmt::format("{} accepted ({:.2f}%), {} rejected, {} incomplete",
                                  get_count(report, "accepted"),
                                  100 * get_number(report, "accepted") / std::max(triggered, 1.0),
                                  get_count(report, "rejected"), get_count(report, "incomplete")));
  if (const uint64_t count = report.value("reduced", uint64_t{0}); count > 0) {
    text += format_line(
        "  reduced",
        fmt::format("{} of the rejected events have a record, of {:.0f} bytes on average", count,
                    get_number(report, "reduced_bytes") / static_cast<double>(count)));
  }
  text += format_line("Recorded", format_recorded_fraction(report));
  text += format_line("Throughput",
                      fmt::format("{:.0f} Hz, {} GB/s", duration > 0 ? triggered / duration : 0,
                                  format_known(report.at("built_gb_per_s"), 3)));
  const std::string causes = format_largest(report.at("dead_time_by_cause"), 3, "s");
  text += format_line("Dead time",
                      fmt::format("{:.3f}%{}{}", 100 * get_number(report, "dead_time_fraction"),
                                  causes.empty() ? "" : ": ", causes));
  text += format_line("Latency", format_latency(report.at("latency_ms")));
  text += format_line("  when accepted", format_latency(report.at("accepted_latency_ms")));
  text += format_line("  overhead", format_latency(report.at("overhead_ms")));
  if (const uint64_t count = get_count(report, "unknown_latency");
      count > 0 && !report.at("late").is_null()) {
    text += format_line("  unknown", fmt::format("for {} events, which count as late", count));
  }
  const json& limit = report.at("latency_limit_ms");
  text += format_line(
      "Events",
      fmt::format("{} over {}, {} reassigned, {} selection errors",
                  format_known(report.at("late"), 0),
                  limit.is_null() ? "their run's latency limit"
                                  : fmt::format("{:g} ms", limit.get<double>()),
                  get_count(report, "reassigned"), format_known(report.at("selection_errors"), 0)));
  if (report.contains("slot_utilization")) {
    text += format_line("Farm", fmt::format("slots {:.1f}% busy, {:.1f} events per block",
                                            100 * get_number(report, "slot_utilization"),
                                            get_number(report, "mean_block_events")));
    text += format_line("  mean by stage", format_largest(report["stage_latency_ms"], 1, "ms"));
  }
  if (!report.at("missing_sources").empty()) {
    text += format_line("Missing sources", format_largest(report["missing_sources"], 0, "events"));
  }
  return text;
}

/// Lists the paths that kept the most events.
std::string format_menu(const json& run) {
  const json menu = run.value("menu", json());
  if (menu.is_null()) return {};
  const std::string digest = menu.at("sha256");
  std::string text = format_line(
      "Selection", fmt::format("{} {}{}{:.16}, {} prescale changes", menu.value("name", ""),
                               menu.value("version", ""), digest.empty() ? "" : ", sha256 ", digest,
                               run.at("prescale_changes").size()));
  std::multimap<uint64_t, std::string, std::greater<>> lines;
  for (const auto& path : run.at("paths").items()) {
    const uint64_t kept = get_count(path.value(), "kept");
    lines.emplace(
        kept, format_line("  " + path.key() + " ", fmt::format("{} kept of {} fired", kept,
                                                               get_count(path.value(), "fired"))));
  }
  for (size_t count = 0; count < kMaxListedItems && !lines.empty(); ++count)
    text += lines.extract(lines.begin()).mapped();
  return lines.empty() ? text : text + fmt::format("  and {} more paths\n", lines.size());
}

std::string format_messages(const json& messages, uint64_t count, std::string_view prefix) {
  std::string text;
  const size_t listed_count = std::min(messages.size(), kMaxListedItems);
  for (size_t index = 0; index < listed_count; ++index) {
    text += fmt::format("{}: {}\n", prefix, messages[index].get<std::string>());
  }
  if (count > listed_count) text += fmt::format("{}: and {} more\n", prefix, count - listed_count);
  return text;
}

std::string format_audit(const json& audit) {
  // The launcher may add errors of its own.
  const uint64_t error_count =
      std::max<uint64_t>(get_count(audit, "error_count"), audit.at("errors").size());
  const std::string checked = fmt::format(
      "{} kept events on two nodes ({:.3f} GB); recomputed {} kept and {} rejected verdicts",
      get_count(audit, "verified_events"), get_number(audit, "verified_bytes") / 1e9,
      get_count(audit, "recomputed_kept_verdicts"),
      get_count(audit, "recomputed_rejected_verdicts"));
  const std::string transferred =
      audit.value("transferred_bytes", uint64_t{0}) == 0
          ? ""
          : format_line("Transferred",
                        fmt::format("{} kept events, once in each of their streams ({:.3f} GB)",
                                    get_count(audit, "transferred_events"),
                                    get_number(audit, "transferred_bytes") / 1e9));
  const uint64_t raw_count = audit.value("raw_fragments", uint64_t{0});
  const std::string raw =
      raw_count == 0
          ? ""
          : format_line("Raw", fmt::format("{} fragments are in no event; see talvik dump --raw",
                                           raw_count));
  return format_line("Verified", checked) + transferred + raw +
         format_messages(audit.at("warnings"), get_count(audit, "warning_count"), "warning") +
         format_messages(audit.at("errors"), error_count, "error") +
         format_line("Audit",
                     audit.at("ok") ? "clean" : fmt::format("FAILED with {} errors", error_count));
}

}  // namespace

std::string format_summary(const json& report) {
  const json& runs = report.at("runs");
  std::string text;
  if (runs.size() == 1) {
    text = format_line("Run", fmt::format("{} ({})", get_count(runs[0], "run"),
                                          runs[0].at("state").get<std::string>()));
  } else {
    text = format_line("Runs", std::to_string(runs.size()));
  }
  text += format_totals(report);
  if (runs.size() == 1) text += format_menu(runs[0]);
  if (report.contains("process_count") && report.contains("cpu_seconds")) {
    text += format_line(
        "Processes", fmt::format("{}, with {:.1f} CPU seconds", get_count(report, "process_count"),
                                 get_number(report, "cpu_seconds")));
  }
  if (report.contains("defects")) {
    text += format_messages(report["defects"], report["defects"].size(), "error");
  }
  return report.contains("audit") ? text + format_audit(report["audit"]) : text;
}

std::string format_luminosity_table(const json& report) {
  constexpr std::string_view kRow = "{:>5} {:>6} {:>9} {:>11} {:>10} {:>10} {:>11} {:>10} {:>10}\n";
  std::string text = fmt::format(kRow, "run", "block", "start_s", "triggered", "vetoed", "accepted",
                                 "rejected", "incomplete", "dead_time");
  for (const json& run : report.at("runs")) {
    for (const json& block : run.at("luminosity_blocks")) {
      text += fmt::format(kRow, get_count(run, "run"), get_count(block, "luminosity_block"),
                          fmt::format("{:.2f}", get_number(block, "start_s")),
                          get_count(block, "triggered"), get_count(block, "vetoed"),
                          get_count(block, "accepted"), get_count(block, "rejected"),
                          get_count(block, "incomplete"),
                          fmt::format("{:.3f}%", 100 * get_number(block, "dead_time_fraction")));
    }
  }
  return text;
}

}  // namespace talvik
