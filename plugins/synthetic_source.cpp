// The built-in source. A fragment is a pure function of the parameters, the source and the trigger.
#include <cstring>

#include "calorimeter_model.h"
#include "cell_kernels.h"
#include "random_draws.h"
#include "talvik/plugin.hpp"

namespace talvik {
namespace {

void write_jet(uint8_t* cells, double drawn_energy) {
  // The cumulative share of the energy, in 32nds, before each cell.
  constexpr std::array<uint32_t, kJetCellCount + 1> kProfile{0, 1, 4, 10, 16, 22, 28, 31, 32};
  const uint32_t energy = std::min(static_cast<uint32_t>(drawn_energy), kMaxJetEnergy);
  for (uint32_t cell = 0; cell < kJetCellCount; ++cell) {
    cells[cell] = kClusterThreshold + energy * kProfile[cell + 1] / kProfile.back() -
                  energy * kProfile[cell] / kProfile.back();
  }
}

class SyntheticSource {
 public:
  explicit SyntheticSource(const talvik_plugin_context& context)
      : source_(context.node_index),
        max_payload_size_(context.max_payload_size),
        set_checksum_(context.set_checksum),
        jet_probability_(get_jet_probability(context.source_count)),
        parameters_(nlohmann::json::parse(context.parameters).get<SourceParameters>()),
        source_seed_(combine_seeds(parameters_.seed, source_)),
        source_factors_(parameters_.distribution, parameters_.sigma),
        event_factors_(Distribution::kLognormal, parameters_.event_sigma) {}

  void add_triggers(const talvik_trigger* triggers, size_t count, int64_t /*now_ns*/) {
    triggers_.erase(triggers_.begin(), triggers_.begin() + std::exchange(next_index_, 0));
    triggers_.insert(triggers_.end(), triggers, triggers + count);
  }

  bool read_fragment(talvik_fragment_header* fragment, int64_t /*now_ns*/) {
    if (next_index_ == std::ssize(triggers_)) return false;
    const talvik_trigger& trigger = triggers_[next_index_++];
    Random random(mix_bits(mix_bits(source_seed_ + trigger.run) + trigger.event));
    const uint32_t size = draw_size(trigger, random);
    *fragment = {.payload_size = size,
                 .event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source_};
    write_cells(reinterpret_cast<uint8_t*>(fragment + 1), size, random);
    set_checksum_(fragment);
    return true;
  }

 private:
  uint32_t draw_size(const talvik_trigger& trigger, Random& random) const {
    if (parameters_.empty_fraction > 0 && random.draw_uniform() < parameters_.empty_fraction) {
      return 0;
    }
    double size = parameters_.mean_size * source_factors_.draw_factor(random);
    if (parameters_.event_sigma > 0 || !parameters_.class_multipliers.empty()) {
      Random shared_random = make_trigger_random(parameters_.seed, trigger.run, trigger.time_ns);
      size *= draw_mixture(shared_random, parameters_.class_multipliers, 1);
      size *= event_factors_.draw_factor(shared_random);
    }
    for (const TimedValue& multiplier : parameters_.timed_multipliers) {
      if (multiplier.contains(trigger.time_ns)) size *= multiplier.value;
    }
    return static_cast<uint32_t>(std::min<double>(size + 0.5, max_payload_size_));
  }

  void write_cells(uint8_t* cells, uint32_t size, Random& random) const {
    const uint64_t noise_seed = random.draw_bits();
    // Whole blocks are fastest, so the last one extends past the payload if there is room.
    const size_t block_count =
        std::min<size_t>(size + kCellBlockSize - 1, max_payload_size_) / kCellBlockSize;
    kernels_.fill_noise(cells, 0, block_count, noise_seed);
    if (const size_t written = block_count * kCellBlockSize; written < size) {
      std::array<uint8_t, kCellBlockSize> block{};
      kernels_.fill_noise(block.data(), block_count, 1, noise_seed);
      std::memcpy(cells + written, block.data(), size - written);
    }
    if (random.draw_uniform() < jet_probability_ && size >= kJetCellCount) {
      uint8_t* first_cell = cells + random.draw_below(size - kJetCellCount + 1);
      write_jet(first_cell, random.draw_exponential(kMeanJetEnergy));
    }
  }

  uint16_t source_;
  uint32_t max_payload_size_;
  void (*set_checksum_)(talvik_fragment_header*);
  double jet_probability_;
  SourceParameters parameters_;
  uint64_t source_seed_;
  FactorDistribution source_factors_;
  FactorDistribution event_factors_;
  CellKernels kernels_ = list_cell_kernels().front();
  std::vector<talvik_trigger> triggers_;
  ptrdiff_t next_index_ = 0;
};

constexpr talvik_source_plugin kPlugin = make_source_plugin<SyntheticSource>("synthetic", "1");

}  // namespace
}  // namespace talvik

const talvik_source_plugin* talvik_get_source_plugin() { return &talvik::kPlugin; }
