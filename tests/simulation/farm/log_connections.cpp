#include "simulation/farm/log_connections.h"

namespace talvik::simulation {
namespace {

// Of the keys, the head and gRPC.
constexpr size_t kRequestOverheadBytes = 300;
constexpr size_t kResponseOverheadBytes = 150;
// gRPC's sockets keep the default of Linux.
constexpr Duration kRetransmissionTimeout = 200ms;

}  // namespace

void LogConnections::carry_message(uint16_t manager, bool is_request, size_t size,
                                   Simulator::Task deliver) {
  Attachment& client = fabric_.get_attachment({Role::kManager, manager});
  if (client.link.outbound.rate == 0) return deliver();
  // No partition names this node.
  Attachment& log =
      log_attachments_
          .try_emplace(manager, Attachment{{Role::kEtcd, UINT16_MAX}, {}, client.uplink})
          .first->second;
  streams_
      .try_emplace({manager, is_request}, simulator_, fabric_, is_request ? client : log,
                   is_request ? log : client, kRetransmissionTimeout)
      .first->second.send_message(
          size + (is_request ? kRequestOverheadBytes : kResponseOverheadBytes),
          simulator_.get_time(), std::move(deliver));
}

void LogConnections::Stream::send_message(size_t size, Duration time, Simulator::Task deliver) {
  messages_.emplace_back(end_offset_ += size, std::move(deliver));
  write_bytes(size, time);
}

void LogConnections::Stream::handle_delivery() {
  while (!messages_.empty() && messages_.front().first <= get_delivered_offset()) {
    const Simulator::Task deliver = std::move(messages_.front().second);
    messages_.pop_front();
    deliver();
  }
}

}  // namespace talvik::simulation
