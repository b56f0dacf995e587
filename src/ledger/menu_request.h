// A Menu is made from what an operator asks for and what the running plug-in says of itself.
#pragma once

#include <map>

#include "ledger/menu.h"

namespace talvik {

inline constexpr size_t kMaxPathNameSize = 255;

struct SelectionDescription {
  std::string name;
  std::string version;
  std::vector<std::string> path_names;
  TALVIK_FIELDS(name, version, path_names)

  uint64_t compute_id() const;
};

/// The [selection] table of a cluster or menu file.
struct MenuRequest {
  SelectionCode code;
  std::vector<MenuPath> paths;  ///< Any of the plug-in's, in any order.
  std::vector<MenuStream> streams;
  std::vector<std::string> files;  ///< See SelectionConfig.
  std::string library_target;      ///< See Menu.
  TALVIK_FIELDS(code, paths, streams, files, library_target)

  /// Covers the paths of the library and of `files`, but not their contents or targets.
  uint64_t compute_settings_hash() const;
};

/// Identifies the [selection] table of a cluster file.
struct SelectionTableId {
  uint64_t hash = 0;  ///< See MenuRequest::compute_settings_hash.
  std::string library;
  /// The hash before cluster version 7, for each path by which that may have named the library.
  std::map<std::string, uint64_t> released_hashes;
};

std::string format_selection_hash(uint64_t settings_hash);

SelectionDescription describe_selection(const Menu& menu);

/// Returns the settings of `menu` without its prescales, so it names only the paths with streams.
MenuRequest create_menu_request(const Menu& menu);

/// Sets `prescales` in `record`. Those of paths that its menu lacks go to MenuOrigin::absent_paths.
void set_prescales(MenuRecord& record, std::span<const MenuPath> prescales);

/// Returns the index of each of `names`. Throws InputError if `selection` lacks one.
std::vector<uint16_t> find_paths(const SelectionDescription& selection,
                                 std::span<const MenuPath> names);

/// Throws InputError if `request` names a path that `selection` lacks.
Menu resolve_menu(const MenuRequest& request, const SelectionDescription& selection);

/// Parses "PATH=VALUE" items, separated by commas or line ends, or by spaces after a value. Throws
/// InputError if there is none, or one is malformed or repeats a path. PATH is the longest of
/// `path_names` that an "=" follows, even if it begins or ends with a separator. Otherwise it ends
/// at the first "=".
std::vector<MenuPath> parse_prescales(std::string_view text,
                                      std::span<const std::string> path_names = {});

/// Throws InputError if parse_prescales refuses `text` whatever the `path_names` are.
void check_prescale_syntax(std::string_view text);

/// Returns an error message if a Menu or MenuRequest of the encoded `size` exceeds the limit.
std::optional<std::string> check_menu_size(size_t size);

}  // namespace talvik
