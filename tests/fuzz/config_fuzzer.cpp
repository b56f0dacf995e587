// A scenario or cluster file, which the ledger also stores with each run.
#include "config/load.h"
#include "fuzz/fuzz_input.h"

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  try {
    talvik::parse_config(std::string(data, data + size));
  } catch (const talvik::InputError& error) {
    talvik::fuzz::check_invariant(*error.what() != '\0');
  }
  return 0;
}
