// The bytes that a listening node receives on one connection: the handshake, then any frames.
// The same bytes are also taken as one datagram, and as the trigger times of an announcement.
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "base/system.h"
#include "fuzz/fuzz_input.h"
#include "transport/frame_reader.h"
#include "transport/handshake.h"
#include "wire/datagram_header.h"
#include "wire/packed_times.h"
#include "wire/packed_types.h"

namespace talvik::fuzz {
namespace {

constexpr size_t kMaxAcceptedPayloadSize = 1 << 16;

class Listener final : public FrameHandler {
 public:
  size_t get_max_body_size() const override {
    return handshake_.is_complete() ? kMaxBodySize : kMaxHelloSize;
  }
  bool is_closing() const override { return false; }

  PayloadTarget get_payload_target(const FrameHeader& header, ByteView /*body*/) override {
    if (!handshake_.is_complete() || header.payload_size > kMaxAcceptedPayloadSize) return {};
    if (std::exchange(should_defer_, !should_defer_)) return {PayloadTarget::kDefer};
    payload_ = Bytes(header.payload_size);
    return {PayloadTarget::kReceive, payload_.data()};
  }

  bool handle_frame(const FrameHeader& header, ByteView body) override {
    check_invariant(body.size() == header.body_size && body.size() <= get_max_body_size());
    if (handshake_.is_complete()) return true;
    Bytes reply;
    if (header.type != MessageType::kHello || !handshake_.handle_hello(body, reply, Time()))
      return false;
    check_invariant(admission_.is_possible_dialer(handshake_.get_peer()));
    return true;
  }

 private:
  Admission admission_{get_config(), {Role::kStorage, 0}};
  Handshake handshake_{admission_, std::nullopt};
  bool should_defer_ = false;
  Bytes payload_;
};

// The first byte sets the size of the pieces in which the rest arrives.
void receive_stream(ByteView input) {
  if (input.empty()) return;
  std::array<int, 2> sockets{};
  check_system_call(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, sockets.data()) == 0,
                    "socketpair");
  const FileDescriptor sender(sockets[0]);
  const FileDescriptor receiver(sockets[1]);
  FrameReader reader(receiver.get());
  Listener listener;
  const size_t piece_size = input[0] + 1;
  Bytes scratch(64);
  for (input = input.subspan(1); !input.empty();) {
    const ssize_t size = send(sender.get(), input.data(), std::min(piece_size, input.size()), 0);
    if (size <= 0) return;
    input = input.subspan(size);
    for (size_t read_count = 0; read_count <= piece_size / 32; ++read_count) {
      if (reader.read_frames(listener, scratch) >= FrameReader::kClosed) return;
    }
  }
}

void receive_datagram(ByteView input) {
  const std::optional<Datagram> datagram = parse_datagram(input);
  if (!datagram) return;
  check_invariant(datagram->header.total_payload_size <= kMaxDatagramPayloadSize);
  Bytes payload(datagram->header.total_payload_size);
  std::ranges::copy(datagram->payload, payload.begin() + datagram->header.payload_offset);
}

void unpack_trigger_times(ByteView input) {
  const std::optional<PackedTimes> packed = decode<PackedTimes>(input);
  const std::optional<std::vector<Duration>> times = packed ? unpack_times(*packed) : std::nullopt;
  if (!times) return;
  check_invariant(times->size() == packed->count && unpack_times(pack_times(*times)) == times);
}

void unpack_trigger_types(ByteView input) {
  if (input.empty()) return;
  const std::optional<PackedTypes> packed = decode<PackedTypes>(input.subspan(1));
  const auto types = packed ? unpack_types(*packed, input[0]) : std::nullopt;
  if (!types || types->empty()) return;
  check_invariant(types->size() == input[0] && unpack_types(pack_types(*types), input[0]) == types);
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  spdlog::set_level(spdlog::level::off);
  talvik::fuzz::receive_stream({data, size});
  talvik::fuzz::receive_datagram({data, size});
  talvik::fuzz::unpack_trigger_times({data, size});
  talvik::fuzz::unpack_trigger_types({data, size});
  return 0;
}
