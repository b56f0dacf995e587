// The storage role (docs/internals/storage.md).
#pragma once

#include "base/disk.h"
#include "roles/storage/storage_settings.h"
#include "wire/storage_messages.h"

namespace talvik {

/// Learns whether the disk holds another ledger than the manager's, and how far it is synced.
using ArchiveObserver = std::function<void(bool is_foreign, uint64_t synced_sequence)>;
/// Learns of each luminosity block as soon as the ledger has its end. It must not block.
using ClosedBlockObserver = std::function<void(const TriggerProgress&)>;

/// `incarnation` must be random and differ at each start. `create_queue` is called a few times,
/// also later, and returns independent queues on the node's data directory. `transport` must
/// outlive the node. `get_copy_progress` describes the disk's copy of the trigger record.
std::unique_ptr<Node> create_storage_node(
    const StorageSettings& settings, uint16_t index, uint64_t incarnation, Transport& transport,
    const std::function<std::unique_ptr<DiskQueue>()>& create_queue,
    ArchiveObserver observe_archive = [](bool, uint64_t) {},
    std::function<TriggerCopyProgress()> get_copy_progress =
        [] {
          return TriggerCopyProgress{UINT32_MAX, {.sequence = UINT64_MAX}};
        },
    ClosedBlockObserver observe_closed_block = [](const TriggerProgress&) {});

}  // namespace talvik
