// The settings on which two nodes must agree, because a difference would change what is stored or
// make the run's record wrong. Keys that only tune one node may differ, and so may the lists of
// filters and storage nodes. The selection is covered by the menu in the ledger.
#pragma once

#include "config/config.h"

namespace talvik {

struct SharedSetting {
  std::string key;
  std::string value;  ///< A long value, or an array of tables, is reduced to a checksum.
  TALVIK_FIELDS(key, value)
  bool operator==(const SharedSetting&) const = default;
};

/// Returns the settings that nodes of the roles `first` and `second` share, sorted by key.
std::vector<SharedSetting> list_shared_settings(const Config& config, Role first, Role second);

struct SettingDifference {
  static constexpr const char* kUnset = "unset";
  std::string key;
  std::string first_value;  ///< kUnset if the list lacks `key`.
  std::string second_value;

  bool is_one_sided() const { return first_value == kUnset || second_value == kUnset; }
};

std::vector<SettingDifference> compare_settings(const std::vector<SharedSetting>& first,
                                                const std::vector<SharedSetting>& second);

}  // namespace talvik
