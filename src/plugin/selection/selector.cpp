#include "plugin/selection/selector.h"

#include <fmt/format.h>

#include <set>

namespace talvik {
namespace {

static_assert(kMaxPathCount == TALVIK_MAX_PATH_COUNT);
static_assert(kMaxConditionsVersionSize + 1 == sizeof(talvik_conditions::version));

constexpr size_t kMaxTextSize = 64 << 10;

std::string copy_text(const char* text, std::string_view field,
                      const std::filesystem::path& plugin) {
  check_plugin_table(
      text != nullptr && strnlen(text, kMaxTextSize) < kMaxTextSize, plugin,
      fmt::format("{} must not be NULL, and must have fewer than {} bytes", field, kMaxTextSize));
  return text;
}

/// Call it in a catch block.
std::string describe_exception(std::string_view function_name) {
  try {
    throw;
  } catch (const std::exception& error) {
    return fmt::format("{} threw: {}", function_name, error.what());
  } catch (...) {
    return fmt::format("{} threw an exception of unknown type", function_name);
  }
}

std::vector<std::string> copy_path_names(const char* const* names, uint32_t count, size_t max_count,
                                         const std::filesystem::path& plugin) {
  check_plugin_table(count >= 1 && count <= max_count, plugin,
                     fmt::format("path_count={} is not in 1..{}", count, max_count));
  check_plugin_table(names != nullptr, plugin, "path_names must not be NULL");
  std::set<std::string_view> distinct_names;
  for (const char* name : std::span(names, count)) {
    check_plugin_table(name != nullptr && std::strlen(name) <= kMaxPathNameSize &&
                           distinct_names.insert(name).second,
                       plugin,
                       "path_names must be distinct, not NULL, and of at most 255 bytes each");
  }
  return {names, names + count};
}

PluginInstance create_instance(const talvik_selection_plugin& table,
                               const SelectionContext& settings, HistogramRegistry& /*registry*/) {
  const talvik_plugin_context context{.parameters = settings.parameters.c_str(),
                                      .source_count = settings.source_count,
                                      .node_index = settings.filter_index,
                                      .set_checksum = set_fragment_checksum};
  return call_plugin_create(table.name, std::bind_front(table.create, &context), table.destroy);
}

PluginInstance create_instance(const talvik_selection_plugin_v2& table,
                               const SelectionContext& settings, HistogramRegistry& registry) {
  talvik_selection_context context{
      sizeof context,        settings.source_count,         settings.parameters.c_str(),
      settings.filter_index, settings.is_offline ? 1U : 0U, sizeof(talvik_event)};
  registry.connect_context(context);
  return call_plugin_create(table.name, std::bind_front(table.create, &context), table.destroy);
}

}  // namespace

SelectionPlugin::SelectionPlugin(const std::filesystem::path& library_path) {
  if (const void* found = find_plugin_table<talvik_selection_plugin_v2>(
          library_path, "talvik_get_selection_plugin_v2", TALVIK_ABI_VERSION_2)) {
    const auto plugin = copy_sized_table<talvik_selection_plugin_v2>(found, library_path);
    check_plugin_table(plugin.select != nullptr || plugin.submit != nullptr, library_path,
                       "select must not be NULL without submit");
    table = plugin;
    description = {copy_text(plugin.name, "name", library_path),
                   copy_text(plugin.version, "version", library_path)};
    if (plugin.describe != nullptr) return;
    description.path_names =
        copy_path_names(plugin.path_names, plugin.path_count, kMaxPathCount, library_path);
    return;
  }
  const void* found = find_plugin_table<talvik_selection_plugin>(
      library_path, "talvik_get_selection_plugin", TALVIK_ABI_VERSION);
  check_plugin_table(
      found != nullptr, library_path,
      "it does not export talvik_get_selection_plugin_v2 or talvik_get_selection_plugin");
  const auto& plugin = *static_cast<const talvik_selection_plugin*>(found);
  check_common_fields(plugin, library_path);
  check_plugin_table(plugin.select != nullptr, library_path, "select must not be NULL");
  table = plugin;
  description = {
      copy_text(plugin.name, "name", library_path),
      copy_text(plugin.version, "version", library_path),
      copy_path_names(plugin.path_names, plugin.path_count, kMaskPathCount, library_path)};
}

bool SelectionPlugin::is_asynchronous() const {
  const auto* plugin = std::get_if<talvik_selection_plugin_v2>(&table);
  return plugin != nullptr && plugin->submit != nullptr;
}

PathList list_fired_paths(const PathBits& bits, size_t path_count) {
  PathList paths;
  for (size_t word = 0; word < count_path_words(path_count); ++word)
    append_mask_paths(paths, bits[word], 64 * word);
  return paths;
}

Selector::Selector(SelectionPlugin plugin, const SelectionContext& context)
    : plugin_(std::move(plugin)),
      playback_(context.playback),
      instance_(
          std::visit([&](const auto& table) { return create_instance(table, context, registry_); },
                     plugin_.table)) {
  describe_instance();
  const std::vector<std::string>& path_names = plugin_.description.path_names;
  const std::string defect = registry_.end_booking(path_names);
  check_plugin_table(defect.empty(), plugin_.description.name, defect);
  output_.emplace(path_names.size(), registry_);
}

void Selector::describe_instance() {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  if (table == nullptr || table->describe == nullptr) return;
  talvik_selection_description description{sizeof description, table->path_count, table->path_names,
                                           table->version};
  table->describe(instance_.get(), &description);
  plugin_.description = {
      plugin_.description.name, copy_text(description.version, "version", table->name),
      copy_path_names(description.path_names, description.path_count, kMaxPathCount, table->name)};
}

bool Selector::declares_fork_safety() const {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  return table != nullptr && table->reinitialize_after_fork != nullptr &&
         table->register_memory == nullptr;
}

void Selector::reinitialize_after_fork() {
  if (!declares_fork_safety()) return;
  const int status =
      std::get<talvik_selection_plugin_v2>(plugin_.table)
          .reinitialize_after_fork(instance_.get(), plugin_error_.data(), plugin_error_.size() - 1);
  check_plugin_table(
      status == TALVIK_OK, plugin_.description.name,
      fmt::format("reinitialize_after_fork returned {} {}", status, get_plugin_error()));
}

void Selector::register_memory(ByteView memory) {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  if (table == nullptr || table->register_memory == nullptr) return;
  const int status = table->register_memory(instance_.get(), memory.data(), memory.size(),
                                            plugin_error_.data(), plugin_error_.size() - 1);
  check_plugin_table(status == TALVIK_OK, plugin_.description.name,
                     fmt::format("register_memory returned {} {}", status, get_plugin_error()));
}

std::string_view Selector::get_plugin_error() const {
  return {plugin_error_.data(), strnlen(plugin_error_.data(), plugin_error_.size())};
}

std::pair<RunNumber, uint32_t> Selector::get_plugin_block(RunNumber run,
                                                          uint32_t luminosity_block) const {
  if (!playback_) return {run, luminosity_block};
  return {playback_->run, playback_->get_original_block(luminosity_block)};
}

bool Selector::needs_conditions(const talvik_event& event) const {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  return table != nullptr && table->load_conditions != nullptr &&
         loaded_block_ != get_plugin_block(event.run, event.luminosity_block);
}

bool Selector::load_conditions(const talvik_event& event) {
  // A failed call may leave the instance with a part of the new conditions.
  loaded_block_.reset();
  conditions_version_.clear();
  last_error_.clear();
  plugin_error_[0] = '\0';
  const auto [run, luminosity_block] = get_plugin_block(event.run, event.luminosity_block);
  talvik_conditions conditions{sizeof conditions, run, luminosity_block};
  try {
    const int status = std::get<talvik_selection_plugin_v2>(plugin_.table)
                           .load_conditions(instance_.get(), &conditions, plugin_error_.data(),
                                            plugin_error_.size() - 1);
    const std::string_view version(conditions.version,
                                   strnlen(conditions.version, sizeof conditions.version));
    if (status != TALVIK_OK) {
      last_error_ = fmt::format("load_conditions returned {} for luminosity_block={}: {}", status,
                                luminosity_block, get_plugin_error());
    } else if (!is_valid_conditions_version(version)) {
      last_error_ = fmt::format(
          "load_conditions must report a version of at most {} printable ASCII characters",
          kMaxConditionsVersionSize);
    } else {
      loaded_block_ = {run, luminosity_block};
      // An empty string means that no conditions are loaded, and is never recorded.
      conditions_version_ = version.empty() ? "(unversioned)" : version;
    }
  } catch (...) {
    last_error_ = describe_exception("load_conditions");
  }
  return loaded_block_.has_value();
}

talvik_event Selector::get_plugin_event(talvik_event event) const {
  std::tie(event.run, event.luminosity_block) = get_plugin_block(event.run, event.luminosity_block);
  return event;
}

bool Selector::call_select(talvik_event event, PathBits& bits) {
  event = get_plugin_event(event);
  talvik_selection_output* output = output_->begin_event(bits);
  const auto select = Overloaded{[&](const talvik_selection_plugin& table) {
                                   return table.select(instance_.get(), &event, bits.data());
                                 },
                                 [&](const talvik_selection_plugin_v2& table) {
                                   return table.select(instance_.get(), &event, output);
                                 }};
  try {
    last_error_ = output_->end_event(std::visit(select, plugin_.table));
  } catch (...) {
    last_error_ = describe_exception("select");
  }
  return last_error_.empty();
}

void Selector::submit_events(std::span<const talvik_event* const> events,
                             std::span<talvik_selection_output* const> outputs) {
  std::get<talvik_selection_plugin_v2>(plugin_.table)
      .submit(instance_.get(), events.data(), outputs.data(), events.size());
}

bool Selector::has_end_callbacks() const {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  return table != nullptr && (table->end_block != nullptr || table->end_run != nullptr);
}

void Selector::end_block(RunNumber run, uint32_t luminosity_block) {
  std::tie(run, luminosity_block) = get_plugin_block(run, luminosity_block);
  const auto callback = std::get<talvik_selection_plugin_v2>(plugin_.table).end_block;
  call_end_callback(fmt::format("end_block of luminosity_block={}", luminosity_block), [&] {
    return callback == nullptr ? TALVIK_OK
                               : callback(instance_.get(), run, luminosity_block,
                                          plugin_error_.data(), plugin_error_.size() - 1);
  });
}

void Selector::end_run(RunNumber run) {
  run = get_plugin_block(run, 0).first;
  const auto callback = std::get<talvik_selection_plugin_v2>(plugin_.table).end_run;
  call_end_callback("end_run", [&] {
    return callback == nullptr
               ? TALVIK_OK
               : callback(instance_.get(), run, plugin_error_.data(), plugin_error_.size() - 1);
  });
}

void Selector::call_end_callback(std::string_view name, const std::function<int()>& function) {
  last_error_.clear();
  plugin_error_[0] = '\0';
  try {
    if (const int status = function(); status != TALVIK_OK)
      last_error_ = fmt::format("{} returned {} {}", name, status, get_plugin_error());
  } catch (...) {
    last_error_ = describe_exception(name);
  }
}

Verdict Selector::select_event(const talvik_event& event) {
  PathBits bits;
  if (needs_conditions(event) && !load_conditions(event)) return {.error = true};
  if (!call_select(event, bits)) return {.error = true, .conditions_version = conditions_version_};
  return {.fired_paths = list_fired_paths(bits, plugin_.description.path_names.size()),
          .products = output_->get_products(),
          .conditions_version = conditions_version_,
          .fills = {output_->get_fills().begin(), output_->get_fills().end()}};
}

}  // namespace talvik
