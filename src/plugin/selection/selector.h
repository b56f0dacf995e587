#pragma once

#include "format/playback_file.h"
#include "plugin/interface/selection_pool.h"
#include "plugin/plugin_table.h"
#include "plugin/selection/event_output.h"

namespace talvik {

/// The validated table of a selection library of either ABI. The library stays loaded.
struct SelectionPlugin {
  /// Throws InputError on any defect.
  explicit SelectionPlugin(const std::filesystem::path& library_path);

  /// True if it has `submit` instead of `select`.
  bool is_asynchronous() const;

  /// Has no paths if only an instance knows them.
  SelectionDescription description;
  std::variant<talvik_selection_plugin, talvik_selection_plugin_v2> table;
};

/// The fields of talvik_selection_context, and what else an instance needs.
struct SelectionContext {
  std::string parameters;
  uint32_t source_count = 0;
  uint32_t filter_index = 0;
  bool is_offline = true;
  /// If set, the plug-in gets the original run and luminosity block instead of each call's.
  std::optional<Playback> playback;
  TALVIK_FIELDS(parameters, source_count, filter_index, is_offline, playback)
};

constexpr size_t count_path_words(size_t path_count) { return (path_count + 63) / 64; }
PathList list_fired_paths(const PathBits& bits, size_t path_count);

/// One instance of a selection plug-in in this process. Each thread needs its own.
class Selector {
 public:
  /// Throws InputError if `create` fails, or the instance has invalid paths or histograms.
  Selector(SelectionPlugin plugin, const SelectionContext& context);

  const SelectionDescription& get_description() const { return plugin_.description; }
  const HistogramLayout& get_histogram_layout() const { return registry_.get_layout(); }
  bool declares_fork_safety() const;
  /// Call it in each forked copy. Throws InputError if the plug-in fails.
  void reinitialize_after_fork();
  /// Throws InputError if the plug-in fails.
  void register_memory(ByteView memory);
  /// True if load_conditions must succeed before `event` is selected.
  bool needs_conditions(const talvik_event& event) const;
  /// Loads those of the luminosity block of `event`. Returns false if the plug-in failed.
  [[nodiscard]] bool load_conditions(const talvik_event& event);
  /// Empty unless the last load succeeded and reported a version.
  const std::string& get_conditions_version() const { return conditions_version_; }
  /// Overwrites `bits`. Returns false if the plug-in failed.
  [[nodiscard]] bool call_select(talvik_event event, PathBits& bits);
  /// Returns `event` as the plug-in gets it; see SelectionContext::playback.
  talvik_event get_plugin_event(talvik_event event) const;
  /// These two are for an asynchronous plug-in, which call_select and select_event do not take.
  EventOutput create_output(AsynchronousOutput* owner) const {
    return {plugin_.description.path_names.size(), registry_, owner};
  }
  void submit_events(std::span<const talvik_event* const> events,
                     std::span<talvik_selection_output* const> outputs);
  /// Of the last call_select, if that succeeded.
  const EventOutput& get_output() const { return *output_; }
  bool has_end_callbacks() const;
  /// These two need has_end_callbacks, and do nothing if the plug-in lacks their function.
  void end_block(RunNumber run, uint32_t luminosity_block);
  void end_run(RunNumber run);
  /// Describes the last call if it failed, and is empty otherwise.
  const std::string& get_last_error() const { return last_error_; }
  /// Loads the conditions if it must, and calls `select`.
  Verdict select_event(const talvik_event& event);

 private:
  /// Returns the run and the luminosity block that the plug-in gets for these.
  std::pair<RunNumber, uint32_t> get_plugin_block(RunNumber run, uint32_t luminosity_block) const;
  void describe_instance();
  void call_end_callback(std::string_view name, const std::function<int()>& function);
  std::string_view get_plugin_error() const;

  SelectionPlugin plugin_;
  std::optional<Playback> playback_;
  HistogramRegistry registry_;
  PluginInstance instance_;
  std::optional<EventOutput> output_;
  std::array<char, 256> plugin_error_{};
  std::string last_error_;
  std::optional<std::pair<RunNumber, uint32_t>> loaded_block_;
  std::string conditions_version_;
};

}  // namespace talvik
