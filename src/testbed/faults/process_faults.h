#pragma once

#include "base/system.h"
#include "config/tables/cluster_config.h"
#include "testbed/faults/process_fault_state.h"

namespace talvik {

/// The launcher's side of the preloaded library of one node. The state survives a restart of the
/// node, and reaches its child processes.
class ProcessFaults {
 public:
  explicit ProcessFaults(const NodeConfig& node);
  ProcessFaults(const ProcessFaults&) = delete;
  ProcessFaults& operator=(const ProcessFaults&) = delete;
  ~ProcessFaults();

  ProcessFaultState& get_state() { return *state_; }
  /// The environment variables that load the library, as "NAME=VALUE".
  const std::vector<std::string>& get_variables() const { return variables_; }

 private:
  FileDescriptor library_;
  FileDescriptor state_file_;
  ProcessFaultState* state_ = nullptr;
  std::vector<std::string> variables_;
};

}  // namespace talvik
