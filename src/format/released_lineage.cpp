#include "format/released_lineage.h"

#include <algorithm>

#include "format/trigger_record.h"

namespace talvik {
namespace {

constexpr RecordFormat kLineageFormat{0x47564c54, 1};  // "TLVG"

struct Lineage {
  std::vector<uint64_t> incarnations;  ///< The processes whose record this one does not contradict.
  uint32_t confirmed_block_count = 0;  ///< The lower blocks were committed under one of them.
  TALVIK_FIELDS(incarnations, confirmed_block_count)
};

}  // namespace

std::string get_trigger_lineage_path(RunNumber run) {
  return get_run_directory_name(run) + "/lineage";
}

uint32_t count_released_blocks(ByteView lineage_file, uint64_t incarnation) {
  if (lineage_file.empty() || incarnation == 0) return kAllLuminosityBlocks;
  // The file has two copies of one record.
  for (ByteView copy : {lineage_file, lineage_file.subspan(lineage_file.size() / 2)}) {
    const std::optional<ByteView> body = read_record(copy, kLineageFormat);
    const std::optional<Lineage> lineage = body ? decode<Lineage>(*body) : std::nullopt;
    if (!lineage) continue;
    const bool is_listed = std::ranges::count(lineage->incarnations, incarnation) > 0;
    return is_listed ? kAllLuminosityBlocks : lineage->confirmed_block_count;
  }
  return 0;
}

}  // namespace talvik
