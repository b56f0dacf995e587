// The JSON body of an operator's command.
#include "fuzz/fuzz_input.h"
#include "service/control/command_json.h"

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace talvik;
  std::string text;
  try {
    text = encode_command(decode_command({data, data + size}, fuzz::get_config()));
  } catch (const InputError&) {
    return 0;
  }
  fuzz::check_invariant(encode_command(decode_command(text, fuzz::get_config())) == text);
  return 0;
}
