#include "roles/trigger/record/record_queue.h"

#include <algorithm>
#include <array>
#include <utility>

namespace talvik {
namespace {

using Record = talvik_trigger_record;

constexpr size_t kBatchSize = 256;
// Ends the poll of a plug-in that never returns 0.
constexpr size_t kMaxBatchCount = 1 << 16;

bool is_counted(const Record& record, const talvik_trigger_counters& counters) {
  return record.event < counters.next_event && record.time_ns <= counters.time_ns;
}

}  // namespace

void RecordQueue::read_records(TriggerDevice& device, const talvik_trigger_counters& previous,
                               const talvik_trigger_counters& latest, Time now) {
  for (const Record& record : std::exchange(contradicted_, {}))
    add_record(record, previous, latest, now);
  std::array<Record, kBatchSize> batch{};
  for (size_t batch_index = 0; batch_index < kMaxBatchCount; ++batch_index) {
    const size_t count = std::min(device.read_records(batch), batch.size());
    if (count == 0) return;
    for (Record& record : std::span(batch).first(count)) {
      check_type(record, now);
      add_record(record, previous, latest, now);
    }
  }
}

void RecordQueue::discard_late_records(EventNumber end_event, int64_t time_ns, Time now) {
  const auto first = std::ranges::upper_bound(records_, time_ns, {}, &Record::time_ns);
  const auto end = std::ranges::lower_bound(records_, end_event, {}, &Record::event);
  if (first >= end) return;
  report_record(*first, now);
  records_.erase(first, end);
}

void RecordQueue::release_records(const talvik_trigger_counters& counters, Time now) {
  discard_late_records(counters.next_event, counters.time_ns, now);
  const auto counted_end =
      std::ranges::lower_bound(records_, counters.next_event, {}, &Record::event);
  const auto passed_end =
      std::ranges::lower_bound(records_, counters.time_ns, {}, &Record::time_ns);
  if (counted_end < passed_end) report_record(*counted_end, now);
  records_.erase(records_.begin(), std::max(counted_end, passed_end));
}

std::span<const Record> RecordQueue::find_records(EventNumber first_event, int64_t time_ns) const {
  const auto first = std::ranges::lower_bound(records_, first_event, {}, &Record::event);
  return {first, std::ranges::upper_bound(first, records_.end(), time_ns, {}, &Record::time_ns)};
}

EventNumber RecordQueue::find_recorded_end(EventNumber first_event, int64_t time_ns) const {
  const std::span<const Record> records = find_records(first_event, time_ns);
  const auto end = std::ranges::partition_point(records, [&](const Record& record) {
    return record.event == first_event + static_cast<size_t>(&record - records.data());
  });
  return first_event + static_cast<size_t>(end - records.begin());
}

uint64_t RecordQueue::count_records(EventNumber first_event, EventNumber end_event) const {
  const std::span<const Record> records = find_records(first_event, INT64_MAX);
  return std::ranges::lower_bound(records, end_event, {}, &Record::event) - records.begin();
}

void RecordQueue::add_record(const Record& record, const talvik_trigger_counters& previous,
                             const talvik_trigger_counters& latest, Time now) {
  // The lowest event and time that can follow the first `count` records.
  const auto get_minimum = [&](size_t count) {
    return count == 0 ? Record{previous.next_event, previous.time_ns}
                      : Record{records_[count - 1].event + 1, records_[count - 1].time_ns + 1};
  };
  const auto follows = [&](const Record& minimum) {
    return record.event >= minimum.event && record.event < UINT64_MAX &&
           record.time_ns >= minimum.time_ns && record.time_ns < INT64_MAX;
  };
  if (follows(get_minimum(records_.size()))) return records_.push_back(record);
  const std::span<const Record> same = find_records(record.event, record.time_ns);
  const bool is_repeated =
      (record.event < previous.next_event && record.time_ns <= previous.time_ns) ||
      (!same.empty() && same[0].event == record.event && same[0].time_ns == record.time_ns);
  if (is_repeated) return;
  report_record(record, now);
  if (!follows(get_minimum(0))) return;
  const auto first = std::ranges::partition_point(records_, [&](const Record& queued) {
    return queued.event < record.event && queued.time_ns < record.time_ns;
  });
  if (records_.end() - first > 1) {
    // Records arrive in order, so counters that include this one must include the queued ones.
    if (!is_counted(record, latest)) return contradicted_.push_back(record);
    if (is_counted(*first, latest)) return;
    report_record(*first, now);
    records_.erase(first, records_.end());
    return records_.push_back(record);
  }
  const Record minimum = get_minimum(records_.size() - 1);
  // Only the last record contradicts this one, so either may be the wrong one.
  Record& last = records_.back();
  if (last.event != minimum.event && last.time_ns < record.time_ns) {
    report_record(std::exchange(last, record), now);
  } else if (last.time_ns > record.time_ns) {
    records_.pop_back();
  }
}

void RecordQueue::check_type(Record& record, Time now) {
  if (types_.empty() || record.type == 0 ||
      std::ranges::find(types_, record.type, &TriggerTypeConfig::id) != types_.end())
    return;
  errors_.add_error(
      fmt::format("the record with event={} has type={}, which is the id of no [[trigger.type]]",
                  record.event, record.type),
      now);
  record.type = kUnknownTriggerType;
}

void RecordQueue::report_record(const Record& record, Time now) {
  errors_.add_error(fmt::format("the record with event={} and time_ns={} contradicts the counters "
                                "or another record",
                                record.event, record.time_ns),
                    now);
}

}  // namespace talvik
