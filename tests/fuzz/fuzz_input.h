// What the fuzz targets share with the program that writes their seed corpus.
#pragma once

#include <cstdlib>

#include "simulation/cluster.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);

namespace talvik::fuzz {

/// An input of the node target is a NodeId, then any number of these.
struct Step {
  uint8_t delay_ms = 0;
  NodeId peer;
  MessageType type{};  ///< 0 closes and reopens the connection.
  Bytes body;
  Bytes payload;
  /// Set for a datagram: the bytes of its message before and after `payload`.
  std::optional<std::array<uint16_t, 2>> datagram_margins;
  TALVIK_FIELDS(delay_ms, peer, type, body, payload, datagram_margins)
};

inline simulation::ClusterSettings get_settings() {
  return {{"cluster.readouts=2", "cluster.managers=2", "trigger.rate=100Hz",
           "readout.buffer_size=4kB", "storage.timeout=200ms", "selection.slots=1"},
          {.max_payload_size = 16,
           .accept_fraction = 0.1,
           .event_selection_time = 15ms,
           .has_trigger_types = true}};
}

inline const Config& get_config() {
  static const Config kConfig = simulation::create_config(get_settings());
  return kConfig;
}

inline void check_invariant(bool condition) {
  if (!condition) std::abort();
}

/// Parsers report damage with std::runtime_error; any other exception is a failure.
void ignore_runtime_error(const auto& function) {
  try {
    function();
  } catch (const std::runtime_error& error) {
    check_invariant(*error.what() != '\0');
  }
}

}  // namespace talvik::fuzz
