#include <gmock/gmock.h>

#include <cmath>
#include <numeric>

#include "base/random.h"
#include "config/load.h"
#include "noise_kernels.h"
#include "plugin/plugin_setup.h"
#include "plugin/plugin_source.h"
#include "plugin/synthetic_oracle.h"
#include "testbed/faults/faulty_source.h"

namespace talvik {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

/// Event i is triggered at i milliseconds.
talvik_trigger make_trigger(EventNumber event, RunNumber run = 1) {
  return {event, static_cast<int64_t>(event) * 1'000'000, run};
}

Bytes copy_fragment(const FragmentHeader& fragment) {
  const auto* start = reinterpret_cast<const uint8_t*>(&fragment);
  return {start, start + sizeof fragment + fragment.payload_size};
}

const FragmentHeader& get_header(const Bytes& fragment) {
  return *reinterpret_cast<const FragmentHeader*>(fragment.data());
}

/// Drives one source as a readout does.
class SourceDriver {
 public:
  explicit SourceDriver(const std::string& scenario, SourceId source = 0, uint8_t initial_byte = 0)
      : config_(parse_config(scenario)),
        source_(add_fragment_faults(create_plugin_source(config_, source), config_, source)),
        capacity_(sizeof(FragmentHeader) + get_payload_limit(config_, source)),
        initial_byte_(initial_byte) {}

  void add_triggers(EventNumber first, EventNumber end, Time now = {}) {
    std::vector<talvik_trigger> triggers;
    for (EventNumber event = first; event < end; ++event) triggers.push_back(make_trigger(event));
    source_->add_triggers(triggers, now);
  }

  std::vector<Bytes> read_fragments(Time now = {}) {
    std::vector<Bytes> fragments;
    Bytes buffer(capacity_ + 64, initial_byte_);
    auto* header = reinterpret_cast<FragmentHeader*>(buffer.data());
    while (read_one_fragment(*source_, {.max_fragment_size = capacity_}, header, now)) {
      fragments.push_back(copy_fragment(*header));
    }
    EXPECT_THAT(std::span(buffer).subspan(capacity_), testing::Each(initial_byte_));
    return fragments;
  }

  std::vector<EventNumber> read_event_numbers(Time now = {}) {
    std::vector<EventNumber> events;
    for (const Bytes& fragment : read_fragments(now)) events.push_back(get_header(fragment).event);
    return events;
  }

  const Config& get_config() const { return config_; }

