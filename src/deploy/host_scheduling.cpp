#include "deploy/host_scheduling.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "base/system.h"
#include "format/fragment.h"

namespace talvik {
namespace {

constexpr int kDefaultNice = 5;
constexpr int kMaxNice = 19;
constexpr double kWeightRatioPerNiceStep = 1.25;
// A pinned filter has as much work as the dozen readouts of its core. With as much weight, it
// would delay their responses to all other filters (journal/data-path-cost.md).
constexpr int kPinnedFilterNice = 1;
constexpr int kMinPinnedReadoutCount = 128;
// Filters are pinned in groups from this many for each core and readout on.
constexpr double kMinGroupedLoadRatio = 8;
// The groups leave one of this many cores to the commit path.
constexpr size_t kReservedCoreDivisor = 16;

// Returns the increase of a nice value that divides the weight of a process by `weight_ratio`.
int count_nice_steps(double weight_ratio) {
  return static_cast<int>(std::log(std::max(weight_ratio, 1.0)) /
                          std::log(kWeightRatioPerNiceStep));
}

// Gives each readout of `nodes`, from the largest source on, the core with the least work. About
// half of the work of a mean readout is for its requests, and half for its bytes.
std::map<SourceId, int> assign_readout_cores(const Config& config, const std::vector<NodeId>& nodes,
                                             const std::vector<int>& cores) {
  std::multimap<double, SourceId, std::greater<>> sources_by_size;
  double total_size = 0;
  for (const NodeId node : nodes) {
    if (node.role != Role::kReadout) continue;
    const double size = get_mean_payload_size(config, node.index) + sizeof(FragmentHeader);
    sources_by_size.emplace(size, node.index);
    total_size += size;
  }
  std::vector<double> loads(cores.size());
  std::map<SourceId, int> readout_cores;
  for (const auto& [size, source] : sources_by_size) {
    const auto load = std::ranges::min_element(loads);
    *load += size + total_size / static_cast<double>(sources_by_size.size());
    readout_cores[source] = cores[load - loads.begin()];
  }
  return readout_cores;
}

}  // namespace

HostScheduling::HostScheduling(const Config& config, const std::vector<NodeId>& nodes,
                               const std::vector<int>& cores)
    : readouts_(config.readout.scheduling),
      filters_(config.filter.scheduling),
      readout_cores_(assign_readout_cores(config, nodes, cores)) {
  const auto readout_count = std::ranges::count(nodes, Role::kReadout, &NodeId::role);
  const auto filter_count = std::ranges::count(nodes, Role::kFilter, &NodeId::role);
  has_both_roles_ = readout_count > 0 && filter_count > 0;
  pins_by_default_ = has_both_roles_ && readout_count >= kMinPinnedReadoutCount &&
                     filter_count <= std::ssize(cores) && 2 * filter_count > std::ssize(cores) &&
                     count_farm_slots(config) == config.cluster.filters;
  // Both roles move the same bytes. Processes compete only as far as they outnumber the cores.
  const double load_ratio = static_cast<double>(filter_count) /
                            static_cast<double>(std::max(readout_count, std::ssize(cores)));
  const int step_count = has_both_roles_ ? count_nice_steps(load_ratio) : 0;
  readout_nice_ = std::max(kDefaultNice - step_count, 0);
  filter_nice_ = std::min(readout_nice_ + step_count, kMaxNice);
  groups_filters_ = has_both_roles_ && load_ratio >= kMinGroupedLoadRatio &&
                    count_farm_slots(config) > config.cluster.filters;
  const size_t reserved_count = groups_filters_ ? cores.size() / kReservedCoreDivisor : 0;
  const size_t core_count = cores.size() - reserved_count;
  const size_t position_count = std::max<size_t>(filter_count, core_count);
  for (size_t position = 0; position < position_count; ++position)
    filter_cores_.push_back(cores[reserved_count + position * core_count / position_count]);
}

ProcessScheduling HostScheduling::get_scheduling(NodeId node) const {
  const bool is_filter = node.role == Role::kFilter;
  if (!is_filter && node.role != Role::kReadout) return {};
  const SchedulingConfig& keys = is_filter ? filters_ : readouts_;
  const bool is_pinned =
      keys.pin_to_core.value_or(pins_by_default_ || (is_filter && groups_filters_));
  const int filter_nice = is_pinned && !groups_filters_ ? kPinnedFilterNice : filter_nice_;
  const int core =
      is_filter ? filter_cores_[node.index % filter_cores_.size()] : readout_cores_.at(node.index);
  return {.nice_increment = keys.nice.value_or(is_filter ? filter_nice : readout_nice_),
          .uses_batch_policy = has_both_roles_,
          .core = is_pinned ? std::optional(core) : std::nullopt};
}

std::vector<int> list_allowed_cores() {
  cpu_set_t allowed;
  check_system_call(sched_getaffinity(0, sizeof allowed, &allowed) == 0, "sched_getaffinity");
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &allowed)) cores.push_back(core);
  }
  return cores;
}

void apply_scheduling(const ProcessScheduling& scheduling) {
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + scheduling.nice_increment);
  const sched_param parameters{};
  if (scheduling.uses_batch_policy) sched_setscheduler(0, SCHED_BATCH, &parameters);
  if (!scheduling.core) return;
  cpu_set_t cores;
  CPU_ZERO(&cores);
  CPU_SET(*scheduling.core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace talvik
