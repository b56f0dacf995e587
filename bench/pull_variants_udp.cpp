// The UDP variants of pull_variants. Nothing is repeated, so a lost datagram ends the benchmark.
#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>

#include "pull_variants.h"

namespace talvik {
namespace {

constexpr size_t kBatchSize = 16;
constexpr size_t kMaxSendSize = 65'000;

struct Header {
  uint32_t sender = 0;
  uint32_t offset = 0;
  std::array<uint8_t, 40> unused{};  // The product's header has about this size.
};

void set_option(int socket, int level, int name, size_t value) {
  const auto integer = static_cast<int>(value);
  check_result(setsockopt(socket, level, name, &integer, sizeof integer), "setsockopt");
}

/// Collects datagrams for one sendmmsg.
class SendBatch {
 public:
  SendBatch() {
    headers_.reserve(1 << 14);
    vectors_.reserve(1 << 15);
  }
  void start_message(sockaddr_in& address) {
    messages_.push_back({{&address, sizeof address, vectors_.data() + vectors_.size()}});
  }
  void add_datagram(const Header& header, MutableByteView payload) {
    vectors_.push_back({&headers_.emplace_back(header), sizeof header});
    vectors_.push_back({payload.data(), payload.size()});
    messages_.back().msg_hdr.msg_iovlen += 2;
  }
  void flush(int socket) {
    for (size_t index = 0; index < messages_.size();) {
      index += check_result(sendmmsg(socket, &messages_[index], messages_.size() - index, 0),
                            "sendmmsg");
    }
    headers_.clear();
    vectors_.clear();
    messages_.clear();
  }

 private:
  std::vector<Header> headers_;
  std::vector<iovec> vectors_;
  std::vector<mmsghdr> messages_;
};

/// The buffers of one recvmmsg.
struct ReceiveBatch {
  explicit ReceiveBatch(size_t slot_size) : memory(kBatchSize * slot_size) {
    for (size_t index = 0; index < kBatchSize; ++index) {
      vectors[index] = {&memory[index * slot_size], slot_size};
      messages[index] = {{&addresses[index], sizeof(sockaddr_in), &vectors[index], 1}};
    }
  }
  size_t receive(int socket) {
    return check_result(recvmmsg(socket, messages.data(), kBatchSize, MSG_WAITFORONE, nullptr),
                        "recvmmsg");
  }
  ByteView get_bytes(size_t index) const {
    return {static_cast<uint8_t*>(vectors[index].iov_base), messages[index].msg_len};
  }

  Bytes memory;
  std::array<sockaddr_in, kBatchSize> addresses{};
  std::array<iovec, kBatchSize> vectors{};
  std::array<mmsghdr, kBatchSize> messages{};
};

Header read_header(ByteView datagram) {
  Header header;
  std::memcpy(&header, datagram.data(), sizeof header);
  return header;
}

}  // namespace

int open_datagram_socket(const Options& options) {
  const int descriptor = check_result(socket(AF_INET, SOCK_DGRAM, 0), "socket");
  const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  check_result(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address),
               "bind");
  set_option(descriptor, SOL_SOCKET, SO_RCVBUF, 4 * options.window_bytes);
  set_option(descriptor, SOL_UDP, UDP_SEGMENT, options.has_offload ? options.datagram_size : 0);
  set_option(descriptor, SOL_UDP, UDP_GRO, options.has_offload ? 1 : 0);
  return descriptor;
}

// As in a readout, the data is written well before it is requested.
void run_datagram_sender(const Options& options, int socket) {
  const size_t unit_size = options.get_unit_size();
  const size_t slot_count = 2 * options.receivers;
  const auto memory = SharedMemory::create_memory("slots", slot_count * unit_size);
  memory.populate(memory.get_bytes().size());
  const auto get_unit = [&](size_t slot) {
    return memory.get_bytes().subspan(slot % slot_count * unit_size, unit_size);
  };
  Random random(socket);
  for (size_t slot = 0; slot < slot_count; ++slot) generate_unit(get_unit(slot), random);
  const size_t part_size = options.datagram_size - sizeof(Header);
  const size_t parts_per_send = options.has_offload ? kMaxSendSize / options.datagram_size : 1;
  ReceiveBatch requests(sizeof(Header));
  SendBatch responses;
  for (size_t slot = 0;;) {
    const size_t count = requests.receive(socket);
    for (size_t index = 0; index < count; ++index) {
      Header header = read_header(requests.get_bytes(index));
      for (size_t part = 0; header.offset < unit_size; ++part, header.offset += part_size) {
        if (part % parts_per_send == 0) responses.start_message(requests.addresses[index]);
        const size_t size = std::min(part_size, unit_size - header.offset);
        responses.add_datagram(header, get_unit(slot + index).subspan(header.offset, size));
      }
    }
    responses.flush(socket);
    for (size_t index = 0; index < count; ++index) generate_unit(get_unit(slot++), random);
  }
}

void run_datagram_receiver(const Options& options, std::span<const int> senders,
                           std::atomic<uint64_t>& byte_count, size_t first_sender) {
  const int socket = open_datagram_socket(options);
  const timeval timeout{.tv_sec = 5};
  check_result(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), "setsockopt");
  std::vector<sockaddr_in> addresses(senders.size());
  for (size_t index = 0; index < senders.size(); ++index) {
    socklen_t size = sizeof(sockaddr_in);
    check_result(getsockname(senders[index], reinterpret_cast<sockaddr*>(&addresses[index]), &size),
                 "getsockname");
  }
  const size_t unit_size = options.get_unit_size();
  const size_t window_count = std::max<size_t>(options.window_bytes / unit_size, 2);
  const auto memory = SharedMemory::create_memory("block", unit_size * senders.size());
  memory.populate(memory.get_bytes().size());
  ReceiveBatch responses(kMaxSendSize);
  SendBatch requests;
  for (Random random(first_sender);; wait_for_block(options, random)) {
    std::vector<size_t> received_sizes(senders.size());
    for (size_t requested = 0, completed = 0; completed < senders.size();) {
      for (; requested < std::min(senders.size(), completed + window_count); ++requested) {
        const auto sender = static_cast<uint32_t>((first_sender + requested) % senders.size());
        requests.start_message(addresses[sender]);
        requests.add_datagram({sender}, {});
      }
      requests.flush(socket);
      for (size_t count = responses.receive(socket), index = 0; index < count; ++index) {
        for (ByteView rest = responses.get_bytes(index); !rest.empty();) {
          const ByteView datagram = rest.first(std::min(rest.size(), options.datagram_size));
          rest = rest.subspan(datagram.size());
          const Header header = read_header(datagram);
          const auto unit = memory.get_bytes().subspan(header.sender * unit_size, unit_size);
          std::memcpy(&unit[header.offset], &datagram[sizeof header],
                      datagram.size() - sizeof header);
          if ((received_sizes[header.sender] += datagram.size() - sizeof header) < unit_size)
            continue;
          if (compute_crc32c(unit) != kChecksumResidue) throw std::runtime_error("bad checksum");
          ++completed;
          byte_count += unit_size;
        }
      }
    }
  }
}

}  // namespace talvik
