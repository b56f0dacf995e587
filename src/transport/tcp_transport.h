#pragma once

#include <unordered_map>

#include "base/shared_memory.h"
#include "runtime/event_loop.h"
#include "transport/admission.h"
#include "transport/datagram_sessions.h"
#include "transport/dial_queue.h"
#include "transport/host_resolver.h"
#include "transport/io_thread.h"
#include "transport/link_meter.h"
#include "transport/listener_probe.h"
#include "transport/operation_timer.h"
#include "transport/payload_threads.h"
#include "transport/sockets.h"
#include "wire/load_meter.h"

namespace talvik {

/// Runs one Node on TCP sockets, and a filter or readout on a UDP socket as well.
class TcpTransport final : public Transport {
 public:
  /// Opens the node's listener, if it has a port. `config` and `loop` must outlive the transport.
  TcpTransport(const Config& config, NodeId self, EventLoop& loop)
      : TcpTransport(config, config, self, loop) {}
  /// See set_members for `members`.
  TcpTransport(const Config& config, const Config& members, NodeId self, EventLoop& loop);
  ~TcpTransport() override;

  /// Starts to drive `node` from the loop. Call it once.
  void attach(Node& node);

  /// Makes a trigger or storage node unreachable for all but the managers. Call it before attach.
  void limit_to_managers();

  /// Admits and dials the nodes of `members`, which has at least the present ones, and must stay
  /// valid until the next call. A filter does not dial a retired storage node again.
  void set_members(const Config& members);

  /// Call PayloadThreads::stop_threads before the node or its memory is destroyed.
  PayloadThreads& get_payload_threads() { return payload_threads_; }

  /// Lets send_frame_by_reference avoid the copy of payloads that lie in `memory`.
  void enable_zero_copy(const SharedMemory& memory) { zero_copy_memory_ = &memory; }

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override;
  void disconnect(NodeId peer) override;
  void disconnect_with_warning(NodeId peer, std::string_view cause) override;
  void probe_listener(NodeId peer, Time now) override;
  void resume_receive(NodeId peer) override;
  uint64_t get_malformed_frame_count() const override;
  void read_load_counters(LoadCounters& counters) const override;
  void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                               std::span<const ByteView> payload) override;
  void send_borrowed_frame(NodeId peer, MessageType type, ByteView body,
                           std::span<const ByteView> payload) override;
  void release_payload(NodeId peer, std::span<const ByteView> payload) override;
  size_t get_retained_size(NodeId peer) override;
  bool is_congested(NodeId peer) override;
  Time get_payload_progress_time(NodeId peer, Time now) override;
  bool check_datagram_path(NodeId peer, Time now) override;
  void reset_datagram_path(NodeId peer) override;
  Time get_stale_datagram_time(NodeId peer) const override;
  DatagramFaults get_datagram_faults() const override;
  std::optional<Duration> get_network_round_trip(NodeId peer) const override;
  void send_datagrams(NodeId peer, MessageType type, ByteView body,
                      std::span<const ByteView> payload) override;
  std::optional<ListenAddress> get_listen_address() const override { return listen_address_; }
  void set_dialed_filters(std::span<const FilterAddress> filters) override;
  Duration get_message_cost() const override;
  std::vector<RefusedPeer> list_refused_peers(Time now) const override {
    return admission_.list_refusals(now);
  }
  const Build* find_build(NodeId node) const override;
  void require_version(uint16_t version) override;

 private:
  class Connection;
  struct Peer {
    Connection* connection = nullptr;  // Set from the end of the handshake.
    // The unanswered dials. A retry replaces only the latest, so a slow path still connects.
    Connection* first_dial = nullptr;
    Connection* latest_dial = nullptr;
    std::optional<Duration> round_trip;        // To a readout; read again with each keepalive.
    std::optional<ListenAddress> address;      // Of a filter that this one dials, or has dialed.
    bool is_listed = false;                    // By the latest set_dialed_filters.
    Time message_time;                         // Of the last message received.
    uint16_t version = kNewestClusterVersion;  // Of the messages on the latest connection.
  };

  size_t count_nodes(Role role) const { return peers_.at(static_cast<size_t>(role)).size(); }
  Peer& add_peer(NodeId peer);
  Peer* find_peer(NodeId peer);
  Connection* find_connection(NodeId peer);
  IoThread& get_io_thread(NodeId peer);
  void start_io_thread();
  void open_datagram_socket();
  bool has_datagrams(NodeId peer) const;
  void handle_datagram(Frame frame, ByteView payload, Time now);
  Time poll(Time now);
  void accept_connections(Time now);
  DialQueue& get_dial_queue(Role role) { return dial_queues_.at(static_cast<size_t>(role)); }
  Time send_keepalive(Time now);
  void schedule_stall_check();
  void check_stalls(Time now);
  void check_manager_connections();
  Time dial_due_peers(Time now);
  void dial_peer(NodeId peer, Time now);
  std::optional<sockaddr_in> find_address(NodeId peer, Time now);
  Connection* add_connection(FileDescriptor socket, std::optional<NodeId> dialed_peer, Time now);
  void expire_handshakes(Time now);
  void flush_connections();
  void remove_closed_connections(Time now);

  const Config& config_;
  NodeId self_;
  EventLoop& loop_;
  Admission admission_{config_, self_};
  const Build build_ = admission_.get_profile(self_.role).build;
  Node* node_ = nullptr;
  sockaddr_in local_address_;
  mutable LinkMeter link_meter_{find_interface_directory(local_address_.sin_addr)};
  HostResolver resolver_{resolve_endpoint};
  FileDescriptor listener_;
  std::optional<ListenAddress> listen_address_;
  std::optional<DatagramSessions> datagrams_;
  bool is_udp_port_unavailable_ = false;
  std::array<std::vector<Peer>, kRoleCount> peers_;
  std::vector<std::unique_ptr<IoThread>> io_threads_;  // They outlive the connections.
  OperationTimer operation_timer_;                     // For a manager without I/O threads.
  PayloadThreads payload_threads_{loop_};              // They outlive the connections too.
  uint32_t last_serial_ = 0;
  std::unordered_map<int, std::unique_ptr<Connection>> connections_;  // By descriptor.
  std::vector<DialQueue> dial_queues_;                                // By the role of the peers.
  std::map<NodeId, ListenerProbe> listener_probes_;                   // The latest of each peer.
  size_t queued_size_ = 0;  // Of all connections without an I/O thread.
  Time poll_time_;
  size_t handshake_count_ = 0;
  Time handshake_check_time_;
  bool has_lost_manager_ = false;
  Time stall_check_time_ = kNever;
  Time keepalive_time_;
  uint64_t keepalive_turn_ = draw_system_random();
  Time accept_retry_time_ = kNever;
  uint64_t accept_failure_count_ = 0;
  std::vector<Connection*> unauthenticated_;  // Accepted and in their handshake; oldest first.
  std::vector<Connection*> unflushed_;
  std::vector<Connection*> resumed_;
  std::vector<Connection*> closing_;
  const SharedMemory* zero_copy_memory_ = nullptr;
  Bytes scratch_;
  uint64_t malformed_frame_count_ = 0;
};

}  // namespace talvik
