#include <fmt/core.h>

#include <algorithm>

#include "config/sections.h"

namespace talvik {
namespace {

void read_trigger_path(TableReader& table, std::vector<MenuPath>& paths) {
  MenuPath path;
  table.require_keys({"name"});
  table.read_text("name", path.name);
  table.read_number("prescale", path.prescale, 0, kMaxPrescale);
  if (!is_valid_prescale(path.prescale)) {
    table.fail("prescale", "must be 0, which disables the path, or at least 1");
  }
  table.read_list("streams", path.streams, parse_name);
  if (std::ranges::count(paths, path.name, &MenuPath::name) != 0) {
    table.fail("name", "an earlier path has this name");
  }
  paths.push_back(std::move(path));
}

std::string parse_product_pattern(std::string_view text) {
  std::string name(text);
  std::ranges::replace_if(
      name, [](char character) { return character == '*' || character == '?'; }, '_');
  if (is_valid_product_name(name)) return std::string(text);
  throw InputError(fmt::format(
      "\"{}\" matches no product: a pattern has 1 to {} letters, digits, '_', '-', '.', "
      "'*' and '?', and does not start with '.'",
      text, kMaxProductNameSize));
}

uint8_t parse_compression(std::string_view text) {
  constexpr uint8_t kDefaultZstdLevel = 1;
  constexpr uint8_t kMaxZstdLevel = 19;
  if (text == "none") return 0;
  if (text == "zstd") return kDefaultZstdLevel;
  for (uint8_t level = 1; level <= kMaxZstdLevel; ++level) {
    if (text == fmt::format("zstd:{}", level)) return level;
  }
  throw InputError(fmt::format(
      R"(must be "none", "zstd", or "zstd:LEVEL" with a level from 1 to {})", kMaxZstdLevel));
}

void read_stream(TableReader& table, Config& config) {
  SelectionConfig& selection = config.selection;
  MenuStream stream;
  table.require_keys({"name"});
  table.read_value("name", stream.name, parse_name);
  table.read_value("sources", stream.sources, [&](std::string_view text) {
    IndexList indices = text == "none" ? IndexList() : parse_index_list(text);
    if (indices.empty() || indices.back() < config.cluster.readouts) return indices;
    throw InputError(fmt::format("must be below cluster.readouts = {}", config.cluster.readouts));
  });
  if (table.contains("products"))
    table.read_list("products", stream.products.emplace(), parse_product_pattern);
  table.read_enum("reduce", stream.is_reduced, {"transfer", "filter"});
  table.read_value("compression", stream.zstd_level, parse_compression);
  const bool is_builtin =
      stream.name == "incomplete" || stream.name == "errors" || stream.name == "untagged";
  if (is_builtin) {
    for (const char* key : {"sources", "products"}) {
      if (table.contains(key)) table.fail(key, "this stream always keeps whole events");
    }
  }
  if (stream.is_reduced && !stream.sources) {
    table.fail("reduce",
               "\"filter\" needs the key sources, such as \"none\" or \"0-15\", because the "
               "other sources are never stored");
  }
  if (std::ranges::count(selection.streams, stream.name, &MenuStream::name) != 0) {
    table.fail("name", "an earlier stream has this name");
  }
  const auto has_stream = [&](const MenuPath& path) {
    return std::ranges::count(path.streams, stream.name) > 0;
  };
  if (!is_builtin && std::ranges::none_of(selection.paths, has_stream)) {
    table.fail("name", "no [[selection.path]] lists this stream");
  }
  selection.streams.push_back(std::move(stream));
}

void read_workers(TableReader& table, SelectionConfig& selection) {
  table.read_integer("slots", selection.slots, 1, kMaxSlots);
  table.read_duration("timeout", selection.timeout, 1ms);
  table.read_duration("create_timeout", selection.create_timeout, 1ms);
  table.read_duration("conditions_timeout", selection.conditions_timeout, 1ms);
  table.read_enum("worker_start", selection.worker_start, {"auto", "fork", "spawn"});
  table.read_integer("worker_threads", selection.worker_threads, 1, kMaxSlots);
  table.read_integer("spare_workers", selection.spare_workers, 0, 1024);
  table.read_list("unchecked_libraries", selection.unchecked_libraries,
                  [](std::string_view text) { return std::string(text); });
  table.read_boolean("exclusive", selection.exclusive);
  if (selection.exclusive &&
      (selection.worker_threads != selection.slots || selection.spare_workers != 0U)) {
    table.fail("exclusive",
               "needs selection.worker_threads = selection.slots and selection.spare_workers = 0");
  }
  if (selection.slots % selection.worker_threads != 0) {
    table.fail("worker_threads", fmt::format("must divide selection.slots = {}", selection.slots));
  }
  if (selection.worker_threads > 1 && selection.worker_start == WorkerStart::kFork) {
    table.fail("worker_threads", "must be 1 with selection.worker_start = \"fork\"");
  }
}

}  // namespace

void read_selection_menu(TableReader& table, Config& config) {
  SelectionConfig& selection = config.selection;
  table.read_link_path("plugin", selection.plugin);
  table.read_paths("files", selection.files);
  table.read_json("parameters", selection.parameters);
  table.read_tables("path", [&](auto& entry) { read_trigger_path(entry, selection.paths); });
  table.read_tables("stream", [&](auto& entry) { read_stream(entry, config); });
}

void read_selection(TableReader& table, Config& config) {
  read_selection_menu(table, config);
  read_workers(table, config.selection);
}

}  // namespace talvik
