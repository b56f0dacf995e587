#include "plugin/worker/end_notifier.h"

#include <fmt/core.h>

#include "plugin/worker/kill_timer.h"

namespace talvik {

void EndNotifier::add_event(const talvik_event& event) {
  if (!selector_.has_end_callbacks()) return;
  handle_progress({event.run, 0});
  if (RunProgress{event.run, event.luminosity_block} < progress_) return;  // The attempt has lost.
  if (!has_open_run()) queue_.has_open_run[slot_] = 1;
  run_ = event.run;
  open_blocks_.insert(event.luminosity_block);
}

void EndNotifier::handle_progress(RunProgress progress) {
  progress_ = std::max(progress_, progress);
  while (!open_blocks_.empty() && RunProgress{run_, *open_blocks_.begin()} < progress_) {
    const uint32_t block = open_blocks_.extract(open_blocks_.begin()).value();
    call_selector([&] { selector_.end_block(run_, block); });
  }
  if (!has_open_run() || !progress_.has_run_ended(run_)) return;
  call_selector([&] { selector_.end_run(run_); });
  run_ = 0;
  queue_.has_open_run[slot_] = 0;
}

void EndNotifier::call_selector(const std::function<void()>& function) const {
  const KillTimer timer(timeout_);
  function();
  if (const std::string& error = selector_.get_last_error(); !error.empty())
    std::fputs(fmt::format("run={}: {}\n", run_, error).c_str(), stderr);
}

}  // namespace talvik
