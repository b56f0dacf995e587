#pragma once

#include <deque>
#include <map>

#include "wire/pool_messages.h"

namespace talvik {

/// Gives the free slots of a pool to its oldest built events. It knows only the builders' latest
/// demands. Two dispatchers at once may give a slot twice, so that one event waits in its filter.
class Dispatcher {
 public:
  void handle_demand(uint16_t builder, SlotDemand demand);
  void remove_builder(uint16_t builder) { is_changed_ |= builders_.erase(builder) > 0; }
  /// True while `builder` uses a slot or waits for one.
  bool has_builder(uint16_t builder) const { return builders_.contains(builder); }
  bool is_idle() const { return builders_.empty(); }

  /// Returns the new grants, by builder.
  std::map<uint16_t, SlotGrant> grant_slots();

 private:
  struct Builder {
    SlotDemand demand;
    std::deque<SlotGrant> unconfirmed_grants;  // `demand` does not include them yet.
  };
  // By Little's law, `used_sum / grant_count` is the mean time for which an event occupies one of
  // the filter's slots. The unit of that time is the interval between two events of the pool.
  struct Filter {
    int used_count = 0;
    double used_sum = 0;  // Of `used_count`, at each event of the pool.
    double grant_count = 0;
  };
  using Queue = std::vector<std::pair<WaitingEvents, uint16_t>>;  // With their builders.

  Queue list_waiting_events() const;
  void count_used_slots();
  void measure_filters(std::span<const SlotUse> filters, size_t event_count);
  double get_excess_time(uint16_t filter) const;
  const SlotUse* choose_filter(uint16_t builder, size_t waiting_count) const;

  std::map<uint16_t, Builder> builders_;
  std::vector<Filter> filters_;
  int used_count_ = 0;  // Of all filters.
  uint64_t sequence_ = 0;
  bool is_changed_ = false;
};

}  // namespace talvik
