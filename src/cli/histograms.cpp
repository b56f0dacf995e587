#include <fmt/core.h>
#include <httplib.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_query.h"
#include "cli/subcommand.h"
#include "http/parameters.h"
#include "offline/reader/histograms/histogram_query.h"
#include "offline/reader/transferred/transferred_run.h"
#include "service/control/histogram_text.h"

namespace talvik {
namespace {

using nlohmann::json;

struct HistogramOptions {
  ClusterOptions cluster;
  HistogramQuery query;
  std::string blocks;
  bool is_json = false;
};

HistogramQuery create_query(const HistogramOptions& options) {
  HistogramQuery query = options.query;
  const std::string& blocks = options.blocks;
  if (blocks.empty()) return query;
  const size_t separator = blocks.find('-');
  query.first_block = parse_parameter<uint32_t>(blocks.substr(0, separator), "--block");
  const auto last_block = parse_parameter<uint32_t>(blocks.substr(separator + 1), "--block");
  if (last_block < query.first_block)
    throw InputError(fmt::format("--block={} must be a block, or a rising range", blocks));
  query.end_block = std::min(last_block, UINT32_MAX - 1) + 1;
  return query;
}

json fetch_answer(const ClusterOptions& options, const HistogramQuery& query) {
  const std::filesystem::path& directory = options.get_data_directory();
  if (find_copied_run(directory) || (!directory.empty() && !is_data_directory(directory) &&
                                     !list_transferred_runs(directory).empty())) {
    return query_histograms(directory, query);
  }
  ClusterQuery cluster(options);
  if (cluster.is_offline()) return query_histograms(directory, query);
  httplib::Params parameters{{"first_block", std::to_string(query.first_block)},
                             {"name", query.pattern}};
  if (query.end_block) parameters.emplace("end_block", std::to_string(*query.end_block));
  return json::parse(cluster.fetch_resource(
      httplib::append_query_params(fmt::format("/v1/runs/{}/histograms", query.run), parameters)));
}

int print_histograms(const HistogramOptions& options) {
  const json answer = fetch_answer(options.cluster, create_query(options));
  for (const json& warning : answer.value("warnings", json()))
    fmt::print(stderr, "talvik: warning: {}\n", warning.get<std::string>());
  if (options.query.pattern != kAllHistograms && answer["names"].empty() &&
      answer["filled_events"] > 0) {
    throw InputError(fmt::format("no histogram of run={} matches --name={}", options.query.run,
                                 options.query.pattern));
  }
  fmt::print("{}", options.is_json
                       ? answer.dump(-1, ' ', false, json::error_handler_t::replace) + "\n"
                       : format_histograms_text(answer));
  return 0;
}

SubcommandAction define_histograms(CLI::App& parser) {
  const auto options = std::make_shared<HistogramOptions>();
  options->cluster.add_to(parser, /*has_positional_directory=*/true);
  parser.add_option("--run", options->query.run, "The run number")->required();
  parser.add_option("--block", options->blocks,
                    "A luminosity block, or a range such as 3-7 (default: all that have ended)");
  parser.add_option("--name", options->query.pattern,
                    "Only the histograms that match, such as 'jets/*'. One is shown with its bins");
  parser.add_flag("--json", options->is_json, "Print one line of JSON, with all bins");
  return [options] { return print_histograms(*options); };
}

const bool kRegistered = register_subcommand(
    "histograms", "Show the selection's histograms and the CPU time of its paths",
    define_histograms);

}  // namespace
}  // namespace talvik
