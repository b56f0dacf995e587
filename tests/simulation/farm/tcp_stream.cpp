#include "simulation/farm/tcp_stream.h"

namespace talvik::simulation {
namespace {

constexpr uint64_t kMaxWindowSize = 3 << 20;
constexpr Duration kAcknowledgementDelay = 25us;
constexpr int kMaxBackoffExponent = 10;

}  // namespace

void TcpStream::write_bytes(size_t size, Duration time) {
  written_offset_ += size;
  send_segments(time);
}

void TcpStream::send_segments(Duration time) {
  size_t packet_size = 0;
  while (!is_closed_ && sent_offset_ < written_offset_ && unacknowledged_size_ < window_size_) {
    Segment& segment = segments_.emplace_back();
    segment.sender = &sender_;
    segment.receiver = &receiver_;
    segment.size = std::min<uint64_t>(kSegmentSize, written_offset_ - sent_offset_);
    segment.stream = this;
    segment.end_offset = sent_offset_ += segment.size;
    segment.send_time = time;
    segment.is_continuation = packet_size > 0 && packet_size + segment.size <= fabric_.get_mtu();
    packet_size = (segment.is_continuation ? packet_size : 0) + segment.size;
    unacknowledged_size_ += kSegmentSize;  // As in Linux, the window counts segments.
    fabric_.send_packet(segment, time);
  }
}

void TcpStream::receive_segment(Segment& segment) {
  if (is_closed_) return;
  // Without acknowledgements the stream stalls within one window; the model stalls it at once.
  if (fabric_.is_blocked(receiver_.node, sender_.node)) return repair_segment(segment);
  const Duration return_delay =
      kAcknowledgementDelay + receiver_.link.outbound.delay + sender_.link.inbound.delay;
  const Duration sample = simulator_.get_time() - segment.send_time + return_delay;
  round_trip_time_ += (sample - round_trip_time_) / 8;
  segment.has_arrived = true;
  if (sent_offset_ == written_offset_) {
    unacknowledged_size_ -= kSegmentSize;  // Nothing waits for the window, so it does not grow.
  } else {
    simulator_.schedule(return_delay, [this] { acknowledge_segment(); });
  }
  if (&segment != &segments_.front()) return;
  for (; !segments_.empty() && segments_.front().has_arrived; segments_.pop_front()) {
    delivered_offset_ = segments_.front().end_offset;
  }
  handle_delivery();
}

void TcpStream::acknowledge_segment() {
  unacknowledged_size_ -= kSegmentSize;
  if (delivered_offset_ >= recovery_offset_) {
    const bool is_slow_start = window_size_ < slow_start_threshold_;
    window_size_ +=
        is_slow_start ? kSegmentSize : uint64_t{kSegmentSize} * kSegmentSize / window_size_;
    window_size_ = std::min(window_size_, kMaxWindowSize);
  }
  send_segments(simulator_.get_time());
}

// A later segment that arrives reveals the loss within a round trip. Otherwise the timer does.
void TcpStream::repair_segment(Segment& segment) {
  if (is_closed_) return;
  const auto retransmit = [this, &segment] {
    segment.send_time = simulator_.get_time();
    fabric_.send_packet(segment, segment.send_time);
  };
  const Duration queue_time =
      std::max(receiver_.link.inbound.idle_time - simulator_.get_time(), 0ns);
  simulator_.schedule(std::max(round_trip_time_, queue_time) * 5 / 4, [this, &segment, retransmit] {
    if (segment.end_offset > recovery_offset_) {
      recovery_offset_ = sent_offset_;
      window_size_ = slow_start_threshold_ = std::max(window_size_ / 2, uint64_t{2} * kSegmentSize);
    }
    if (std::ranges::any_of(segments_, [&](const Segment& other) {
          return other.has_arrived && other.send_time >= segment.send_time;
        })) {
      return retransmit();
    }
    window_size_ = kSegmentSize;
    segment.loss_count = std::min(segment.loss_count + 1, kMaxBackoffExponent);
    simulator_.schedule(min_timeout_ * (1 << (segment.loss_count - 1)), retransmit);
  });
}

}  // namespace talvik::simulation
