#include <fmt/core.h>

#include <algorithm>

#include "base/random.h"
#include "config/scenario/reader.h"

namespace talvik {
namespace {

constexpr uint32_t kMaxOccurrences = 100'000;
constexpr uint64_t kFaultSeed = 0x6661756c74;
constexpr auto kActionNames = std::to_array<std::string_view>(
    {"kill", "restart", "terminate", "pause", "join", "drain", "partition", "delay_responses",
     "delay_fragments", "throttle", "slow_sync", "full_disk", "io_error", "clock_step",
     "drop_fragments", "duplicate_fragments", "reorder_fragments", "corrupt_fragments",
     "misnumber_fragments"});

void require_role(const TableReader& table, const FaultConfig& fault, Role role) {
  if (fault.target.kind == NodeSelector::Kind::kRack || fault.target.role == role) return;
  table.fail("target", fmt::format("{} applies only to {} nodes", get_action_name(fault.action),
                                   get_role_name(role)));
}

void read_timing(TableReader& table, FaultConfig& fault, Duration run_duration) {
  table.read_duration("at", fault.at);
  table.read_duration("for", fault.length, 1us);
  table.read_duration("every", fault.every, 1ms);
  table.read_integer("count", fault.count, 1, kMaxOccurrences);
  table.read_boolean("random", fault.random);
  table.read_integer("run", fault.run, 1);
  if (fault.count > 1U || fault.random) table.require_keys({"every"});
  if (fault.every && !fault.count && (run_duration - fault.at) / *fault.every > kMaxOccurrences) {
    table.fail("every", fmt::format("gives more than {} occurrences in a run", kMaxOccurrences));
  }
}

void read_delay(TableReader& table, FaultConfig& fault) {
  table.require_keys({"delay"});
  table.read_duration("delay", fault.delay, 1us);
}

void read_throttle(TableReader& table, FaultConfig& fault) {
  table.read_bit_rate("rate", fault.rate);
  table.read_size("queue", fault.queue, 576, 1'000'000'000);
  table.read_duration("delay", fault.delay, 0s, 10s);
  table.read_fraction("loss", fault.loss);
  table.read_boolean("uplink", fault.uplink);
  if (fault.rate == 0 && !fault.queue && fault.delay == 0s && fault.loss == 0) {
    table.fail("rate", "throttle requires rate, queue, delay or loss");
  }
  if (fault.uplink && fault.target.kind != NodeSelector::Kind::kRack) {
    table.fail("uplink", "requires a target like rack:1");
  }
}

/// Reads only the keys that the action uses, so that any other is an error.
void read_action_keys(TableReader& table, FaultConfig& fault, const ClusterConfig& cluster) {
  switch (fault.action) {
    case FaultAction::kKill:
    case FaultAction::kPause:
    case FaultAction::kFullDisk:
    case FaultAction::kIoError:
    case FaultAction::kJoin:
      break;
    case FaultAction::kRestart:
      table.read_enum("disk", fault.disk, {"intact", "old", "empty"});
      break;
    case FaultAction::kTerminate:
      require_role(table, fault, Role::kReadout);
      break;
    case FaultAction::kDrain:
      require_role(table, fault, Role::kFilter);
      break;
    case FaultAction::kPartition:
      table.read_list("peers", fault.peers,
                      [&](auto text) { return parse_cluster_selector(text, cluster); });
      table.read_boolean("one_way", fault.one_way);
      break;
    case FaultAction::kDelayFragments:
      require_role(table, fault, Role::kReadout);
      [[fallthrough]];
    case FaultAction::kDelayResponses:
    case FaultAction::kSlowSync:
      read_delay(table, fault);
      break;
    case FaultAction::kThrottle:
      read_throttle(table, fault);
      break;
    case FaultAction::kClockStep:
      table.require_keys({"step"});
      table.read_duration("step", fault.step, -kMaxDuration);
      break;
    case FaultAction::kCorruptFragments:
      table.read_boolean("valid_checksum", fault.valid_checksum);
      [[fallthrough]];
    case FaultAction::kDropFragments:
    case FaultAction::kDuplicateFragments:
    case FaultAction::kReorderFragments:
    case FaultAction::kMisnumberFragments:
      require_role(table, fault, Role::kReadout);
      table.read_fraction("fraction", fault.fraction);
      break;
  }
}

void append_occurrences(const Config& config, const FaultConfig& fault, Random random,
                        std::vector<FaultConfig>& occurrences) {
  const Duration period = fault.every.value_or(0s);
  const auto draw_gap = [&] {
    return fault.random ? from_seconds(random.draw_exponential(to_seconds(period))) : period;
  };
  const uint32_t count = fault.every ? fault.count.value_or(UINT32_MAX) : 1;
  Duration time = fault.at + (fault.random ? draw_gap() : 0s);
  for (uint32_t index = 0; index < count && time < config.scenario.run_duration; ++index) {
    FaultConfig& occurrence = occurrences.emplace_back(fault);
    occurrence.at = time;
    occurrence.every.reset();
    occurrence.count.reset();
    occurrence.random = false;
    const auto draw_node = [&](NodeSelector& selector) {
      if (selector.kind != NodeSelector::Kind::kAny) return;
      selector.kind = NodeSelector::Kind::kIndices;
      selector.indices.push_back(random.draw_below(get_node_count(config.cluster, selector.role)));
    };
    draw_node(occurrence.target);
    std::ranges::for_each(occurrence.peers, draw_node);
    time += draw_gap();
  }
}

}  // namespace

std::string_view get_action_name(FaultAction action) {
  return kActionNames.at(static_cast<size_t>(action));
}

std::vector<FaultConfig> expand_faults(const Config& config, RunNumber run) {
  const uint64_t run_seed = combine_seeds(combine_seeds(config.scenario.seed, kFaultSeed), run);
  std::vector<FaultConfig> occurrences;
  for (size_t index = 0; index < config.scenario.faults.size(); ++index) {
    const FaultConfig& fault = config.scenario.faults[index];
    if (fault.run.value_or(run) != run) continue;
    append_occurrences(config, fault, Random(combine_seeds(run_seed, index)), occurrences);
  }
  std::ranges::stable_sort(occurrences, {}, &FaultConfig::at);
  return occurrences;
}

void read_fault(TableReader& table, Config& config) {
  FaultConfig& fault = config.scenario.faults.emplace_back();
  table.require_keys({"action", "target"});
  table.read_enum("action", fault.action, {kActionNames.begin(), kActionNames.end()});
  table.read_value("target", fault.target,
                   [&](auto text) { return parse_cluster_selector(text, config.cluster); });
  read_timing(table, fault, config.scenario.run_duration);
  read_action_keys(table, fault, config.cluster);
}

}  // namespace talvik
