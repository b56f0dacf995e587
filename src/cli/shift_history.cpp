// talvik runs, talvik log and talvik good-blocks.
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_query.h"
#include "cli/subcommand.h"
#include "offline/reader/transferred/run_directory.h"
#include "offline/reader/transferred/transferred_run.h"
#include "offline/scan/data_source.h"
#include "service/control/text_output.h"
#include "service/data/shift_queries.h"

namespace talvik {
namespace {

using nlohmann::json;

struct HistoryOptions {
  ClusterOptions cluster;
  QueryParameters parameters;
  std::string runs;
  std::optional<uint32_t> limit;
  bool json = false;

  explicit HistoryOptions(CLI::App& parser) {
    cluster.add_to(parser, /*has_positional_directory=*/true);
    parser.add_option("--run", runs, "Only this run, or a range such as 10-20 (default: all)");
  }

  void add_list_options(CLI::App& parser, uint32_t default_limit) {
    limit = default_limit;
    parser.add_option("--limit", limit, fmt::format("List the latest so many ({})", default_limit))
        ->check(CLI::PositiveNumber);
    parser.add_flag("--json", json, "Print a JSON array");
  }

  CLI::Option* add_parameter(CLI::App& parser, const char* option, const char* name,
                             const char* description) {
    const auto add_values = [this, name](const std::vector<std::string>& values) {
      for (const std::string& value : values) parameters.emplace(name, value);
    };
    return parser.add_option_function<std::vector<std::string>>(option, add_values, description)
        ->allow_extra_args(false);
  }
};

using Formatter = std::string (*)(const json&);

/// Prints member `key` of all pages of `path` together; an array has its oldest element first.
/// Returns the exit status.
int print_pages(const HistoryOptions& options, const char* path, const char* key,
                Formatter format) {
  QueryParameters parameters = options.parameters;
  const auto set_parameter = [&](const char* name, uint64_t value) {
    parameters.erase(name);
    parameters.emplace(name, std::to_string(value));
  };
  RunNumber first_run = 0;
  RunNumber last_run = UINT32_MAX;
  if (const std::string& runs = options.runs; !runs.empty()) {
    const size_t separator = runs.find('-');
    first_run = parse_parameter<RunNumber>(runs.substr(0, separator), "--run");
    last_run = parse_parameter<RunNumber>(runs.substr(separator + 1), "--run");
    if (first_run == 0 || first_run > last_run) {
      throw InputError(fmt::format("--run={} must be a run from 1 on, or a rising range", runs));
    }
    set_parameter("first_run", first_run);
    set_parameter("last_run", last_run);
  }
  std::filesystem::path directory = options.cluster.get_data_directory();
  // A run's records are copied before the ledger has the losses that its stream files list.
  if (path == std::string_view(kGoodBlocksPath) && find_copied_run(directory)) {
    const RunDirectory run(std::filesystem::canonical(directory).parent_path());
    if (run.read_identity()) directory = run.get_path();
  }
  std::optional<ClusterQuery> cluster;
  const std::optional<RunNumber> only_run = find_copied_run(directory);
  if (only_run) {
    if (*only_run < first_run || *only_run > last_run)
      open_data_directory(directory).check_holds_run(first_run);
    set_parameter("first_run", *only_run);
    set_parameter("last_run", *only_run);
  } else if (directory.empty() || list_transferred_runs(directory).empty()) {
    cluster.emplace(options.cluster);
  } else {
    for (const std::string& warning : describe_absent_runs(directory, {first_run, last_run + 1ULL}))
      fmt::print(stderr, "talvik: warning: {}\n", warning);
  }
  const auto fetch_page = [&] {
    if (!cluster && !only_run) return answer_transferred_query(directory, path, parameters);
    if (cluster && !cluster->is_offline()) {
      return json::parse(cluster->fetch_list(httplib::append_query_params(path, parameters)));
    }
    RunIndexReader reader;
    return answer_shift_query(Ledger(open_local_source(directory)), reader, path, parameters);
  };
  json result;
  bool is_whole = true;
  std::optional<bool> has_run_with_sources;
  while (result.size() < options.limit.value_or(UINT32_MAX)) {
    if (options.limit) set_parameter("limit", *options.limit - result.size());
    const json page = fetch_page();
    for (const char* name : {"errors", "warnings"}) {
      for (const json& message : page.value(name, json()))
        fmt::print(stderr, "talvik: {}\n", message.get<std::string>());
    }
    is_whole &= !page.contains("errors");
    if (page.contains("has_sources") && !has_run_with_sources.value_or(false))
      has_run_with_sources = page["has_sources"].get<bool>();
    const json& part = page.at(key);
    if (result.is_null()) result = json(part.type());
    if (part.is_array()) {
      result.insert(result.end(), part.begin(), part.end());
    } else {
      result.update(part);
    }
    if (page.at("next_last_run").is_null()) break;
    set_parameter("last_run", page["next_last_run"]);
  }
  if (cluster && cluster->has_unconfirmed_list()) {
    fmt::print(stderr,
               "talvik: the manager cannot reach the outcome log, so this list may lack the latest "
               "entries\n");
    is_whole = false;
  }
  if (is_whole && !has_run_with_sources.value_or(true))
    throw InputError("--sources names a readout that none of the selected runs has");
  if (result.is_array()) std::reverse(result.begin(), result.end());
  fmt::print("{}", format(result));
  return is_whole ? 0 : 1;
}

std::string format_json(const json& value) {
  return value.dump(-1, ' ', false, json::error_handler_t::replace) + "\n";
}

SubcommandAction define_list(CLI::App& parser, const char* path, const char* key,
                             uint32_t default_limit, Formatter format_text) {
  const auto options = std::make_shared<HistoryOptions>(parser);
  options->add_list_options(parser, default_limit);
  return
      [=] { return print_pages(*options, path, key, options->json ? format_json : format_text); };
}

SubcommandAction define_runs(CLI::App& parser) {
  return define_list(parser, kRunsPath, "runs", 50, format_runs_text);
}

SubcommandAction define_log(CLI::App& parser) {
  return define_list(parser, kLogPath, "entries", 200, format_log_text);
}

SubcommandAction define_good_blocks(CLI::App& parser) {
  const auto options = std::make_shared<HistoryOptions>(parser);
  options->add_parameter(
      parser, "--sources", "sources",
      "Required readouts, such as 0-7,12, or a group; repeatable (default: all)");
  options
      ->add_parameter(parser, "--max-missing", "max_missing",
                      "The share of events that may lack each of them (default: 0)")
      ->expected(1);
  options->add_parameter(parser, "--max-dead-time", "max_dead_time", "Such as 1% (default: 5%)")
      ->expected(1);
  options
      ->add_parameter(parser, "--max-errors", "max_errors",
                      "The share of events on which the selection may fail (default: 0)")
      ->expected(1);
  options
      ->add_parameter(parser, "--max-uncertainty", "max_uncertainty",
                      "The share of time or of events that may be estimated (default: 0.1%)")
      ->expected(1);
  return [options] { return print_pages(*options, kGoodBlocksPath, "blocks", format_json); };
}

const bool kRegistered =
    register_subcommand("runs", "List the runs with their dates, users and totals", define_runs) &&
    register_subcommand("log", "Show the history of alarms, failovers and commands", define_log) &&
    register_subcommand("good-blocks", "List the luminosity blocks that are fit for analysis",
                        define_good_blocks);

}  // namespace
}  // namespace talvik
