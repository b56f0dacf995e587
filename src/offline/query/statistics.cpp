#include "offline/query/statistics.h"

#include <nlohmann/json.hpp>
#include "config/load.h"
#include "format/time_accounting.h"
#include "ledger/recorded_fraction.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"

namespace talvik {
namespace {

using nlohmann::json;

/// A longer trigger chunk gets one row of the series, so that memory depends on the size of the
/// trigger record and not on the times in it.
constexpr Duration kMaxSplitChunkLength = 10min;

double divide(double numerator, double denominator) {
  return denominator > 0 ? numerator / denominator : 0;
}

int64_t get_second(Duration time) { return time / 1s; }

json format_quantiles(const Quantiles& quantiles) {
  json result;
  for (size_t index = 0; index < kQuantileNames.size(); ++index) {
    result[kQuantileNames[index]] =
        quantiles ? json(std::chrono::duration<double, std::milli>((*quantiles)[index]).count())
                  : json();
  }
  return result;
}

uint64_t count_unconfirmed_events(const RunIndex& run) {
  uint64_t count = 0;
  for (const TriggerRestart& restart : run.trigger_restarts) {
    if (restart.is_record_lost) count += restart.possible_end - restart.known_end;
  }
  return count;
}

/// Returns `std::nullopt` for a run with a mask, of which only a summary of version 1 is left.
std::optional<uint64_t> get_masked_rejected_count(const RunIndex& run) {
  const bool is_unknown =
      run.block_qualities.size() < run.luminosity_blocks.size() &&
      std::ranges::count(run.outages, SourceChange::kMask, &SourceOutage::kind) > 0;
  return is_unknown ? std::nullopt : std::optional(run.masked_rejected_count);
}

/// Returns the totals of `run` that no luminosity block has.
Totals create_run_totals(const RunIndex& run) {
  const TriggerDetails& details = run.trigger_details;
  Totals totals{.counts = run.counts,
                .uncounted_time = details.start_delay + details.uncounted_time};
  totals.add_interval(create_start_interval(details.start_delay, details.start_paused_time));
  return totals;
}

void add_recorded_fraction(const Totals& totals, std::optional<uint64_t> masked_rejected_count,
                           json& result) {
  const RecordedFraction fraction = compute_recorded_fraction(
      totals.counts, masked_rejected_count.value_or(0), totals.vetoed, totals.dead_times,
      compute_time_share(totals.uncounted_time, totals.active_time));
  result["uncounted_time_s"] = to_seconds(totals.uncounted_time);
  result["recorded_fraction"] = masked_rejected_count ? json(fraction.recorded) : json();
  result["unrecorded_by_cause"] = masked_rejected_count ? json(fraction.unrecorded) : json();
}

}  // namespace

void Totals::add_interval(const TriggerInterval& interval) {
  add_totals({.triggered = interval.end_event - interval.first_event,
              .vetoed = interval.vetoed_count,
              .active_time = get_active_time(interval),
              .dead_times = interval.dead_times});
}

void Totals::add_totals(const Totals& other) {
  triggered += other.triggered;
  vetoed += other.vetoed;
  counts.accepted += other.counts.accepted;
  counts.rejected += other.counts.rejected;
  counts.incomplete += other.counts.incomplete;
  counts.reduced += other.counts.reduced;
  counts.reduced_bytes += other.counts.reduced_bytes;
  counts.reassigned += other.counts.reassigned;
  active_time += other.active_time;
  uncounted_time += other.uncounted_time;
  for (const DeadTime& time : other.dead_times)
    add_dead_time(dead_times, time.cause, time.duration);
}

json Totals::format_json() const {
  return {{"offered", triggered + vetoed},
          {"vetoed", vetoed},
          {"triggered", triggered},
          {"accepted", counts.accepted},
          {"rejected", counts.rejected},
          {"reduced", counts.reduced},
          {"incomplete", counts.incomplete},
          {"duration_s", to_seconds(active_time)},
          {"dead_time_fraction", compute_dead_time_fraction(dead_times, active_time)},
          {"dead_time_by_cause", group_dead_times(dead_times, format_busy_cause)},
          {"dead_time_by_reason", group_dead_times(dead_times, &BusyCause::get_reason_name)}};
}

json format_luminosity_block(const LuminositySummary& block,
                             const LuminosityBlockQuality& quality) {
  Totals totals{.counts = {block.accepted, block.rejected, block.incomplete}};
  totals.counts.reduced = block.reduced;
  totals.add_interval(block.interval);
  json result = totals.format_json();
  result["luminosity_block"] = block.interval.luminosity_block;
  result["start_s"] = to_seconds(block.interval.start_time);
  result["end_s"] = to_seconds(block.interval.end_time);
  result["first_event"] = block.interval.first_event;
  result["live_time_s"] = to_seconds(get_live_time(block.interval));
  result["uncertain_live_time_s"] = to_seconds(quality.uncertainty.live_time);
  result["uncertain_events"] = quality.uncertainty.event_count;
  result["count_is_lower_bound"] =
      (quality.uncertainty.flags & Uncertainty::kCountIsLowerBound) != 0;
  result["count_disputed"] = (quality.uncertainty.flags & Uncertainty::kCountDisputed) != 0;
  result["times_lost"] = (quality.uncertainty.flags & Uncertainty::kTimesLost) != 0;
  result["selection_errors"] = quality.selection_errors;
  result["conditions_versions"] = quality.conditions_versions;
  return result;
}

json format_run_index(const RunIndex& run, const LuminosityBlockSelection& selection) {
  Totals totals = create_run_totals(run);
  uint64_t paused_vetoed_count = 0;
  json blocks = json::array();
  for (size_t index = 0; index < run.luminosity_blocks.size(); ++index) {
    const LuminositySummary& block = run.luminosity_blocks[index];
    totals.add_interval(block.interval);
    const LuminosityBlockVetoes vetoes =
        run.trigger_details.get_block_vetoes(block.interval.luminosity_block);
    paused_vetoed_count += vetoes.paused_count;
    if (index < selection.first_block || index >= selection.end_block) continue;
    blocks.push_back(format_luminosity_block(block, run.get_block_quality(index)));
    if (run.block_qualities.empty()) blocks.back()["selection_errors"] = nullptr;
    blocks.back()["paused_vetoed"] = vetoes.paused_count;
    blocks.back()["uncertain_vetoed"] = vetoes.uncertain_count;
  }
  json result = totals.format_json();
  result["reduced_bytes"] = totals.counts.reduced_bytes;
  result["paused_vetoed"] = paused_vetoed_count;
  result["start_delay_s"] = to_seconds(run.trigger_details.start_delay);
  json& type_dead_times = result["dead_time_by_type"] = json::object();
  for (const auto& [type, duration] : run.trigger_details.type_dead_times)
    type_dead_times[std::to_string(type)] = to_seconds(duration);
  add_recorded_fraction(totals, get_masked_rejected_count(run), result);
  result["run"] = run.start.run;
  result["state"] = get_run_state_name(run.state);
  result["pruned"] = run.pruned;
  result["pruned_blocks"] =
      run.pruned ? run.luminosity_blocks.size() : run.pruned_blocks.block_count;
  result["raw_data_dropped"] = run.pruned_blocks.drops_raw_data;
  result["retired"] = run.retired;
  result["first_event"] = run.start.first_event;
  result["source_count"] = run.start.source_count;
  result["unix_time_s"] = to_seconds(Duration(run.start.unix_time_ns));
  const json plugins = json::parse(run.start.plugins, nullptr, /*allow_exceptions=*/false);
  result["plugins"] = plugins.is_discarded() ? json() : plugins;
  result["luminosity_blocks"] = std::move(blocks);
  add_menu_summary(run, selection, result);
  result["unconfirmed_triggers"] = count_unconfirmed_events(run);
  result["count_is_lower_bound"] = is_count_lower_bound(run);
  json& restarts = result["trigger_restarts"] = json::array();
  for (const TriggerRestart& restart : run.trigger_restarts) {
    restarts.push_back({{"record_lost", restart.is_record_lost},
                        {"recorded_end", restart.recorded_end},
                        {"known_end", restart.known_end},
                        {"possible_end", restart.possible_end}});
  }
  json& actions = result["operator_actions"] = json::array();
  for (const OperatorAction& action : run.actions) {
    actions.push_back({{"unix_time_s", to_seconds(Duration(action.unix_time_ns))},
                       {"command", action.command},
                       {"user", action.user},
                       {"comment", action.comment}});
  }
  return result;
}

void Statistics::add_statistics(const Statistics& other) {
  totals.add_totals(other.totals);
  built_bytes += other.built_bytes;
  masked_rejected_count = masked_rejected_count && other.masked_rejected_count
                              ? std::optional(*masked_rejected_count + *other.masked_rejected_count)
                              : std::nullopt;
  latency_limits.insert(other.latency_limits.begin(), other.latency_limits.end());
  late_count += other.late_count;
  accepted_late_count += other.accepted_late_count;
  unknown_latency_count += other.unknown_latency_count;
  selection_error_count += other.selection_error_count;
  unconfirmed_count += other.unconfirmed_count;
  has_retired_run |= other.has_retired_run;
  latency.add_samples(other.latency);
  accepted_latency.add_samples(other.accepted_latency);
  overhead.add_samples(other.overhead);
  for (const auto& [source, count] : other.missing_sources) missing_sources[source] += count;
}

json Statistics::format_json() const {
  json result = totals.format_json();
  add_recorded_fraction(totals, masked_rejected_count, result);
  result["built_gb_per_s"] =
      divide(static_cast<double>(built_bytes) / 1e9, to_seconds(totals.active_time));
  result["latency_ms"] = format_quantiles(latency.get_quantiles());
  result["accepted_latency_ms"] = format_quantiles(accepted_latency.get_quantiles());
  result["overhead_ms"] = format_quantiles(overhead.get_quantiles());
  result["overhead_events"] = overhead.get_sample_count();
  result["late"] = late_count + unknown_latency_count;
  result["latency_limit_ms"] =
      latency_limits.size() == 1
          ? json(std::chrono::duration<double, std::milli>(*latency_limits.begin()).count())
          : json();
  result["accepted_late"] = accepted_late_count;
  result["unknown_latency"] = unknown_latency_count;
  result["reduced_bytes"] = totals.counts.reduced_bytes;
  result["reassigned"] = totals.counts.reassigned;
  result["selection_errors"] = selection_error_count;
  result["unconfirmed_triggers"] = unconfirmed_count;
  json& missing = result["missing_sources"] = json::object();
  for (const auto& [source, count] : missing_sources) missing[std::to_string(source)] = count;
  if (has_retired_run) {
    for (const char* name :
         {"built_gb_per_s", "late", "accepted_late", "selection_errors", "missing_sources"})
      result[name] = nullptr;
  }
  return result;
}

RunStatistics::RunStatistics(const RunIndex& run)
    : run_(run), latency_limit_(read_recorded_latency_limit(run.start.configuration)) {
  statistics_.latency_limits = {latency_limit_};
  statistics_.totals = create_run_totals(run);
  statistics_.masked_rejected_count = get_masked_rejected_count(run);
  statistics_.unconfirmed_count = count_unconfirmed_events(run);
}

void RunStatistics::add_chunk(const TriggerChunk& chunk) {
  const TriggerInterval& interval = chunk.interval;
  statistics_.totals.add_interval(interval);
  const Duration length = interval.end_time - interval.start_time;
  Duration start = interval.start_time;
  do {
    const Duration end = length > kMaxSplitChunkLength
                             ? interval.end_time
                             : std::min<Duration>(interval.end_time, (get_second(start) + 1) * 1s);
    const double share = length > 0ns ? to_seconds(end - start) / to_seconds(length) : 1;
    Second& second = seconds_[get_second(start)];
    second.triggered += share * static_cast<double>(interval.end_event - interval.first_event);
    second.vetoed += share * static_cast<double>(interval.vetoed_count);
    second.dead_seconds += share * to_seconds(sum_dead_times(interval.dead_times));
    second.active_seconds += share * to_seconds(length - interval.paused_time);
    start = end;
  } while (start < interval.end_time);
}

void RunStatistics::add_summary() {
  for (const LuminositySummary& block : run_.luminosity_blocks) {
    statistics_.totals.add_interval(block.interval);
    add_lost_block(block.interval.luminosity_block);
  }
  statistics_.unknown_latency_count = statistics_.totals.triggered;
  statistics_.has_retired_run = true;
}

void RunStatistics::add_block(const DecidedBlock& block, std::span<const TriggerTime> times) {
  const BlockOutcome& outcome = block.outcome;
  if (block.commit.time) {
    Second& second = seconds_[get_second(*block.commit.time)];
    second.committed_events += outcome.event_count;
    second.committed_bytes += outcome.payload_bytes;
    const auto& blocks = run_.luminosity_blocks;
    if (run_.state != RunState::kStopped ||
        (!blocks.empty() && *block.commit.time <= blocks.back().interval.end_time)) {
      statistics_.built_bytes += outcome.payload_bytes;
    }
  }
  for_each_event(outcome, [&](uint32_t index, const KeptEvent* kept) {
    const OutcomeKind kind = get_outcome_kind(kept);
    if (kept != nullptr && (kept->flags & kEventSelectionError) != 0) {
      ++statistics_.selection_error_count;
    }
    if (kind == OutcomeKind::kIncomplete) {
      for (const MissingRange& range : block.get_missing_ranges(index)) {
        ++statistics_.missing_sources[range.source];
      }
    }
    const TriggerTime& time = times[index];
    const std::optional<Duration> latency = block.get_latency(time);
    const bool is_known = latency && !lost_blocks_.contains(time.luminosity_block);
    if (kind == OutcomeKind::kAccepted && (!is_known || *latency > latency_limit_)) {
      ++statistics_.accepted_late_count;
    }
    if (!is_known) {
      ++statistics_.unknown_latency_count;
      return;
    }
    if (get_second(time.time) != current_second_ || time.luminosity_block != current_block_) {
      advance_periods(get_second(time.time), time.luminosity_block);
    }
    recent_latency_.add_sample(*latency);
    if (kind == OutcomeKind::kAccepted) statistics_.accepted_latency.add_sample(*latency);
    if (*latency > latency_limit_) ++statistics_.late_count;
  });
}

void RunStatistics::advance_periods(int64_t second, uint32_t luminosity_block) {
  for (LatencyHistogram* histogram : {&statistics_.latency, &second_latency_, &block_latency_}) {
    histogram->add_samples(recent_latency_);
  }
  recent_latency_ = {};
  if (second != current_second_ && second_latency_.get_sample_count() > 0) {
    seconds_[current_second_].latency = std::exchange(second_latency_, {}).get_quantiles();
  }
  if (luminosity_block != current_block_) {
    block_latencies_[current_block_] = std::exchange(block_latency_, {}).get_quantiles();
  }
  current_second_ = second;
  current_block_ = luminosity_block;
}

void RunStatistics::finish_run() { advance_periods(current_second_ + 1, current_block_ + 1); }

json RunStatistics::format_json(const LuminosityBlockSelection& selection) const {
  json result = format_run_index(run_, selection);
  result.update(statistics_.format_json());
  for (json& block : result["luminosity_blocks"]) {
    const auto latency = block_latencies_.find(block["luminosity_block"]);
    block["latency_ms"] =
        format_quantiles(latency != block_latencies_.end() ? latency->second : Quantiles{});
  }
  return result;
}

void RunStatistics::append_series(json& series) const {
  for (const auto& [index, second] : seconds_) {
    series.push_back({{"run", run_.start.run},
                      {"second", index},
                      {"triggered", std::llround(second.triggered)},
                      {"vetoed", std::llround(second.vetoed)},
                      {"committed_events", second.committed_events},
                      {"committed_bytes", second.committed_bytes},
                      {"dead_time_fraction", divide(second.dead_seconds, second.active_seconds)},
                      {"latency_ms", format_quantiles(second.latency)}});
  }
}

}  // namespace talvik
