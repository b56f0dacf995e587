#include "format/trigger_record.h"

#include <fmt/core.h>

#include <algorithm>

namespace talvik {
namespace {

constexpr RecordFormat kExtendedRecordFormat{kTriggerRecordFormat.magic, 2};

}  // namespace

void append_trigger_chunk(Bytes& output, const TriggerChunk& chunk) {
  Bytes body = encode(chunk);
  const bool is_extended = !chunk.types.empty() || chunk.replaces_damage;
  if (is_extended) {
    Encoder(body).write(chunk.types);
    Encoder(body).write(chunk.replaces_damage);
  }
  append_record(output, is_extended ? kExtendedRecordFormat : kTriggerRecordFormat, body);
}

std::optional<TriggerChunk> read_trigger_chunk(ByteView& input) {
  ByteView rest = input;
  const std::optional<ByteView> extended_body = read_record(rest, kExtendedRecordFormat);
  const auto body = extended_body ? extended_body : read_record(rest, kTriggerRecordFormat);
  Decoder decoder(body.value_or(ByteView()));
  TriggerChunk chunk;
  if (!decoder.read(chunk) ||
      (extended_body && !(decoder.read(chunk.types) && decoder.read(chunk.replaces_damage))) ||
      !decoder.get_remaining().empty() ||
      (!chunk.types.empty() && chunk.types.size() != chunk.time_offsets.size())) {
    return std::nullopt;
  }
  input = rest;
  return chunk;
}

void add_dead_time(std::vector<DeadTime>& totals, NodeId cause, Duration duration) {
  const auto total = std::ranges::find(totals, cause, &DeadTime::cause);
  if (total != totals.end()) {
    total->duration += duration;
  } else if (duration > 0ns) {
    totals.push_back({cause, duration});
  }
}

void TriggerInterval::extend(const TriggerInterval& next) {
  end_time = next.end_time;
  end_event = next.end_event;
  vetoed_count += next.vetoed_count;
  paused_time += next.paused_time;
  for (const DeadTime& dead_time : next.dead_times) {
    add_dead_time(dead_times, dead_time.cause, dead_time.duration);
  }
}

TriggerInterval TriggerInterval::start_next(bool starts_luminosity_block) const {
  return {luminosity_block + (starts_luminosity_block ? 1 : 0), end_time, end_time, end_event,
          end_event};
}

std::string get_run_directory_name(RunNumber run) { return fmt::format("run-{:06}", run); }

std::string get_trigger_record_path(RunNumber run, uint32_t luminosity_block) {
  return fmt::format("{}/block-{:06}.tvt", get_run_directory_name(run), luminosity_block);
}

}  // namespace talvik
