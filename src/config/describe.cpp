#include "config/describe.h"

#include <fmt/format.h>

#include "config/load.h"
#include "config/sections.h"

namespace talvik {

std::string describe_config(const Config& config) {
  const ClusterConfig& cluster = config.cluster;
  double event_size = 0;
  uint64_t total_buffer_size = 0;
  std::map<std::pair<uint32_t, uint64_t>, IndexList> sources_by_sizes;
  for (SourceId source = 0; source < cluster.readouts; ++source) {
    const NodeConfig& readout = config.nodes.at({Role::kReadout, source});
    event_size += get_mean_payload_size(config, source);
    total_buffer_size += readout.buffer_size;
    sources_by_sizes[{readout.max_payload_size, readout.buffer_size}].push_back(source);
  }
  std::string text;
  const auto add_line = [&](std::string_view label, const std::string& value) {
    text += fmt::format("{:<16} {}\n", label, value);
  };
  const double rate = config.load.rate;
  const std::string aggregator_text =
      cluster.aggregators > 0 ? fmt::format(", {} aggregator", cluster.aggregators) : "";
  add_line("nodes", fmt::format("{}: 1 trigger, {} readout, {} manager, {} filter, {} storage, {} "
                                "etcd{}; {} ports",
                                config.nodes.size(), cluster.readouts, cluster.managers,
                                cluster.filters, cluster.storage_nodes, cluster.etcd_members,
                                aggregator_text, count_ports(config)));
  add_line("offered load",
           fmt::format("{}, {:.3g} GB/s", format_rate(rate), rate * event_size / 1e9));
  add_line("event size", fmt::format("mean {}, maximum {}", format_size(std::llround(event_size)),
                                     format_size(get_max_event_size(config))));
  for (const auto& [sizes, sources] : sources_by_sizes) {
    add_line("readout:" + format_index_list(sources),
             fmt::format("maximum payload {}, buffer {}", format_size(sizes.first),
                         format_size(sizes.second)));
  }
  add_line("readout buffers", fmt::format("{} in total", format_size(total_buffer_size)));
  add_line("filter memory", fmt::format("up to {} each", format_size(config.filter.memory)));
  std::vector<std::string_view> stand_ins;
  if (config.trigger.plugin.empty()) stand_ins.emplace_back("generated triggers");
  for (SourceId source = 0; source < cluster.readouts; ++source) {
    if (!get_source_plugin(config.fragments, source).library.empty()) continue;
    stand_ins.emplace_back("synthetic fragments");
    break;
  }
  if (config.selection.plugin.empty()) stand_ins.emplace_back("the built-in selection");
  add_line("stand-ins", stand_ins.empty() ? "none" : fmt::to_string(fmt::join(stand_ins, ", ")));
  const std::set<std::string>& keys = config.scenario.keys;
  add_line("scenario keys", keys.empty() ? "none" : fmt::to_string(fmt::join(keys, ", ")));
  if (keys.empty()) return text;
  add_line("runs",
           fmt::format("{} x {}, seed {}", config.scenario.run_count,
                       format_duration(config.scenario.run_duration), config.scenario.seed));
  add_line("faults", fmt::format("{} in run 1", expand_faults(config, 1).size()));
  return text;
}

std::string describe_nodes(const Config& config) {
  std::string text;
  for (const auto& [node, settings] : config.nodes) {
    const std::vector<uint16_t> ports = list_ports(settings);
    text += fmt::format("{:<13} {:<15} {:<17} rack:{} {}\n", format_node_id(node),
                        settings.endpoint.host,
                        ports.empty() ? "-" : fmt::to_string(fmt::join(ports, ",")), settings.rack,
                        settings.data_directory.string());
  }
  return text;
}

}  // namespace talvik
