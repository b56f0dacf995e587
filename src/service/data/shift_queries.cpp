#include "service/data/shift_queries.h"

#include <nlohmann/json.hpp>

#include "base/path_alias.h"
#include "base/system.h"
#include "config/syntax/units.h"
#include "config/tables/cluster_config.h"
#include "format/time_accounting.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/reader/transferred/run_directory.h"
#include "offline/reader/transferred/transferred_run.h"
#include "offline/scan/recomputer.h"
#include "service/data/log_entries.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr Duration kPageTime = 500ms;
constexpr uint32_t kDefaultRunLimit = 20;
constexpr uint32_t kDefaultEntryLimit = 200;

json describe_run(const RunIndex& run) {
  const TriggerInterval totals = run.sum_intervals();
  const Duration start_time(run.start.unix_time_ns);
  const OutcomeCounts& counts = run.counts;
  json result = {
      {"run", run.start.run},
      {"state", get_run_state_name(run.state)},
      {"start_unix_time_s", to_seconds(start_time)},
      {"end_unix_time_s", run.state == RunState::kStopped
                              ? json(to_seconds(start_time + totals.end_time - totals.start_time))
                              : json()},
      {"duration_s", to_seconds(get_active_time(totals))},
      {"luminosity_blocks", run.luminosity_blocks.size()},
      {"triggered", counts.accepted + counts.rejected + counts.incomplete},
      {"accepted", counts.accepted},
      {"rejected", counts.rejected},
      {"reduced", counts.reduced},
      {"incomplete", counts.incomplete},
      {"vetoed", totals.vetoed_count},
      {"dead_time_fraction",
       compute_dead_time_fraction(totals.dead_times, get_active_time(totals))},
      {"count_is_lower_bound", is_count_lower_bound(run)},
      {"playback", is_playback_run(run.start.plugins)},
      {"pruned", run.pruned},
      {"retired", run.retired},
      {"user", ""},
      {"comment", ""},
      {"stop_user", ""},
      {"stop_comment", ""}};
  for (const auto& [name, prefix] : {std::pair("start", ""), std::pair("stop", "stop_")}) {
    const auto action = std::ranges::find(run.actions, name, [](const OperatorAction& other) {
      return other.command.substr(0, other.command.find(' '));
    });
    if (action == run.actions.end()) continue;
    result[prefix + std::string("user")] = action->user;
    result[prefix + std::string("comment")] = action->comment;
  }
  return result;
}

void add_sources(BlockConditions& conditions, const FragmentsConfig& fragments,
                 const std::string& selector) {
  std::ranges::copy(select_sources(fragments, kMaxReadouts, selector),
                    std::inserter(conditions.sources, conditions.sources.end()));
}

/// A fault of the request, which omitting a run must not hide.
struct UnknownGroupError : InputError {
  using InputError::InputError;
};

/// The limits for a good block. A group may have other sources in each run.
struct LuminosityBlockRequest {
  BlockConditions conditions;
  std::vector<std::string> groups;

  /// Throws UnknownGroupError if the run's recorded configuration lacks one of `groups`.
  BlockConditions resolve_groups(const RunStart& start) const {
    BlockConditions result = conditions;
    if (groups.empty()) return result;
    const FragmentsConfig fragments = parse_run_config(start).fragments;
    try {
      for (const std::string& group : groups) add_sources(result, fragments, group);
    } catch (const InputError& error) {
      throw UnknownGroupError(fmt::format("run={}: {}", start.run, error.what()));
    }
    return result;
  }
};

/// Hands out each parameter of a query once.
class ParameterReader {
 public:
  explicit ParameterReader(QueryParameters parameters) : parameters_(std::move(parameters)) {}

  uint32_t take_integer(const std::string& name, uint32_t default_value) {
    const std::optional<std::string> text = take_text(name);
    return text ? parse_parameter<uint32_t>(*text, name) : default_value;
  }

  LuminosityBlockRequest take_block_request() {
    LuminosityBlockRequest request;
    BlockConditions& conditions = request.conditions;
    take_fraction("max_dead_time", conditions.max_dead_time_fraction);
    take_fraction("max_missing", conditions.max_missing_fraction);
    take_fraction("max_errors", conditions.max_error_fraction);
    take_fraction("max_uncertainty", conditions.max_uncertain_fraction);
    while (const std::optional<std::string> text = take_text("sources")) {
      if (text->find_first_not_of("0123456789,-") == std::string::npos) {
        add_sources(conditions, {}, "readout:" + *text);
      } else {
        request.groups.push_back(*text);
      }
    }
    return request;
  }

  void check_all_taken() const {
    if (parameters_.empty()) return;
    throw InputError(fmt::format("the parameter {} is unknown", parameters_.begin()->first));
  }

 private:
  std::optional<std::string> take_text(const std::string& name) {
    auto parameter = parameters_.extract(name);
    return parameter ? std::optional(std::move(parameter.mapped())) : std::nullopt;
  }

