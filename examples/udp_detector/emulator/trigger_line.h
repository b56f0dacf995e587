#pragma once

#include <atomic>
#include <vector>

#include "protocol.h"

namespace udp_detector {

/// The signals from the trigger unit to the front ends: a ring with one writer and many readers.
struct TriggerLine {
  struct Pulse {
    uint64_t event = 0;
    int64_t crossing = 0;
    uint64_t reset_event = 0;  ///< The first event after the last reset.
    uint32_t counter = 0;      ///< Of a front end that has seen every pulse.
    uint32_t run = 0;
    uint16_t reset_count = 0;
    uint16_t type = 0;
  };

  Pulse& get_pulse(uint64_t sequence) { return pulses[sequence % pulses.size()]; }

  std::vector<Pulse> pulses = std::vector<Pulse>(size_t{8} * kFrontEndDepth);
  std::atomic<uint64_t> pulse_count = 0;
  std::atomic<uint64_t> reset_sequence = 0;  ///< A reset has cleared the earlier pulses' fragments.
};

}  // namespace udp_detector
