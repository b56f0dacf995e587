#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>

#include "wire/message_types.h"

namespace talvik::simulation {

/// Counts messages by pair of roles, and by type for the managers, the trigger and storage.
class MessageCounts {
 public:
  void count_message(NodeId sender, NodeId receiver, MessageType type, ByteView body);
  /// Returns the rates, if the messages were sent within `duration`.
  nlohmann::ordered_json summarize_rates(Duration duration) const;

 private:
  struct TypeCount {
    std::string name;
    uint64_t count = 0;
    uint64_t byte_count = 0;  // Of the bodies.
  };

  std::array<std::array<uint64_t, kRoleCount>, kRoleCount> role_counts_{};  // Sender, receiver.
  std::map<std::tuple<Role, std::string_view, MessageType>, TypeCount>
      type_counts_;  // By direction.
};

}  // namespace talvik::simulation
