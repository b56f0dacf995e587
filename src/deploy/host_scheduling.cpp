#include "deploy/host_scheduling.h"

#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <cmath>

#include "base/system.h"

namespace talvik {
namespace {

constexpr int kDefaultNice = 5;
constexpr int kMaxNice = 19;
constexpr double kWeightRatioPerNiceStep = 1.25;
/// A pinned filter shares its core with a dozen readouts, and has as much work as all of them.
constexpr int kPinnedFilterNice = 1;
constexpr int kMinPinnedReadoutCount = 128;
// Cores are reserved from this many filters per core on, and only if a quarter of them suffices.
constexpr double kMinLoadRatioForReservation = 16;
constexpr int kMaxReservedShareDivisor = 4;
constexpr int kManagerCoreCount = 2;

}  // namespace

HostScheduling::HostScheduling(const Config& config, const std::vector<NodeId>& nodes,
                               std::vector<int> cores)
    : cores_(std::move(cores)),
      readouts_(config.readout.scheduling),
      filters_(config.filter.scheduling) {
  const auto readout_count = std::ranges::count(nodes, Role::kReadout, &NodeId::role);
  const auto filter_count = std::ranges::count(nodes, Role::kFilter, &NodeId::role);
  has_both_roles_ = readout_count > 0 && filter_count > 0;
  pins_by_default_ = has_both_roles_ && readout_count >= kMinPinnedReadoutCount &&
                     filter_count <= std::ssize(cores_) && config.selection.slots == 1;
  // Both roles move the same bytes. Processes compete only as far as they outnumber the cores.
  const double load_ratio = static_cast<double>(filter_count) /
                            static_cast<double>(std::max(readout_count, std::ssize(cores_)));
  const int step_count =
      has_both_roles_ && load_ratio > 1
          ? static_cast<int>(std::log(load_ratio) / std::log(kWeightRatioPerNiceStep))
          : 0;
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
  return {.nice_increment = keys.nice.value_or(is_filter ? filter_nice : readout_nice_),
          .uses_batch_policy = has_both_roles_,
          .core = is_pinned ? std::optional(cores_[node.index % cores_.size()]) : std::nullopt,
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
