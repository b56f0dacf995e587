#pragma once

#include <mutex>
#include <optional>
#include <random>

#include "emulator/trigger_line.h"
#include "udp_socket.h"

namespace udp_detector {

/// Sends one fragment for each pulse of the trigger line that it answers, and repeats it until it
/// is acknowledged. Its methods are thread-safe.
class FrontEnd {
 public:
  struct Faults {
    double drop_fraction = 0;  ///< Of the datagrams.
    /// It misses this event's pulse in each run, so that its counter lags until the next reset.
    std::optional<uint64_t> missed_event;
    uint64_t miss_period = UINT64_MAX;  ///< It misses a further pulse every this many events.

    uint64_t count_misses_below(uint64_t event) const {
      return missed_event && event > *missed_event ? 1 + (event - 1 - *missed_event) / miss_period
                                                   : 0;
    }
  };

  FrontEnd(uint32_t source, sockaddr_in address, Faults faults, TriggerLine& line);

  /// Sends everything that is not acknowledged, and all later fragments, to `peer`.
  void connect_peer(const sockaddr_in& peer, const LinkRequest& request);
  /// Reads the acknowledgements, and sends the fragments that the window allows.
  void send_fragments(int64_t now_ns);

 private:
  void receive_acknowledgements(int64_t now_ns);
  bool is_answered(uint64_t sequence) const;
  void send_batch(uint64_t end_sequence);

  uint32_t source_;
  Faults faults_;
  TriggerLine& line_;
  UdpSocket socket_;
  std::mutex mutex_;  // Guards the following members.
  std::minstd_rand random_;
  sockaddr_in peer_{};
  LinkRequest request_;
  uint64_t oldest_sequence_ = 0;
  uint64_t next_sequence_ = 0;
  int64_t progress_time_ns_ = 0;
};

}  // namespace udp_detector
