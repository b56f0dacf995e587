// The source plug-in. Its parameter "events" is the path of a HepMC3 ASCII file.
#include <algorithm>
#include <deque>
#include <nlohmann/json.hpp>
#include <talvik/plugin.hpp>

#include "digitizer.h"

namespace dijet {
namespace {

class HepmcSource {
 public:
  explicit HepmcSource(const talvik_plugin_context& context)
      : digitizer_(nlohmann::json::parse(context.parameters).at("events"), context.node_index,
                   context.source_count),
        source_(context.node_index),
        set_checksum_(context.set_checksum) {
    const size_t region_count =
        get_region(kEtaCellCount * kPhiCellCount - 1) / context.source_count + 1;
    const size_t max_size = region_count * kEtaCellsPerRegion * kPhiCellsPerRegion * sizeof(Hit);
    if (context.max_payload_size < max_size) {
      throw std::runtime_error("fragments.max_size must be at least " + std::to_string(max_size));
    }
  }

  void add_triggers(const talvik_trigger* triggers, size_t count, int64_t /*now_ns*/) {
    triggers_.insert(triggers_.end(), triggers, triggers + count);
  }

  bool read_fragment(talvik_fragment_header* fragment, int64_t /*now_ns*/) {
    if (triggers_.empty()) return false;
    const talvik_trigger trigger = triggers_.front();
    triggers_.pop_front();
    const std::vector<Hit> hits = digitizer_.digitize_event(trigger.run, trigger.event);
    *fragment = {.payload_size = static_cast<uint32_t>(hits.size() * sizeof(Hit)),
                 .event = trigger.event,
                 .trigger_time_ns = trigger.time_ns,
                 .run = trigger.run,
                 .source = source_};
    std::ranges::copy(hits, reinterpret_cast<Hit*>(fragment + 1));
    set_checksum_(fragment);
    return true;
  }

 private:
  Digitizer digitizer_;
  uint16_t source_;
  void (*set_checksum_)(talvik_fragment_header*);
  std::deque<talvik_trigger> triggers_;
};

constexpr auto kPlugin = talvik::make_source_plugin<HepmcSource>("hepmc-calorimeter", "1.0");

}  // namespace
}  // namespace dijet

const talvik_source_plugin* talvik_get_source_plugin() { return &dijet::kPlugin; }
