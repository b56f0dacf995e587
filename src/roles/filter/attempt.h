#pragma once

#include <memory>

#include "roles/filter/block_builder.h"
#include "roles/filter/menu_follower.h"
#include "roles/filter/pull/pull_progress.h"
#include "wire/filter_messages.h"

namespace talvik {

/// One filter's work on one block. The filter owns it; a transfer or a selection that uses its
/// memory shares the ownership, so the memory outlives a cancellation.
struct Attempt {
  enum Phase : uint8_t {
    kQueued,     ///< It has no memory yet.
    kProbing,    ///< Only the slow sources have been asked.
    kPulling,    ///< The memory for the whole block is reserved.
    kSelecting,  ///< Its events are being selected or stored.
    kEnded,
  };

  Assignment assignment;
  std::shared_ptr<const AttemptMenu> menu;
  Phase phase = kQueued;
  std::optional<BlockReturn::Reason> failure;  ///< Set if the block has to be returned.
  std::optional<BlockBuilder> builder;
  /// Its one event did not fit beside other blocks. It stays kQueued until no block has memory, and
  /// later blocks stay so until it is built.
  bool is_exclusive = false;
  PullProgress pull;
  Time phase_time;  ///< When the phase began, postponed by any wait for a slow source since.
  Time start_time;
  std::vector<SourceChange> gaps;  ///< See OutcomeReport.

  bool has_memory() const { return phase > kQueued && phase < kEnded; }
  bool is_building() const { return (phase == kProbing || phase == kPulling) && !failure; }
};

using AttemptList = std::vector<std::shared_ptr<Attempt>>;

}  // namespace talvik
