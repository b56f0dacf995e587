// The source plug-in for one front end of the emulated detector. The kernel writes each payload
// straight into the readout's buffer.
#include <talvik/counter.h>

#include <algorithm>
#include <cstdio>
#include <cstring>
#include <optional>
#include <span>
#include <talvik/source.hpp>

#include "detector_address.h"
#include "protocol.h"

namespace udp_detector {
namespace {

constexpr size_t kMaxBatchSize = 64;
constexpr int kReceiveBufferSize = 4 << 20;
constexpr int64_t kRequestIntervalNs = 10'000'000;
constexpr int64_t kConnectTimeoutNs = 2'000'000'000;

class UdpSource {
 public:
  explicit UdpSource(const talvik_source_context& context)
      : detector_(read_detector_address(context.parameters)),
        set_checksum_(context.set_checksum),
        max_payload_size_(context.max_payload_size),
        request_{.source = context.source} {
    if (TALVIK_HAS_FIELD(talvik_source_context, &context, type_size_count) &&
        context.type_size_count > 0) {
      for (const auto [type, size] : std::span(context.type_sizes, context.type_size_count))
        set_payload_size(type, size);
    } else {
      for (uint16_t type = 0; type <= kCalibrationType; ++type)
        set_payload_size(type, max_payload_size_);
    }
    // The kernel charges the buffer with up to twice a datagram's size, plus its own structures. A
    // rare calibration fragment that does not fit is repeated.
    const uint32_t physics_size =
        std::ranges::max(std::span(request_.payload_sizes).first(kCalibrationType));
    request_.window_size = std::max<size_t>(
        socket_.resize_receive_buffer(kReceiveBufferSize) / (2 * physics_size + 2048), 1);
  }

  void get_properties(talvik_source_properties& properties) const {
    properties.descriptor = socket_.get_descriptor();
    // The front end also holds the fragments that were read and are not yet acknowledged.
    properties.max_unread_fragments = kFrontEndDepth - request_.window_size;
  }

  int apply_transition(const talvik_transition& transition, int64_t now_ns) {
    if (transition.kind == TALVIK_TRANSITION_START || transition.kind == TALVIK_TRANSITION_JOIN) {
      if (const int result = connect_link(now_ns); result != TALVIK_OK) return result;
    } else if (transition.kind != TALVIK_TRANSITION_RESYNC) {
      return TALVIK_OK;
    }
    run_ = transition;
    return TALVIK_OK;
  }

  size_t read_fragments(const talvik_fragment_batch& batch, int64_t now_ns) {
    if (!next_sequence_) return 0;
    const size_t stride = batch.max_fragment_size;
    const size_t slot_count =
        std::min({batch.buffers[0].size / stride, batch.max_fragment_count, kMaxBatchSize});
    const auto get_slot = [&](size_t index) {
      return reinterpret_cast<talvik_fragment_header*>(static_cast<char*>(batch.buffers[0].data) +
                                                       index * stride);
    };
    for (size_t index = 0; index < slot_count; ++index) {
      parts_[index] = {iovec{&headers_[index], sizeof(FragmentHeader)},
                       iovec{get_slot(index) + 1, max_payload_size_}};
      messages_[index].msg_hdr = {.msg_iov = parts_[index].data(), .msg_iovlen = 2};
    }
    size_t count = 0;
    auto* output = static_cast<char*>(batch.buffers[0].data);
    while (count == 0) {
      const int message_count =
          recvmmsg(socket_.get_descriptor(), messages_.data(), slot_count, 0, nullptr);
      if (message_count <= 0) break;
      for (size_t index = 0; index < static_cast<size_t>(message_count); ++index) {
        if (!accept_datagram(headers_[index], messages_[index].msg_len)) continue;
        // Only a refused datagram or a payload below the maximum size makes the later ones move.
        auto* fragment = batch.fragments[count++] =
            reinterpret_cast<talvik_fragment_header*>(output);
        const size_t size = request_.payload_sizes[headers_[index].type];
        if (fragment != get_slot(index)) std::memmove(fragment + 1, get_slot(index) + 1, size);
        output += sizeof *fragment + (size + 7) / 8 * 8;
        fill_header(*fragment, headers_[index], batch.reference_event);
      }
      acknowledge_fragments(now_ns);
    }
    return count;
  }

 private:
  void set_payload_size(uint16_t type, uint32_t size) {
    if (type > kCalibrationType) {
      throw std::invalid_argument("the detector has no trigger type=" + std::to_string(type));
    }
    if (size == 0 || size > kMaxPayloadSize) {
      throw std::invalid_argument("fragments.max_size=" + std::to_string(size) + " is not in 1.." +
                                  std::to_string(kMaxPayloadSize));
    }
    request_.payload_sizes[type] = size;
  }

