// talvik_fuzz_corpus DIRECTORY: writes the seed inputs of each target to DIRECTORY/TARGET/.
#include <fmt/core.h>

#include <filesystem>
#include <fstream>

#include "fuzz/corpus.h"

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: talvik_fuzz_corpus DIRECTORY\n");
    return 2;
  }
  size_t index = 0;
  for (const auto& [target, input] : talvik::fuzz::create_corpus()) {
    const std::filesystem::path directory = std::filesystem::path(argv[1]) / target;
    std::filesystem::create_directories(directory);
    std::ofstream file;
    file.exceptions(std::ios::failbit | std::ios::badbit);
    file.open(directory / fmt::format("seed-{}", index++), std::ios::binary);
    file.write(reinterpret_cast<const char*>(input.data()), std::ssize(input));
  }
}