  void take_fraction(const std::string& name, double& fraction) {
    const std::optional<std::string> text = take_text(name);
    if (!text) return;
    try {
      fraction = parse_number(*text);
    } catch (const InputError&) {
      fraction = -1;
    }
    if (fraction >= 0 && fraction <= 1) return;
    throw InputError(fmt::format("{}={} must be from 0 to 1, such as 0.05 or 5%", name, *text));
  }

  QueryParameters parameters_;
};

std::string describe_omission(RunNumber run, const std::runtime_error& error) {
  return fmt::format("run={} is omitted: {}", run, resolve_path_alias(error.what()));
}

class ShiftQuery {
 public:
  ShiftQuery(const Ledger& ledger, RunIndexReader& reader, QueryParameters parameters)
      : ledger_(ledger),
        reader_(reader),
        parameters_(std::move(parameters)),
        first_run_(parameters_.take_integer("first_run", 0)),
        last_run_(parameters_.take_integer("last_run", UINT32_MAX)) {
    if (first_run_ > 0) ledger.check_run_exists(first_run_);
    if (last_run_ <= ledger.get_summary().run) return;
    last_run_ = ledger.get_summary().run;
    try {
      ledger.check_end_is_intact();
    } catch (const std::runtime_error& error) {
      omissions_.push_back(
          fmt::format("what follows run={} is omitted: {}", last_run_, error.what()));
    }
  }

  json list_runs() {
    const uint32_t limit = parameters_.take_integer("limit", kDefaultRunLimit);
    json runs = json::array();
    const json next = visit_runs([&] { return runs.size() < limit; },
                                 [&](const RunIndex& run) { runs.push_back(describe_run(run)); });
    return {{"runs", std::move(runs)}, {"next_last_run", next}};
  }

  json read_log() {
    const uint32_t limit = parameters_.take_integer("limit", kDefaultEntryLimit);
    json entries = json::array();
    const auto add_entries = [&](const RunIndex& run) {
      for (json& entry : list_log_entries(run)) {
        if (entries.size() < limit) entries.push_back(std::move(entry));
      }
    };
    const json next = visit_runs([&] { return entries.size() < limit; }, add_entries);
    if (ledger_.get_summary().run == 0) add_entries(read_initial_index());
    return {{"entries", std::move(entries)}, {"next_last_run", next}};
  }

  json list_good_blocks() {
    const LuminosityBlockRequest request = parameters_.take_block_request();
    json blocks = json::object();
    std::optional<bool> has_run_with_sources;
    const auto add_blocks = [&](const RunIndex& run) {
      const BlockConditions conditions = request.resolve_groups(run.start);
      if (!has_run_with_sources.value_or(false))
        has_run_with_sources = has_sources(run.start.source_count, request.conditions);
      const std::vector<LuminosityBlockRange> ranges = find_good_blocks(run, conditions);
      if (!ranges.empty()) blocks[std::to_string(run.start.run)] = ranges;
    };
    const json next = visit_runs([] { return true; }, add_blocks);
    json page = {{"blocks", std::move(blocks)}, {"next_last_run", next}};
    if (has_run_with_sources) page["has_sources"] = *has_run_with_sources;
    for (const auto& [run, failure] : read_failures_) {
      page["errors"].push_back(
          fmt::format("run={} may have further good blocks: {}", run, failure));
    }
    return page;
  }

  /// Returns a message for each run that could not be read.
  const std::vector<std::string>& get_omissions() const { return omissions_; }

 private:
  /// Returns the next run that it would have visited, or null. Take every parameter before.
  json visit_runs(const std::function<bool()>& needs_more,
                  const std::function<void(const RunIndex&)>& visit) {
    parameters_.check_all_taken();
    const Time deadline = get_monotonic_time() + kPageTime;
    for (RunNumber run = last_run_; run > 0 && run >= first_run_; --run) {
      if (!needs_more() || (run < last_run_ && get_monotonic_time() > deadline)) return run;
      if (const std::optional<RunIndex> index = read_run_index(run)) visit(*index);
    }
    return nullptr;
  }

  /// A lost ledger file must not hide the other runs, so an outdated summary then stands for it.
  /// Returns `std::nullopt` if the run has no summary either.
  std::optional<RunIndex> read_run_index(RunNumber run) {
    try {
      return reader_.read_index(ledger_, run);
    } catch (const std::runtime_error& error) {
      std::optional<RunIndex> summary = ledger_.read_stored_summary(run);
      if (!summary) {
        omissions_.push_back(describe_omission(run, error));
        return std::nullopt;
      }
      ledger_.set_retention(*summary);
      read_failures_[run] = resolve_path_alias(error.what());
      return summary;
    }
  }

  RunIndex read_initial_index() const {
    LedgerIndexBuilder builder;
    LedgerCursor cursor(ledger_, 1);
    while (cursor.get_next_sequence() <= ledger_.get_summary().position.sequence) {
      const ByteView encoded = cursor.read_entry();
      const LedgerEntry entry = decode_entry(encoded);
      builder.add_entry(entry, advance_position(entry.previous, encoded));
    }
    return builder.get_initial_index();
  }

  const Ledger& ledger_;
  RunIndexReader& reader_;
  ParameterReader parameters_;
  RunNumber first_run_;
  RunNumber last_run_;
  std::map<RunNumber, std::string> read_failures_;  // Of the runs that have only such a summary.
  std::vector<std::string> omissions_;
};

