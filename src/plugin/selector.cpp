#include "plugin/selector.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/random.h"

namespace talvik {

Selector::Selector(const SelectionSetup& setup)
    : plugin_(&open_selection_plugin(setup.library_path)),
      instance_(create_instance(*plugin_, {.parameters = setup.parameters.c_str(),
                                           .source_count = setup.source_count,
                                           .node_index = setup.filter_index})),
      prescales_(plugin_->path_count, 1) {
  const std::vector<std::string> names = get_path_names();
  for (const auto& [name, prescale, streams] : setup.prescales) {
    const auto match = std::ranges::find(names, name);
    if (match == names.end()) {
      throw InputError(fmt::format("selection.path: name=\"{}\" is not a path of plug-in {} ({})",
                                   name, plugin_->name, fmt::join(names, ", ")));
    }
    prescales_[match - names.begin()] = prescale;
  }
}

std::vector<std::string> Selector::get_path_names() const {
  return {plugin_->path_names, plugin_->path_names + plugin_->path_count};
}

Verdict Selector::select_event(const talvik_event& event) {
  uint64_t paths = 0;
  try {
    const int status = plugin_->select(instance_.get(), &event, &paths);
    // A bit without a path is a defect of the plug-in. Ignoring it could reject a good event.
    if (status == 0 && std::bit_width(paths) <= plugin_->path_count) {
      return {.paths = apply_prescales(paths, event)};
    }
    last_error_ = fmt::format("select returned {} with paths={:#x}", status, paths);
  } catch (const std::exception& error) {
    last_error_ = fmt::format("select threw: {}", error.what());
  } catch (...) {
    last_error_ = "select threw an exception of unknown type";
  }
  return {.error = true};
}

// A hash instead of a counter: every filter and every replay must decide an event the same way.
uint64_t Selector::apply_prescales(uint64_t paths, const talvik_event& event) const {
  for (uint64_t remaining = paths; remaining != 0; remaining &= remaining - 1) {
    const int path = std::countr_zero(remaining);
    const uint32_t prescale = prescales_[path];
    const uint64_t hash = combine_seeds(combine_seeds(event.run, event.event), path);
    if (prescale == 0 || hash % prescale != 0) paths &= ~(uint64_t{1} << path);
  }
  return paths;
}

}  // namespace talvik