  // Asks the main port for the front end, and connects to the port that answers.
  int connect_link(int64_t now_ns) {
    sockaddr_in peer{};
    FragmentHeader header;
    if (!connect_time_ns_) {
      connect_time_ns_ = now_ns;
      next_sequence_.reset();
      const sockaddr no_peer{AF_UNSPEC};
      if (connect(socket_.get_descriptor(), &no_peer, sizeof no_peer) != 0) return TALVIK_FAILED;
      while (socket_.receive_datagram(peer, &header, sizeof header) > 0) {
      }
    }
    if (socket_.receive_datagram(peer, &header, sizeof header) == sizeof header &&
        peer.sin_addr.s_addr == detector_.sin_addr.s_addr &&
        connect(socket_.get_descriptor(), reinterpret_cast<sockaddr*>(&peer), sizeof peer) == 0) {
      front_end_ = peer;
      next_sequence_ = request_.next_sequence = header.oldest_sequence;
      connect_time_ns_.reset();
      return TALVIK_OK;
    }
    if (now_ns >= request_time_ns_ + kRequestIntervalNs) send_request(detector_, now_ns);
    return now_ns < *connect_time_ns_ + kConnectTimeoutNs ? TALVIK_PENDING : TALVIK_FAILED;
  }

  // Takes datagrams in order only: after a loss, the front end repeats all later ones.
  bool accept_datagram(const FragmentHeader& header, size_t size) {
    if (size < sizeof header) return false;
    if (static_cast<int32_t>(header.oldest_sequence - *next_sequence_) > 0) {
      next_sequence_ = header.oldest_sequence;
    }
    if (header.sequence - *next_sequence_ > header.skipped_count) return false;
    next_sequence_ = header.sequence + 1;
    return header.type <= kCalibrationType &&
           size == sizeof header + request_.payload_sizes[header.type] && header.run == run_.run &&
           header.reset_count == static_cast<uint16_t>(run_.resync_count);
  }

  void fill_header(talvik_fragment_header& fragment, const FragmentHeader& header,
                   uint64_t reference_event) const {
    const uint64_t initial_counter = run_.resync_count == 0 ? run_.first_event : 0;
    fragment = {
        .payload_size = request_.payload_sizes[header.type],
        .event = talvik_extend_counter(header.counter - initial_counter, kCounterBitCount,
                                       run_.first_event, reference_event),
        .trigger_time_ns = (header.orbit * kOrbitCrossingCount + header.bunch) * kCrossingNs,
        .run = run_.run,
        .source = static_cast<uint16_t>(request_.source)};
    set_checksum_(&fragment);
  }

  void acknowledge_fragments(int64_t now_ns) {
    if (*next_sequence_ - request_.next_sequence > request_.window_size / 4 ||
        now_ns >= request_time_ns_ + kRequestIntervalNs) {
      request_.next_sequence = *next_sequence_;
      send_request(front_end_, now_ns);
    }
  }

  void send_request(const sockaddr_in& peer, int64_t now_ns) {
    request_time_ns_ = now_ns;
    socket_.send_datagram(peer, &request_, sizeof request_);
  }

  sockaddr_in detector_;
  sockaddr_in front_end_{};
  void (*set_checksum_)(talvik_fragment_header*);
  uint32_t max_payload_size_;
  UdpSocket socket_;
  LinkRequest request_;
  int64_t request_time_ns_ = 0;
  std::optional<int64_t> connect_time_ns_;  // Set while it waits for the front end's answer.
  std::optional<uint32_t> next_sequence_;   // Set while the link is connected.
  talvik_transition run_{};                 // The latest START, JOIN or RESYNC.
  std::array<FragmentHeader, kMaxBatchSize> headers_{};
  std::array<std::array<iovec, 2>, kMaxBatchSize> parts_{};
  std::array<mmsghdr, kMaxBatchSize> messages_{};
};

}  // namespace
}  // namespace udp_detector

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() {
  using udp_detector::UdpSource;
  static constexpr talvik_source_plugin_v2 kPlugin = [] {
    talvik_source_plugin_v2 plugin = talvik::make_source_plugin_v2<UdpSource>("udp_source", "1");
    plugin.get_properties = [](void* instance, talvik_source_properties* properties) {
      static_cast<UdpSource*>(instance)->get_properties(*properties);
    };
    plugin.apply_transition = [](void* instance, const talvik_transition* transition,
                                 int64_t now_ns, char* error, size_t capacity) {
      const int result = static_cast<UdpSource*>(instance)->apply_transition(*transition, now_ns);
      if (result == TALVIK_FAILED) std::snprintf(error, capacity, "the front end does not answer");
      return result;
    };
    return plugin;
  }();
  return &kPlugin;
}
