#include "service/control/status_document.h"

#include <nlohmann/json.hpp>

#include "base/version.h"
#include "config/syntax/node_list.h"
#include "http/access_policy.h"
#include "service/control/diagnosis.h"
#include "service/control/status_json.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

using nlohmann::json;

json encode_node(std::optional<NodeId> node) { return node ? json(format_node_id(*node)) : json(); }

json encode_finding(const Finding& finding) {
  return {{"severity", get_severity_name(finding.severity)},
          {"code", finding.code},
          {"node", encode_node(finding.node)},
          {"message", finding.message},
          {"advice", finding.advice}};
}

json encode_sample(const ActivitySample& sample) {
  const std::optional<BusyCause> cause = sample.dead_time_cause;
  return {{"unix_time_s", sample.unix_time_s},
          {"trigger_rate_hz", sample.trigger_rate_hz},
          {"decision_rate_hz", sample.decision_rate_hz},
          {"accept_rate_hz", sample.accept_rate_hz},
          {"built_bytes_per_s", sample.built_bytes_per_s},
          {"dead_time_fraction", sample.dead_time_fraction},
          {"dead_time_cause", cause ? json(format_busy_cause(*cause)) : json()},
          {"dead_time_reason", cause ? json(cause->get_reason_name()) : json()},
          {"slot_utilization", sample.slot_utilization},
          {"mean_latency_s", to_seconds(sample.mean_latency)},
          {"max_latency_s", to_seconds(sample.max_latency)},
          {"overhead_p999_s", to_seconds(sample.overhead)}};
}

template <class Element, class Function>
json encode_each(const std::vector<Element>& elements, Function encode_element) {
  json values = json::array();
  for (const Element& element : elements) values.push_back(encode_element(element));
  return values;
}

template <class Report>
json count_states(const std::vector<Report>& reports) {
  std::map<std::string, size_t> counts{{"total", reports.size()}, {"ok", 0}};
  for (const Report& report : reports) ++counts[std::string(get_node_state(report))];
  return counts;
}

/// Returns the nodes that are masked or drained, by their detailed state.
template <class Report>
json list_excluded_nodes(Role role, const std::vector<Report>& reports, std::string_view state) {
  std::map<std::string, IndexList> groups;
  for (const uint16_t index : find_nodes(reports, state)) {
    groups[std::string(get_detailed_state(reports[index]))].push_back(index);
  }
  json names = json::object();
  for (const auto& [detail, indices] : groups) names[detail] = format_nodes(role, indices);
  return names;
}

json create_node_map(const ClusterStatus& status) {
  const auto get_state = [](const auto& report) { return get_node_state(report); };
  const auto get_detail = [](const auto& report) { return get_detailed_state(report); };
  const auto get_lag_ms = [](const auto& readout) {
    return std::chrono::round<std::chrono::milliseconds>(get_lag(readout)).count();
  };
  const auto get_percent = [](const auto& readout) {
    return std::lround(get_occupancy(readout) * 100);
  };
  const auto get_pool = [](const FilterReport& filter) {
    return filter.status.pool ? json(*filter.status.pool) : json();
  };
  const auto is_building = [](const auto& filter) { return filter.is_building; };
  const auto is_dispatching = [](const FilterReport& filter) {
    return is_reporting(filter) && filter.status.is_dispatching;
  };
  return {{"readout_state", encode_each(status.readouts, get_state)},
          {"readout_detailed_state", encode_each(status.readouts, get_detail)},
          {"readout_lag_ms", encode_each(status.readouts, get_lag_ms)},
          {"readout_occupancy_percent", encode_each(status.readouts, get_percent)},
          {"filter_state", encode_each(status.filters, get_state)},
          {"filter_detailed_state", encode_each(status.filters, get_detail)},
          {"filter_assigned_events",
           encode_each(status.filters, std::mem_fn(&FilterReport::assigned_events))},
          {"filter_decided_events",
           encode_each(status.filters, std::mem_fn(&FilterReport::decided_events))},
          {"filter_pool", encode_each(status.filters, get_pool)},
          {"building_filters", find_nodes_if(status.filters, is_building)},
          {"dispatching_filters", find_nodes_if(status.filters, is_dispatching)},
          {"storage_state", encode_each(status.storage_nodes, get_state)}};
}

json encode_load(NodeId node, const NodeLoad& load) {
  return {{"node", format_node_id(node)},
          {"thread_busy_percent", load.busy_percent},
          {"link_percent", load.link_percent}};
}

