#pragma once

#include "config/config.h"
#include "plugin/interface/selection_pool.h"
#include "plugin/interface/trigger_device.h"
#include "simulation/disk.h"
#include "simulation/log_model.h"
#include "simulation/page_model.h"
#include "simulation/trigger_hardware.h"
#include "simulation/zeroed_memory.h"
#include "wire/control.h"

namespace talvik::simulation {

/// The override that gives each node an address of its own, as in production.
inline constexpr std::string_view kSeparateAddresses =
    "host=[{address='127.0.0.1',address_per_node=true,"
    "nodes=['trigger','readout','manager','filter','storage','etcd']}]";

/// The machine of one node: the counterpart of src/node/run_node.cpp.
struct Host {
  /// What a node runs on. The references must outlive it, and so must those of
  /// `create_disk_queue`.
  struct Environment {
    Simulator& simulator;
    const Config& config;
    LogModel& log;
    std::function<std::unique_ptr<FragmentSource>()> create_source;
    std::function<std::unique_ptr<SelectionPool>()> create_selection;
    std::function<std::unique_ptr<DiskQueue>()> create_disk_queue;
    TriggerHardware* hardware = nullptr;  ///< Null means the built-in generator.
  };

  Host(Simulator& simulator, NodeId id, Duration max_disk_delay)
      : process(simulator, id), disk(simulator, process, max_disk_delay) {}
  ~Host() { process.stop(); }

  /// Creates the production state machine of the role. Requires `transport`.
  void start_node(const Environment& environment);

  Process process;
  Disk disk;
  Transport* transport = nullptr;
  Host* previous_source = nullptr;  ///< Of a readout, in the same process. It starts first.
  // The resources of the running node.
  std::unique_ptr<DiskQueue> disk_queue;
  std::unique_ptr<FragmentSource> source;
  std::unique_ptr<TriggerDevice> trigger_device;
  PageModel pages;
  ZeroedMemory buffer;
  std::unique_ptr<OutcomeLog> log;
  ControlTarget* control = nullptr;
  std::unique_ptr<SelectionPool> selection;
};

}  // namespace talvik::simulation
