#include "ledger/trigger_progress.h"

namespace talvik {

TriggerProgress TriggerProgress::start_next_block() const {
  return {.run = run,
          .interval = interval.start_next(true),
          .ends_in_pause = ends_in_pause,
          .ends_run = ends_run,
          .corrections = corrections,
          .checksum = checksum};
}

bool TriggerProgress::extends(const TriggerProgress& earlier) const {
  return run == earlier.run &&
         get_start_position(interval) == get_start_position(earlier.interval) &&
         interval.end_time >= earlier.interval.end_time &&
         interval.end_event >= earlier.interval.end_event && get_end() > earlier.get_end();
}

std::vector<TriggerProgress> PendingLuminosityBlocks::list_blocks() const {
  std::vector<TriggerProgress> blocks = closed;
  if (open.get_end() > get_start_position(open.interval)) blocks.push_back(open);
  return blocks;
}

void PendingLuminosityBlocks::add_progress(const TriggerProgress& progress) {
  if (progress.interval.luminosity_block < open.interval.luminosity_block) {
    for (TriggerProgress& block : closed) {
      if (block.get_end() == progress.get_end()) block = progress;
    }
    return;
  }
  if (progress.ends_luminosity_block) closed.push_back(progress);
  open = progress.ends_luminosity_block ? progress.start_next_block() : progress;
}

void PendingLuminosityBlocks::release_below(uint32_t luminosity_block) {
  std::erase_if(closed, [&](const TriggerProgress& block) {
    return block.interval.luminosity_block < luminosity_block;
  });
}

}  // namespace talvik
