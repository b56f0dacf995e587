// The roles know only the messages of kNewestClusterVersion. The transport converts them for a peer
// of the previous release.
#pragma once

#include "wire/message_types.h"

namespace talvik {

/// Returns `body`, which has the layout of cluster version `from`, in that of version `to`. The
/// result points into `body` or `buffer`. It is `std::nullopt` if `body` is malformed, or if one of
/// the versions has no message of `type`.
std::optional<ByteView> convert_message(MessageType type, ByteView body, uint16_t from, uint16_t to,
                                        Bytes& buffer);

}  // namespace talvik
