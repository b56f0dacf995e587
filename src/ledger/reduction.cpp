#include "ledger/reduction.h"

#include <map>

namespace talvik {
namespace {

bool has_any_path(const Reduction::Stream& stream, PathView paths) {
  return std::ranges::any_of(
      paths, [&](uint16_t path) { return std::ranges::binary_search(stream.paths, path); });
}

}  // namespace

bool Reduction::is_reduced(PathView paths) const {
  return !paths.empty() && std::ranges::all_of(paths, [this](const uint16_t& path) {
    return std::ranges::any_of(streams, [&](const Stream& stream) {
      return has_any_path(stream, {&path, 1});
    });
  });
}

std::vector<SourceId> Reduction::list_sources(PathView paths, uint16_t source_count) const {
  std::vector<SourceId> sources;
  for (const Stream& stream : streams) {
    if (!has_any_path(stream, paths)) continue;
    std::vector<SourceId> merged;
    std::ranges::set_union(sources, stream.settings.list_sources(source_count),
                           std::back_inserter(merged));
    sources = std::move(merged);
  }
  return sources;
}

bool Reduction::keeps_product(PathView paths, std::string_view name) const {
  return std::ranges::any_of(streams, [&](const Stream& stream) {
    return has_any_path(stream, paths) && stream.settings.keeps_product(name);
  });
}

Bytes Reduction::select_products(PathView paths, Bytes products) const {
  std::vector<ProductView> views = parse_products(products).value();
  const auto is_dropped = [&](const ProductView& view) { return !keeps_product(paths, view.name); };
  if (std::erase_if(views, is_dropped) == 0) return products;
  Bytes selected;
  for (const ProductView& view : views) append_product(selected, view);
  return selected;
}

Reduction create_reduction(const Menu& menu) {
  Reduction reduction;
  std::map<std::string_view, size_t> indices;
  for (const MenuStream& stream : menu.streams) {
    if (!stream.is_reduced) continue;
    indices[stream.name] = reduction.streams.size();
    reduction.streams.push_back({stream});
  }
  const auto is_reduced = [&](const std::string& stream) { return indices.contains(stream); };
  for (size_t path = 0; path < menu.paths.size(); ++path) {
    if (!std::ranges::all_of(menu.paths[path].streams, is_reduced)) continue;
    for (const std::string& stream : menu.paths[path].streams)
      reduction.streams[indices.at(stream)].paths.push_back(path);
  }
  return reduction;
}

}  // namespace talvik
