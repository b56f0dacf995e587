#include "base/path_alias.h"

#include <cctype>
#include <mutex>

namespace talvik {
namespace {

struct PathAlias {
  std::mutex mutex;
  std::string alias;
  std::string path;
};

/// Never destroyed, because threads log while the process exits.
PathAlias& get_path_alias() {
  static auto* const state = new PathAlias;
  return *state;
}

}  // namespace

void set_path_alias(std::string alias, std::string path) {
  PathAlias& state = get_path_alias();
  const std::lock_guard lock(state.mutex);
  state.alias = std::move(alias);
  state.path = std::move(path);
}

std::string resolve_path_alias(std::string message) {
  auto& [mutex, alias, path] = get_path_alias();
  const std::lock_guard lock(mutex);
  for (size_t offset = 0;
       !alias.empty() && (offset = message.find(alias, offset)) != message.npos;) {
    // A further digit makes it the path of another descriptor.
    const bool is_alias = std::isdigit(static_cast<uint8_t>(message[offset + alias.size()])) == 0;
    if (is_alias) message.replace(offset, alias.size(), path);
    offset += is_alias ? path.size() : alias.size();
  }
  return message;
}

}  // namespace talvik
