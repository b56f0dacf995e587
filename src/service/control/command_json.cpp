#include "service/control/command_json.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "service/control/status_json.h"

namespace talvik {
namespace {

using nlohmann::json;

// Indexed by Command::Kind.
constexpr std::array<std::string_view, 9> kCommandNames = {
    "start", "pause", "resume", "stop", "mask", "unmask", "drain", "undrain", "prune"};
constexpr double kMaxDurationSeconds = 366 * 86400;

/// Removes the members that it reads, so that those left over can be reported.
class MemberReader {
 public:
  explicit MemberReader(const std::string& body) : object_(json::parse(body, nullptr, false)) {
    if (!object_.is_object()) throw InputError("the request body is not a JSON object");
  }

  std::string take_text(const char* key, size_t max_size) {
    const json value = take_member(key);
    if (value.is_null()) return {};
    if (!value.is_string()) throw InputError(fmt::format("{} must be a string", key));
    std::string text = value;
    if (text.size() > max_size) {
      throw InputError(fmt::format("{} has {} bytes; the limit is {}", key, text.size(), max_size));
    }
    return text;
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

  void check_empty(std::string_view command_name) const {
    if (object_.empty()) return;
    throw InputError(
        fmt::format("command {} has no member \"{}\"", command_name, object_.begin().key()));
  }

 private:
  json take_member(const char* key) {
    json value = std::move(object_[key]);
    object_.erase(key);
    return value;
  }

  json object_;
};

Command::Kind parse_command_kind(const std::string& name) {
  const auto* match = std::ranges::find(kCommandNames, name);
  if (match == kCommandNames.end()) {
    throw InputError(
        fmt::format("command=\"{}\" is not one of {}", name, fmt::join(kCommandNames, ", ")));
  }
  return static_cast<Command::Kind>(match - kCommandNames.begin());
}

NodeId parse_target(const std::string& name, Role role, const Config& config) {
  const NodeId target = parse_node_name(name);
  const size_t count = role == Role::kReadout ? config.cluster.readouts : config.cluster.filters;
  if (target.role != role || target.index >= count) {
    throw InputError(fmt::format("target={0} is not in the range {1}:0 to {1}:{2}", name,
                                 get_role_name(role), count - 1));
  }
  return target;
}

}  // namespace

std::string_view get_command_name(Command::Kind kind) { return kCommandNames.at(kind); }

std::optional<Role> get_target_role(Command::Kind kind) {
  if (kind == Command::kMask || kind == Command::kUnmask) return Role::kReadout;
  if (kind == Command::kDrain || kind == Command::kUndrain) return Role::kFilter;
  return std::nullopt;
}

std::string encode_command(const Command& command) {
  json object = {{"command", get_command_name(command.kind)},
                 {"request_id", command.request_id},
                 {"user", command.user},
                 {"comment", command.comment}};
  if (get_target_role(command.kind)) object["target"] = format_node_id(command.target);
  if (command.from_event) object["from_event"] = *command.from_event;
  if (command.kind == Command::kStart) object["duration_s"] = to_seconds(command.duration);
  if (command.kind == Command::kPrune) object["run"] = command.run;
  try {
    return object.dump();
  } catch (const json::type_error& error) {
    throw InputError(fmt::format("user and comment must be UTF-8: {}", error.what()));
  }
}

Command decode_command(const std::string& body, const Config& config) {
  constexpr size_t kMaxNameSize = 32;
  MemberReader reader(body);
  Command command;
  command.kind = parse_command_kind(reader.take_text("command", kMaxNameSize));
  command.request_id = reader.take_number<uint64_t>("request_id").value_or(0);
  command.user = reader.take_text("user", kMaxUserSize);
  command.comment = reader.take_text("comment", kMaxCommentSize);
  if (const auto role = get_target_role(command.kind)) {
    command.target = parse_target(reader.take_text("target", kMaxNameSize), *role, config);
    if (role == Role::kReadout) command.from_event = reader.take_number<EventNumber>("from_event");
  } else if (command.kind == Command::kStart) {
    const double seconds = reader.take_number("duration_s", kMaxDurationSeconds).value_or(0);
    command.duration = std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
    // 0 would mean a run without an end.
    if (seconds > 0) command.duration = std::max(command.duration, Duration(1));
  } else if (command.kind == Command::kPrune) {
    command.run = reader.take_number<RunNumber>("run").value_or(0);
    if (command.run == 0) throw InputError("command prune requires a run of 1 or more");
  }
  reader.check_empty(get_command_name(command.kind));
  return command;
}

}  // namespace talvik
