// The switches of the testbed, packet by packet: link rates, drop-tail queues and rack uplinks.
#pragma once

#include <map>

#include "config/config.h"
#include "simulation/farm/machines.h"

namespace talvik::simulation {

/// One direction of a link.
struct Link {
  double rate = 0;                   ///< Bits per second; 0 means unlimited.
  uint64_t queue_size = UINT64_MAX;  ///< In bytes.
  Duration delay{};
  double loss = 0;
  Duration idle_time{};  ///< When it will have sent its queue.
  Duration busy_time{};  ///< With the time that its queue will take.

  Duration get_elapsed_busy_time(Duration now) const {
    return busy_time - std::max(idle_time - now, 0ns);
  }
};

/// The link of a node or a rack. `outbound` leads towards the spine switch.
struct DuplexLink {
  Link outbound;
  Link inbound;
};

struct Attachment {
  NodeId node;
  DuplexLink link;
  DuplexLink* uplink = nullptr;
  Machine* machine = nullptr;
};

/// The sender owns it, and keeps it valid until one of its two handlers is called.
struct Packet {
  virtual ~Packet() = default;
  virtual void handle_arrival() = 0;
  virtual void handle_drop() = 0;

  Attachment* sender = nullptr;
  Attachment* receiver = nullptr;
  uint32_t size = 0;  ///< Without the headers of Ethernet, IP and TCP or UDP.
  uint8_t hop_index = 0;
  /// A real packet would also hold the previous one, so a tunnel charges only for its bytes.
  bool is_continuation = false;
};

class Fabric {
 public:
  Fabric(Simulator& simulator, const Config& config, const MachineSet& machines,
         Duration base_delay);

  Attachment& get_attachment(NodeId node) { return attachments_.at(node); }
  DuplexLink& get_uplink(uint16_t rack) { return uplinks_.at(rack); }
  uint32_t get_mtu() const { return mtu_; }
  /// The packets that full queues have dropped.
  uint64_t get_drop_count() const { return drop_count_; }
  /// The name of the link that has sent for the longest time, and that time.
  std::pair<std::string, Duration> find_busiest_link() const;

  /// Packets from `sender` to `receiver` are dropped while the sum of all `change` is positive.
  void change_block_count(NodeId sender, NodeId receiver, int change);
  bool is_blocked(NodeId sender, NodeId receiver) const {
    return !block_counts_.empty() && block_counts_.contains({sender, receiver});
  }

  /// `packet` enters its sender's queue at `time`. Its handlers run later, never inside the call.
  void send_packet(Packet& packet, Duration time);

 private:
  void forward_packet(Packet& packet, Duration time);
  void cross_tunnel(Packet& packet, bool is_outbound);
  std::optional<Duration> cross_link(Link& link, uint32_t size, Duration time);

  Simulator& simulator_;
  Duration base_delay_;
  uint32_t mtu_;
  std::vector<DuplexLink> uplinks_;
  std::map<NodeId, Attachment> attachments_;
  std::map<std::pair<NodeId, NodeId>, int> block_counts_;
  uint64_t drop_count_ = 0;
};

}  // namespace talvik::simulation
