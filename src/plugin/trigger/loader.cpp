#include "plugin/trigger/loader.h"

#include <fmt/core.h>

#include "plugin/plugin_table.h"
#include "plugin/trigger/generator.h"

namespace talvik {
namespace {

constexpr const char* kEntryName = "talvik_get_trigger_plugin_v2";

class PluginTrigger final : public TriggerDevice {
 public:
  PluginTrigger(const talvik_trigger_plugin_v2& plugin, PluginInstance instance)
      : plugin_(plugin), instance_(std::move(instance)) {}

  int apply_transition(const talvik_trigger_transition& transition, Time now,
                       std::string& error) override {
    std::array<char, 512> buffer{};
    const int result = plugin_.apply_transition(instance_.get(), &transition, get_ns(now),
                                                buffer.data(), buffer.size() - 1);
    error = buffer.data();
    return result;
  }

  void set_credit_limit(EventNumber limit, Time now) override {
    plugin_.set_credit_limit(instance_.get(), limit, get_ns(now));
  }

  void set_type_credit(uint16_t type, EventNumber first_event, uint32_t count, Time now) override {
    plugin_.set_type_credit(instance_.get(), type, first_event, count, get_ns(now));
  }

  int read_counters(talvik_trigger_counters& counters, Time now) override {
    return plugin_.read_counters(instance_.get(), &counters, get_ns(now));
  }

  size_t read_records(std::span<talvik_trigger_record> records) override {
    return std::min(plugin_.read_records(instance_.get(), records.data(), records.size()),
                    records.size());
  }

  std::optional<Duration> get_paused_time() override {
    if (plugin_.get_paused_time == nullptr) return std::nullopt;
    return Duration(plugin_.get_paused_time(instance_.get()));
  }

  std::string check_health(Time now) override {
    talvik_health health{.struct_size = sizeof health};
    if (plugin_.get_health != nullptr) plugin_.get_health(instance_.get(), &health, get_ns(now));
    if (health.level == TALVIK_HEALTH_OK) return {};
    if (health.message[0] == '\0') return fmt::format("health level={}", health.level);
    return {health.message, strnlen(health.message, sizeof health.message)};
  }

  bool is_software() const override { return plugin_.schedule_triggers != nullptr; }

  void schedule_triggers(Duration due_time, Duration horizon) override {
    plugin_.schedule_triggers(instance_.get(), due_time.count(), horizon.count());
  }

 private:
  static int64_t get_ns(Time time) { return time.time_since_epoch().count(); }

  talvik_trigger_plugin_v2 plugin_;
  PluginInstance instance_;
};

const void* open_library(const std::filesystem::path& path) {
  const void* table =
      find_plugin_table<talvik_trigger_plugin_v2>(path, kEntryName, TALVIK_ABI_VERSION_2);
  check_plugin_table(table != nullptr, path, fmt::format("it does not export {}", kEntryName));
  return table;
}

talvik_trigger_plugin_v2 read_table(const void* plugin, const std::filesystem::path& path) {
  const auto table = copy_sized_table<talvik_trigger_plugin_v2>(plugin, path);
  check_plugin_table(
      table.apply_transition && table.set_credit_limit && table.read_counters && table.read_records,
      path, "only get_health, schedule_triggers, set_type_credit and get_paused_time may be NULL");
  return table;
}

}  // namespace

std::unique_ptr<TriggerDevice> create_trigger_device(const void* plugin,
                                                     const std::filesystem::path& path,
                                                     const std::string& parameters,
                                                     uint32_t source_count) {
  const talvik_trigger_plugin_v2 table = read_table(plugin, path);
  const talvik_trigger_context context{sizeof context, source_count, parameters.c_str()};
  const auto create_instance = [&](char* error, size_t capacity) {
    return table.create(&context, error, capacity);
  };
  return std::make_unique<PluginTrigger>(
      table, call_plugin_create(table.name, create_instance, table.destroy));
}

std::unique_ptr<TriggerDevice> create_generator(const Config& config) {
  return create_trigger_device(
      &get_generator_plugin(), "generator",
      make_generator_parameters(config.scenario.generator, config.scenario.seed),
      config.cluster.readouts);
}

std::unique_ptr<TriggerDevice> load_trigger_device(const Config& config) {
  const std::filesystem::path& path = config.trigger.plugin;
  if (path.empty()) return create_generator(config);
  check_trigger_library(config.trigger);
  return create_trigger_device(open_library(path), path, config.trigger.parameters,
                               config.cluster.readouts);
}

void check_trigger_library(const TriggerConfig& trigger) {
  const std::filesystem::path& path = trigger.plugin;
  if (path.empty()) return;
  const talvik_trigger_plugin_v2 table = read_table(open_library(path), path);
  for (const TriggerTypeConfig& type : trigger.types) {
    check_plugin_table(
        type.max_in_flight == 0 || table.set_type_credit != nullptr, path,
        fmt::format("it lacks set_type_credit, which max_in_flight of trigger type {} needs",
                    type.id));
  }
}

}  // namespace talvik
