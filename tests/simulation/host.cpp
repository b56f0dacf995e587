#include "simulation/host.h"

#include "plugin/trigger/loader.h"
#include "roles/filter/filter.h"
#include "roles/manager/manager.h"
#include "roles/readout/readout.h"
#include "roles/storage/histograms/histogram_collector.h"
#include "roles/storage/storage_node.h"
#include "roles/trigger/trigger.h"

namespace talvik::simulation {

void Host::start_node(const Environment& environment) {
  const NodeId id = process.get_id();
  const Config& config = environment.config;
  const uint64_t incarnation = environment.simulator.get_random().draw_bits();
  switch (id.role) {
    case Role::kTrigger: {
      disk_queue = environment.create_disk_queue();
      trigger_device = environment.hardware != nullptr
                           ? environment.hardware->create_device(process)
                           : create_generator(config);
      TriggerSettings settings = create_trigger_settings(config);
      settings.boot_id = process.get_boot_id();
      return process.start(std::make_unique<Trigger>(settings, incarnation, *transport, *disk_queue,
                                                     *trigger_device));
    }
    case Role::kReadout: {
      auto* previous = previous_source != nullptr
                           ? &dynamic_cast<Readout&>(previous_source->process.get_node())
                           : nullptr;
      source = environment.create_source();
      if (environment.hardware != nullptr) {
        source = environment.hardware->create_front_end(process, std::move(source));
      }
      const ReadoutSettings settings(config, id.index);
      if (buffer.get_bytes().empty()) {
        buffer = ZeroedMemory(settings.layout.get_size());
        pages.forget_pages();
      }
      return process.start(std::make_unique<Readout>(settings, *transport, *source,
                                                     buffer.get_bytes(), pages, previous));
    }
    case Role::kManager: {
      log = environment.log.create_client(process);
      auto manager = std::make_unique<Manager>(config, id.index, incarnation, *transport, *log);
      control = manager.get();
      return process.start(std::move(manager));
    }
    case Role::kFilter:
      selection = environment.create_selection();
      return process.start(std::make_unique<Filter>(config, process.get_id().index, incarnation,
                                                    *transport, *selection));
    default:
      return process.start(std::make_unique<HistogramCollector>(
          create_storage_node(config, id.index, incarnation, *transport,
                              environment.create_disk_queue),
          *transport, environment.create_disk_queue));
  }
}

}  // namespace talvik::simulation
