#include "config/membership.h"

#include <fmt/core.h>
#include <toml++/toml.h>

#include "config/load.h"
#include "config/syntax/toml_text.h"

namespace talvik {
namespace {

/// Removes the keys of the members and of the menu from `document`, and returns them.
toml::table extract_reloadable_keys(toml::table& document) {
  toml::table extracted;
  const auto get_table = [](toml::table& parent, std::string_view key) -> toml::table& {
    return *parent.emplace<toml::table>(key).first->second.as_table();
  };
  const auto move_key = [](toml::table& source, toml::table& destination, std::string_view key) {
    if (toml::node* value = source.get(key)) destination.insert(key, std::move(*value));
    source.erase(key);
  };
  for (const char* key : {"filters", "storage_nodes", "retired"})
    move_key(get_table(document, "cluster"), get_table(extracted, "cluster"), key);
  for (const char* key : {"host", "selection"}) move_key(document, extracted, key);
  for (const char* key : kWorkerKeys)
    move_key(get_table(extracted, "selection"), get_table(document, "selection"), key);
  return extracted;
}

toml::table parse_without_members(const Config& config) {
  toml::table document = toml::parse(config.text);
  extract_reloadable_keys(document);
  return document;
}

/// Returns the text of `current` with the members and the menu of `next`.
std::string format_reloaded_text(const Config& current, const Config& next) {
  toml::table document = parse_without_members(current);
  toml::table next_document = toml::parse(next.text);
  toml::table reloaded = extract_reloadable_keys(next_document);
  for (auto&& [key, value] : reloaded) {
    if (toml::table* table = document[key].as_table()) {
      for (auto&& [name, member] : *value.as_table()) table->insert(name, std::move(member));
    } else {
      document.insert(key, std::move(value));
    }
  }
  return format_toml(std::move(document));
}

/// Returns the path of a key of `first` that `second` lacks or sets differently.
std::optional<std::string> find_unmatched_key(const toml::table& first, const toml::table& second) {
  const toml::table empty;
  for (const auto& [key, value] : first) {
    if (const toml::table* table = value.as_table()) {
      const toml::table* other = second[key].as_table();
      if (const auto path = find_unmatched_key(*table, other != nullptr ? *other : empty)) {
        return fmt::format("{}.{}", key.str(), *path);
      }
    } else if (toml::array{value} !=
               (second.contains(key) ? toml::array{second.at(key)} : toml::array{})) {
      return std::string(key.str());
    }
  }
  return std::nullopt;
}

bool is_control_node(NodeId node) {
  return node.role == Role::kManager || node.role == Role::kEtcd || node.role == Role::kTrigger;
}

bool is_moved_control_node(const Config& current, const Config& next, NodeId node) {
  return is_control_node(node) &&
         current.nodes.at(node).endpoint.host != next.nodes.at(node).endpoint.host;
}

}  // namespace

std::vector<NodeId> list_nodes(const Config& config) {
  std::vector<NodeId> nodes;
  for (const auto& [node, settings] : config.nodes) {
    if (!config.retired_nodes.contains(node)) nodes.push_back(node);
  }
  return nodes;
}

Membership get_membership(const Config& config) {
  Membership members{.filter_count = config.cluster.filters,
                     .retired_nodes = {config.retired_nodes.begin(), config.retired_nodes.end()}};
  for (const auto& [node, settings] : config.nodes) {
    if (node.role == Role::kFilter) members.filter_racks.push_back(settings.rack);
    if (node.role == Role::kStorage) members.storage_domains.push_back(settings.failure_domain);
  }
  return members;
}

void check_membership_change(const Config& current, const Config& next) {
  for (const auto& [node, settings] : next.nodes) {
    if (current.nodes.contains(node) || node.role == Role::kFilter || node.role == Role::kStorage)
      continue;
    throw InputError(
        fmt::format("{} cannot be added to a running cluster: only filters and storage nodes can",
                    format_node_id(node)));
  }
  for (const auto& [node, settings] : current.nodes) {
    const auto entry = next.nodes.find(node);
    if (entry == next.nodes.end()) {
      throw InputError(
          fmt::format("{} cannot be removed from a running cluster; keep the count, and list a "
                      "filter or storage node in cluster.retired",
                      format_node_id(node)));
    }
    if (node.role == Role::kFilter) continue;
    if (is_moved_control_node(current, next, node)) continue;
    if (settings.endpoint.host != entry->second.endpoint.host) {
      throw InputError(
          fmt::format("{} would move from {} to {}, which needs a restart of every node",
                      format_node_id(node), settings.endpoint.host, entry->second.endpoint.host));
    }
    if (settings.failure_domain != entry->second.failure_domain) {
      throw InputError(fmt::format("{} cannot change its failure domain in a running cluster",
                                   format_node_id(node)));
    }
    const auto format_location = [](const NodeConfig& config) {
      return fmt::format("{}:{} ({})", config.endpoint.host, config.endpoint.port,
                         config.data_directory.string());
    };
    if (format_location(settings) == format_location(entry->second)) continue;
    throw InputError(fmt::format(
        "{} would move from {} to {}; list new nodes after the others of their [[host]]",
        format_node_id(node), format_location(settings), format_location(entry->second)));
  }
}

void check_control_hosts(const Config& current, const Config& next, NodeId running_node) {
  if (!is_control_node(running_node)) return;
  for (const auto& [node, settings] : current.nodes) {
    if (!is_moved_control_node(current, next, node) ||
        (running_node.role != Role::kManager && running_node.role != node.role))
      continue;
    throw InputError(fmt::format("{} would move from {} to {}, which needs a restart of {}",
                                 format_node_id(node), settings.endpoint.host,
                                 next.nodes.at(node).endpoint.host, format_node_id(running_node)));
  }
}

void adopt_members(Config& config, const Config& next) {
  check_membership_change(config, next);
  config.cluster.filters = next.cluster.filters;
  config.cluster.storage_nodes = next.cluster.storage_nodes;
  config.nodes.insert(next.nodes.begin(), next.nodes.end());
  for (auto& [node, settings] : config.nodes) {
    if (is_moved_control_node(config, next, node)) settings = next.nodes.at(node);
  }
  config.retired_nodes = next.retired_nodes;
  copy_selection(config, next);
  config.text = format_reloaded_text(config, next);
}

std::optional<std::string> find_changed_setting(const Config& current, const Config& next) {
  const toml::table first = parse_without_members(current);
  const toml::table second = parse_without_members(next);
  if (auto key = find_unmatched_key(first, second)) return key;
  return find_unmatched_key(second, first);
}

}  // namespace talvik
