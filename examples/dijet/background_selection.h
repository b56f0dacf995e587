#pragma once

#include <future>
#include <talvik/selection.hpp>

namespace dijet {

/// An asynchronous selection that runs `Selection` on one batch at a time in the background, as it
/// would on an accelerator.
template <class Selection>
class BackgroundSelection {
 public:
  explicit BackgroundSelection(const talvik_selection_context& context) : selection_(context) {}

  /// It waits for the previous batch, so the next one takes all events that arrive meanwhile.
  void submit_events(std::vector<talvik::PendingEvent>& events) {
    if (batch_.valid()) batch_.get();
    batch_ = std::async(std::launch::async, [this, batch = std::move(events)]() mutable {
      for (talvik::PendingEvent& event : batch) {
        event.run([this](const talvik_event& input, talvik::SelectionOutput output) {
          selection_.select_event(input, output);
        });
        event.complete();
      }
    });
  }

 private:
  Selection selection_;
  std::future<void> batch_;
};

}  // namespace dijet
