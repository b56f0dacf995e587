// A ledger archive file, and its entries as a storage node and a manager apply them.
#include "fuzz/fuzz_input.h"
#include "ledger/ledger_file.h"
#include "roles/manager/leadership/ledger_tail.h"
#include "roles/storage/repair/placement.h"

namespace talvik::fuzz {
namespace {

void parse_file(ByteView input) {
  LedgerTail tail;
  const bool is_checkpoint = tail.load_checkpoint(input, 1);
  std::optional<LedgerFile> file = parse_ledger_file(input, 0);
  if (is_checkpoint || !file) return;
  check_invariant(file->valid_size <= input.size() && file->entries.size() <= kLedgerFileEntries);
  storage::Placements placements;
  for (const ByteView encoded : file->entries) {
    const std::optional<LedgerEntry> entry = tail.add_entry({encoded.begin(), encoded.end()});
    if (!entry) return;
    check_invariant(std::ranges::equal(encode(*entry), encoded));
    file->summary.apply(*entry, encoded);
    storage::add_placements(*entry, 0, placements);
  }
  check_invariant(file->summary.position == file->end);
  check_invariant(LedgerTail().load_checkpoint(encode(tail.get_state()), 1));
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const talvik::simulation::Simulator simulator(0, false);  // Makes a failed assertion throw.
  try {
    talvik::fuzz::parse_file({data, size});
  } catch (const talvik::simulation::AssertionFailure&) {
    // An intact ledger that decides an event twice must stop the manager.
    talvik::fuzz::check_invariant(simulator.get_failure().find("second outcome") !=
                                  std::string::npos);
  }
  return 0;
}
