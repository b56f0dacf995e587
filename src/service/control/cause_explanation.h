#pragma once

#include "wire/control.h"

namespace talvik {

struct Explanation {
  std::string condition;  ///< A clause such as "readout:3 does not respond".
  std::string advice;
};

/// Words `cause` for the shift crew. `status` supplies the figures.
Explanation explain_cause(const ClusterStatus& status, BusyCause cause);

}  // namespace talvik
