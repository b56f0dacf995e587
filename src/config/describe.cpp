#include "config/describe.h"

#include <fmt/format.h>

#include "config/load.h"
#include "config/sections.h"
#include "format/event_batch.h"
#include "ledger/reduction.h"

namespace talvik {
namespace {

/// Returns the mean bytes of one copy of an event with the sources of `stream`, without products.
uint64_t estimate_stored_size(const Config& config, const MenuStream& stream) {
  double size = sizeof(StoredEventHeader) + encode_event_trailer(0, {}, {}, {}, 0ns).size();
  for (const SourceId source : stream.list_sources(config.cluster.readouts))
    size += sizeof(FragmentHeader) + get_mean_payload_size(config, source);
  return std::llround(size);
}

/// Returns one line for each stream. Only a run knows the paths' rates and the products' sizes.
std::vector<std::string> describe_streams(const Config& config) {
  const Menu menu{.paths = config.selection.paths, .streams = config.selection.streams};
  std::map<std::string, MenuStream> streams;
  for (const MenuStream& stream : menu.streams) streams[stream.name] = stream;
  for (const MenuPath& path : menu.paths) {
    for (const std::string& name : path.streams) streams.try_emplace(name);
  }
  std::set<std::string> record_streams;
  for (const auto& [stream, paths] : create_reduction(menu).streams) {
    if (!paths.empty()) record_streams.insert(stream.name);
  }
  const uint64_t whole_size = estimate_stored_size(config, {});
  std::vector<std::string> lines;
  for (const auto& [name, stream] : streams) {
    const uint64_t size = estimate_stored_size(config, stream);
    const bool has_records = record_streams.contains(name);
    const double write_rate = 2 * config.load.rate / 100 * double(has_records ? size : whole_size);
    std::string& line = lines.emplace_back(
        fmt::format("{}: {} of {} plus products; storage writes {}/s for each 1% of the triggers",
                    name, has_records ? "records" : "events", format_size(size),
                    format_size(std::llround(write_rate))));
    if (has_records || !stream.sources) continue;
    line += stream.is_reduced ? ", because each of its paths also has a stream that is not reduced"
                              : ", because it stores them whole without reduce = \"filter\"";
  }
  return lines;
}

}  // namespace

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
  add_line("nodes",
           fmt::format("{}: 1 trigger, {} readout, {} manager, {} filter, {} storage, {} "
                       "etcd; {} ports",
                       config.nodes.size(), cluster.readouts, cluster.managers, cluster.filters,
                       cluster.storage_nodes, cluster.etcd_members, count_ports(config)));
  const size_t process_count =
      list_process_nodes(config, select_nodes(config, {.role = Role::kReadout})).size();
  if (process_count < cluster.readouts) {
    add_line("sources", fmt::format("{} in {} readout processes", cluster.readouts, process_count));
  }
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
  for (const std::string& line : describe_streams(config)) add_line("stream", line);
  std::vector<std::string_view> stand_ins;
  if (config.trigger.plugin.empty()) stand_ins.emplace_back("generated triggers");
  if (config.playback) stand_ins.emplace_back("a playback of recorded fragments");
  for (SourceId source = 0; source < cluster.readouts && !config.playback; ++source) {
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
