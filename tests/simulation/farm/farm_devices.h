// Models of a scenario's source, selection and disks. They reproduce sizes and times, not contents.
// All references must outlive the results.
#pragma once

#include "config/config.h"
#include "plugin/interface/fragment_source.h"
#include "plugin/interface/selection_pool.h"
#include "simulation/farm/cost_model.h"
#include "simulation/farm/event_timeline.h"
#include "simulation/farm/machines.h"
#include "simulation/process.h"
#include "support/memory_disk.h"

namespace talvik::simulation {

struct FarmContext {
  Simulator& simulator;
  const Config& config;
  const CostModel& costs;
  EventTimeline& timeline;
  const MachineSet& machines;
};

std::unique_ptr<FragmentSource> create_farm_source(const FarmContext& context, Process& readout);
std::unique_ptr<SelectionPool> create_farm_selection(const FarmContext& context, Process& filter);
/// What the queues of one disk share.
struct DiskTiming {
  Duration extra_sync_time{};
  Duration transfer_end_time{};  ///< Of the bytes that have been written so far.
};
std::unique_ptr<DiskQueue> create_farm_disk_queue(const FarmContext& context, Process& process,
                                                  MemoryFileSystem& file_system,
                                                  DiskTiming& timing);

}  // namespace talvik::simulation
