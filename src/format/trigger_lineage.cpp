#include "format/trigger_lineage.h"

#include <algorithm>

#include "format/trigger_record.h"

namespace talvik {
namespace {

constexpr RecordFormat kLineageFormat{0x47564c54, 1};  // "TLVG"

}  // namespace

bool TriggerLineage::is_superseded_by(uint64_t incarnation) const {
  return incarnation != 0 && !incarnations.empty() &&
         std::ranges::count(incarnations, incarnation) == 0;
}

std::string get_trigger_lineage_path(RunNumber run) {
  return get_run_directory_name(run) + "/lineage";
}

// Two copies, so that a damaged byte does not make a superseded record valid.
Bytes encode_lineage_file(const TriggerLineage& lineage) {
  const Bytes body = encode(lineage);
  Bytes contents;
  append_record(contents, kLineageFormat, body);
  append_record(contents, kLineageFormat, body);
  return contents;
}

TriggerLineage parse_lineage_file(ByteView contents) {
  for (ByteView copy : {contents, contents.subspan(contents.size() / 2)}) {
    const std::optional<ByteView> body = read_record(copy, kLineageFormat);
    if (auto lineage = body ? decode<TriggerLineage>(*body) : std::nullopt) return *lineage;
  }
  return {};
}

}  // namespace talvik
