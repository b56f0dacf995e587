#pragma once

#include <deque>
#include <map>

#include "simulation/farm/tcp_stream.h"

namespace talvik::simulation {

/// Carries the requests and responses of the outcome log over the managers' links, where they
/// queue with the farm's messages.
class LogConnections {
 public:
  LogConnections(Simulator& simulator, Fabric& fabric) : simulator_(simulator), fabric_(fabric) {}

  /// Calls `deliver` once `size` bytes and their framing have crossed the link of `manager`; at
  /// once if that link has no rate.
  void carry_message(uint16_t manager, bool is_request, size_t size, Simulator::Task deliver);

 private:
  class Stream final : public TcpStream {
   public:
    using TcpStream::TcpStream;
    void send_message(size_t size, Duration time, Simulator::Task deliver);

   private:
    void handle_delivery() override;

    std::deque<std::pair<uint64_t, Simulator::Task>> messages_;  // With their end offsets.
    uint64_t end_offset_ = 0;
  };

  Simulator& simulator_;
  Fabric& fabric_;
  std::map<uint16_t, Attachment> log_attachments_;  // By manager, in whose rack each one is.
  std::map<std::pair<uint16_t, bool>, Stream> streams_;
};

}  // namespace talvik::simulation
