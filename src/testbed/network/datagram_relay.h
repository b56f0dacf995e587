#pragma once

#include <netinet/in.h>

#include <deque>
#include <map>

#include "runtime/event_loop.h"

namespace talvik {

/// The UDP half of a ResponseRelay. Each client gets a socket of its own toward the node.
class DatagramRelay {
 public:
  /// Listens on `address`. `loop` must run in the network namespace of the calling thread.
  DatagramRelay(const sockaddr_in& address, const sockaddr_in& node_address, EventLoop& loop);

  /// Sends the node's datagrams that have waited for `delay`. Returns the time of the next one.
  Time forward_datagrams(Duration delay, Time now);

 private:
  struct Datagram {
    Time arrival_time;
    sockaddr_in client;
    Bytes bytes;
  };

  void receive_from_clients();
  void receive_from_node(int socket, const sockaddr_in& client, Time now);

  sockaddr_in node_address_;
  EventLoop& loop_;
  FileDescriptor listener_;
  std::map<std::pair<in_addr_t, in_port_t>, FileDescriptor> client_sockets_;
  std::deque<Datagram> datagrams_;
  Bytes buffer_ = Bytes(1 << 16);
};

}  // namespace talvik
