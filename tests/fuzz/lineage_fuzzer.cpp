// The lineage of an earlier release, as a restarted trigger applies it.
#include "format/released_lineage.h"
#include "fuzz/fuzz_input.h"
#include "roles/trigger/record/record_recovery.h"

namespace talvik::fuzz {
namespace {

void parse_file(ByteView input) {
  MemoryFileSystem disk;
  disk.create_directories(get_run_directory_name(1));
  disk.open_file(get_trigger_lineage_path(1))->write(0, input);
  Bytes contents;
  append_trigger_chunk(contents, {.run = 1, .interval = {.end_time = 1s}});
  disk.open_file(get_trigger_record_path(1, 0))->write(0, contents);
  const RecoveredRecord record =
      recover_record(disk, {.run = 1, .previous_incarnation = 1, .incarnation = 2});
  const bool is_valid = count_released_blocks(input, 1) == kAllLuminosityBlocks;
  check_invariant(record.is_missing != is_valid && record.chunks.empty() != is_valid);
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_file({data, size});
  return 0;
}
