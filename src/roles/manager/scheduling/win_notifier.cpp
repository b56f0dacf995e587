#include "roles/manager/scheduling/win_notifier.h"

#include "ledger/selection_version.h"

namespace talvik {

WinNotifier::WinNotifier(const LedgerState& ledger, Transport& transport)
    : ledger_(ledger), transport_(transport) {
  reset_run();
}

void WinNotifier::reset_run() {
  for (size_t builder = 0; run_ == ledger_.run && builder < builders_.size(); ++builder)
    send_committed_candidates(builder);
  builders_.clear();
  run_ = ledger_.run;
  has_histograms_ = has_histograms(ledger_.menus.run_menu.menu.version);
}

void WinNotifier::remove_candidates(std::vector<EventInterval> events) {
  if (events.empty() || builders_.empty()) return;
  std::ranges::sort(events, {}, &EventInterval::first);
  for (Builder& builder : builders_) {
    std::erase_if(builder.candidates, [&](const auto& candidate) {
      return intersects(events, {candidate.second, candidate.second + 1});
    });
  }
}

// Only this manager commits in its epoch, so a decided event has the outcome of its candidate.
void WinNotifier::send_committed_candidates(uint16_t builder) {
  auto& candidates = builders_[builder].candidates;
  const auto first_win =
      std::partition(candidates.begin(), candidates.end(), [this](const auto& candidate) {
        return ledger_.find_undecided(candidate.second).first == candidate.second;
      });
  const std::span wins(first_win, candidates.end());
  if (wins.empty()) return;
  std::ranges::sort(wins);
  WinningEvents message{run_};
  for (const auto& [attempt, event] : wins) {
    if (message.attempts.empty() || message.attempts.back().attempt != attempt ||
        event - message.attempts.back().first_event >= kMaxBlockEvents) {
      message.attempts.push_back({attempt, event});
    }
    AttemptWins& last = message.attempts.back();
    const size_t index = event - last.first_event;
    last.event_bits.resize(index / 8 + 1);
    last.event_bits.back() |= 1U << index % 8;
  }
  candidates.erase(first_win, candidates.end());
  transport_.send({Role::kFilter, builder}, message);
  builders_[builder].unconfirmed_wins.emplace_back(builders_[builder].send_time,
                                                   std::move(message));
}

void WinNotifier::confirm_wins(uint16_t builder, Time time) {
  if (builder >= builders_.size()) return;
  auto& wins = builders_[builder].unconfirmed_wins;
  while (!wins.empty() && wins.front().first < time) wins.pop_front();
}

// A builder counts each win once.
void WinNotifier::repeat_wins(uint16_t builder, Time now) {
  if (builder >= builders_.size()) return;
  for (const auto& [time, message] : builders_[builder].unconfirmed_wins)
    transport_.send({Role::kFilter, builder}, message);
  send_wins(builder, now);
}

}  // namespace talvik