 private:
  Config config_;
  std::unique_ptr<FragmentSource> source_;
  size_t capacity_;
  uint8_t initial_byte_;
};

std::vector<double> draw_sizes(const std::string& scenario, SourceId source = 0) {
  const Config config = parse_config(scenario);
  SyntheticOracle oracle(config);
  std::vector<double> sizes(20'000);
  for (size_t event = 0; event < sizes.size(); ++event) {
    sizes[event] = oracle.generate_fragment(source, make_trigger(event)).payload_size;
  }
  return sizes;
}

double compute_mean(const std::vector<double>& values) {
  return std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
}

double compute_deviation(const std::vector<double>& values) {
  const double squares = std::inner_product(values.begin(), values.end(), values.begin(), 0.0);
  return std::sqrt(squares / static_cast<double>(values.size()) -
                   std::pow(compute_mean(values), 2));
}

TEST(SyntheticSource, write_every_byte_as_the_oracle_does) {
  // The cap is no multiple of the vector size, and many fragments reach it.
  const std::string scenario =
      "fragments = {mean_size = '150B', distribution = 'exponential', max_size = '203B'}";
  SourceDriver driver(scenario, 3, 0xff);
  driver.add_triggers(0, 200);
  driver.add_triggers(200, 500);
  const std::vector<Bytes> fragments = driver.read_fragments();
  ASSERT_EQ(fragments.size(), 500);
  SyntheticOracle oracle(driver.get_config());
  for (EventNumber event = fragments.size(); event-- > 0;) {
    const FragmentHeader& header = get_header(fragments[event]);
    EXPECT_EQ(std::tuple(header.event, header.run, header.source), std::tuple(event, 1, 3));
    EXPECT_LE(header.payload_size, 203);
    EXPECT_EQ(header.checksum, compute_fragment_checksum(header));
    EXPECT_EQ(fragments[event], copy_fragment(oracle.generate_fragment(3, make_trigger(event))));
  }
}

TEST(SyntheticSource, vary_payload_with_seed_run_source_and_event) {
  std::set<Bytes> payloads;
  for (const std::string seed : {"1", "2"}) {
    const Config config = parse_config("fragments.distribution = 'fixed'\nseed = " + seed);
    SyntheticOracle oracle(config);
    for (uint32_t index = 0; index < 64; ++index) {
      const Bytes fragment = copy_fragment(
          oracle.generate_fragment(index % 4, make_trigger(index / 4 % 4, index / 16)));
      payloads.emplace(fragment.begin() + sizeof(FragmentHeader), fragment.end());
    }
  }
  EXPECT_EQ(payloads.size(), 128);
}

TEST(SyntheticSource, follow_size_distribution) {
  const std::map<std::string, double> deviations{
      {"fixed", 0}, {"uniform", 577}, {"exponential", 1000}, {"lognormal", 307}};
  for (const auto& [name, deviation] : deviations) {
    const auto sizes = draw_sizes("[fragments]\nmean_size = '1kB'\ndistribution = '" + name + "'");
    EXPECT_NEAR(compute_mean(sizes), 1000, 25) << name;
    EXPECT_NEAR(compute_deviation(sizes), deviation, deviation * 0.04) << name;
  }
}

TEST(SyntheticSource, apply_groups_empty_fraction_and_overrides) {
  const std::string scenario = R"([fragments]
    mean_size = "100B"
    distribution = "fixed"
    group = [{sources = "1", mean_size = "300B", empty_fraction = 0.25}]
    override = [{at = "5ms", for = "2ms", sources = "0", size_multiplier = 3}])";
  const std::vector<double> sizes = draw_sizes(scenario, 0);
  EXPECT_THAT(std::span(sizes).subspan(4, 4), ElementsAre(100, 300, 300, 100));
  EXPECT_THAT(draw_sizes(scenario, 2), testing::Each(100));
  const std::vector<double> group_sizes = draw_sizes(scenario, 1);
  EXPECT_THAT(group_sizes, testing::Each(testing::AnyOf(0, 300)));
  EXPECT_NEAR(compute_mean(group_sizes), 225, 4);
}

TEST(SyntheticSource, share_class_and_event_multiplier_between_sources) {
  const std::string scenario = R"([fragments]
    mean_size = "100B"
    distribution = "fixed"
    event_sigma = 0.5
    class = [{name = "central", fraction = 0.1, size_multiplier = 11}])";
  const std::vector<double> sizes = draw_sizes(scenario, 0);
  EXPECT_EQ(sizes, draw_sizes(scenario, 5));
  EXPECT_NEAR(compute_mean(sizes), 200, 10);
  EXPECT_GT(std::set(sizes.begin(), sizes.end()).size(), 100);
}

/// Returns a buffer in which `kernel` has written a fragment at `offset` from a cache line.
Bytes write_noise(const NoiseKernel& kernel, size_t offset, uint32_t size) {
  alignas(64) std::array<uint8_t, 2048> buffer{};
  buffer.fill(0xff);
  auto* header = new (buffer.data() + offset) FragmentHeader{0, size, 1234, 5678, 9, 10, 0};
  kernel.write_noise(header, mix_bits(size), [](FragmentHeader* fragment) {
    fragment->checksum = compute_fragment_checksum(*fragment);
  });
  EXPECT_EQ(header->checksum, compute_fragment_checksum(*header));
  EXPECT_EQ(std::count(buffer.begin() + offset + sizeof *header, buffer.end(), 0xff),
            buffer.size() - offset - sizeof *header - size);
  return {buffer.begin(), buffer.end()};
}

