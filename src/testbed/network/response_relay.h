#pragma once

#include <netinet/in.h>

#include <deque>
#include <list>

#include "config/tables/cluster_config.h"
#include "testbed/network/datagram_relay.h"
#include "testbed/network/loop_thread.h"

namespace talvik {

/// A relay that listens on a node's endpoint and delays what the node sends to its clients.
/// It buffers without limit, so the delay costs no throughput; the clients' windows bound that.
class ResponseRelay {
 public:
  /// Creates its sockets in the network namespace of the calling thread.
  explicit ResponseRelay(const Endpoint& endpoint);

  /// The node must listen on this port of its host, with SO_REUSEADDR.
  uint16_t get_node_port() const { return ntohs(node_address_.sin_port); }
  /// Also applies to the bytes that are already waiting. Thread-safe.
  void set_delay(Duration delay);

 private:
  struct Chunk {
    Time arrival_time;
    Bytes bytes;  ///< Empty for the end of the stream.
    size_t sent_size = 0;
  };
  /// A socket, and what it has received.
  struct Stream {
    FileDescriptor socket;
    std::deque<Chunk> chunks;
    bool ended = false;
    bool destination_is_full = false;
  };
  struct Connection {
    Stream client;
    Stream node;
  };

  void accept_connections();
  void watch_stream(Stream& stream, Stream& opposite);
  void receive_chunks(Stream& stream, Time now);
  /// Sends the chunks that arrived by `arrival_limit`. Returns false if the connection has ended.
  static bool forward_chunks(Stream& source, const Stream& destination, Time arrival_limit);
  Time forward_all_chunks(Time now);

  FileDescriptor listener_;
  FileDescriptor port_reservation_;
  sockaddr_in node_address_;
  std::list<Connection> connections_;
  Bytes buffer_ = Bytes(1 << 18);
  std::atomic<Duration> delay_{};
  std::optional<DatagramRelay> datagrams_;
  LoopThread thread_;
};

}  // namespace talvik
