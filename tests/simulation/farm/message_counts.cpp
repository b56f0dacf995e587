#include "simulation/farm/message_counts.h"

#include <nlohmann/json.hpp>

#include "simulation/trace.h"

namespace talvik::simulation {
namespace {

/// A description has the form "SENDER > RECEIVER NAME{FIELDS}".
std::string get_message_name(const Message& message) {
  std::string text = describe_message(message);
  text = text.substr(0, text.find('{'));
  return text.substr(text.rfind(' ') + 1);
}

}  // namespace

void MessageCounts::count_message(NodeId sender, NodeId receiver, MessageType type, ByteView body) {
  ++role_counts_[static_cast<size_t>(sender.role)][static_cast<size_t>(receiver.role)];
  for (const auto& [role, direction] :
       {std::pair<Role, std::string_view>(sender.role, "sent"), {receiver.role, "received"}}) {
    if (role != Role::kManager && role != Role::kTrigger && role != Role::kStorage) continue;
    TypeCount& entry = type_counts_[{role, direction, type}];
    entry.byte_count += body.size();
    if (entry.count++ > 0) continue;
    entry.name = get_message_name({sender, receiver, type, {body.begin(), body.end()}});
  }
}

nlohmann::ordered_json MessageCounts::summarize_rates(Duration duration) const {
  const auto get_rate = [&](uint64_t count) {
    return std::llround(static_cast<double>(count) / to_seconds(duration));
  };
  nlohmann::ordered_json report = nlohmann::ordered_json::object();
  for (size_t sender = 0; sender < kRoleCount; ++sender) {
    for (size_t receiver = 0; receiver < kRoleCount; ++receiver) {
      if (role_counts_[sender][receiver] == 0) continue;
      const std::string name = fmt::format("{}>{}", get_role_name(static_cast<Role>(sender)),
                                           get_role_name(static_cast<Role>(receiver)));
      report["messages_per_s"][name] = get_rate(role_counts_[sender][receiver]);
    }
  }
  for (const auto& [key, entry] : type_counts_) {
    const auto& [role, direction, type] = key;
    nlohmann::ordered_json& rates =
        report[fmt::format("{}_{}_per_s", get_role_name(role), direction)];
    if (rates.is_null()) rates["all"] = 0;
    rates["all"] = rates["all"].get<int64_t>() + get_rate(entry.count);
    rates[entry.name] = get_rate(entry.count);
    report[fmt::format("{}_{}_bytes_per_s", get_role_name(role), direction)][entry.name] =
        get_rate(entry.byte_count);
  }
  return report;
}

}  // namespace talvik::simulation
