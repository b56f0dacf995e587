#include "simulation/farm/cost_model.h"

#include "config/load.h"
#include "config/syntax/table_reader.h"

namespace talvik::simulation {
namespace {

constexpr double kMaxNsPerByte = 1e6;

void read_machine_group(TableReader& table, MachineGroup& group) {
  table.require_keys({"nodes"});
  table.read_list("nodes", group.nodes, parse_node_selector);
  table.read_integer("count", group.count, 1);
  table.read_integer("cores", group.cores, 1);
  table.read_duration("tunnel_packet_time", group.tunnel_packet_time);
  table.read_number("tunnel_ns_per_byte", group.tunnel_ns_per_byte, 0, kMaxNsPerByte);
  table.read_integer("tunnel_queue_packets", group.tunnel_queue_packets, 1);
  table.read_duration("min_delay", group.min_delay);
  group.max_delay = group.min_delay;
  table.read_duration("max_delay", group.max_delay, group.min_delay);
  table.read_number("max_steal", group.max_steal, 0, 0.9);
  table.read_duration("steal_period", group.steal_period, 1ms);
  table.read_duration("stall_time", group.stall_time, 100us);
}

void read_slowdown(TableReader& table, Slowdown& slowdown) {
  table.require_keys({"nodes", "speed", "at", "for"});
  table.read_list("nodes", slowdown.nodes, parse_node_selector);
  table.read_number("speed", slowdown.speed, 1e-6, 1);
  table.read_duration("at", slowdown.at);
  table.read_duration("for", slowdown.length);
}

void read_costs(TableReader& table, CostModel& costs) {
  table.read_duration("wakeup_time", costs.wakeup_time);
  table.read_duration("send_time", costs.send_time);
  table.read_duration("receive_time", costs.receive_time);
  table.read_duration("message_time", costs.message_time);
  costs.manager_message_time = costs.message_time;
  table.read_duration("manager_message_time", costs.manager_message_time);
  table.read_duration("manager_event_time", costs.manager_event_time);
  table.read_number("send_ns_per_byte", costs.send_ns_per_byte, 0, kMaxNsPerByte);
  table.read_number("receive_ns_per_byte", costs.receive_ns_per_byte, 0, kMaxNsPerByte);
  table.read_number("source_ns_per_byte", costs.source_ns_per_byte, 0, kMaxNsPerByte);
  table.read_number("cpu_factor", costs.cpu_factor, 0, 1000);
  table.read_duration("slot_overhead", costs.slot_overhead);
  table.read_number("selection_ns_per_byte", costs.selection_ns_per_byte, 0, kMaxNsPerByte);
  table.read_duration("network_delay", costs.network_delay);
  table.read_duration("commit_time", costs.commit_time, 50us);
  table.read_number("commit_ns_per_byte", costs.commit_ns_per_byte, 0, kMaxNsPerByte);
  table.read_duration("sync_time", costs.sync_time);
  table.read_number("disk_bytes_per_second", costs.disk_bytes_per_second, 1, 1e15);
  table.read_size("io_thread_inbox_size", costs.io_thread_inbox_size, 0, 1 << 30);
  table.read_boolean("trigger_hardware", costs.trigger_hardware);
  table.read_tables("machines", [&](TableReader& entry) {
    read_machine_group(entry, costs.machines.emplace_back());
  });
  table.read_tables("slowdowns", [&](TableReader& entry) {
    read_slowdown(entry, costs.slowdowns.emplace_back());
  });
}

}  // namespace

CostModel load_cost_model(const std::string& path, const std::vector<std::string>& overrides) {
  CostModel costs;
  TableReader::read_document(path.empty() ? "" : read_text_file(path, "the model"),
                             path.empty() ? "model" : path, overrides,
                             TableReader::UnknownKeys::kRefuse,
                             [&](TableReader& root) { read_costs(root, costs); });
  return costs;
}

}  // namespace talvik::simulation
