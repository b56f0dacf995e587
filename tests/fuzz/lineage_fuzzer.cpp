// The lineage of a trigger record, as a restarted trigger applies and extends it.
#include "fuzz/fuzz_input.h"
#include "roles/trigger/record/record_recovery.h"

namespace talvik::fuzz {
namespace {

constexpr uint32_t kBlockCount = 3;

void parse_file(ByteView input) {
  MemoryFileSystem disk;
  disk.create_directories(get_run_directory_name(1));
  disk.open_file(get_trigger_lineage_path(1))->write(0, input);
  for (uint32_t block = 0; block < kBlockCount; ++block) {
    disk.open_file(get_trigger_record_path(1, block));
  }
  const RecordOrigin origin{.run = 1, .previous_incarnation = 1, .incarnation = 2};
  const TriggerLineage stored = parse_lineage_file(input);
  const uint32_t expected_count = stored.is_superseded_by(origin.previous_incarnation)
                                      ? std::min(stored.confirmed_block_count, kBlockCount)
                                      : kBlockCount;
  check_invariant(recover_record(disk, origin).file_sizes.size() == expected_count);
  disk.lose_power();
  const TriggerLineage extended =
      parse_lineage_file(disk.get_files().at(get_trigger_lineage_path(1))->contents);
  check_invariant(std::ranges::count(extended.incarnations, origin.incarnation) > 0 &&
                  !extended.is_superseded_by(origin.previous_incarnation));
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_file({data, size});
  return 0;
}
