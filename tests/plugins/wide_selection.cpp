// A selection of ABI 2 with the paths "p0" to "p<path_count - 1>". Event N, if it is a multiple of
// `period`, fires the first `fired_count` paths, and the path N * `stride` modulo `path_count`. Its
// products are "event", the event number, and `product_name`, which has `padding_size` bytes.
#include <nlohmann/json.hpp>

#include "talvik/selection.hpp"

namespace {

class WideSelection {
 public:
  explicit WideSelection(const talvik_selection_context& context) {
    const auto parameters = nlohmann::json::parse(context.parameters);
    period_ = parameters.value("period", 1);
    fired_count_ = parameters.value("fired_count", 1);
    stride_ = parameters.value("stride", 1);
    product_name_ = parameters.value("product_name", "padding");
    padding_.assign(parameters.value("padding_size", size_t{3}), 'x');
    for (int path = 0; path < parameters.value("path_count", TALVIK_MAX_PATH_COUNT); ++path) {
      names_.push_back(std::string("p").append(std::to_string(path)));
    }
    for (const std::string& name : names_) name_pointers_.push_back(name.c_str());
  }

  static void describe_paths(void* instance, talvik_selection_description* description) {
    const auto& selection = *static_cast<const WideSelection*>(instance);
    description->path_count = selection.name_pointers_.size();
    description->path_names = selection.name_pointers_.data();
  }

  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, talvik::SelectionOutput output) const {
    if (event.event % period_ != 0) return;
    for (uint32_t path = 0; path < fired_count_; ++path) output.fire_path(path);
    output.fire_path(event.event * stride_ % names_.size());
    output.add_product("event", std::array{event.event});
    output.add_product(product_name_.c_str(), padding_);
  }

 private:
  uint64_t period_ = 1;
  uint32_t fired_count_ = 1;
  uint64_t stride_ = 1;
  std::string product_name_;
  std::string padding_;
  std::vector<std::string> names_;
  std::vector<const char*> name_pointers_;
};

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() {
  static auto plugin = talvik::make_selection_plugin_v2<WideSelection>("wide", "1");
  plugin.describe = WideSelection::describe_paths;
  return &plugin;
}
