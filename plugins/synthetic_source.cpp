// The built-in source. A fragment is a pure function of the parameters, the source and the trigger.
#include "base/cpu_count.h"
#include "calorimeter_model.h"
#include "format/fragment.h"
#include "noise_kernels.h"
#include "random_draws.h"
#include "source_threads.h"
#include "talvik/source.hpp"

namespace talvik {
namespace {

// The bytes that one thread writes at a time.
constexpr size_t kTaskSize = 128 << 10;
constexpr size_t kPrefetchDistance = 3;

// Non-temporal stores queue behind the ordinary stores to a header, so its cache miss must end
// before they start.
void prefetch_header(const FragmentHeader* header) {
  __builtin_prefetch(reinterpret_cast<const uint8_t*>(header) - 1);
  __builtin_prefetch(header + 1);
}

uint64_t create_jet(double drawn_energy) {
  // The cumulative share of the energy, in 32nds, before each cell.
  constexpr std::array<uint32_t, kJetCellCount + 1> kProfile{0, 1, 4, 10, 16, 22, 28, 31, 32};
  const uint32_t energy = std::min(static_cast<uint32_t>(drawn_energy), kMaxJetEnergy);
  std::array<uint8_t, kJetCellCount> cells{};
  for (uint32_t cell = 0; cell < kJetCellCount; ++cell) {
    cells[cell] = kClusterThreshold + energy * kProfile[cell + 1] / kProfile.back() -
                  energy * kProfile[cell] / kProfile.back();
  }
  return std::bit_cast<uint64_t>(cells);
}

class SyntheticSource {
 public:
  explicit SyntheticSource(const talvik_source_context& context)
      : source_(context.source),
        set_checksum_(context.set_checksum),
        jet_probability_(get_jet_probability(context.source_count)),
        parameters_(nlohmann::json::parse(context.parameters).get<SourceParameters>()),
        source_seed_(combine_seeds(parameters_.seed, source_)),
        event_factors_(Distribution::kLognormal, parameters_.event_sigma) {
    for (SizeParameters sizes : parameters_.sizes) {
      sizes.max_size = std::min(sizes.max_size, context.max_payload_size);
      size_models_.push_back({sizes, {sizes.distribution, sizes.sigma}});
    }
    if (size_models_.empty()) throw std::invalid_argument("the parameter sizes must not be empty");
  }

  void add_triggers(const talvik_trigger* triggers, size_t count) {
    if (2 * next_index_ >= std::ssize(pending_)) {
      pending_.erase(pending_.begin(), pending_.begin() + std::exchange(next_index_, 0));
    }
    for (const talvik_trigger& trigger : std::span(triggers, count)) {
      Random random(mix_bits(mix_bits(source_seed_ + trigger.run) + trigger.event));
      const uint32_t size = draw_size(trigger, random);
      pending_.push_back({trigger, random, size});
    }
  }

  size_t read_fragments(const talvik_fragment_batch& batch, int64_t now_ns) {
    const auto pending = std::span(pending_).subspan(next_index_);
    const talvik_buffer& buffer = batch.buffers[0];
    size_t count = 0;
    size_t size = 0;
    task_ends_.assign(1, 0);
    for (size_t task_offset = 0; count < std::min(pending.size(), batch.max_fragment_count) &&
                                 size + batch.max_fragment_size <= buffer.size;
         task_ends_.back() = ++count) {
      if (size >= task_offset + kTaskSize) {
        task_offset = size;
        task_ends_.emplace_back();
      }
      batch.fragments[count] =
          reinterpret_cast<FragmentHeader*>(static_cast<uint8_t*>(buffer.data) + size);
      size += get_fragment_size(pending[count].payload_size);
    }
    const auto run_task = [&](size_t task) {
      for (size_t index = task > 0 ? task_ends_[task - 1] : 0; index < task_ends_[task]; ++index) {
        if (index + kPrefetchDistance < count)
          prefetch_header(batch.fragments[index + kPrefetchDistance]);
        write_fragment(batch.fragments[index], pending[index]);
      }
      finish_noise_stores();
    };
    if (task_ends_.size() > 1) {
      static SourceThreads threads(count_usable_cpus() / 4);
      threads.run_tasks(task_ends_.size(), run_task, size, Time(Duration(now_ns)));
    } else if (count > 0) {
      run_task(0);
    }
    next_index_ += static_cast<ptrdiff_t>(count);
    return count;
  }

 private:
  struct SizeModel : SizeParameters {
    FactorDistribution factors;
  };

  struct PendingFragment {
    talvik_trigger trigger;
    Random random;
    uint32_t payload_size;
  };

  void write_fragment(FragmentHeader* fragment, PendingFragment pending) const {
    auto& [trigger, random, size] = pending;
    *fragment = {.payload_size = size,
                 .event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source_};
    kernel_.write_noise(fragment, random.draw_bits(), set_checksum_);
    if (random.draw_uniform() < jet_probability_ && size >= kJetCellCount) {
      const size_t offset = random.draw_below(size - kJetCellCount + 1);
      replace_cells(fragment, offset, create_jet(random.draw_exponential(kMeanJetEnergy)),
                    set_checksum_);
    }
  }

  uint32_t draw_size(const talvik_trigger& trigger, Random& random) const {
    const auto match = std::ranges::find(size_models_, trigger.type, &SizeModel::trigger_type);
    const SizeModel& model = match != size_models_.end() ? *match : size_models_.front();
    if (model.empty_fraction > 0 && random.draw_uniform() < model.empty_fraction) return 0;
    double size = model.mean_size * model.factors.draw_factor(random);
    if (parameters_.event_sigma > 0 || !parameters_.class_multipliers.empty()) {
      Random shared_random = make_trigger_random(parameters_.seed, trigger.run, trigger.time_ns);
      size *= draw_mixture(shared_random, parameters_.class_multipliers, 1);
      size *= event_factors_.draw_factor(shared_random);
    }
    for (const TimedValue& multiplier : parameters_.timed_multipliers) {
      if (multiplier.contains(trigger.time_ns)) size *= multiplier.value;
    }
    return static_cast<uint32_t>(std::min<double>(size + 0.5, model.max_size));
  }

  uint16_t source_;
  ChecksumSetter set_checksum_;
  double jet_probability_;
  SourceParameters parameters_;
  uint64_t source_seed_;
  std::vector<SizeModel> size_models_;
  FactorDistribution event_factors_;
  NoiseKernel kernel_ = list_noise_kernels().front();
  std::vector<PendingFragment> pending_;
  ptrdiff_t next_index_ = 0;
  std::vector<size_t> task_ends_;  // Indices of the fragments of one read.
};

constexpr talvik_source_plugin_v2 kPlugin = [] {
  talvik_source_plugin_v2 plugin = make_source_plugin_v2<SyntheticSource>("synthetic", "1");
  // It writes a fragment only when it is asked to.
  plugin.get_properties = [](void*, talvik_source_properties* properties) {
    properties->has_flow_control = 1;
  };
  plugin.add_triggers = [](void* instance, const talvik_trigger* triggers, size_t count, int64_t) {
    static_cast<SyntheticSource*>(instance)->add_triggers(triggers, count);
  };
  return plugin;
}();

}  // namespace
}  // namespace talvik

const talvik_source_plugin_v2* talvik_get_source_plugin_v2() { return &talvik::kPlugin; }
