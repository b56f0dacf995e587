#include "plugin/plugin_source.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "config/trigger_types.h"
#include "plugin/playback_source.h"
#include "plugin/plugin_setup.h"
#include "plugin/plugin_table.h"

namespace talvik {
namespace {

constexpr uint32_t kMaxBufferCount = 8;

using ErrorBuffer = std::array<char, 512>;
using SourceTable = std::variant<talvik_source_plugin, talvik_source_plugin_v2>;

int64_t to_nanoseconds(Time time) { return time.time_since_epoch().count(); }

SourceTable open_table(const std::filesystem::path& path) {
  if (const void* table = find_plugin_table<talvik_source_plugin_v2>(
          path, "talvik_get_source_plugin_v2", TALVIK_ABI_VERSION_2)) {
    const auto plugin = copy_sized_table<talvik_source_plugin_v2>(table, path);
    check_plugin_table(plugin.read_fragments != nullptr, path, "read_fragments must not be NULL");
    return plugin;
  }
  const void* table =
      find_plugin_table<talvik_source_plugin>(path, "talvik_get_source_plugin", TALVIK_ABI_VERSION);
  check_plugin_table(table != nullptr, path,
                     "it does not export talvik_get_source_plugin_v2 or talvik_get_source_plugin");
  const auto& plugin = *static_cast<const talvik_source_plugin*>(table);
  check_common_fields(plugin, path);
  check_plugin_table(plugin.add_triggers && plugin.read_fragment, path,
                     "add_triggers and read_fragment must not be NULL");
  return plugin;
}

class Abi1Source final : public FragmentSource {
 public:
  Abi1Source(const talvik_source_plugin& plugin, const talvik_plugin_context& context)
      : plugin_(plugin),
        instance_(call_plugin_create(plugin.name, std::bind_front(plugin.create, &context),
                                     plugin.destroy)) {}

  SourceProperties get_properties() const override {
    return {.name = plugin_.name, .version = plugin_.version};
  }
  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override {
    plugin_.add_triggers(instance_.get(), triggers.data(), triggers.size(), to_nanoseconds(now));
  }
  bool read_fragment(FragmentHeader* fragment, Time now) override {
    return plugin_.read_fragment(instance_.get(), fragment, to_nanoseconds(now)) == 1;
  }

 private:
  talvik_source_plugin plugin_;
  PluginInstance instance_;
};

class Abi2Source final : public FragmentSource {
 public:
  Abi2Source(const talvik_source_plugin_v2& plugin, const talvik_source_context& context)
      : plugin_(plugin),
        instance_(call_plugin_create(plugin.name, std::bind_front(plugin.create, &context),
                                     plugin.destroy)) {
    if (plugin_.get_properties) plugin_.get_properties(instance_.get(), &properties_);
    if (properties_.buffer_count < 1 || properties_.buffer_count > kMaxBufferCount) {
      throw InputError(fmt::format("plug-in {}: buffer_count={} is not in 1..{}", plugin_.name,
                                   properties_.buffer_count, kMaxBufferCount));
    }
    if (properties_.descriptor >= 0 && fcntl(properties_.descriptor, F_GETFD) < 0) {
      throw InputError(fmt::format("plug-in {}: descriptor={} is not open", plugin_.name,
                                   properties_.descriptor));
    }
  }

  SourceProperties get_properties() const override {
    const uint64_t max_unread = properties_.max_unread_fragments;
    return {.needs_triggers = plugin_.add_triggers != nullptr,
            .has_flow_control = properties_.has_flow_control != 0,
            .registers_memory = plugin_.register_memory != nullptr,
            .max_unread_fragments = max_unread > 0 ? max_unread : UINT64_MAX,
            .descriptor = properties_.descriptor,
            .buffer_count = properties_.buffer_count,
            .name = plugin_.name,
            .version = plugin_.version};
  }

  void register_memory(MutableByteView memory) override {
    ErrorBuffer error{};
    if (plugin_.register_memory &&
        plugin_.register_memory(instance_.get(), memory.data(), memory.size(), error.data(),
                                error.size() - 1) != TALVIK_OK) {
      throw InputError(
          fmt::format("plug-in {} failed in register_memory: {}", plugin_.name, error.data()));
    }
  }

