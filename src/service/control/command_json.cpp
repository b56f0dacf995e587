#include "service/control/command_json.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <sstream>

#include "config/membership.h"
#include "service/control/status_json.h"

namespace talvik {
namespace {

using nlohmann::json;

constexpr size_t kMaxNameLength = 256;
constexpr size_t kMaxPathLength = 4096;
constexpr size_t kMaxListLength = 64;
constexpr double kMaxDurationSeconds = 366 * 86400;
constexpr double kMaxEpochAgeSeconds = 100 * kMaxDurationSeconds;
/// Copying, comparing and printing a JSON value recurse once for each level.
constexpr int kMaxJsonDepth = 16;

bool exceeds_depth(const json& value, int max_depth) {
  if (!value.is_structured()) return false;
  return max_depth == 0 || std::any_of(value.begin(), value.end(), [&](const json& element) {
           return exceeds_depth(element, max_depth - 1);
         });
}

json parse_request_body(const std::string& body) {
  json value = json::parse(body, nullptr, /*allow_exceptions=*/false);
  if (!exceeds_depth(value, kMaxJsonDepth)) return value;
  throw InputError(
      fmt::format("the request body is nested more than {} levels deep", kMaxJsonDepth));
}

/// Removes the members that it reads, so that those left over can be reported.
class MemberReader {
 public:
  MemberReader(json object, const std::string& name) : object_(std::move(object)) {
    if (!object_.is_object()) throw InputError(name + " is not a JSON object");
  }

  std::string take_text(const std::string& key, size_t max_length) {
    const json value = take_member(key);
    if (value.is_null()) return {};
    if (!value.is_string()) throw InputError(fmt::format("{} must be a string", key));
    std::string text = value;
    // The parser has validated the UTF-8, in which each character has one byte that is not
    // 10xxxxxx.
    const size_t length =
        std::ranges::count_if(text, [](char byte) { return (byte & 0xc0) != 0x80; });
    if (length > max_length) {
      throw InputError(
          fmt::format("{} has {} characters; the limit is {}", key, length, max_length));
    }
    return text;
  }

  json take_array(const char* key, size_t max_size) {
    json value = take_member(key);
    if (value.is_array() && value.size() <= max_size) return value;
    throw InputError(fmt::format("{} must be an array of at most {} elements", key, max_size));
  }

  std::vector<std::string> take_texts(const char* key, size_t max_length) {
    std::vector<std::string> texts;
    for (const json& element : take_array(key, kMaxListLength)) {
      texts.push_back(MemberReader(json::object({{key, element}}), key).take_text(key, max_length));
    }
    return texts;
  }

  bool take_flag(const char* key) {
    const json value = take_member(key);
    if (value.is_null() || value.is_boolean()) return value == true;
    throw InputError(fmt::format("{} must be true or false", key));
  }

  template <class T>
  std::optional<T> take_number(const char* key, T maximum = std::numeric_limits<T>::max()) {
    const json value = take_member(key);
    if (value.is_null()) return std::nullopt;
    using Widest = std::conditional_t<std::is_integral_v<T>, uint64_t, double>;
    const bool has_valid_type =
        std::is_integral_v<T> ? value.is_number_unsigned() : value.is_number();
    if (!has_valid_type || value.get<double>() < 0 || value.get<Widest>() > maximum) {
      throw InputError(fmt::format("{} must be {} from 0 to {}", key,
                                   std::is_integral_v<T> ? "an integer" : "a number", maximum));
    }
    return value.get<T>();
  }

  /// Returns no element if the member is absent.
  template <class T>
  std::vector<T> take_numbers(const char* key) {
    const json array = take_member(key);
    if (!array.is_null() && !array.is_array())
      throw InputError(fmt::format("{} must be an array", key));
    std::vector<T> numbers;
    for (const json& element : array) {
      const auto number = MemberReader(json::object({{key, element}}), key).take_number<T>(key);
      if (!number) throw InputError(fmt::format("{} must not contain null", key));
      numbers.push_back(*number);
    }
    return numbers;
  }

