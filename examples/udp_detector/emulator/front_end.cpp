#include "emulator/front_end.h"

#include <algorithm>
#include <span>

namespace udp_detector {
namespace {

constexpr int64_t kRetransmissionTimeoutNs = 50'000'000;
constexpr size_t kMaxBatchSize = 32;

/// The cells are 6 bits of noise: SplitMix64, seeded with the crossing and the source.
void digitize_cells(std::span<uint64_t> words, int64_t crossing, uint32_t source) {
  uint64_t state = (static_cast<uint64_t>(crossing) << 16) + source;
  for (uint64_t& word : words) {
    word = state += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    word = (word ^ (word >> 31)) & 0x3f3f3f3f3f3f3f3f;
  }
}

}  // namespace

FrontEnd::FrontEnd(uint32_t source, sockaddr_in address, Faults faults, TriggerLine& line)
    : source_(source), faults_(faults), line_(line), random_(source + 1) {
  address.sin_port = 0;
  socket_.bind_address(address);
}

void FrontEnd::connect_peer(const sockaddr_in& peer, const LinkRequest& request) {
  if (std::ranges::max(request.payload_sizes) > kMaxPayloadSize) return;
  const std::lock_guard lock(mutex_);
  peer_ = peer;
  request_ = request;
  next_sequence_ = oldest_sequence_;
  const auto oldest_sequence = static_cast<uint32_t>(oldest_sequence_);
  const FragmentHeader answer{oldest_sequence - 1, oldest_sequence};
  socket_.send_datagram(peer_, &answer, sizeof answer);
}

void FrontEnd::send_fragments(int64_t now_ns) {
  const std::lock_guard lock(mutex_);
  if (next_sequence_ == oldest_sequence_) {
    progress_time_ns_ = now_ns;
  } else {
    receive_acknowledgements(now_ns);
  }
  const uint64_t reset_sequence = line_.reset_sequence;
  const uint64_t pulse_count = line_.pulse_count;
  oldest_sequence_ = std::max({oldest_sequence_, reset_sequence,
                               pulse_count - std::min<uint64_t>(pulse_count, kFrontEndDepth)});
  const bool is_connected = request_.window_size > 0;
  while (is_connected && oldest_sequence_ < pulse_count && !is_answered(oldest_sequence_))
    ++oldest_sequence_;
  if (next_sequence_ < oldest_sequence_ || now_ns > progress_time_ns_ + kRetransmissionTimeoutNs) {
    next_sequence_ = oldest_sequence_;
    progress_time_ns_ = now_ns;
  }
  const uint64_t end_sequence = std::min(pulse_count, oldest_sequence_ + request_.window_size);
  while (next_sequence_ < end_sequence) {
    send_batch(std::min(end_sequence, next_sequence_ + kMaxBatchSize));
  }
}

void FrontEnd::receive_acknowledgements(int64_t now_ns) {
  sockaddr_in peer{};
  LinkRequest request;
  while (socket_.receive_datagram(peer, &request, sizeof request) == sizeof request) {
    const uint32_t count = request.next_sequence - static_cast<uint32_t>(oldest_sequence_);
    if (peer.sin_addr.s_addr == peer_.sin_addr.s_addr && peer.sin_port == peer_.sin_port &&
        count > 0 && oldest_sequence_ + count <= line_.pulse_count) {
      oldest_sequence_ += count;
      progress_time_ns_ = now_ns;
    }
  }
}

bool FrontEnd::is_answered(uint64_t sequence) const {
  return request_.payload_sizes[line_.get_pulse(sequence).type] > 0;
}

void FrontEnd::send_batch(uint64_t end_sequence) {
  thread_local std::vector<uint64_t> cells(kMaxBatchSize * kMaxPayloadSize / 8);
  std::array<FragmentHeader, kMaxBatchSize> headers;
  std::array<std::array<iovec, 2>, kMaxBatchSize> parts{};
  std::array<mmsghdr, kMaxBatchSize> messages{};
  std::span<uint64_t> free_cells = cells;
  size_t count = 0;
  for (; next_sequence_ < end_sequence; ++next_sequence_) {
    if (!is_answered(next_sequence_)) continue;
    if (std::bernoulli_distribution(faults_.drop_fraction)(random_)) continue;
    const TriggerLine::Pulse pulse = line_.get_pulse(next_sequence_);
    const uint64_t miss_count = faults_.count_misses_below(pulse.event);
    const uint64_t counter_lag = miss_count - faults_.count_misses_below(pulse.reset_event);
    const bool is_missed = faults_.count_misses_below(pulse.event + 1) > miss_count;
    headers[count] = {
        .sequence = static_cast<uint32_t>(next_sequence_),
        .oldest_sequence = static_cast<uint32_t>(oldest_sequence_),
        .counter = static_cast<uint32_t>(pulse.counter - counter_lag) % (1U << kCounterBitCount),
        .orbit = static_cast<uint32_t>(pulse.crossing / kOrbitCrossingCount),
        .bunch = static_cast<uint16_t>(pulse.crossing % kOrbitCrossingCount),
        .reset_count = pulse.reset_count,
        .run = pulse.run,
        .type = pulse.type};
    for (uint64_t sequence = next_sequence_;
         sequence > oldest_sequence_ && !is_answered(sequence - 1); --sequence) {
      ++headers[count].skipped_count;
    }
    const uint32_t payload_size = request_.payload_sizes[pulse.type];
    const std::span payload = free_cells.first((payload_size + 7) / 8);
    free_cells = free_cells.subspan(payload.size());
    digitize_cells(payload, pulse.crossing, source_);
    parts[count] = {iovec{&headers[count], sizeof(FragmentHeader)},
                    iovec{payload.data(), is_missed ? 0 : payload_size}};
    messages[count].msg_hdr = {&peer_, sizeof peer_, parts[count].data(), parts[count].size()};
    ++count;
  }
  sendmmsg(socket_.get_descriptor(), messages.data(), count, 0);
}

}  // namespace udp_detector
