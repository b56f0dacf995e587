// Builds the C table of trigger.h from a C++17 class.
#ifndef TALVIK_TRIGGER_HPP
#define TALVIK_TRIGGER_HPP

#include "talvik/plugin.hpp"
#include "talvik/trigger.h"

namespace talvik {

/// `Device` has these members, of which the first two report failure by throwing:
///   explicit Device(const talvik_trigger_context& context);
///   int apply_transition(const talvik_trigger_transition& transition, int64_t now_ns);
///   void set_credit_limit(uint64_t limit, int64_t now_ns);
///   int read_counters(talvik_trigger_counters& counters, int64_t now_ns);
///   size_t read_records(talvik_trigger_record* records, size_t capacity);
/// The optional functions of the table are NULL.
template <class Device>
constexpr talvik_trigger_plugin_v2 make_trigger_plugin(const char* name, const char* version) {
  talvik_trigger_plugin_v2 plugin{};
  plugin.abi_version = TALVIK_ABI_VERSION_2;
  plugin.struct_size = sizeof plugin;
  plugin.name = name;
  plugin.version = version;
  plugin.create = [](const talvik_trigger_context* context, char* error, size_t capacity) -> void* {
    try {
      return new Device(*context);
    } catch (const std::exception& exception) {
      std::snprintf(error, capacity, "%s", exception.what());
      return nullptr;
    }
  };
  plugin.destroy = destroy_plugin_instance<Device>;
  plugin.apply_transition = [](void* instance, const talvik_trigger_transition* transition,
                               int64_t now_ns, char* error, size_t capacity) -> int {
    try {
      return static_cast<Device*>(instance)->apply_transition(*transition, now_ns);
    } catch (const std::exception& exception) {
      std::snprintf(error, capacity, "%s", exception.what());
      return TALVIK_FAILED;
    }
  };
  plugin.set_credit_limit = [](void* instance, uint64_t limit, int64_t now_ns) {
    static_cast<Device*>(instance)->set_credit_limit(limit, now_ns);
  };
  plugin.read_counters = [](void* instance, talvik_trigger_counters* counters, int64_t now_ns) {
    return static_cast<Device*>(instance)->read_counters(*counters, now_ns);
  };
  plugin.read_records = [](void* instance, talvik_trigger_record* records, size_t capacity) {
    return static_cast<Device*>(instance)->read_records(records, capacity);
  };
  return plugin;
}

}  // namespace talvik

#endif
