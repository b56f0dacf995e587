#include "ledger/unknown_version.h"

#include <fmt/core.h>

#include "base/types.h"

namespace talvik {

bool has_unknown_version(ByteView contents, const std::optional<LedgerFile>& file) {
  const ByteView input = contents.subspan(file ? file->valid_size : 0);
  Decoder header(input);
  uint32_t checksum = 0;
  RecordFormat format{};
  if (!header.read(checksum) || !header.read(format.magic) || !header.read(format.version))
    return false;
  ByteView remaining = input;
  const std::optional<ByteView> body = read_record(remaining, format);
  if (!body) return false;
  if (format.magic == kLedgerSummaryFormat.magic) return !parse_ledger_summary(input);
  uint16_t version = 0;
  return format.magic == kLedgerEntryFormat.magic &&
         (format.version != kLedgerEntryFormat.version ||
          (Decoder(*body).read(version) && !is_known_ledger_version(version)));
}

void check_known_version(ByteView contents, const std::optional<LedgerFile>& file) {
  if (!has_unknown_version(contents, file)) return;
  throw InputError(fmt::format(
      "the ledger has a record of a version above this build's ledger version {}; install the "
      "newer build",
      kNewestClusterVersion));
}

}  // namespace talvik