  void check_empty(std::string_view command_name) const {
    if (object_.empty()) return;
    throw InputError(
        fmt::format("command {} has no member \"{}\"", command_name, object_.begin().key()));
  }

  json take_member(const std::string& key) {
    json value = std::move(object_[key]);
    object_.erase(key);
    return value;
  }

 private:
  json object_;
};

const CommandSpec& find_command_spec(const std::string& name) {
  std::vector<std::string_view> names;
  for (const CommandSpec& spec : get_command_specs()) {
    if (spec.name == name) return spec;
    names.push_back(spec.name);
  }
  throw InputError(fmt::format("command=\"{}\" is not one of {}", name, fmt::join(names, ", ")));
}

/// `name` is "ROLE:INDICES", or indices of the first of `roles`, or the name of a source group.
void parse_target(std::string name, const std::vector<Role>& roles, const Config& config,
                  Command& command) {
  if (!name.empty() && name.find_first_not_of("0123456789,-") == std::string::npos) {
    name = fmt::format("{}:{}", get_role_name(roles.front()), name);
  }
  const size_t separator = name.find(':');
  const auto match = std::ranges::find(roles, parse_role(name.substr(0, separator)));
  const Role role = match != roles.end() ? *match : roles.front();
  const uint16_t node_count = get_node_count(config.cluster, role);
  IndexList indices;
  if (match != roles.end() && separator != std::string::npos) {
    try {
      indices = parse_index_list(name.substr(separator + 1));
    } catch (const InputError& error) {
      throw InputError(fmt::format("target={} is not a node name: {}", name, error.what()));
    }
  } else if (role == Role::kReadout) {
    indices = select_sources(config.fragments, node_count, name);
  }
  if (indices.empty() || indices.back() >= node_count) {
    throw InputError(fmt::format("target={0} is not in the range {1}:0 to {1}:{2}", name,
                                 get_role_name(role), node_count - 1));
  }
  command.target = {role, indices.front()};
  command.further_indices.assign(indices.begin() + 1, indices.end());
  command.target_name = std::move(name);
}

/// `word` is "all", a role, "rack:INDICES", or a target of parse_target.
std::vector<NodeId> select_restart_nodes(const std::string& word, const Config& config) {
  if (word == "all") return list_nodes(config);
  if (word.starts_with("rack:") || parse_role(word))
    return select_nodes(config, parse_node_selector(word));
  Command command;
  parse_target(word, get_command_spec(Command::kRestart).target_roles, config, command);
  return select_nodes(
      config, {NodeSelector::Kind::kIndices, command.target.role, command.get_target_indices()});
}

void parse_restart_target(std::string target, const Config& config, Command& command) {
  std::set<NodeId> processes;
  std::istringstream words(target);
  for (std::string word; words >> word;) {
    for (const NodeId node : select_restart_nodes(word, config)) {
      if (!config.retired_nodes.contains(node)) processes.insert(get_process_node(config, node));
    }
  }
  if (processes.empty())
    throw InputError(fmt::format("target=\"{}\" names no node that is in service", target));
  command.nodes.assign(processes.begin(), processes.end());
  command.target_name = std::move(target);
}

json encode_notice(const Notice& notice) {
  return {{"unix_time_ns", notice.unix_time_ns},
          {"kind", notice.kind},
          {"severity", notice.severity},
          {"code", notice.code},
          {"node", notice.node},
          {"message", notice.message}};
}

Notice decode_notice(json object) {
  MemberReader reader(std::move(object), "a notice");
  return {
      .unix_time_ns =
          static_cast<int64_t>(reader.take_number<uint64_t>("unix_time_ns", INT64_MAX).value_or(0)),
      .kind = Notice::Kind{reader.take_number<uint8_t>("kind", Notice::kLeadership).value_or(0)},
      .severity = Severity{reader.take_number("severity", static_cast<uint8_t>(Severity::kCritical))
                               .value_or(0)},
      .code = reader.take_text("code", kMaxNameLength),
      .node = reader.take_text("node", kMaxNameLength),
      .message = reader.take_text("message", kMaxCommentLength)};
}

DestinationId decode_destination_id(const std::string& text) {
  if (const std::optional<DestinationId> id = parse_destination_id(text)) return *id;
  throw InputError(fmt::format("destination=\"{}\" is not 16 hexadecimal digits", text));
}

json encode_receipt(const DeletionReceipt& receipt) {
  std::vector<std::string> destinations(receipt.destinations.size());
  std::ranges::transform(receipt.destinations, destinations.begin(), format_destination_id);
  return {{"run_id", receipt.run_id},           {"destinations", destinations},
          {"first_block", receipt.first_block}, {"end_block", receipt.end_block},
          {"event_count", receipt.event_count}, {"size_bytes", receipt.size_bytes}};
}

std::optional<DeletionReceipt> decode_receipt(json object, RunNumber run) {
  if (object.is_null()) return std::nullopt;
  MemberReader reader(std::move(object), "receipt");
  DeletionReceipt receipt{.run = run,
                          .run_id = reader.take_text("run_id", kMaxNameLength),
                          .first_block = reader.take_number<uint32_t>("first_block").value_or(0),
                          .end_block = reader.take_number<uint32_t>("end_block").value_or(0),
                          .event_count = reader.take_number<uint64_t>("event_count").value_or(0),
                          .size_bytes = reader.take_number<uint64_t>("size_bytes").value_or(0)};
  std::ranges::transform(reader.take_texts("destinations", kMaxNameLength),
                         std::back_inserter(receipt.destinations), decode_destination_id);
  return receipt;
}

std::optional<EpochTime> decode_expiry(json object) {
  if (object.is_null()) return std::nullopt;
  MemberReader reader(std::move(object), "expiry");
  const std::chrono::duration<double> age(
      reader.take_number("epoch_age_s", kMaxEpochAgeSeconds).value_or(0));
  return EpochTime{reader.take_number<uint64_t>("epoch").value_or(0),
                   std::chrono::round<Duration>(age)};
}

Duration take_duration(MemberReader& reader) {
  const double seconds = reader.take_number("duration_s", kMaxDurationSeconds).value_or(0);
  const auto duration = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
  return seconds > 0 ? std::max(duration, Duration(1)) : duration;  // 0 means a run without an end.
}

}  // namespace

std::string encode_command(const Command& command) {
  const CommandSpec& spec = get_command_spec(command.kind);
  json object = {{"command", spec.name}, {"request_id", command.request_id},
                 {"run", command.run},   {"force", command.force},
                 {"user", command.user}, {"comment", command.comment}};
  if (!spec.target_roles.empty()) object["target"] = command.get_target_name();
  if (!spec.argument_name.empty()) object[std::string(spec.argument_name)] = command.argument;
  if (!command.selection_hash.empty()) object["selection_hash"] = command.selection_hash;
  if (command.from_event) object["from_event"] = *command.from_event;
  if (command.kind == Command::kStart) object["duration_s"] = to_seconds(command.duration);
  if (command.kind == Command::kPruneBlocks) {
    object["block_count"] = command.pruned_blocks.block_count;
    object["end_event"] = command.pruned_blocks.end_event;
    object["drops_raw_data"] = command.pruned_blocks.drops_raw_data;
  }
  if (!command.lost_blocks.empty()) object["lost_blocks"] = command.lost_blocks;
  if (!command.recovered_blocks.empty()) object["recovered_blocks"] = command.recovered_blocks;
  if (command.kind == Command::kRecordTransfer) {
    object["block_count"] = command.pruned_blocks.block_count;
  }
  if (command.kind == Command::kAddDestination) {
    object["destination"] = format_destination_id(command.destination.id);
    object["paths"] = command.destination.paths;
    object["first_run"] = command.destination.followed_runs.first;
    object["end_run"] = command.destination.followed_runs.end;
  }
  if (command.receipt) object["receipt"] = encode_receipt(*command.receipt);
  if (command.expiry) {
    object["expiry"] = {{"epoch", command.expiry->epoch},
                        {"epoch_age_s", to_seconds(command.expiry->epoch_age)}};
  }
  for (const Notice& notice : command.notices) object["notices"].push_back(encode_notice(notice));
  try {
    return object.dump();
  } catch (const json::type_error& error) {
    throw InputError(fmt::format("the texts of a command must be UTF-8: {}", error.what()));
  }
}

Command decode_command(const std::string& body, const Config& config) {
  MemberReader reader(parse_request_body(body), "the request body");
  const CommandSpec& spec = find_command_spec(reader.take_text("command", kMaxNameLength));
  Command command{.kind = spec.kind,
                  .run = reader.take_number<RunNumber>("run").value_or(0),
                  .request_id = reader.take_number<uint64_t>("request_id").value_or(0),
                  .user = reader.take_text("user", kMaxUserLength),
                  .comment = reader.take_text("comment", kMaxCommentLength),
                  .force = reader.take_flag("force")};
  if (spec.run_scope == RunScope::kStopped && command.run == 0) {
    throw InputError(fmt::format("command {} requires a run of 1 or more", spec.name));
  }
  if (spec.kind == Command::kRestart) {
    parse_restart_target(reader.take_text("target", kMaxPathLength), config, command);
  } else if (!spec.target_roles.empty()) {
    parse_target(reader.take_text("target", kMaxNameLength), spec.target_roles, config, command);
  }
  if (!spec.argument_name.empty()) {
    command.argument = reader.take_text(std::string(spec.argument_name), body.size());
    if (command.argument.empty()) {
      throw InputError(fmt::format("command {} requires {}", spec.name, spec.argument_name));
    }
  }
  if (spec.kind == Command::kMask || spec.kind == Command::kUnmask) {
    command.from_event = reader.take_number<EventNumber>("from_event");
  }
  if (spec.kind == Command::kApply)
    command.selection_hash = reader.take_text("selection_hash", kMaxNameLength);
  if (spec.kind == Command::kStart) command.duration = take_duration(reader);
  if (spec.kind == Command::kPruneBlocks) {
    command.pruned_blocks = {command.run, reader.take_number<uint32_t>("block_count").value_or(0),
                             reader.take_number<EventNumber>("end_event").value_or(0),
                             reader.take_flag("drops_raw_data")};
    command.lost_blocks = reader.take_numbers<uint32_t>("lost_blocks");
  }
  if (command.is_deletion()) {
    command.receipt = decode_receipt(reader.take_member("receipt"), command.run);
    command.expiry = decode_expiry(reader.take_member("expiry"));
  }
  if (spec.kind == Command::kRecordTransfer) {
    command.pruned_blocks.block_count = reader.take_number<uint32_t>("block_count").value_or(0);
    command.lost_blocks = reader.take_numbers<uint32_t>("lost_blocks");
    command.recovered_blocks = reader.take_numbers<uint32_t>("recovered_blocks");
  }
  if (spec.kind == Command::kAddDestination) {
    command.destination = {decode_destination_id(reader.take_text("destination", kMaxNameLength)),
                           reader.take_texts("paths", kMaxPathLength),
                           {reader.take_number<uint64_t>("first_run").value_or(0),
                            reader.take_number<uint64_t>("end_run").value_or(0)}};
  }
  if (spec.kind == Command::kRecordNotices) {
    for (json& notice : reader.take_array("notices", kMaxNoticesPerCommand)) {
      command.notices.push_back(decode_notice(std::move(notice)));
    }
  }
  reader.check_empty(spec.name);
  return command;
}

}  // namespace talvik
