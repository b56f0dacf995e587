#include <fmt/core.h>

#include "cli/cluster_query.h"
#include "cli/subcommand.h"
#include "config/syntax/units.h"
#include "offline/reader/node_files.h"
#include "service/control/offline_query.h"
#include "service/control/text_output.h"

namespace talvik {
namespace {

struct EventOptions {
  ClusterOptions cluster;
  RunNumber run = 0;
  std::string event;
  bool json = false;
};

std::string query_event(const ClusterOptions& options, RunNumber run, EventNumber event) {
  if (find_copied_run(options.get_data_directory()))
    return query_event_offline(options.get_data_directory(), run, event);
  ClusterQuery cluster(options);
  if (cluster.is_offline()) return query_event_offline(options.get_data_directory(), run, event);
  return cluster.fetch_resource(fmt::format("/v1/runs/{}/events/{}", run, event));
}

int run_event(const EventOptions& options) {
  const std::string document =
      query_event(options.cluster, options.run, parse_integer(options.event));
  fmt::print("{}", options.json ? document : format_event_text(document));
  return 0;
}

SubcommandAction define_event(CLI::App& parser) {
  const auto options = std::make_shared<EventOptions>();
  parser.add_option("run", options->run, "The run number")->required();
  parser.add_option("number", options->event, "The event number")->required();
  options->cluster.add_to(parser);
  parser.add_flag("--json", options->json, "Print one line of JSON");
  return [options] { return run_event(*options); };
}

const bool kRegistered =
    register_subcommand("event", "Show what happened to one event", define_event);

}  // namespace
}  // namespace talvik
