#include "service/control/cause_explanation.h"

#include <fmt/format.h>

#include "service/control/diagnosis.h"
#include "service/control/status_summary.h"

namespace talvik {
namespace {

// Dead time is reported up to a second after it has passed.
constexpr Duration kMaxReportAge = 500ms;

template <class Report>
const Report* find_report(const std::vector<Report>& reports, BusyCause cause) {
  return cause.index < reports.size() ? &reports[cause.index] : nullptr;
}

std::string format_mask_command(BusyCause cause) {
  return fmt::format("`talvik ctl mask {}`", cause.index);
}

Explanation explain_failed_readout(const ClusterStatus& status, BusyCause cause) {
  const ReadoutReport* readout = find_report(status.readouts, cause);
  if (readout == nullptr) {
    return {"most readouts are restarting or do not respond",
            "Unless you have restarted them, check their power and their network."};
  }
  const std::string name = format_busy_cause(cause);
  if (readout->holds_trigger && readout->is_desynchronized) {
    return {name + " stays desynchronized, so the trigger is held",
            fmt::format("Repair its front end and run `talvik ctl resync`, or run {}.",
                        format_mask_command(cause))};
  }
  if (readout->holds_trigger && is_reporting(*readout) && readout->status.is_source_silent) {
    return {name + " gets no valid fragments from its source, so the trigger is held",
            fmt::format("Repair its front end, or run {}.", format_mask_command(cause))};
  }
  if (status.bottleneck != cause && status.busy_cause != cause && readout->connected &&
      readout->age < kMaxReportAge)
    return {name + " did not respond", "It responds again. Read its log."};
  return {name + " does not respond",
          fmt::format("Restart it or restore its network, or run {}.", format_mask_command(cause))};
}

Explanation explain_readout_lag(const ClusterStatus& status, BusyCause cause) {
  const ReadoutReport* readout = find_report(status.readouts, cause);
  if (readout == nullptr)
    return {"the fragments of several readouts are late", "Check the front ends and their links."};
  const std::string name = format_busy_cause(cause);
  if (get_lag(*readout) <= kLagLimit)
    return {name + " was later than the other readouts", "Check its source, link and CPU."};
  return {fmt::format("{} lags by {:.0f} ms", name, to_seconds(get_lag(*readout)) * 1000),
          fmt::format("Check its source, link and CPU. If it does not recover, run {}.",
                      format_mask_command(cause))};
}

Explanation explain_missing_fragments(const ClusterStatus& status, BusyCause cause) {
  const std::string name = format_busy_cause(cause);
  if (const ReadoutReport* readout = find_report(status.readouts, cause);
      readout != nullptr && readout->down) {
    return {name + " is down, so the events that have fired are stored incomplete",
            fmt::format("Restart it, or run {} to resume selection without it.",
                        format_mask_command(cause))};
  }
  return {name + " lacks valid fragments, so events are stored without selection",
          fmt::format("Repair its source, or run {}.", format_mask_command(cause))};
}

Explanation explain_storage(const ClusterStatus& status, BusyCause cause) {
  const StorageReport* storage = find_report(status.storage_nodes, cause);
  const std::string_view state = storage != nullptr ? get_node_state(*storage) : "ok";
  const auto describe = [&](std::string_view condition) {
    return fmt::format("{} {}{}", format_busy_cause(cause), condition,
                       find_nodes(status.storage_nodes, "ok").size() < 2
                           ? ", and fewer than two storage nodes can write"
                           : "");
  };
  if (state == "unwritable") {
    return {describe("has a full or failing disk"),
            "Free space with `talvik transfer --prune`, or replace the disk."};
  }
  if (state != "ok") return {describe("does not respond"), "Restart it or restore its network."};
  const std::vector<uint16_t> blocked =
      find_nodes_if(status.filters, [](const FilterReport& filter) {
        return is_available(filter) && filter.status.blocked_on &&
               filter.status.blocked_on->role == Role::kStorage;
      });
  if (storage == nullptr && find_nodes(status.storage_nodes, "ok").size() < 2)
    return {"fewer than two storage nodes can write", "Check their power and their network."};
  if (2 * blocked.size() > find_nodes_if(status.filters, is_available).size()) {
    return {describe("does not answer the filters in time"),
            "Check the network between the filters and storage, and the disks."};
  }
  return {describe("cannot write the kept events fast enough, or lacks the space for them"),
          "Check the disks, their free space and the links. Lower the accept rate, or add storage "
          "nodes."};
}

std::string count_working_filters(const ClusterStatus& status) {
  return fmt::format("{} of {} filters take events", find_nodes(status.filters, "ok").size(),
                     status.filters.size());
}

}  // namespace

Explanation explain_cause(const ClusterStatus& status, BusyCause cause) {
  const std::string name = format_busy_cause(cause);
  const std::string owner = cause.get_node() ? name : "several readouts";
  const TriggerStatus& trigger = status.trigger.status;
  switch (cause.reason) {
    case BusyCause::kTrigger:
      return {name + " was down or did not respond",
              "Check its process, its host and its network."};
    case BusyCause::kTriggerDisk:
      if (trigger.disk_error.empty())
        return {name + " cannot sync its record fast enough", "Check its disk."};
      return {name + " cannot write its record: " + trigger.disk_error,
              "Free space on its disk, or replace the disk."};
    case BusyCause::kHardware:
      return {trigger.device_error.empty()
                  ? "the trigger hardware is busy by itself, although the readouts have room"
                  : "the trigger's plug-in or hardware has a fault: " + trigger.device_error,
              "Check the trigger hardware, its busy inputs and the link to it."};
    case BusyCause::kResync:
      return {"a resync holds the triggers", "It ends by itself once every readout has answered."};
    case BusyCause::kManager:
      if (!cause.get_node()) return {"a new manager is taking over", "This ends by itself."};
      return {name + " did not respond", "Check that manager, its host and its network."};
    case BusyCause::kEtcd:
      return {name + " delays the commit of outcomes",
              "Check the etcd members, their disks and the network."};
    case BusyCause::kTriggerCpu:
    case BusyCause::kManagerCpu:
    case BusyCause::kReadoutCpu:
      return {fmt::format("the processor of {} is saturated", owner),
              "Stop other work on the host, or lower the trigger rate."};
    case BusyCause::kTriggerLink:
    case BusyCause::kManagerLink:
    case BusyCause::kReadoutLink:
      return {fmt::format("the link of {} is saturated", owner),
              "Check the link's rate and its other traffic, or lower the trigger rate."};
    case BusyCause::kReadout:
      return explain_failed_readout(status, cause);
    case BusyCause::kReadoutLag:
      return explain_readout_lag(status, cause);
    case BusyCause::kReadoutBuffer:
      return {fmt::format("the buffer of {} is full, although no event is delayed", owner),
              "Enlarge readout.buffer_size, or lower the trigger rate or the fragment size."};
    case BusyCause::kMissingFragments:
      return explain_missing_fragments(status, cause);
    case BusyCause::kBuild:
      return {"fragments reach the filters too slowly, and no node reports saturation",
              "Check the network between the readouts and the filters, or lower the trigger rate."};
    case BusyCause::kFilter:
      return {fmt::format("{}; {}",
                          cause.get_node() ? name + " does not respond"
                                           : "filters are unreachable or drained",
                          count_working_filters(status)),
              "Restart or undrain filters, or restore their network."};
    case BusyCause::kFilterCpu:
    case BusyCause::kFilterLink:
      return {fmt::format("the {} of the filters are saturated; {}",
                          cause.reason == BusyCause::kFilterCpu ? "building threads" : "links",
                          count_working_filters(status)),
              "Lower the trigger rate or add filters."};
    case BusyCause::kFilterMemory:
      return {"the event memory of the filters is full", "Enlarge filter.memory or add filters."};
    case BusyCause::kSlots:
      return {"all selection slots are in use; " + count_working_filters(status),
              "Lower the trigger rate, add filters, or use a faster selection."};
    case BusyCause::kSelection: {
      const FilterReport* filter = find_report(status.filters, cause);
      return {name + (filter != nullptr && !filter->status.is_selection_stalled
                          ? " holds an event whose selection has not ended"
                          : " has a selection that does not return, in every slot"),
              "Read its log, and check what the selection waits for. Each event is tried again "
              "after selection.timeout."};
    }
    case BusyCause::kStorage:
      return explain_storage(status, cause);
    case BusyCause::kUnmeasured:
      return {"no continuous clock measured this time",
              "Its luminosity block is not good. Read the log for restarts and losses of power."};
    case BusyCause::kUnknown:
      break;
  }
  return {"the cause is unknown",
          "No measurement shows one. Read the alarms, and the stage times in `talvik status`."};
}

}  // namespace talvik
