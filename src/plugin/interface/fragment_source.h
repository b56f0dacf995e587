// The boundary between the readout and its source.
#pragma once

#include "format/fragment.h"

namespace talvik {

/// See talvik_source_plugin.
class FragmentSource {
 public:
  virtual ~FragmentSource() = default;
  virtual void add_triggers(std::span<const talvik_trigger> triggers, Time now) = 0;
  virtual bool read_fragment(FragmentHeader* fragment, Time now) = 0;
};

}  // namespace talvik
