#pragma once

#include <memory>

#include "config/config.h"
#include "protocol/plugin_interfaces.h"

namespace talvik {

struct SelectionSetup;

/// One instance of the selection plug-in in this process, with the configured prescales. Each
/// thread needs its own. The constructors throw InputError if the plug-in cannot be created.
class Selector {
 public:
  /// For audit and replay. The built-in selection skips its extra time, and reports an error for
  /// an event that is configured to crash or hang, so the verdicts equal the online ones.
  explicit Selector(const Config& config);
  explicit Selector(const SelectionSetup& setup);
  Selector(Selector&&) noexcept;
  ~Selector();

  Verdict select_event(const talvik_event& event);
  /// Entry i names bit i of Verdict::paths.
  std::vector<std::string> get_path_names() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace talvik
