// Derives a menu from a configuration. No function here runs plug-in code in the calling process.
#pragma once

#include "config/config.h"
#include "plugin/selection/worker_pool.h"
#include "wire/control.h"

namespace talvik {

/// Reads no file, so the digest is zeros.
MenuRequest make_menu_request(const Config& config);
/// As in MenuReport::selection_hash.
std::string compute_selection_hash(const Config& config);
/// Reads the symbolic links in the path of the library.
SelectionTableId identify_selection_table(const Config& config);
/// Also hashes the library, and resolves its links. Throws InputError if it cannot be read.
MenuRequest load_menu_request(const Config& config);
/// Returns Command::menu for an `apply` on the manager whose status has `menu`. Throws like
/// load_menu_request.
MenuRequest load_applied_request(const Config& config, const MenuReport& menu);

/// Returns the path of the next run's library, or of one of its `selection.files`, that this host
/// has with other contents.
std::optional<std::string> find_changed_file(const MenuReport& menu);
/// True if `apply` has something to do: the table or a file has changed, or the filters cannot run
/// the next run's menu.
bool is_menu_outdated(const MenuReport& menu);

WorkerPoolSettings make_pool_settings(const Config& config, uint16_t filter);

/// Throws InputError if the library cannot be loaded, or its table lacks a configured path.
void check_selection_library(const Config& config);

}  // namespace talvik
