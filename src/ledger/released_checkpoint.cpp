#include "ledger/released_checkpoint.h"

#include <filesystem>

namespace talvik {
namespace {

struct ReleasedMask {
  SourceId source = 0;
  EventInterval events;
  TALVIK_FIELDS(source, events)
};

// Without `files`, it equals the hash of a node in a MenuGeneration of ledger version 5. Equal
// changes at the ends of `library` and of the last file cancel each other.
uint64_t compute_released_hash(const MenuRequest& table, const std::string& library) {
  Bytes settings =
      encode(SelectionCode{library.substr(library.rfind('/') + 1), {}, table.code.parameters});
  Encoder encoder(settings);
  encoder.write(table.paths);
  encoder.write(table.streams);
  for (const std::string& file : table.files) encoder.write(file);
  return compute_crc64(settings) ^ compute_crc64(view_text(library));
}

}  // namespace

// MenuOrigin::settings_hash lacked the directory of the cluster file's library. Only a baseline has
// it for a configured menu; without one, this takes that of the menu's library.
static void convert_menu_origin(MenuOrigin& origin, const std::string& library,
                                std::span<const NodeSettings> baselines) {
  const auto manager =
      std::ranges::find(baselines, Role::kManager, [](auto entry) { return entry.node.role; });
  origin.settings_hash = origin.is_configured && manager != baselines.end()
                             ? manager->hash
                             : origin.settings_hash ^ compute_crc64(view_text(library));
}

SelectionTableId identify_selection_table(const MenuRequest& table,
                                          const std::string& library_target) {
  SelectionTableId id{table.compute_settings_hash(), table.code.library};
  id.released_hashes[id.library] = compute_released_hash(table, id.library);
  if (!library_target.empty())
    id.released_hashes[library_target] = compute_released_hash(table, library_target);
  return id;
}

bool is_released_origin(const MenuOrigin& origin, const std::string& library,
                        const SelectionTableId& table) {
  using std::filesystem::path;
  return std::ranges::any_of(table.released_hashes, [&](const auto& entry) {
    const auto& [file_library, file_hash] = entry;
    if (origin.settings_hash == file_hash) return origin.is_configured || library == file_library;
    // Beside a configured menu, version 4 did not record the directory of the file's library.
    return origin.is_configured && path(library).filename() != path(file_library).filename() &&
           (origin.settings_hash ^ compute_crc64(view_text(library))) ==
               (file_hash ^ compute_crc64(view_text(file_library)));
  });
}

void convert_released_menu_record(LedgerState& state, const LedgerRecord& record) {
  if (const auto* menu = std::get_if<MenuRecord>(&record))
    convert_menu_origin(state.menus.origin, menu->menu.code.library, {});
  if (const auto* generation = std::get_if<MenuGeneration>(&record))
    convert_menu_origin(state.menus.origin, "", generation->baselines);
}

std::optional<LedgerState> decode_released_checkpoint(ByteView checkpoint, uint16_t version) {
  LedgerState state;
  std::vector<ReleasedMask> masks;
  std::vector<NodeSettings> baselines;
  PendingEdit pending_edit;
  std::vector<NodeMounts> node_mounts;
  Decoder decoder(checkpoint, version);
  const auto read_since = [&](uint16_t first_version, auto&... fields) {
    return version < first_version || (decoder.read(fields) && ...);
  };
  const bool is_valid =
      read_since(1, state.version, state.position, state.run, state.state, state.first_event,
                 state.source_count, state.run_duration, state.run_stop_sequence,
                 state.decided_below, state.decided_above, state.counts, state.luminosity,
                 state.down_sources, state.gap_ends, masks, state.storage,
                 state.storage_change_sequence, state.draining_filters, state.recent_requests) &&
      read_since(2, state.reservation) &&
      read_since(3, state.last_retired_run, state.pruned_runs, state.trigger, state.menus,
                 state.open_alarms) &&
      read_since(4, state.pending_blocks, state.destinations, state.transfer_backlog,
                 state.block_prunes, state.masked_rejected_count, state.source_failures) &&
      read_since(5, state.ledger_id, state.run_menu_generation, state.latest_menu_generation,
                 baselines, state.state_changes, state.earlier_followed_runs, node_mounts,
                 pending_edit, state.filter_changes);
  if (!is_valid || !decoder.get_remaining().empty()) return std::nullopt;
  for (const auto& [source, events] : masks) state.masks.push_back({source, events, events.end});
  if (version < 4) state.pending_blocks.open = {state.run, state.luminosity.start_next(false)};
  convert_menu_origin(state.menus.origin, state.menus.get_latest_menu().code.library, baselines);
  state.version = kLedgerVersion;
  return state;
}

}  // namespace talvik
