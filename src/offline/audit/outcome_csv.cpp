#include "offline/audit/outcome_csv.h"

#include <fmt/ranges.h>

#include "base/system.h"
#include "offline/reader/outcomes/outcome_stream.h"
#include "offline/reader/run_state.h"

namespace talvik {
namespace {

constexpr size_t kFlushSize = 1 << 16;

void append_number(fmt::memory_buffer& buffer, uint64_t value) {
  const fmt::format_int digits(value);
  buffer.append(digits.data(), digits.data() + digits.size());
}

void append_row(fmt::memory_buffer& buffer, const DecidedBlock& block, uint32_t index,
                const KeptEvent* kept, const TriggerTime& time) {
  using std::string_view_literals::operator""sv;
  const BlockOutcome& outcome = block.outcome;
  const std::optional<Duration> latency = block.get_latency(time);
  const bool bound = latency && !block.is_latency_exact(time);
  append_number(buffer, outcome.first_event + index);
  if (kept == nullptr && outcome.missing.empty()) {
    buffer.append(",rejected,,,"sv);
  } else if (kept == nullptr) {
    fmt::format_to(fmt::appender(buffer), ",rejected,{},,",
                   fmt::join(list_sources(block.get_missing_ranges(index)), " "));
  } else {
    const auto [first_node, second_node] =
        std::minmax(outcome.storage_nodes[0], outcome.storage_nodes[1]);
    fmt::format_to(fmt::appender(buffer), ",{},{},{} {},", get_outcome_name(get_outcome_kind(kept)),
                   fmt::join(list_sources(block.get_missing_ranges(index)), " "), first_node,
                   second_node);
  }
  const size_t flags_offset = buffer.size();
  const auto append_flag = [&](std::string_view flag) {
    if (buffer.size() > flags_offset) buffer.push_back(' ');
    buffer.append(flag);
  };
  if (kept != nullptr && (kept->flags & kEventSelectionError) != 0) append_flag("selection_error");
  if (kept != nullptr && kept->is_reduced()) append_flag("reduced");
  if (bound) append_flag("latency_bound");
  if (time.is_record_lost()) append_flag("trigger_record_lost");
  buffer.push_back(',');
  if (latency) append_number(buffer, round_up_microseconds(*latency));
  buffer.push_back('\n');
}

void flush_buffer(fmt::memory_buffer& buffer, std::FILE* output) {
  check_system_call(std::fwrite(buffer.data(), 1, buffer.size(), output) == buffer.size() &&
                        std::fflush(output) == 0,
                    "write the outcomes");
  buffer.clear();
}

}  // namespace

ErrorList write_outcome_csv(const Dataset& dataset, RunNumber run, std::FILE* output) {
  const StoredRun stored(dataset, run);
  warn_if_open(stored.info);
  ErrorList errors;
  OutcomeStream outcomes(stored.ledger, stored.header, errors, stored.limit_span({}));
  TriggerStream triggers(dataset, stored.ledger, run, errors);
  fmt::memory_buffer buffer;
  buffer.append(std::string_view("event,outcome,missing_sources,storage_nodes,flags,latency_us\n"));
  while (const std::optional<DecidedBlock> block = outcomes.read_block()) {
    const std::vector<TriggerTime> times =
        triggers.get_times(block->outcome.first_event, block->outcome.event_count);
    for_each_event(block->outcome, [&](uint32_t index, const KeptEvent* kept) {
      append_row(buffer, *block, index, kept, times[index]);
    });
    if (buffer.size() >= kFlushSize) flush_buffer(buffer, output);
  }
  flush_buffer(buffer, output);
  return errors;
}

}  // namespace talvik
