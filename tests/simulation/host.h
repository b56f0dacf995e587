#pragma once

#include "config/config.h"
#include "simulation/disk.h"
#include "simulation/log_model.h"
#include "simulation/workload.h"
#include "wire/control.h"

namespace talvik::simulation {

/// The machine of one node: the counterpart of src/node/run_node.cpp.
struct Host {
  /// What the nodes share. It must outlive them.
  struct Environment {
    Simulator& simulator;
    const Config& config;
    const Workload& workload;
    WorkloadObserver& observer;
    LogModel& log;
  };

  Host(Simulator& simulator, NodeId id, Duration max_disk_delay)
      : process(simulator, id), disk(simulator, process, max_disk_delay) {}
  ~Host() { process.stop(); }

  /// Creates the production state machine of the role. Requires `transport`.
  void start_node(const Environment& environment);

  Process process;
  Disk disk;
  Transport* transport = nullptr;
  // The resources of the running node.
  std::unique_ptr<DiskQueue> disk_queue;
  std::unique_ptr<FragmentSource> source;
  Bytes buffer;
  std::unique_ptr<OutcomeLog> log;
  ControlTarget* control = nullptr;
  std::unique_ptr<SelectionPool> selection;
};

}  // namespace talvik::simulation