TEST(NoiseKernels, correct_the_checksum_of_replaced_cells) {
  const auto set_checksum = [](FragmentHeader* fragment) {
    fragment->checksum = compute_fragment_checksum(*fragment);
  };
  for (const uint32_t size : {8, 4095, 4096, 25'001, 3'000'000}) {
    Bytes bytes(get_fragment_size(size), 3);
    auto* header = new (bytes.data()) FragmentHeader{.payload_size = size};
    set_checksum(header);
    for (const size_t offset : {0U, (size - 8) / 3, size - 8}) {
      replace_cells(header, offset, 0x8877665544332211 * (offset + 1), set_checksum);
      EXPECT_EQ(header->checksum, compute_fragment_checksum(*header)) << size << " " << offset;
    }
  }
}

TEST(NoiseKernels, write_the_same_bytes_and_checksum_at_every_size_and_alignment) {
  const std::vector<NoiseKernel> kernels = list_noise_kernels();
  for (const NoiseKernel& kernel : kernels) {
    for (size_t offset = 0; offset < 64; offset += 8) {
      for (uint32_t size = 0; size < 1500; ++size) {
        ASSERT_EQ(write_noise(kernel, offset, size), write_noise(kernels.back(), offset, size))
            << kernel.name << " offset=" << offset << " size=" << size;
      }
    }
  }
}

/// The fault covers events 2 and 3 of source 0.
std::string make_fault(const std::string& action, const std::string& keys = "") {
  return "[[fault]]\nat = '2ms'\nfor = '2ms'\ntarget = 'readout:0'\naction = '" + action + "'\n" +
         keys;
}

std::vector<EventNumber> read_six_events(const std::string& scenario, SourceId source = 0) {
  SourceDriver driver(scenario, source);
  driver.add_triggers(0, 6);
  return driver.read_event_numbers();
}

TEST(FragmentFaults, drop_duplicate_and_reorder_only_in_window_and_target) {
  EXPECT_THAT(read_six_events(make_fault("drop_fragments")), ElementsAre(0, 1, 4, 5));
  EXPECT_THAT(read_six_events(make_fault("drop_fragments"), 1), ElementsAre(0, 1, 2, 3, 4, 5));
  EXPECT_THAT(read_six_events(make_fault("drop_fragments", "every = '3ms'")), ElementsAre(0, 1, 4));
  EXPECT_THAT(read_six_events(make_fault("duplicate_fragments")),
              ElementsAre(0, 1, 2, 2, 3, 3, 4, 5));
  EXPECT_THAT(read_six_events(make_fault("reorder_fragments")), ElementsAre(0, 1, 3, 2, 4, 5));
}

TEST(FragmentFaults, release_reordered_fragment_without_successor) {
  SourceDriver driver(make_fault("reorder_fragments"));
  driver.add_triggers(0, 3);
  EXPECT_THAT(driver.read_event_numbers(), ElementsAre(0, 1));
  EXPECT_THAT(driver.read_event_numbers(Time(1s)), ElementsAre(2));
}

TEST(FragmentFaults, delay_in_order) {
  SourceDriver driver(make_fault("delay_fragments", "delay = '50ms'"));
  driver.add_triggers(0, 6);
  EXPECT_THAT(driver.read_event_numbers(), ElementsAre(0, 1));
  EXPECT_THAT(driver.read_event_numbers(Time(49ms)), IsEmpty());
  EXPECT_THAT(driver.read_event_numbers(Time(50ms)), ElementsAre(2, 3, 4, 5));
}

TEST(FragmentFaults, agree_with_oracle_on_damaged_fragments) {
  for (const std::string action : {"corrupt_fragments", "misnumber_fragments"}) {
    SourceDriver driver(
        "fragments.empty_fraction = 0.2\n[[fault]]\nat = '0s'\nfraction = 0.3\n"
        "target = 'readout:all'\naction = '" +
        action + "'");
    driver.add_triggers(0, 1000);
    const std::vector<Bytes> fragments = driver.read_fragments();
    SyntheticOracle oracle(driver.get_config());
    size_t damaged_count = 0;
    for (EventNumber event = 0; event < 1000; ++event) {
      const FragmentHeader& header = get_header(fragments.at(event));
      const bool damaged = oracle.is_destroyed_by_fault(0, make_trigger(event));
      damaged_count += damaged ? 1 : 0;
      EXPECT_EQ(header.trigger_time_ns, make_trigger(event).time_ns);
      EXPECT_EQ(header.event != event, damaged && action == "misnumber_fragments");
      EXPECT_EQ(header.checksum != compute_fragment_checksum(header),
                damaged && action == "corrupt_fragments");
    }
    EXPECT_NEAR(damaged_count, 300, 60);
  }
}

TEST(FragmentFaults, reproduce_corruption_with_valid_checksum) {
  SourceDriver driver(make_fault("corrupt_fragments", "valid_checksum = true"));
  SourceDriver healthy_driver("");
  driver.add_triggers(2, 3);
  healthy_driver.add_triggers(2, 3);
  const Bytes fragment = driver.read_fragments().at(0);
  EXPECT_NE(fragment, healthy_driver.read_fragments().at(0));
  EXPECT_EQ(get_header(fragment).checksum, compute_fragment_checksum(get_header(fragment)));
  SyntheticOracle oracle(driver.get_config());
  EXPECT_FALSE(oracle.is_destroyed_by_fault(0, make_trigger(2)));
  EXPECT_EQ(fragment, copy_fragment(oracle.generate_fragment(0, make_trigger(2))));
}

}  // namespace
}  // namespace talvik
