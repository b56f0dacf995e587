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
// Cores are reserved from this many filters per core on, and only if a quarter of them suffices.
constexpr double kMinLoadRatioForReservation = 16;
constexpr int kMaxReservedShareDivisor = 4;
constexpr int kManagerCoreCount = 2;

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
                               std::vector<int> cores)
    : cores_(std::move(cores)),
      readouts_(config.readout.scheduling),
      filters_(config.filter.scheduling),
      readout_cores_(assign_readout_cores(config, nodes, cores_)) {
  const auto readout_count = std::ranges::count(nodes, Role::kReadout, &NodeId::role);
  const auto filter_count = std::ranges::count(nodes, Role::kFilter, &NodeId::role);
  has_both_roles_ = readout_count > 0 && filter_count > 0;
  pins_by_default_ = has_both_roles_ && readout_count >= kMinPinnedReadoutCount &&
                     filter_count <= std::ssize(cores_) && 2 * filter_count > std::ssize(cores_) &&
                     config.selection.slots == 1;
  // Both roles move the same bytes. Processes compete only as far as they outnumber the cores.
  const double load_ratio = static_cast<double>(filter_count) /
                            static_cast<double>(std::max(readout_count, std::ssize(cores_)));
  const int step_count = has_both_roles_ ? count_nice_steps(load_ratio) : 0;
  readout_nice_ = std::max(kDefaultNice - step_count, 0);
  filter_nice_ = std::min(readout_nice_ + step_count, kMaxNice);
  const auto reserved_count = readout_count + kManagerCoreCount;
  if (has_both_roles_ && load_ratio >= kMinLoadRatioForReservation &&
      reserved_count <= std::ssize(cores_) / kMaxReservedShareDivisor) {
    reserved_cores_.assign(cores_.begin(), cores_.begin() + reserved_count);
  }
}

ProcessScheduling HostScheduling::get_scheduling(NodeId node) const {
  const bool is_filter = node.role == Role::kFilter;
  if (!is_filter && node.role != Role::kReadout) return {};
  const SchedulingConfig& keys = is_filter ? filters_ : readouts_;
  const bool is_pinned = keys.pin_to_core.value_or(pins_by_default_);
  const int filter_nice = is_pinned ? kPinnedFilterNice : filter_nice_;
  const int core = is_filter ? cores_[node.index % cores_.size()] : readout_cores_.at(node.index);
  return {.nice_increment = keys.nice.value_or(is_filter ? filter_nice : readout_nice_),
          .uses_batch_policy = has_both_roles_,
          .core = is_pinned ? std::optional(core) : std::nullopt,
          .excluded_cores = is_filter && !keys.pin_to_core ? reserved_cores_ : std::vector<int>()};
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
  if (!scheduling.core && scheduling.excluded_cores.empty()) return;
  cpu_set_t cores;
  CPU_ZERO(&cores);
  if (scheduling.core) {
    CPU_SET(*scheduling.core, &cores);
  } else {
    sched_getaffinity(0, sizeof cores, &cores);
  }
  for (const int core : scheduling.excluded_cores) CPU_CLR(core, &cores);
  sched_setaffinity(0, sizeof cores, &cores);
}

}  // namespace talvik
