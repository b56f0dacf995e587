// Checks the hash chain and the epochs, and passes what the nodes do to the other checkers.
#pragma once

#include "ledger/outcome_log.h"
#include "simulation/raw_checker.h"
#include "simulation/recovery_checker.h"
#include "simulation/storage_checker.h"
#include "wire/manager_messages.h"

namespace talvik::simulation {

class LedgerChecker {
 public:
  LedgerChecker(Simulator& simulator, const Config& config, const Workload& workload);

  EventChecker& get_events() { return events_; }
  RawChecker& get_raw() { return raw_; }
  StorageChecker& get_storage() { return storage_; }
  RecoveryChecker& get_recovery() { return recovery_; }
  LedgerPosition get_position() const { return {chain_hashes_.size() - 1, chain_hashes_.back()}; }
  bool has_request(uint64_t request_id) const { return request_ids_.contains(request_id); }

  void check_message(const Message& message);
  /// Checks what a manager proposes against what was true when it did.
  void check_request(const LogWrite& write);
  void check_commit(const LogWrite& write);

 private:
  void check_status(uint16_t manager, const ManagerStatus& status);

  Simulator& simulator_;
  const Config& config_;
  EventChecker events_;
  RawChecker raw_{simulator_, events_};
  StorageChecker storage_;
  RecoveryChecker recovery_;
  LogHead head_;
  uint64_t start_epoch_ = 0;               // Of the latest RunStart.
  std::vector<uint64_t> chain_hashes_{0};  // By sequence number.
  std::vector<uint16_t> managers_{0};      // By epoch.
  std::set<uint64_t> request_ids_;
  std::set<uint64_t> checked_requests_;  // By chain hash.
};

}  // namespace talvik::simulation
