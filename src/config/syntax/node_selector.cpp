#include "config/syntax/node_selector.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <set>

namespace talvik {
namespace {

using Kind = NodeSelector::Kind;
using KindName = std::pair<std::string_view, Kind>;

constexpr auto kKindNames = std::to_array<KindName>({{"all", Kind::kAll},
                                                     {"leader", Kind::kLeader},
                                                     {"busiest", Kind::kBusiest},
                                                     {"any", Kind::kAny}});

uint16_t parse_index(std::string_view text) {
  while (text.starts_with(' ')) text.remove_prefix(1);
  while (text.ends_with(' ')) text.remove_suffix(1);
  uint16_t index = 0;
  const char* end = text.data() + text.size();
  const auto [number_end, error] = std::from_chars(text.data(), end, index);
  if (error != std::errc() || number_end != end) {
    throw InputError("expected indices and ranges, like 0-7,12");
  }
  return index;
}

}  // namespace

IndexList parse_index_list(std::string_view text) {
  std::set<uint16_t> indices;
  for (size_t begin = 0; begin <= text.size();) {
    const std::string_view range = text.substr(begin, text.find(',', begin) - begin);
    const size_t dash = range.find('-');
    const int first = parse_index(range.substr(0, dash));
    const int last = dash == std::string_view::npos ? first : parse_index(range.substr(dash + 1));
    if (last < first) throw InputError(fmt::format("the range {} is descending", range));
    for (int index = first; index <= last; ++index) indices.insert(indices.end(), index);
    begin += range.size() + 1;
  }
  return {indices.begin(), indices.end()};
}

NodeSelector parse_node_selector(std::string_view text) {
  const size_t colon = text.find(':');
  const std::string_view prefix = text.substr(0, colon);
  const std::string_view suffix = colon == std::string_view::npos ? "all" : text.substr(colon + 1);
  if (prefix == "rack") return {.kind = Kind::kRack, .indices = parse_index_list(suffix)};
  const std::optional<Role> role = parse_role(prefix);
  if (!role) {
    throw InputError(
        "expected trigger, readout, manager, filter, storage, etcd or rack, like readout:0-7");
  }
  const auto* name = std::ranges::find(kKindNames, suffix, &KindName::first);
  if (name == kKindNames.end()) return {Kind::kIndices, *role, parse_index_list(suffix)};
  if (name->second == Kind::kLeader && role != Role::kManager && role != Role::kEtcd) {
    throw InputError("only manager and etcd have a leader");
  }
  if (name->second == Kind::kBusiest && role != Role::kFilter) {
    throw InputError("only filter has a busiest node");
  }
  return {.kind = name->second, .role = *role};
}

std::string format_index_list(const IndexList& indices) {
  std::string text;
  for (size_t first = 0; first < indices.size();) {
    size_t last = first;
    while (last + 1 < indices.size() && indices[last + 1] == indices[last] + 1) ++last;
    text += fmt::format("{}{}", text.empty() ? "" : ",", indices[first]);
    if (last > first) text += fmt::format("-{}", indices[last]);
    first = last + 1;
  }
  return text;
}

std::string format_node_selector(const NodeSelector& selector) {
  const auto* name = std::ranges::find(kKindNames, selector.kind, &KindName::second);
  return fmt::format(
      "{}:{}", selector.kind == Kind::kRack ? "rack" : get_role_name(selector.role),
      name == kKindNames.end() ? format_index_list(selector.indices) : std::string(name->first));
}

}  // namespace talvik
