#include "roles/manager/scheduling/filter_table.h"

#include <utility>

#include "base/assert.h"
#include "base/log.h"

namespace talvik {
namespace {

constexpr Duration kIdleSilenceTimeout = 2 * kIdleStatusTimeout;

}  // namespace

FilterTable::FilterTable(size_t filter_count, Duration latency_limit) : model_(latency_limit) {
  set_size(filter_count);
}

void FilterTable::set_size(size_t filter_count) {
  filters_.resize(filter_count);
  decided_counts_.resize(filter_count);
  pools_.add_new_filters();
}

void FilterTable::change_health(uint16_t index, const std::invocable<FilterState&> auto& change) {
  count_filter(filters_[index], -1);
  change(filters_[index]);
  count_filter(filters_[index], 1);
  pools_.update_member(index);
}

void FilterTable::count_filter(const FilterState& filter, int64_t sign) {
  responsive_filter_count_ += filter.is_responsive() ? sign : 0;
  if (filter.count_usable_slots() == 0) return;
  usable_filter_count_ += sign;
  usable_slot_count_ += sign * filter.status.slot_count;
  usable_bytes_ += sign * filter.status.byte_credits;
}

void FilterTable::update_pooling() {
  if (usable_filter_count_ == 0) return;
  const auto count = static_cast<double>(usable_filter_count_);
  const FarmShape farm{count, static_cast<double>(usable_slot_count_) / count,
                       static_cast<double>(usable_bytes_) / count};
  const bool is_pooling = model_.should_pool(farm, pools_.is_pooling());
  if (is_pooling == pools_.is_pooling()) return;
  spdlog::info("is_pooling={} selection_ms={:.1f} verdict_ms={:.1f}", is_pooling,
               1e3 * model_.get_selection_costs().get_mean(),
               1e3 * model_.get_selection_costs().get_verdict_seconds());
  pools_.set_pooling(is_pooling);
}

void FilterTable::handle_status(uint16_t index, FilterStatus status, Time now) {
  change_health(index, [&](FilterState& filter) {
    if (filter.status_time) pull_totals_.add_increase(filter.status.pull, status.pull);
    filter.update(std::move(status), now);
    filter.contact_time = now;
    filter.poll_time = kNever;
    filter.is_silent = false;
  });
}

void FilterTable::handle_poll(uint16_t index, Time now) {
  filters_[index].poll_time = std::min(filters_[index].poll_time, now);
}

void FilterTable::handle_build(uint16_t index, const BuildTimes& times, uint32_t event_count,
                               std::optional<Duration> report_age, Time now) {
  FilterState& filter = filters_[index];
  if (!filter.costs) filter.costs = model_.get_initial_build_costs();
  filter.costs->add_build(times, model_.subtract_common_queue(times), event_count, now);
  if (event_count > 1)
    filter.build_excess_seconds.add_sample(to_seconds(times.total - model_.get_build_time()));
  model_.add_build(times, event_count, *filter.costs, report_age,
                   {total_load_.unbuilt_block_count, total_load_.unbuilt_event_count}, now);
}

void FilterTable::handle_selections(uint16_t index, const SelectionTimes& times) {
  if (times.event_count == 0) return;
  pools_.add_selections(index, times);
  model_.add_selections(times);
}

// An assignment with a new interval may still be on its way, so both count until the next report.
void FilterTable::handle_report_end(uint16_t index, Time send_time, Time now) {
  FilterState& filter = filters_[index];
  filter.contact_time = now;
  filter.report_send_time = send_time;
  filter.report_interval = filter.sent_report_interval;
  if (filter.is_silent) change_health(index, [](FilterState& state) { state.is_silent = false; });
}

void FilterTable::handle_assignment(uint16_t index, const HeldBlock& block,
                                    Duration report_interval, Time now) {
  FilterState& filter = filters_[index];
  if (filter.load.block_count == 0) filter.contact_time = now;
  filter.sent_report_interval = report_interval;
  filter.report_interval = std::max(filter.report_interval, report_interval);
  if (block.is_built) return;
  if (block.events.count > 1) model_.add_block(block.events.count);
  pools_.add_build(index, block.estimated_bytes, now);
}

void FilterTable::handle_disconnect(uint16_t index) {
  change_health(index, [](FilterState& filter) { filter.connected = false; });
}

void FilterTable::mark_silent(uint16_t index) {
  change_health(index, [](FilterState& filter) { filter.is_silent = true; });
}

void FilterTable::set_excluded(uint16_t index, Exclusion reason, bool is_excluded) {
  if (index >= filters_.size() || filters_[index].is_excluded(reason) == is_excluded) return;
  change_health(index,
                [&](FilterState& filter) { filter.exclusions.flip(static_cast<size_t>(reason)); });
}

void FilterTable::add_load(uint16_t index, const FilterLoad& change) {
  FilterLoad& load = filters_[index].load;
  busy_filter_count_ -= load.block_count > 0 ? 1 : 0;
  for (int64_t FilterLoad::*field :
       {&FilterLoad::block_count, &FilterLoad::unbuilt_block_count,
        &FilterLoad::unbuilt_event_count, &FilterLoad::unbuilt_byte_count,
        &FilterLoad::unselected_event_count, &FilterLoad::storing_event_count,
        &FilterLoad::byte_count, &FilterLoad::stalled_event_count}) {
    load.*field += change.*field;
    total_load_.*field += change.*field;
    TALVIK_ASSERT(load.*field >= 0, "filter={} returned a credit twice", index);
  }
  busy_filter_count_ += load.block_count > 0 ? 1 : 0;
  pools_.add_load(index, change);
}

std::optional<uint16_t> FilterTable::choose_builder(std::optional<uint16_t> avoided, Time now) {
  while (true) {
    const std::optional<uint16_t> index = pools_.choose_builder(avoided, now);
    if (!index || filters_[*index].has_reported_within(kIdleSilenceTimeout, now)) return index;
    mark_silent(*index);
  }
}

}  // namespace talvik
