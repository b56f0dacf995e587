#include "plugin/selection/selector.h"

#include <fmt/format.h>

#include <set>

namespace talvik {
namespace {

static_assert(kMaxPathCount == TALVIK_MAX_PATH_COUNT);

constexpr size_t count_words(size_t path_count) { return (path_count + 63) / 64; }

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
                               const SelectionContext& settings) {
  const talvik_plugin_context context{.parameters = settings.parameters.c_str(),
                                      .source_count = settings.source_count,
                                      .node_index = settings.filter_index,
                                      .set_checksum = set_fragment_checksum};
  return call_plugin_create(table.name, std::bind_front(table.create, &context), table.destroy);
}

PluginInstance create_instance(const talvik_selection_plugin_v2& table,
                               const SelectionContext& settings) {
  const talvik_selection_context context{sizeof context, settings.source_count,
                                         settings.parameters.c_str(), settings.filter_index,
                                         settings.is_offline ? 1U : 0U};
  return call_plugin_create(table.name, std::bind_front(table.create, &context), table.destroy);
}

}  // namespace

SelectionPlugin::SelectionPlugin(const std::filesystem::path& library_path) {
  if (const void* found =
          find_plugin_table(library_path, "talvik_get_selection_plugin_v2", TALVIK_ABI_VERSION_2)) {
    const auto plugin = copy_sized_table<talvik_selection_plugin_v2>(found, library_path);
    check_plugin_table(plugin.select != nullptr, library_path, "select must not be NULL");
    table = plugin;
    description = {plugin.name, plugin.version};
    if (plugin.describe != nullptr) return;
    description.path_names =
        copy_path_names(plugin.path_names, plugin.path_count, kMaxPathCount, library_path);
    return;
  }
  const void* found =
      find_plugin_table(library_path, "talvik_get_selection_plugin", TALVIK_ABI_VERSION);
  check_plugin_table(
      found != nullptr, library_path,
      "it does not export talvik_get_selection_plugin_v2 or talvik_get_selection_plugin");
  const auto& plugin = *static_cast<const talvik_selection_plugin*>(found);
  check_common_fields(plugin, library_path);
  check_plugin_table(plugin.select != nullptr, library_path, "select must not be NULL");
  table = plugin;
  description = {
      plugin.name, plugin.version,
      copy_path_names(plugin.path_names, plugin.path_count, kMaskPathCount, library_path)};
}

PathList list_fired_paths(const PathBits& bits, size_t path_count) {
  PathList paths;
  for (size_t word = 0; word < count_words(path_count); ++word)
    append_mask_paths(paths, bits[word], 64 * word);
  return paths;
}

Selector::Selector(SelectionPlugin plugin, const SelectionContext& context)
    : plugin_(std::move(plugin)),
      instance_(std::visit([&](const auto& table) { return create_instance(table, context); },
                           plugin_.table)) {
  const auto* table = std::get_if<talvik_selection_plugin_v2>(&plugin_.table);
  if (table == nullptr || table->describe == nullptr) return;
  talvik_selection_description description{sizeof description, table->path_count, table->path_names,
                                           table->version};
  table->describe(instance_.get(), &description);
  check_plugin_table(description.version != nullptr, table->name, "version must not be NULL");
  plugin_.description = {
      table->name, description.version,
      copy_path_names(description.path_names, description.path_count, kMaxPathCount, table->name)};
}

bool Selector::call_select(const talvik_event& event, PathBits& bits) {
  const size_t path_count = plugin_.description.path_names.size();
  const size_t word_count = count_words(path_count);
  std::fill_n(bits.begin(), word_count, 0);
  products_.clear();
  last_error_.clear();
  plugin_error_[0] = '\0';
  try {
    const int status = call_plugin(event, bits);
    const size_t end_path = 64 * (word_count - 1) + std::bit_width(bits[word_count - 1]);
    if (status != TALVIK_OK && last_error_.empty()) {
      last_error_ = fmt::format("select returned {} {}", status, plugin_error_.data());
    } else if (end_path > path_count) {
      // Ignoring the bit could reject a good event.
      last_error_ =
          fmt::format("select fired path={}, but path_count={}", end_path - 1, path_count);
    } else if (!parse_products(products_)) {
      last_error_ =
          fmt::format("select repeated a product's name, or added more than {}", kMaxProductCount);
    }
  } catch (const std::exception& error) {
    last_error_ = fmt::format("select threw: {}", error.what());
  } catch (...) {
    last_error_ = "select threw an exception of unknown type";
  }
  return last_error_.empty();
}

int Selector::call_plugin(const talvik_event& event, PathBits& bits) {
  if (const auto* table = std::get_if<talvik_selection_plugin>(&plugin_.table)) {
    return table->select(instance_.get(), &event, bits.data());
  }
  talvik_selection_output output{
      .struct_size = sizeof output,
      .path_count = static_cast<uint32_t>(plugin_.description.path_names.size()),
      .path_bits = bits.data(),
      .add_product = add_product,
      .error = plugin_error_.data(),
      .error_capacity = plugin_error_.size() - 1,
      .host = this};
  return std::get<talvik_selection_plugin_v2>(plugin_.table)
      .select(instance_.get(), &event, &output);
}

int Selector::add_product(talvik_selection_output* output, const char* name, const void* data,
                          size_t size) {
  Selector& selector = *static_cast<Selector*>(output->host);
  const ProductView product{name != nullptr ? name : "", {static_cast<const uint8_t*>(data), size}};
  if (!is_valid_product_name(product.name)) {
    selector.last_error_ = fmt::format("product name=\"{:.80}\" is invalid", product.name);
  } else if (size > kMaxProductsSize ||
             selector.products_.size() + get_encoded_size(product) > kMaxProductsSize) {
    selector.last_error_ =
        fmt::format("product {} of size={} exceeds the event's limit of {} bytes", product.name,
                    size, kMaxProductsSize);
  } else {
    append_product(selector.products_, product);
    return TALVIK_OK;
  }
  return TALVIK_FAILED;
}

Verdict Selector::select_event(const talvik_event& event) {
  PathBits bits;
  if (!call_select(event, bits)) return {.error = true};
  return {.fired_paths = list_fired_paths(bits, plugin_.description.path_names.size()),
          .products = products_};
}

}  // namespace talvik
