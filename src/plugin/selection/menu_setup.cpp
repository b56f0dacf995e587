#include "plugin/selection/menu_setup.h"

#include <fmt/core.h>

#include "config/preferred_filters.h"
#include "ledger/released_checkpoint.h"
#include "ledger/selection_version.h"
#include "plugin/builtin_parameters.h"
#include "plugin/selection/library_store.h"
#include "plugin/selection/worker_process.h"

namespace talvik {
namespace {

ExtraTimeParameters make_extra_time_parameters(const BuiltinSelectionConfig& selection) {
  constexpr double kBytesPerMegabyte = 1e6;
  ExtraTimeParameters parameters{
      .mean_ns = static_cast<double>(selection.extra_time.count()),
      .distribution = selection.extra_time_distribution,
      .sigma = selection.extra_time_sigma,
      .ns_per_byte = static_cast<double>(selection.extra_time_per_mb.count()) / kBytesPerMegabyte,
      .max_ns = get_limit_ns(selection.extra_time_max),
      .sleep = selection.extra_time_mode == ExtraTimeMode::kSleep};
  for (const SelectionTail& tail : selection.tails) {
    parameters.tail_means_ns.push_back(
        {tail.fraction, static_cast<double>(tail.extra_time.count())});
  }
  return parameters;
}

std::string make_builtin_selection_parameters(const Config& config) {
  const BuiltinSelectionConfig& selection = config.scenario.selection;
  SelectionParameters parameters{.seed = config.scenario.seed,
                                 .create_time_ns = selection.create_time.count(),
                                 .accept_fraction = selection.accept_fraction,
                                 .extra_time = make_extra_time_parameters(selection),
                                 .throws = {selection.throw_fraction, selection.throw_events},
                                 .crashes = {selection.crash_fraction, selection.crash_events},
                                 .hangs = {selection.hang_fraction, selection.hang_events}};
  for (const EventClass& event_class : config.scenario.fragments.classes) {
    parameters.class_accept_fractions.push_back(
        {event_class.fraction, event_class.accept_fraction.value_or(selection.accept_fraction)});
  }
  for (const SelectionOverride& entry : selection.overrides) {
    parameters.timed_accept_fractions.push_back({entry.at.count(), get_limit_ns(entry.length),
                                                 entry.every.value_or(Duration{}).count(),
                                                 entry.accept_fraction});
  }
  return nlohmann::json(parameters).dump();
}

void identify_library(MenuRequest& request) {
  const std::string& library = request.code.library;
  if (library.empty()) return;
  std::error_code error;
  const std::string target = std::filesystem::canonical(library, error);
  if (target != library) request.library_target = target;
  request.code.digest = compute_library_digest(library);
}

}  // namespace

MenuRequest make_menu_request(const Config& config) {
  const SelectionConfig& selection = config.selection;
  return {{.library = selection.plugin,
           .parameters = selection.plugin.empty() ? make_builtin_selection_parameters(config)
                                                  : selection.parameters},
          selection.paths,
          selection.streams,
          selection.files};
}

std::string compute_selection_hash(const Config& config) {
  return format_selection_hash(make_menu_request(config).compute_settings_hash());
}

SelectionTableId identify_selection_table(const Config& config) {
  std::error_code error;
  return identify_selection_table(make_menu_request(config),
                                  canonical(config.selection.plugin, error));
}

MenuRequest load_menu_request(const Config& config) {
  MenuRequest request = make_menu_request(config);
  identify_library(request);
  return request;
}

MenuRequest load_applied_request(const Config& config, const MenuReport& menu) {
  if (menu.ignores_cluster_file || !menu.is_configured) return load_menu_request(config);
  MenuRequest request{{menu.next_library}};
  identify_library(request);
  return request;
}

std::optional<std::string> find_changed_file(const MenuReport& menu) {
  for (const std::string& recorded : menu.next_files) {
    const std::string path = recorded.substr(0, recorded.rfind('='));
    if (identify_selection_file(path).value_or(recorded) != recorded) return path;
  }
  try {
    if (format_digest(compute_library_digest(menu.next_library)) != menu.next_sha256)
      return menu.next_library;
  } catch (const InputError&) {  // NOLINT(bugprone-empty-catch): only the filters need the file.
  }
  return std::nullopt;
}

bool is_menu_outdated(const MenuReport& menu) {
  return menu.ignores_cluster_file || (menu.is_recorded && !menu.next_run_error.empty()) ||
         find_changed_file(menu);
}

WorkerPoolSettings make_pool_settings(const Config& config, uint16_t filter) {
  const std::filesystem::path& directory = config.nodes.at({Role::kFilter, filter}).data_directory;
  return {.selection = get_filter_selection(config, filter),
          .settings_hash = make_menu_request(config).compute_settings_hash(),
          .source_count = config.cluster.readouts,
          .filter_index = filter,
          .memory_size = config.filter.memory,
          .resident_memory_size = get_resident_memory(config, filter),
          .cache_directory = directory / "selections",
          .playback = config.playback};
}

void check_selection_library(const Config& config) {
  const SelectionConfig& selection = config.selection;
  const SelectionDescription description = inspect_selection_library(
      get_selection_library_path(selection.plugin), selection.create_timeout);
  try {
    if (!description.path_names.empty()) find_paths(description, selection.paths);
  } catch (const InputError& error) {
    throw InputError(fmt::format("selection.path: {}", error.what()));
  }
  for (const std::string& path : selection.files) {
    if (!identify_selection_file(path))
      throw InputError(fmt::format("selection.files: {} is not a readable, regular file", path));
  }
  // A selection may name its paths only once it is created.
  const MenuRequest request = load_menu_request(config);
  if (description.path_names.empty()) {
    if (const auto error = check_menu_size(encode(request).size())) throw InputError(*error);
  } else {
    resolve_menu(request, description);
  }
}

}  // namespace talvik
