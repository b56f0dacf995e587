// Stands in for libFuzzer in the ordinary build: runs one target, named by the first argument, on
// seeded mutations of its corpus.
#include "fuzz/corpus.h"
#include "fuzz/fuzz_input.h"

int main(int argc, char** argv) {
  constexpr size_t kInputCount = 3000;
  std::vector<talvik::Bytes> inputs;
  for (const auto& [target, input] : talvik::fuzz::create_corpus()) {
    if (argc == 2 && target == argv[1]) inputs.push_back(input);
  }
  if (inputs.empty()) {
    fmt::print(stderr, "usage: {} TARGET\n", argv[0]);
    return 2;
  }
  talvik::Random random(0);
  for (size_t index = 0; index < kInputCount; ++index) {
    talvik::Bytes input = inputs[index % inputs.size()];
    for (uint64_t count = random.draw_below(8); count > 0; --count) {
      input[random.draw_below(input.size())] = random.draw_bits();
    }
    if (random.draw_below(8) == 0) input.resize(random.draw_below(input.size()));
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
