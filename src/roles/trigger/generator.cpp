#include "roles/trigger/generator.h"

#include <algorithm>
#include <utility>

namespace talvik {
namespace {

constexpr Duration kMaxChunkLength = 1s;  // Time offsets are 32 bits of nanoseconds.
constexpr Duration kEmptyChunkLength = 100ms;

}  // namespace

Generator::Generator(const Config& config, RunNumber run, Duration duration,
                     const TriggerInterval& previous, std::function<void(TriggerChunk)> on_chunk)
    : luminosity_block_(config.trigger.luminosity_block),
      duration_(duration > 0ns ? duration : Duration::max()),
      schedule_(config, run),
      on_chunk_(std::move(on_chunk)),
      chunk_{run, previous.start_next(false)} {
  if (previous.end_time > 0ns) schedule_.skip_to(previous.end_time);
  next_time_ = schedule_.draw_next_time();
}

void Generator::offer_until(Duration time, const Conditions& conditions) {
  const TriggerInterval& interval = chunk_.interval;
  while (!finished_ && interval.end_time < time) {
    const Duration block_end = (interval.end_time / luminosity_block_ + 1) * luminosity_block_;
    const Duration chunk_end = std::min(block_end, interval.start_time + kMaxChunkLength);
    offer_segment(std::max(interval.end_time, std::min({time, chunk_end, duration_})), conditions);
    if (interval.end_time >= duration_) {
      finish();
    } else if (interval.end_time == chunk_end || !chunk_.time_offsets.empty() ||
               interval.end_time - interval.start_time >= kEmptyChunkLength) {
      close_chunk(interval.end_time == block_end);
    }
  }
}

void Generator::recover_events(EventNumber end_event) {
  if (end_event <= get_next_event()) return;
  chunk_.interval.end_event = end_event;
  chunk_.ends_run = finished_;
  close_chunk(finished_);
}

void Generator::finish() {
  if (std::exchange(finished_, true)) return;
  chunk_.ends_run = true;
  close_chunk(true);
}

void Generator::offer_segment(Duration end_time, const Conditions& conditions) {
  TriggerInterval& interval = chunk_.interval;
  Duration live_end = interval.end_time;
  for (; next_time_ < end_time; next_time_ = schedule_.draw_next_time()) {
    if (conditions.paused) continue;
    if (interval.end_event < conditions.credit_limit) {
      chunk_.time_offsets.push_back((next_time_ - interval.start_time).count());
      ++interval.end_event;
      live_end = next_time_;
    } else {
      ++interval.vetoed_count;
    }
  }
  if (conditions.paused) {
    interval.paused_time += end_time - interval.end_time;
  } else if (interval.end_event >= conditions.credit_limit) {
    add_dead_time(interval.dead_times, conditions.busy_cause, end_time - live_end);
  }
  interval.end_time = end_time;
}

void Generator::close_chunk(bool ends_luminosity_block) {
  chunk_.ends_luminosity_block = ends_luminosity_block;
  TriggerChunk next{chunk_.run, chunk_.interval.start_next(ends_luminosity_block)};
  on_chunk_(std::exchange(chunk_, std::move(next)));
}

}  // namespace talvik
