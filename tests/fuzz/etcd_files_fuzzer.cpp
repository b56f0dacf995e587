// A file of a stopped etcd member: its database, its write-ahead log, or restored keys.
#include "etcd/supervisor/restored_keys.h"
#include "fuzz/fuzz_input.h"

namespace talvik::fuzz {
namespace {

// A cold start copies exactly the keys that were read.
void check_seed(const MemberContents& contents) {
  if (!contents.keys.contains(kHeadKey)) return;
  KeyValueMap copy;
  for (const auto& transaction : build_seed_transactions(contents.keys)) {
    apply_transaction(transaction, copy);
  }
  check_invariant(copy == contents.keys);
  check_invariant(parse_restored_keys(encode_restored_keys(copy)).keys == copy);
}

void parse_file(ByteView input) {
  ignore_runtime_error([&] { check_seed(parse_database(input)); });
  ignore_runtime_error([&] { check_seed(parse_restored_keys(input)); });
  MemberContents contents{.keys = {{kHeadKey, add_checksum(kHeadKey, encode(LogHead{}))}}};
  replay_wal({input}, contents);
  check_seed(contents);
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_file({data, size});
  return 0;
}
