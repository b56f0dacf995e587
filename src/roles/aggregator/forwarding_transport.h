#pragma once

#include "wire/node.h"

namespace talvik {

/// Passes every call to another transport. The base of a class that changes a few of them.
class ForwardingTransport : public Transport {
 public:
  explicit ForwardingTransport(Transport& network) : network_(network) {}

  void send_frame(NodeId peer, MessageType type, ByteView body,
                  std::span<const ByteView> payload) override {
    network_.send_frame(peer, type, body, payload);
  }
  void disconnect(NodeId peer) override { network_.disconnect(peer); }
  void probe_listener(NodeId peer, Time now) override { network_.probe_listener(peer, now); }
  void resume_receive(NodeId peer) override { network_.resume_receive(peer); }
  uint64_t get_malformed_frame_count() const override {
    return network_.get_malformed_frame_count();
  }
  void send_frame_by_reference(NodeId peer, MessageType type, ByteView body,
                               std::span<const ByteView> payload) override {
    network_.send_frame_by_reference(peer, type, body, payload);
  }
  void send_borrowed_frame(NodeId peer, MessageType type, ByteView body,
                           std::span<const ByteView> payload) override {
    network_.send_borrowed_frame(peer, type, body, payload);
  }
  void release_payload(NodeId peer, std::span<const ByteView> payload) override {
    network_.release_payload(peer, payload);
  }
  size_t get_retained_size(NodeId peer) override { return network_.get_retained_size(peer); }
  bool is_congested(NodeId peer) override { return network_.is_congested(peer); }
  Time get_payload_progress_time(NodeId peer, Time now) override {
    return network_.get_payload_progress_time(peer, now);
  }
  bool check_datagram_path(NodeId peer, Time now) override {
    return network_.check_datagram_path(peer, now);
  }
  void reset_datagram_path(NodeId peer) override { network_.reset_datagram_path(peer); }
  std::optional<Duration> get_network_round_trip(NodeId peer) const override {
    return network_.get_network_round_trip(peer);
  }
  Time get_stale_datagram_time(NodeId peer) const override {
    return network_.get_stale_datagram_time(peer);
  }
  DatagramFaults get_datagram_faults() const override { return network_.get_datagram_faults(); }
  void send_datagrams(NodeId peer, MessageType type, ByteView body,
                      std::span<const ByteView> payload) override {
    network_.send_datagrams(peer, type, body, payload);
  }
  Duration get_message_cost() const override { return network_.get_message_cost(); }
  void read_load_counters(LoadCounters& counters) const override {
    network_.read_load_counters(counters);
  }
  std::vector<RefusedPeer> list_refused_peers(Time now) const override {
    return network_.list_refused_peers(now);
  }

 protected:
  Transport& get_network() const { return network_; }

 private:
  Transport& network_;
};

}  // namespace talvik
