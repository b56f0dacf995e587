// Each file of this directory checks one part of the cluster. docs/guides/shift.md lists
// every code.
#pragma once

#include <fmt/core.h>

#include "config/syntax/node_list.h"
#include "service/control/diagnosis.h"
#include "service/control/status_summary.h"

namespace talvik {

/// What a check reads, and the alarms found so far. find_alarms merges those of one code.
struct AlarmList {
  const ClusterStatus& status;
  const RecentActivity& activity;
  std::vector<Finding> findings;

  /// Adds one alarm for all of `indices`, if any, so that the list stays short in a large cluster.
  void add_group(Severity severity, std::string_view code, Role role, const IndexList& indices,
                 std::string_view condition, const std::string& advice);
  /// False until the manager has listened long enough to call a node silent.
  bool has_listened() const { return status.listening_time >= kReportTimeout / 2; }
  /// For a failure that stops data taking: critical during a run, and otherwise a warning.
  Severity get_outage_severity() const;
  /// For `count` faulty events among the recently decided ones. kOk means too few for an alarm.
  Severity get_fault_severity(uint64_t count) const;
};

void add_subjects(Finding& alarm, Role role, const IndexList& indices);

void check_losses(AlarmList& alarms);
void check_control_nodes(AlarmList& alarms);
void check_trigger(AlarmList& alarms);
void check_readouts(AlarmList& alarms);
void check_filters(AlarmList& alarms);
void check_storage_nodes(AlarmList& alarms);
void check_transfer(AlarmList& alarms);

}  // namespace talvik
