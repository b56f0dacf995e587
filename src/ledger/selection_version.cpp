#include "ledger/selection_version.h"

#include <sstream>

namespace talvik {

// A NUL byte is the separator, because no part can contain one.
std::string format_selection_version(const SelectionVersion& version) {
  std::string text = version.plugin_version;
  for (const std::string& dependency : version.dependencies) text += '\0' + dependency;
  return text;
}

SelectionVersion parse_selection_version(const std::string& text) {
  std::istringstream input(text);
  SelectionVersion version;
  std::getline(input, version.plugin_version, '\0');
  for (std::string dependency; std::getline(input, dependency, '\0');)
    version.dependencies.push_back(dependency);
  return version;
}

}  // namespace talvik
