#pragma once

#include <map>

#include "wire/storage_messages.h"

namespace talvik {

/// Tells an overloaded storage node from an unreachable one. Both grant no credit for seconds, but
/// an overloaded one answers a CreditPoll, or takes the payload that is ahead of it.
class StorageProber {
 public:
  explicit StorageProber(Transport& transport) : transport_(transport) {}

  /// All filters together send a node at most 400 probes a second.
  void set_filter_count(uint16_t count);
  /// Sends at most one probe in kStorageSilenceTimeout, and none while one is unanswered.
  void probe_node(uint16_t node, Time now);
  /// Returns false if `result` is not the answer to a probe.
  [[nodiscard]] bool handle_result(uint16_t node, const CreditPollResult& result);
  void handle_disconnect(uint16_t node) { probes_.erase(node); }
  bool is_unreachable(uint16_t node, Time now) const;

 private:
  struct Probe {
    Time send_time;
    bool is_answered = false;
  };

  Transport& transport_;
  Duration interval_ = kStorageSilenceTimeout;
  std::map<uint16_t, Probe> probes_;  // The latest one of each node.
};

}  // namespace talvik