  TransitionResult apply_transition(const talvik_transition& transition, Time now) override {
    if (!plugin_.apply_transition) return {};
    ErrorBuffer error{};
    const int result = plugin_.apply_transition(instance_.get(), &transition, to_nanoseconds(now),
                                                error.data(), error.size() - 1);
    if (result == TALVIK_OK) return {};
    if (result == TALVIK_PENDING) return {TransitionResult::kPending};
    return {TransitionResult::kFailed, error[0] != '\0' ? error.data() : "no message"};
  }

  SourceHealth get_health() override {
    talvik_health health{.struct_size = sizeof health};
    if (plugin_.get_health) plugin_.get_health(instance_.get(), &health);
    if (health.level == TALVIK_HEALTH_OK) return {};
    return {health.level == TALVIK_HEALTH_WARNING ? SourceHealth::kWarning : SourceHealth::kError,
            {health.message, strnlen(health.message, sizeof health.message)}};
  }

  void add_triggers(std::span<const talvik_trigger> triggers, Time now) override {
    plugin_.add_triggers(instance_.get(), triggers.data(), triggers.size(), to_nanoseconds(now));
  }
  size_t read_fragments(const talvik_fragment_batch& batch, Time now) override {
    return plugin_.read_fragments(instance_.get(), &batch, to_nanoseconds(now));
  }

 private:
  talvik_source_plugin_v2 plugin_;
  PluginInstance instance_;
  talvik_source_properties properties_{
      .struct_size = sizeof(talvik_source_properties), .descriptor = -1, .buffer_count = 1};
};

class UnavailableSource final : public FragmentSource {
 public:
  UnavailableSource(SourceProperties properties, std::string error)
      : properties_(std::move(properties)), error_(std::move(error)) {}

  SourceProperties get_properties() const override { return properties_; }
  TransitionResult apply_transition(const talvik_transition& /*transition*/,
                                    Time /*now*/) override {
    return {TransitionResult::kFailed, error_};
  }
  SourceHealth get_health() override { return {SourceHealth::kError, error_}; }

 private:
  SourceProperties properties_;
  std::string error_;
};

std::pair<const char*, const char*> get_name_and_version(const Config& config, SourceId source) {
  return std::visit([](const auto& plugin) { return std::pair(plugin.name, plugin.version); },
                    open_table(get_source_library_path(config, source)));
}

}  // namespace

std::unique_ptr<FragmentSource> create_plugin_source(const Config& config, SourceId source) {
  if (config.playback) return create_playback_source(config, source);
  const SourceTable table = open_table(get_source_library_path(config, source));
  const std::string parameters = make_source_parameters(config, source);
  const uint32_t max_payload_size = get_payload_limit(config, source);
  if (const auto* plugin = std::get_if<talvik_source_plugin>(&table)) {
    return std::make_unique<Abi1Source>(
        *plugin, talvik_plugin_context{parameters.c_str(), config.cluster.readouts, source,
                                       max_payload_size, set_fragment_checksum});
  }
  const std::string group_name = get_source_plugin(config.fragments, source).group_name;
  std::vector<talvik_type_size> type_sizes;
  if (!config.trigger.types.empty()) {
    for (const auto& [id, sizes] : list_type_sizes(config, source)) {
      type_sizes.push_back({id, get_max_payload_size(config, source, sizes)});
    }
  }
  return std::make_unique<Abi2Source>(
      std::get<talvik_source_plugin_v2>(table),
      talvik_source_context{sizeof(talvik_source_context), source, config.cluster.readouts,
                            max_payload_size, parameters.c_str(), group_name.c_str(),
                            set_fragment_checksum, type_sizes.data(), type_sizes.size()});
}

std::unique_ptr<FragmentSource> create_unavailable_source(const Config& config, SourceId source,
                                                          std::string error) {
  const auto [name, version] = get_name_and_version(config, source);
  return std::make_unique<UnavailableSource>(SourceProperties{.name = name, .version = version},
                                             std::move(error));
}

std::string describe_source_plugin(const Config& config, SourceId source) {
  const auto [name, version] = get_name_and_version(config, source);
  const nlohmann::json description{{"source", {{"name", name}, {"version", version}}}};
  return description.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace talvik
