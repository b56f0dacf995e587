// The boundary between the trigger node and what fires the triggers.
#pragma once

#include <optional>
#include <string>

#include "base/types.h"
#include "talvik/trigger.h"

namespace talvik {

/// Each method has the contract of its function in talvik_trigger_plugin_v2.
class TriggerDevice {
 public:
  virtual ~TriggerDevice() = default;
  virtual int apply_transition(const talvik_trigger_transition& transition, Time now,
                               std::string& error) = 0;
  virtual void set_credit_limit(EventNumber limit, Time now) = 0;
  virtual void set_type_credit(uint16_t /*type*/, EventNumber /*first_event*/, uint32_t /*count*/,
                               Time /*now*/) {}
  virtual int read_counters(talvik_trigger_counters& counters, Time now) = 0;
  virtual size_t read_records(std::span<talvik_trigger_record> records) = 0;
  /// Unset if the device does not count it.
  virtual std::optional<Duration> get_paused_time() { return std::nullopt; }
  /// Returns the description of a fault, or an empty string.
  virtual std::string check_health(Time /*now*/) { return {}; }

  /// True if it implements `schedule_triggers`.
  virtual bool is_software() const { return false; }
  virtual void schedule_triggers(Duration /*due_time*/, Duration /*horizon*/) {}
};

}  // namespace talvik
