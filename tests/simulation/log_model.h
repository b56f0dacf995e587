// A linearizable store with the guarantees of OutcomeLog and no more.
#pragma once

#include <map>

#include "ledger/outcome_log.h"
#include "simulation/process.h"

namespace talvik::simulation {

class LogModel {
 public:
  struct Contents {
    LogHead head;
    std::map<uint64_t, Bytes> entries;
    Bytes checkpoint;
  };
  enum class Fault : uint8_t { kNone, kLoseRequest, kLoseResponse, kApplyLate };

  /// A request and a response each take up to `max_delay`.
  LogModel(Simulator& simulator, Duration max_delay)
      : simulator_(simulator), max_delay_(max_delay) {}

  /// Sees each write when a manager sends it.
  std::function<void(const LogWrite&)> on_request;
  /// Sees each write that succeeds, when it takes effect.
  std::function<void(const LogWrite&)> on_commit;
  /// Chooses the fault of each operation. `write` is null for a read.
  std::function<Fault(uint16_t manager, const LogWrite* write)> choose_fault;
  /// Calls `deliver` once a request or response of `size` bytes has crossed the link of `manager`.
  std::function<void(uint16_t manager, bool is_request, size_t size, Simulator::Task deliver)>
      carry_message = [](uint16_t, bool, size_t, const Simulator::Task& deliver) { deliver(); };
  Contents contents;
  /// Writes take this long for each byte of their entry, one after another.
  double write_ns_per_byte = 0;

  std::unique_ptr<OutcomeLog> create_client(Process& process);

 private:
  class Client;
  Duration queue_write(const LogWrite& write);
  LogHead apply_write(const LogWrite& write);
  LogSnapshot take_snapshot(uint64_t from_sequence, bool with_checkpoint);

  Simulator& simulator_;
  Duration max_delay_;
  Duration idle_time_{};
};

}  // namespace talvik::simulation
