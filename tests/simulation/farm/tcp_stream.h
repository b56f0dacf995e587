// The timing of one direction of a TCP connection: Reno, with SACK-style repair and a timeout.
#pragma once

#include <list>

#include "simulation/farm/fabric.h"

namespace talvik::simulation {

/// Counts bytes and holds none. Acknowledgements have the path's delay, but meet no queue. It must
/// outlive the simulation.
class TcpStream {
 public:
  TcpStream(Simulator& simulator, Fabric& fabric, Attachment& sender, Attachment& receiver,
            Duration min_timeout)
      : simulator_(simulator),
        fabric_(fabric),
        sender_(sender),
        receiver_(receiver),
        min_timeout_(min_timeout) {}
  virtual ~TcpStream() = default;

  /// Appends `size` bytes at `time`.
  void write_bytes(size_t size, Duration time);
  /// Nothing is sent or delivered afterwards.
  void close() { is_closed_ = true; }
  bool is_closed() const { return is_closed_; }
  Attachment& get_sender_attachment() const { return sender_; }
  Attachment& get_receiver_attachment() const { return receiver_; }
  uint64_t get_delivered_offset() const { return delivered_offset_; }

 protected:
  /// Called when get_delivered_offset has grown.
  virtual void handle_delivery() = 0;

 private:
  /// With a smaller MTU, it stands for a burst of frames that arrive or are lost together.
  static constexpr uint32_t kSegmentSize = 8948;

  struct Segment final : Packet {
    void handle_arrival() override { stream->receive_segment(*this); }
    void handle_drop() override { stream->repair_segment(*this); }

    TcpStream* stream = nullptr;
    uint64_t end_offset = 0;
    Duration send_time{};
    uint8_t loss_count = 0;
    bool has_arrived = false;
  };

  void send_segments(Duration time);
  void receive_segment(Segment& segment);
  void acknowledge_segment();
  void repair_segment(Segment& segment);

  Simulator& simulator_;
  Fabric& fabric_;
  Attachment& sender_;
  Attachment& receiver_;
  Duration min_timeout_;
  std::list<Segment> segments_;  // From `delivered_offset_` to `sent_offset_`.
  uint64_t written_offset_ = 0;
  uint64_t sent_offset_ = 0;
  uint64_t delivered_offset_ = 0;
  uint64_t recovery_offset_ = 0;  // A loss below it has reduced the window already.
  uint64_t unacknowledged_size_ = 0;
  uint64_t window_size_ = uint64_t{10} * kSegmentSize;
  uint64_t slow_start_threshold_ = UINT64_MAX;
  Duration round_trip_time_ = 100us;
  bool is_closed_ = false;
};

}  // namespace talvik::simulation
