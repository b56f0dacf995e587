#pragma once

#include <set>

#include "config/config.h"
#include "roles/manager/filter_speeds.h"
#include "roles/manager/peer_state.h"
#include "roles/manager/shared_host.h"
#include "wire/filter_messages.h"

namespace talvik {

/// The credits, health and speed of the filters, as the active manager knows them.
class FilterPool {
 public:
  struct Attempt {
    EventNumber first_event = 0;
    uint32_t event_count = 0;
    Time time;
  };

  struct Filter : PeerState<FilterStatus> {
    std::vector<Attempt> attempts;
    Time heard_time;
    bool draining = false;
    bool suspect = false;  ///< Its work was hedged for silence, and it has not been heard since.
    std::optional<Duration> event_time;  ///< Its mean selection time per event, over all slots.
    uint64_t decided_events = 0;
    uint64_t assignment_order = 0;
    std::optional<Time> slow_build_time;  ///< Of its last unusually slow build, if that is recent.

    size_t get_credit_count() const {
      return size_t{status.block_credits} + status.waiting_block_count;
    }
  };

  explicit FilterPool(const Config& config);

  const Filter& get_filter(uint16_t index) const { return filters_[index]; }
  size_t get_size() const { return filters_.size(); }
  /// The mean time from the start of an attempt to its report.
  Duration get_mean_attempt_time() const { return mean_attempt_time_; }
  /// True if attempts spend most of their time waiting for storage.
  bool is_storage_bound() const { return 2 * mean_storage_time_ > mean_attempt_time_; }

  void handle_status(uint16_t index, FilterStatus status, Time now);
  void handle_report(uint16_t index, const OutcomeReport& report, Time now);
  void handle_disconnect(uint16_t index);
  void mark_suspect(uint16_t index);
  void set_draining(uint16_t index, bool draining);
  void add_decided_events(uint16_t index, uint32_t count);
  void add_attempt(uint16_t index, const Attempt& attempt);
  void remove_attempt(uint16_t index, EventNumber first_event);

  enum class Load : uint8_t { kIdle, kWithCredit, kFull };
  /// The highest load at which a filter should get a new block.
  Load get_max_load(bool has_backlog) const;
  /// Returns the healthy filter with the fewest attempts, other than `avoided`, if its load is at
  /// most `max_load`.
  std::optional<uint16_t> choose_filter(std::span<const uint16_t> avoided, Load max_load,
                                        Time now) const;
  /// The earliest time for the first attempt at a further block.
  Time get_assignment_time() const;
  /// The number of events for the next block of filter `index`. With `has_backlog`, the latency
  /// budget is already lost, and a larger block is more efficient.
  uint32_t get_block_size(uint16_t index, uint64_t event_bytes, bool has_backlog) const;

 private:
  // A free credit first; then the fewest attempts; then no recent slow build; then the least
  // recently used, which finishes first, and across a network keeps every window open. Of idle
  // filters on one host it is the most recently used, whose memory is warm.
  using Rank = std::tuple<bool, size_t, bool, uint64_t, uint16_t>;
  bool is_transfer_bound() const { return !host_ && 3 * mean_build_time_ > 2 * mean_attempt_time_; }
  Rank get_rank(uint16_t index) const;
  template <class Function>
  void modify_filter(uint16_t index, Function&& function);

  const Config& config_;
  std::vector<Filter> filters_;
  std::optional<SharedHost> host_;  // Set if the cluster has one address.
  FilterSpeeds speeds_;             // Used otherwise.
  size_t attempt_count_ = 0;
  std::set<Rank> candidates_;  // The filters that may be given work.
  uint64_t assignment_count_ = 0;
  Duration mean_event_time_{};
  Duration mean_attempt_time_{};
  Duration mean_build_time_{};
  Duration mean_selection_tail_{};
  Duration mean_storage_time_{};
};

}  // namespace talvik