std::optional<RunIndex> find_stored_summary(const std::filesystem::path& records, RunNumber run) {
  try {
    return Ledger(open_data_directory(records)).read_stored_summary(run);
  } catch (const std::runtime_error&) {
    return std::nullopt;  // The page of the records' own run has that error.
  }
}

/// The ledger lists what happens between two runs under the first one, whose records may be older.
/// The records of the next run have its final summary.
std::vector<json> list_transferred_log_entries(const std::filesystem::path& destination,
                                               const RunIndex& run) {
  const std::optional<RunDirectory> next = find_run_directory(destination, run.start.run + 1);
  if (next && next->read_block_count()) {
    const std::optional<RunIndex> summary =
        find_stored_summary(next->get_records_path(), run.start.run);
    if (summary && encode(summary->start) == encode(run.start) &&
        summary->actions.size() + summary->notices.size() > run.actions.size() + run.notices.size())
      return list_log_entries(*summary);
  }
  return list_log_entries(run);
}

void add_transferred_run(const std::filesystem::path& destination, RunNumber number,
                         std::string_view path, uint32_t limit,
                         const LuminosityBlockRequest& request, json& page) {
  const std::optional<RunDirectory> directory = find_run_directory(destination, number);
  if (directory && !directory->read_block_count()) {
    page["errors"].push_back(fmt::format("the transfer of run={} is not complete", number));
  }
  if (path != kGoodBlocksPath) {
    if (directory && directory->read_block_count() && !directory->read_completion()) {
      page["errors"].push_back(fmt::format(
          "run={} lacks luminosity blocks that were pruned without this destination", number));
    }
    // The ledger files arrive last.
    if (!directory || directory->read_block_count()) {
      const RunIndex run = Ledger(open_data_directory(get_transferred_records(destination, number)))
                               .read_run_index(number);
      page["runs"].push_back(describe_run(run));
      for (json& entry : list_transferred_log_entries(destination, run)) {
        if (page["entries"].size() < limit) page["entries"].push_back(std::move(entry));
      }
    }
  } else if (!directory || directory->read_block_count() || !directory->list_blocks().empty()) {
    const RunReader run(destination, number);
    const RunInfo& info = run.get_info();
    const BlockConditions conditions = request.resolve_groups(
        {.run = number, .source_count = info.source_count, .configuration = info.configuration});
    page["has_sources"] = has_sources(info.source_count, request.conditions);
    std::vector<LuminosityBlockRange> missing;
    const std::vector<LuminosityBlockRange> ranges = find_good_blocks(run, conditions, &missing);
    for (const auto& [first, last] : missing) {
      page["warnings"].push_back(
          fmt::format("run={}: the luminosity blocks {} to {} are not good here, because their "
                      "files are missing",
                      number, first, last));
    }
    if (!ranges.empty()) page["blocks"][std::to_string(number)] = ranges;
  }
}

}  // namespace

json answer_shift_query(const Ledger& ledger, RunIndexReader& reader, std::string_view path,
                        QueryParameters parameters) {
  ShiftQuery query(ledger, reader, std::move(parameters));
  json page = path == kRunsPath  ? query.list_runs()
              : path == kLogPath ? query.read_log()
                                 : query.list_good_blocks();
  for (const std::string& message : query.get_omissions()) page["errors"].push_back(message);
  return page;
}

json answer_transferred_query(const std::filesystem::path& destination, std::string_view path,
                              const QueryParameters& parameters) {
  ParameterReader reader(parameters);
  const RunNumber first_run = reader.take_integer("first_run", 0);
  const RunNumber last_run = reader.take_integer("last_run", UINT32_MAX);
  std::set<std::string> header_errors;
  std::vector<RunNumber> runs = list_transferred_runs(destination, &header_errors);
  std::ranges::copy(list_unidentified_runs(destination), std::back_inserter(runs));
  std::ranges::sort(runs);
  std::erase_if(runs, [&](RunNumber run) { return run < first_run || run > last_run; });
  if (runs.empty()) {
    if (!header_errors.empty()) throw std::runtime_error(*header_errors.begin());
    throw InputError(
        fmt::format("{} has no run from {} to {}", destination.string(), first_run, last_run));
  }
  const RunNumber number = runs.back();
  json page = {{"runs", json::array()}, {"entries", json::array()}, {"blocks", json::object()}};
  const uint32_t limit = reader.take_integer("limit", kDefaultEntryLimit);
  const LuminosityBlockRequest request = reader.take_block_request();
  try {
    add_transferred_run(destination, number, path, limit, request, page);
  } catch (const UnknownGroupError&) {
    throw;
  } catch (const std::runtime_error& error) {
    page["errors"].push_back(describe_omission(number, error));
  }
  if (runs.size() == 1) {  // Only the last page reports them.
    for (const std::string& error : header_errors) page["errors"].push_back(error);
  }
  page["next_last_run"] = runs.size() > 1 ? json(number - 1) : json();
  return page;
}

}  // namespace talvik
