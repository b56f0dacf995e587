#include "service/control/alarms/alarm_list.h"

namespace talvik {
namespace {

constexpr uint64_t kMinFreeBytes = 100'000'000;

}  // namespace

void check_trigger(AlarmList& alarms) {
  if (const RunNumber run = alarms.status.playback_run; run != 0) {
    alarms.findings.push_back(
        {Severity::kWarning, "playback", std::nullopt,
         fmt::format("The cluster plays run {} back, and does not read the detector", run),
         "To take data, remove [playback] from the cluster file, and restart the nodes."});
  }
  const auto add_alarm = [&](Severity severity, std::string_view code, std::string_view condition,
                             const char* advice) {
    alarms.add_group(severity, code, Role::kTrigger, {0}, condition, advice);
  };
  if (!is_reporting(alarms.status.trigger)) {
    return add_alarm(alarms.get_outage_severity(), "trigger_unreachable",
                     "does not report, so trigger counts are out of date",
                     "Restart the trigger or restore its network.");
  }
  const TriggerStatus& trigger = alarms.status.trigger.status;
  if (!trigger.device_error.empty()) {
    add_alarm(alarms.get_outage_severity(), "trigger_device_error",
              "reports a fault of its plug-in or hardware: " + trigger.device_error,
              "Check the trigger hardware and the link to it.");
  }
  if (!trigger.reading_error.empty()) {
    add_alarm(Severity::kWarning, "trigger_reading_discarded",
              "discarded a wrong value of its plug-in or hardware: " + trigger.reading_error,
              "If this repeats, check the trigger hardware and the link to it.");
  }
  if (!trigger.disk_error.empty()) {
    add_alarm(Severity::kCritical, "trigger_disk_unwritable",
              "cannot write its record: " + trigger.disk_error,
              "Free space on its disk, or replace the disk.");
  } else if (const std::optional<uint64_t> free_bytes = trigger.free_disk_bytes;
             free_bytes && (*free_bytes < kMinFreeBytes ||
                            is_full_soon(*free_bytes, alarms.activity.get_fill_rate(kTriggerId)))) {
    add_alarm(Severity::kWarning, "trigger_disk_filling",
              fmt::format("filling up: {:.2f} GB free", static_cast<double>(*free_bytes) / 1e9),
              "Free space on its disk. Triggers stop when it is full.");
  }
}

}  // namespace talvik
