// The contents of the `version` of a Menu or SelectionDescription (docs/internals/formats.md).
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace talvik {

struct SelectionVersion {
  std::string plugin_version;
  /// One "FILE_NAME=IDENTITY" for each shared library that the plug-in has loaded, and one
  /// "PATH=CHECKSUM" for each of `selection.files`, whose paths are absolute; sorted.
  std::vector<std::string> dependencies;
  uint64_t histogram_layout_id = 0;  ///< 0 if the plug-in books no histogram and no path times.
};

/// Without dependencies and histograms, it returns `version.plugin_version`.
std::string format_selection_version(const SelectionVersion& version);
SelectionVersion parse_selection_version(const std::string& text);
inline bool has_histograms(const std::string& text) {
  return parse_selection_version(text).histogram_layout_id != 0;
}
/// Returns the paths of `selection.files` that the version `text` records.
std::vector<std::string> list_selection_files(const std::string& text);

/// Returns `text` as ledger version 5 recorded it, without the checksum after each build id.
std::string remove_dependency_checksums(const std::string& text);

/// Returns the CRC-64 of `size` bytes from `offset`, or of those up to the end of the file. Returns
/// `std::nullopt` if it cannot read them.
std::optional<uint64_t> compute_file_checksum(int descriptor, uint64_t offset = 0,
                                              uint64_t size = UINT64_MAX, uint64_t seed = 0);
/// Returns a number that changes when `path` is written or replaced, even if its modification time
/// is kept. Returns `std::nullopt` if the file is gone.
std::optional<uint64_t> read_change_stamp(const std::string& path);
/// Returns the element of SelectionVersion::dependencies for `path`, or `std::nullopt` unless that
/// is a readable, regular file.
std::optional<std::string> identify_selection_file(const std::string& path);

}  // namespace talvik
