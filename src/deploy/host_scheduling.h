// How the launcher shares one host's cores among many nodes. Nodes never change their own priority.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "config/config.h"

namespace talvik {

struct ProcessScheduling {
  int nice_increment = 0;
  bool uses_batch_policy = false;  ///< SCHED_BATCH
  std::optional<int> core;
  bool operator==(const ProcessScheduling&) const = default;
};

/// Chooses the scheduling of the nodes of one host.
/// - Readouts and filters can fill every core, so they yield to the roles on the commit path.
/// - Where both run, batch scheduling keeps a request from making its receiver preempt its sender.
/// - Where filters outnumber both the cores and the readouts, a readout has the work of many
///   filters, and gets a weight to match.
/// - Hundreds of filters that wake each other gather on a few cores while others are idle. They are
///   pinned in equal groups (journal/full-cores.md).
/// - A host that they fill pins them: each filter needs and can have one core, and most cores have
///   a filter. That halves the
///   latency tail, but a pinned node cannot leave a core that other work takes. A core with
///   a large source gets fewer readouts, because each block waits for the busiest core.
class HostScheduling {
 public:
  /// `nodes` are those of this host, and `cores` the numbers of the cores that they may use.
  HostScheduling(const Config& config, const std::vector<NodeId>& nodes,
                 const std::vector<int>& cores);

  ProcessScheduling get_scheduling(NodeId node) const;

 private:
  SchedulingConfig readouts_;
  SchedulingConfig filters_;
  std::map<SourceId, int> readout_cores_;  // For pinned readouts.
  // For pinned filters. Consecutive ones are in the same slot pool, so they share a core.
  std::vector<int> filter_cores_;
  int readout_nice_;
  int filter_nice_;
  bool has_both_roles_;
  bool pins_by_default_;
  bool groups_filters_;
};

/// Returns the numbers of the cores on which this process may run.
std::vector<int> list_allowed_cores();

/// Applies `scheduling` to this process and its later children, as far as the kernel permits.
/// Async-signal-safe.
void apply_scheduling(const ProcessScheduling& scheduling);

}  // namespace talvik
