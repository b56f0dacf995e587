#pragma once

#include <deque>

#include "ledger/ledger_state.h"
#include "wire/filter_messages.h"
#include "wire/histogram_messages.h"

namespace talvik {

/// Tells each builder which of its outcomes are committed, so that only those count in histograms.
/// It does nothing in a run whose selection has booked none.
class WinNotifier {
 public:
  /// The references must outlive it.
  WinNotifier(const LedgerState& ledger, Transport& transport);

  /// Call it when a run has started or stopped.
  void reset_run();
  /// The outcome of `attempt` is the only one of `event` that may commit, until remove_candidates.
  void add_candidate(uint16_t builder, AttemptId attempt, EventNumber event) {
    if (!has_histograms_) return;
    if (builder >= builders_.size()) builders_.resize(builder + 1);
    builders_[builder].candidates.emplace_back(attempt, event);
  }
  /// The outcomes of `events` will not commit.
  void remove_candidates(std::vector<EventInterval> events);
  /// Sends what has been committed since the last message, unless that is younger than
  /// `min_interval`.
  void send_wins(uint16_t builder, Time now, Duration min_interval = 0ns) {
    if (builder >= builders_.size() || now < builders_[builder].send_time + min_interval) return;
    builders_[builder].send_time = now;
    send_committed_candidates(builder);
  }
  /// `builder` has received each message that was sent to it before `time`.
  void confirm_wins(uint16_t builder, Time time);
  /// For a new connection: sends the unconfirmed wins again, and the new ones.
  void repeat_wins(uint16_t builder, Time now);

 private:
  struct Builder {
    std::vector<std::pair<AttemptId, EventNumber>> candidates;
    Time send_time;
    std::deque<std::pair<Time, WinningEvents>> unconfirmed_wins;
  };

  void send_committed_candidates(uint16_t builder);

  const LedgerState& ledger_;
  Transport& transport_;
  RunNumber run_ = 0;
  bool has_histograms_ = false;
  std::vector<Builder> builders_;  // By filter, up to the last one that has had a candidate.
};

}  // namespace talvik
