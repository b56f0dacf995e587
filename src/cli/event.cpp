#include <fmt/core.h>

#include "cli/cluster_options.h"
#include "cli/subcommand.h"
#include "config/units.h"
#include "deploy/data_directory.h"
#include "service/control/client.h"
#include "service/control/offline_query.h"
#include "service/control/text_output.h"
#include "service/http/client.h"

namespace talvik {
namespace {

struct EventOptions {
  ClusterOptions cluster;
  RunNumber run = 0;
  std::string event;
  bool json = false;
};

constexpr Duration kProbeTimeout = 300ms;

std::string query_event(const ClusterOptions& cluster, RunNumber run, EventNumber event) {
  const std::filesystem::path& directory = cluster.get_data_directory();
  ControlClient client(cluster.load_cluster());
  if (!directory.empty() && !find_lock_holder(directory) && !client.get_status(kProbeTimeout)) {
    return query_event_offline(directory, run, event);
  }
  const std::optional<ApiResponse> response =
      client.get_resource(fmt::format("/v1/runs/{}/events/{}", run, event), cluster.get_timeout());
  if (!response) throw std::runtime_error(client.describe_failure());
  if (response->status != 200) {
    throw std::runtime_error(get_error_message(response->status, response->body));
  }
  return response->body;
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
