// Lightweight peers. They exchange the real control messages at the real intervals, but hold no
// fragments and write no files.
#pragma once

#include <atomic>
#include <memory>

#include "config/config.h"
#include "wire/node.h"

namespace talvik {

/// Shared by all emulated nodes of a cluster, on any thread.
struct Emulation {
  Duration event_time{};  ///< The time that a filter takes for each event of a block.
  /// The filters of a slot pool. A pooled event finds a free slot at once, on a random member.
  uint16_t pool_size = 1;
  /// If not 0, a filter accepts one block at a time, and at most one in this interval.
  Duration block_interval{};
  bool pulls_fragments = false;           ///< Filters fetch each block from readout 0.
  std::atomic<Time> run_start = kNever;   ///< Set by the trigger; replaces its batches to readouts.
  std::atomic<EventNumber> sent_end = 0;  ///< Likewise.
  std::atomic<uint64_t> assigned_block_count = 0;
  std::atomic<uint64_t> assigned_event_count = 0;
};

/// `id` is the trigger, a readout, a filter or a storage node. A storage node throws if the ledger
/// breaks its hash chain or decides an event twice. All references must outlive the node.
std::unique_ptr<Node> create_emulated_node(const Config& config, NodeId id, Transport& transport,
                                           Emulation& emulation);

}  // namespace talvik
