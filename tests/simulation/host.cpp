#include "simulation/host.h"

#include "plugin/trigger/loader.h"
#include "roles/filter/filter.h"
#include "roles/manager/manager.h"
#include "roles/readout/readout.h"
#include "roles/storage/storage_node.h"
#include "roles/trigger/trigger.h"

namespace talvik::simulation {

void Host::start_node(const Environment& environment) {
  const NodeId id = process.get_id();
  const Config& config = environment.config;
  const uint64_t incarnation = environment.simulator.get_random().draw_bits();
  switch (id.role) {
    case Role::kTrigger:
      disk_queue = environment.create_disk_queue();
      trigger_device = environment.hardware != nullptr
                           ? environment.hardware->create_device(process)
                           : create_generator(config);
      return process.start(std::make_unique<Trigger>(create_trigger_settings(config), incarnation,
                                                     *transport, *disk_queue, *trigger_device));
    case Role::kReadout:
      source = environment.create_source();
      if (environment.hardware != nullptr) {
        source = environment.hardware->create_front_end(process, std::move(source));
      }
      buffer = ZeroedMemory(config.nodes.at(id).buffer_size);
      return process.start(std::make_unique<Readout>(ReadoutSettings(config, id.index), *transport,
                                                     *source, buffer.get_bytes()));
    case Role::kManager: {
      log = environment.log.create_client(process);
      auto manager = std::make_unique<Manager>(config, id.index, incarnation, *transport, *log);
      control = manager.get();
      return process.start(std::move(manager));
    }
    case Role::kFilter:
      selection = environment.create_selection();
      return process.start(std::make_unique<Filter>(config, incarnation, *transport, *selection));
    default:
      return process.start(create_storage_node(config, id.index, incarnation, *transport,
                                               environment.create_disk_queue));
  }
}

}  // namespace talvik::simulation
