#include "ledger/menu_request.h"

#include <fmt/format.h>

#include <charconv>
#include <map>
#include <set>

#include "base/checksum.h"
#include "ledger/selection_version.h"

namespace talvik {
namespace {

// Every checkpoint holds it, and the entry that starts a run holds it up to three times.
constexpr size_t kMaxMenuSize = 768 << 10;
constexpr size_t kMaxListedPaths = 20;
constexpr size_t kMaxQuotedSize = 80;
constexpr std::string_view kSeparators = ", \t\r\n";

std::string_view skip_characters(std::string_view text, std::string_view characters) {
  return text.substr(std::min(text.find_first_not_of(characters), text.size()));
}

std::string_view trim_trailing_blanks(std::string_view text) {
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

/// Removes the separators, the path name and the "=" at the start of `text`, and returns the name.
std::string_view take_path_name(std::string_view& text,
                                const std::set<std::string_view>& known_names) {
  const std::string_view item = skip_characters(text, kSeparators);
  std::string_view name = trim_trailing_blanks(item.substr(0, item.find('=')));
  const size_t item_start = text.size() - item.size();
  size_t known_size = 0;
  for (size_t start = item_start - std::min(item_start, kMaxPathNameSize); start <= item_start;
       ++start) {
    for (size_t size = known_size + 1; size <= std::min(text.size() - start, kMaxPathNameSize);
         ++size) {
      if (!skip_characters(text.substr(start + size), " \t").starts_with('=') ||
          !known_names.contains(text.substr(start, size))) {
        continue;
      }
      name = text.substr(start, size);
      known_size = size;
    }
  }
  const size_t equals = text.find('=', name.data() + name.size() - text.data());
  if (name.empty() || name.size() > kMaxPathNameSize || equals == std::string_view::npos)
    throw InputError(fmt::format("\"{:.{}}\" is not of the form PATH=VALUE", item, kMaxQuotedSize));
  text = skip_characters(text.substr(equals + 1), " \t");
  return name;
}

}  // namespace

uint64_t SelectionDescription::compute_id() const { return compute_crc64(encode(*this)); }

uint64_t MenuRequest::compute_settings_hash() const {
  Bytes settings = encode(SelectionCode{code.library, {}, code.parameters});
  Encoder encoder(settings);
  encoder.write(paths);
  encoder.write(streams);
  encoder.write(files);
  return compute_crc64(settings);
}

std::string format_selection_hash(uint64_t settings_hash) {
  return fmt::format("{:016x}", settings_hash);
}

SelectionDescription describe_selection(const Menu& menu) {
  SelectionDescription description{menu.name, menu.version};
  for (const MenuPath& path : menu.paths) description.path_names.push_back(path.name);
  return description;
}

MenuRequest create_menu_request(const Menu& menu) {
  MenuRequest request{
      menu.code, {}, menu.streams, list_selection_files(menu.version), menu.library_target};
  for (const MenuPath& path : menu.paths) {
    if (!path.streams.empty())
      request.paths.push_back({.name = path.name, .streams = path.streams});
  }
  return request;
}

void set_prescales(MenuRecord& record, std::span<const MenuPath> prescales) {
  std::vector<MenuPath>& absent_paths = record.origin.absent_paths.value;
  std::map<std::string, double> values;
  for (const MenuPath& path : absent_paths) values[path.name] = path.prescale;
  for (const MenuPath& path : prescales) values[path.name] = path.prescale;
  for (MenuPath& path : record.menu.paths) {
    if (const auto value = values.extract(path.name)) path.prescale = value.mapped();
  }
  absent_paths.clear();
  for (const auto& [name, prescale] : values) {
    if (prescale != 1) absent_paths.push_back({name, prescale});
  }
}

std::vector<uint16_t> find_paths(const SelectionDescription& selection,
                                 std::span<const MenuPath> names) {
  const std::span known_names(selection.path_names);
  std::map<std::string_view, uint16_t> known_indices;
  for (size_t index = 0; index < known_names.size(); ++index)
    known_indices[known_names[index]] = index;
  std::vector<uint16_t> indices;
  for (const MenuPath& path : names) {
    const auto match = known_indices.find(path.name);
    if (match == known_indices.end()) {
      const auto listed = known_names.first(std::min(known_names.size(), kMaxListedPaths));
      throw InputError(fmt::format("\"{}\" is not a path of plug-in {} ({}{})", path.name,
                                   selection.name, fmt::join(listed, ", "),
                                   listed.size() < known_names.size() ? ", ..." : ""));
    }
    indices.push_back(match->second);
  }
  return indices;
}

std::optional<std::string> check_menu_size(size_t size) {
  if (size <= kMaxMenuSize) return std::nullopt;
  return fmt::format("the paths, streams and parameters take {} bytes; the limit is {}", size,
                     kMaxMenuSize);
}

Menu resolve_menu(const MenuRequest& request, const SelectionDescription& selection) {
  Menu menu{request.code, selection.name,  selection.version,
            {},           request.streams, request.library_target};
  for (const std::string& name : selection.path_names) menu.paths.push_back({name});
  auto path = request.paths.begin();
  for (const uint16_t index : find_paths(selection, request.paths)) menu.paths[index] = *path++;
  if (const auto error = check_menu_size(encode(menu).size())) throw InputError(*error);
  return menu;
}

std::vector<MenuPath> parse_prescales(std::string_view text,
                                      std::span<const std::string> path_names) {
  const std::set<std::string_view> known_names(path_names.begin(), path_names.end());
  std::vector<MenuPath> paths;
  std::set<std::string_view> names;
  while (paths.empty() || !skip_characters(text, kSeparators).empty()) {
    const std::string_view name = take_path_name(text, known_names);
    const std::string_view value = text.substr(0, text.find_first_of(kSeparators));
    double prescale = -1;
    const char* value_end = value.data() + value.size();
    if (std::from_chars(value.data(), value_end, prescale).ptr != value_end ||
        !is_valid_prescale(prescale)) {
      throw InputError(fmt::format(
          "\"{}={:.{}}\": a prescale is 0, which disables the path, or a number from 1 to {:g}",
          name, value, kMaxQuotedSize, kMaxPrescale));
    }
    if (!names.insert(name).second)
      throw InputError(fmt::format("path \"{}\" is given twice", name));
    paths.push_back({std::string(name), prescale});
    text.remove_prefix(std::min(value.size() + 1, text.size()));  // With one separator.
  }
  return paths;
}

void check_prescale_syntax(std::string_view text) {
  // Only the last "=" cannot be part of a name, so the check starts at the word before it.
  const std::string_view prefix = text.substr(0, text.rfind('='));
  const size_t word_start = prefix.substr(0, prefix.size() - 1).find_last_of(kSeparators) + 1;
  const std::string word(prefix.substr(word_start));
  parse_prescales(text.substr(word_start), {&word, 1});
}

}  // namespace talvik
