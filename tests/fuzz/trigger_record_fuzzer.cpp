// A trigger record, as a restarted trigger reads, repairs and continues it.
#include "fuzz/fuzz_input.h"
#include "roles/trigger/record/recorder.h"

namespace talvik::fuzz {
namespace {

TriggerChunk create_next_chunk(std::span<const TriggerChunk> chunks) {
  if (chunks.empty()) return {1};
  return {1, chunks.back().interval.start_next(chunks.back().ends_luminosity_block)};
}

/// Appends one chunk to the record, and returns the chunks that preceded it.
std::vector<TriggerChunk> continue_record(MemoryFileSystem& disk) {
  ManualDiskQueue queue(disk);
  std::vector<TriggerChunk> chunks;
  Recorder recorder(queue, [](const TriggerChunk&, Time) {});
  recorder.open_run({1}, [&](const RecoveredRecord& record, Time) {
    chunks = record.chunks;
    recorder.append(create_next_chunk(chunks));
  });
  for (recorder.advance({}); queue.run_job(); recorder.advance({})) queue.run_completion({});
  return chunks;
}

void parse_file(ByteView input) {
  MemoryFileSystem disk;
  disk.create_directories(get_run_directory_name(1));
  disk.open_file(get_trigger_record_path(1, 0))->write(0, input);
  std::vector<TriggerChunk> expected = continue_record(disk);
  TriggerInterval totals;
  for (size_t index = 0; index < expected.size(); ++index) {
    check_invariant(get_start_position(expected[index].interval) ==
                    get_start_position(create_next_chunk({expected.data(), index}).interval));
    totals.extend(expected[index].interval);
  }
  expected.push_back(create_next_chunk(expected));
  disk.lose_power();
  check_invariant(encode(continue_record(disk)) == encode(expected));
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_file({data, size});
  return 0;
}
