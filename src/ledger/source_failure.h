#pragma once

#include "base/codec.h"

namespace talvik {

/// What the manager does about a failed source, without an operator. It replaces the earlier record
/// of `source`, which a mask or an unmask of that source also ends.
struct SourceFailure {
  enum Response : uint8_t {
    /// The source has recovered, or has an operator's mask. The state keeps only the cause kSilent.
    kNone,
    /// The trigger is held. This ends with the run, and for kDesynchronized with the next resync.
    kHold,
    kMask,  ///< The manager has masked the source, and unmasks it once it has proved healthy.
  };
  enum Cause : uint8_t {
    kDown,
    kDesynchronized,
    kSilent,  ///< It is down although its readout worked, and stays so until a valid fragment.
  };
  RunNumber run = 0;
  SourceId source = 0;
  Response response = kNone;
  Cause cause = kDown;
  TALVIK_FIELDS(run, source, response, cause)

  bool is_held_until_resync() const { return response == kHold && cause == kDesynchronized; }
};

}  // namespace talvik
