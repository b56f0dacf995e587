#include "simulation/histogram_checker.h"

#include "wire/histogram_messages.h"

namespace talvik::simulation {
namespace {

// More events than are decided between a commit and its report.
constexpr uint32_t kCellCount = 8192;

}  // namespace

std::shared_ptr<const HistogramLayout> get_simulated_layout() {
  static const auto layout = std::make_shared<const HistogramLayout>(
      HistogramLayout{{{.name = "events", .axes = {{"event", kCellCount - 2, 0, 1}}}}});
  return layout;
}

Bytes create_fills(EventNumber event, uint16_t filter) {
  Bytes fills(kMaxFillSize);
  fills.resize(write_fill(fills.data(), event % kCellCount, 1 + filter));
  return fills;
}

void HistogramChecker::add_entry(const LedgerEntry& entry) {
  for (const LedgerRecord& record : entry.records) {
    for_each_outcome(record, [this](const BlockOutcome& outcome) {
      for (EventNumber event = outcome.first_event; event < outcome.get_events().end; ++event)
        events_[{outcome.run, event % kCellCount}] = {event, outcome.filter};
      for (const KeptEvent& kept : outcome.kept) {
        if (kept.get_paths().empty())
          events_[{outcome.run, (outcome.first_event + kept.index) % kCellCount}].filter.reset();
      }
    });
  }
}

void HistogramChecker::check_message(const Message& message) {
  const std::optional<HistogramReport> report = message.decode_as<HistogramReport>();
  if (!report) return;
  HistogramSums sums(*get_simulated_layout());
  sums.add_packed(
      decode<PackedHistograms>(ByteView(message.payload).subspan(report->layout_size)).value());
  uint64_t event_count = 0;
  for (size_t index = 0; index < kCellCount; ++index) {
    const HistogramCell cell = sums.get_section(0)[index];
    if (cell == HistogramCell{}) continue;
    ++event_count;
    auto& [event, filter, report_time, receivers] = events_[{report->run, index}];
    const double weight = filter ? 1 + *filter : 0;
    simulator_.require(cell == HistogramCell{weight, weight * weight},
                       "wrong fill: cell={} of run={} has weight={}, but the ledger implies {}",
                       index, report->run, cell.weight_sum, weight);
    simulator_.require(receivers.empty() || (report_time == simulator_.get_time() &&
                                             std::ranges::count(receivers, message.receiver) == 0),
                       "second fill: event={} of run={} is in two reports", event, report->run);
    report_time = simulator_.get_time();
    receivers.push_back(message.receiver);
  }
  simulator_.require(event_count == sums.get_coverage().event_count,
                     "wrong fill: a report has {} events, but claims {}", event_count,
                     sums.get_coverage().event_count);
}

}  // namespace talvik::simulation
