#include "wire/previous_version.h"

namespace talvik {
namespace {

struct Conversion {
  MessageType type;
  /// Null for a message that the previous version lacks.
  std::optional<Bytes> (*convert_body)(ByteView body, uint16_t from, uint16_t to);
};

/// For a message whose versions differ only in Since fields, its own or those of a member.
template <class Message>
Conversion convert_fields() {
  return {Message::kType, [](ByteView body, uint16_t from, uint16_t to) {
            const std::optional<Message> message = decode<Message>(body, from);
            return message ? std::optional(encode(*message, to)) : std::nullopt;
          }};
}

/// Each message that differs between kOldestClusterVersion and kNewestClusterVersion.
const std::vector<Conversion> kConversions = {};

}  // namespace

std::optional<ByteView> convert_message(MessageType type, ByteView body, uint16_t from, uint16_t to,
                                        Bytes& buffer) {
  if (from == to) return body;
  const auto conversion = std::ranges::find(kConversions, type, &Conversion::type);
  if (conversion == kConversions.end()) return body;
  std::optional<Bytes> converted =
      conversion->convert_body != nullptr ? conversion->convert_body(body, from, to) : std::nullopt;
  if (!converted) return std::nullopt;
  return buffer = std::move(*converted);
}

}  // namespace talvik
