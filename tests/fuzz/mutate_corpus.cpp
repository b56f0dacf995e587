// Stands in for libFuzzer in the ordinary build: runs one target, named by the first argument, on
// seeded mutations of its corpus.
#include "fuzz/corpus.h"
#include "fuzz/fuzz_input.h"

int main(int argc, char** argv) {
  std::vector<talvik::Bytes> inputs;
  for (const auto& [target, input] : talvik::fuzz::create_corpus()) {
    if (argc == 2 && target == argv[1]) inputs.push_back(input);
  }
  if (inputs.empty()) {
    fmt::print(stderr, "usage: {} TARGET\n", argv[0]);
    return 2;
  }
  // Each input of the dataset target is a whole audit.
  const size_t input_count = std::string_view(argv[1]) == "dataset" ? 500 : 3000;
  talvik::Random random(0);
  for (size_t index = 0; index < input_count; ++index) {
    talvik::Bytes input = inputs[index % inputs.size()];
    for (uint64_t count = random.draw_below(8); count > 0; --count) {
      input[random.draw_below(input.size())] = random.draw_bits();
    }
    if (random.draw_below(8) == 0) input.resize(random.draw_below(input.size()));
    LLVMFuzzerTestOneInput(input.data(), input.size());
  }
}
