// The UDP variants of pull_variants. Nothing is repeated, so a lost datagram ends the benchmark.
#include <algorithm>

#include "pull_variants.h"

namespace talvik {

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
  const int socket = open_datagram_socket(options.window_bytes, options.get_segment_size());
  const timeval timeout{.tv_sec = 5};
  check_result(setsockopt(socket, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), "setsockopt");
  std::vector<sockaddr_in> addresses = list_addresses(senders);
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