/// Appends the reporting nodes of `role` whose thread or link has the highest load.
template <class Report>
void append_busiest_nodes(Role role, const std::vector<Report>& reports, json& nodes) {
  constexpr size_t kMaxNodeCount = 3;
  IndexList indices =
      find_nodes_if(reports, [](const Report& report) { return is_reporting(report); });
  std::ranges::stable_sort(indices, std::greater(), [&](uint16_t index) {
    const NodeLoad& load = reports[index].status.counters.load;
    return std::max(load.busy_percent, load.link_percent);
  });
  indices.resize(std::min(indices.size(), kMaxNodeCount));
  for (const uint16_t index : indices)
    nodes.push_back(encode_load({role, index}, reports[index].status.counters.load));
}

json list_busiest_nodes(const ClusterStatus& status) {
  json nodes =
      json::array({encode_load({Role::kManager, status.active_manager}, status.counters.load)});
  append_busiest_nodes(Role::kTrigger, std::vector{status.trigger}, nodes);
  append_busiest_nodes(Role::kReadout, status.readouts, nodes);
  append_busiest_nodes(Role::kFilter, status.filters, nodes);
  append_busiest_nodes(Role::kStorage, status.storage_nodes, nodes);
  return nodes;
}

json derive_members(const ClusterStatus& status, const RecentActivity& activity) {
  const std::vector<Finding> alarms = find_alarms(status, activity);
  json excluded = list_excluded_nodes(Role::kReadout, status.readouts, "masked");
  excluded.update(list_excluded_nodes(Role::kFilter, status.filters, "draining"));
  const RecordedFraction fraction = get_recorded_fraction(status);
  return {{"excluded_nodes", excluded},
          {"trigger_held_for",
           find_nodes_if(status.readouts, std::mem_fn(&ReadoutReport::holds_trigger))},
          {"in_flight", count_events_in_flight(status)},
          {"dead_time_fraction", get_dead_time_fraction(status)},
          {"recorded_fraction", fraction.recorded},
          {"unrecorded_by_cause", fraction.unrecorded},
          {"recent", activity.sample ? encode_sample(*activity.sample) : json()},
          {"diagnosis", encode_finding(diagnose_cluster(status, activity, alarms))},
          {"alarms", encode_each(alarms, encode_finding)},
          {"busiest_nodes", list_busiest_nodes(status)},
          {"node_counts",
           {{"readouts", count_states(status.readouts)},
            {"filters", count_states(status.filters)},
            {"storage_nodes", count_states(status.storage_nodes)}}}};
}

}  // namespace

json create_status_document(const Config& config, ClusterStatus status,
                            const RecentActivity& activity, NodeDetail detail) {
  json document = status.active ? derive_members(status, activity) : json::object();
  document["version"] = get_version();
  document["commit"] = get_commit();
  document["cluster"] = config.cluster.name;
  for (uint16_t index = 0; index < config.cluster.managers; ++index) {
    document["managers"].push_back(get_http_origin(config, {Role::kManager, index}));
  }
  for (uint16_t index = 0; index < config.cluster.storage_nodes; ++index) {
    document["storage_urls"].push_back(get_http_origin(config, {Role::kStorage, index}));
  }
  if (detail == NodeDetail::kMap) document["map"] = create_node_map(status);
  if (detail == NodeDetail::kNone) status.storage_nodes.clear();
  if (detail != NodeDetail::kAll) {
    status.readouts.clear();
    status.filters.clear();
  }
  json members = encode_status(status);
  document.get_ref<json::object_t&>().merge(members.get_ref<json::object_t&>());
  return document;
}

json create_history_document(const std::vector<ActivitySample>& samples) {
  return {{"samples", encode_each(samples, encode_sample)}};
}

json create_paths_document(const ClusterStatus& status, const RecentActivity& activity) {
  json paths = json::array();
  for (size_t index = 0; index < status.paths.size(); ++index) {
    const PathReport& path = status.paths[index];
    const bool has_rates = index < activity.paths.size() && activity.paths[index].name == path.name;
    paths.push_back(
        {{"name", path.name},
         {"prescale", path.prescale},
         {"fired", path.fired},
         {"kept", path.kept},
         {"cpu_seconds", path.cpu_seconds ? json(*path.cpu_seconds) : json()},
         {"fired_rate_hz", has_rates ? json(activity.paths[index].fired_rate_hz) : json()},
         {"kept_rate_hz", has_rates ? json(activity.paths[index].kept_rate_hz) : json()}});
  }
  return {{"run", status.run},
          {"luminosity_blocks", status.luminosity_block_count},
          {"histogram_events", status.histogram_events ? json(*status.histogram_events) : json()},
          {"paths", std::move(paths)}};
}

json create_commands_document() {
  json commands = json::array();
  for (const CommandSpec& spec : get_command_specs()) {
    if (spec.description.empty()) continue;
    commands.push_back({{"name", spec.name},
                        {"description", spec.description},
                        {"target_roles", encode_each(spec.target_roles, get_role_name)},
                        {"argument", spec.argument_name},
                        {"argument_is_file", spec.is_argument_file}});
  }
  return {{"commands", std::move(commands)}};
}

}  // namespace talvik
