#include "format/trigger_record.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/checksum.h"

namespace talvik {
namespace {

constexpr uint16_t kTypesVersion = 2;
constexpr uint16_t kUncertaintyVersion = 3;
constexpr uint16_t kCorrectionsVersion = 4;
constexpr uint16_t kChecksumVersion = 5;

uint16_t choose_version(const TriggerChunk& chunk) {
  if (chunk.record_id != 0 || chunk.corrections.uncounted_time != 0ns) return kChecksumVersion;
  if (chunk.corrections != CounterCorrections{} || chunk.uncertainty.vetoed_count > 0)
    return kCorrectionsVersion;
  if (chunk.uncertainty != Uncertainty{}) return kUncertaintyVersion;
  return !chunk.types.empty() || chunk.replaces_damage ? kTypesVersion : 1;
}

}  // namespace

uint64_t append_trigger_chunk(Bytes& output, const TriggerChunk& chunk, uint64_t file_checksum) {
  const uint16_t version = choose_version(chunk);
  Bytes body = encode(chunk);
  if (version >= kTypesVersion) {
    Encoder(body).write(chunk.types);
    Encoder(body).write(chunk.replaces_damage);
  }
  if (version >= kUncertaintyVersion) Encoder(body).write(chunk.uncertainty);
  if (version >= kCorrectionsVersion) {
    Encoder(body).write(chunk.corrections);
    Encoder(body).write(chunk.uncertainty.vetoed_count);
  }
  if (version >= kChecksumVersion) {
    Encoder(body).write(chunk.record_id);
    Encoder(body).write(chunk.previous_checksum);
    Encoder(body).write(chunk.corrections.uncounted_time);
  }
  const size_t offset = output.size();
  append_record(output, {kTriggerRecordFormat.magic, version}, body);
  return compute_crc64(ByteView(output).subspan(offset), file_checksum);
}

std::optional<TriggerChunk> read_trigger_chunk(ByteView& input, uint64_t file_checksum) {
  ByteView rest = input;
  std::optional<ByteView> body;
  uint16_t version = 0;
  while (!body && version < kChecksumVersion) {
    body = read_record(rest, {kTriggerRecordFormat.magic, ++version});
  }
  Decoder decoder(body.value_or(ByteView()));
  TriggerChunk chunk;
  if (!decoder.read(chunk) ||
      (version >= kTypesVersion &&
       !(decoder.read(chunk.types) && decoder.read(chunk.replaces_damage))) ||
      (version >= kUncertaintyVersion && !decoder.read(chunk.uncertainty)) ||
      (version >= kCorrectionsVersion &&
       !(decoder.read(chunk.corrections) && decoder.read(chunk.uncertainty.vetoed_count))) ||
      (version >= kChecksumVersion &&
       !(decoder.read(chunk.record_id) && decoder.read(chunk.previous_checksum) &&
         decoder.read(chunk.corrections.uncounted_time))) ||
      !decoder.get_remaining().empty() ||
      (!chunk.types.empty() && chunk.types.size() != chunk.time_offsets.size())) {
    return std::nullopt;
  }
  chunk.checksum = compute_crc64(input.first(input.size() - rest.size()), file_checksum);
  input = rest;
  return chunk;
}

std::vector<TriggerChunk> scan_trigger_chunks(ByteView input) {
  std::vector<TriggerChunk> chunks;
  for (uint64_t checksum = 0; !input.empty();) {
    if (std::optional<TriggerChunk> chunk = read_trigger_chunk(input, checksum)) {
      checksum = chunks.emplace_back(std::move(*chunk)).checksum;
    } else {
      checksum = compute_crc64(input.first(1), checksum);
      input = input.subspan(1);
    }
  }
  return chunks;
}

bool ends_at_checksum(const TriggerChunk& chunk, uint64_t checksum) {
  Bytes record;
  return chunk.checksum == checksum ||
         append_trigger_chunk(record, chunk, chunk.previous_checksum) == checksum;
}

void add_dead_time(std::vector<DeadTime>& totals, BusyCause cause, Duration duration) {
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

RecordPosition get_start_position(const TriggerInterval& interval) {
  return {interval.luminosity_block, interval.start_time, interval.first_event};
}

RecordPosition get_end_position(const TriggerInterval& interval, bool ends_luminosity_block) {
  return get_start_position(interval.start_next(ends_luminosity_block));
}

std::string get_run_directory_name(RunNumber run) { return fmt::format("run-{:06}", run); }

std::string get_trigger_record_path(RunNumber run, uint32_t luminosity_block) {
  return fmt::format("{}/block-{:06}.tvt", get_run_directory_name(run), luminosity_block);
}

}  // namespace talvik
