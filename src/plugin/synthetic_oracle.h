#pragma once

#include <memory>

#include "config/config.h"
#include "plugin/interface/fragment_source.h"

namespace talvik {

/// True if `config` uses the built-in source, whose fragments SyntheticOracle can recompute.
bool uses_synthetic_source(const Config& config);
/// True if `config` uses the built-in selection, which is safe to run in any process.
bool uses_builtin_selection(const Config& config);

/// Recomputes the output of the built-in source for any trigger, in any order. Each thread needs
/// its own. `config` must outlive it.
class SyntheticOracle {
 public:
  explicit SyntheticOracle(const Config& config);
  SyntheticOracle(SyntheticOracle&&) noexcept;
  ~SyntheticOracle();

  /// Returns the fragment as it is stored; its payload follows the header. It is valid until the
  /// next call with the same `source`, so the fragments of one event can be held together.
  const FragmentHeader& generate_fragment(SourceId source, const talvik_trigger& trigger);
  /// True if a configured fault drops, corrupts or misnumbers this fragment.
  bool is_destroyed_by_fault(SourceId source, const talvik_trigger& trigger) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace talvik
