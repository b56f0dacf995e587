#pragma once

#include "plugin/selection/worker_process.h"

namespace talvik {

struct OfflineEvent {
  talvik_trigger trigger{};
  uint32_t luminosity_block = 0;
  /// One view for each source, with a null pointer if that is masked.
  std::span<const ByteView> payloads;
};

/// Selects events in order in one talvik-selection-worker, so that the selection is loaded
/// exactly as on a filter. It has no timeouts.
class OfflineWorker {
 public:
  /// Throws InputError if the selection does not start.
  OfflineWorker(const std::filesystem::path& library_path, const SelectionContext& context,
                std::vector<std::string> files = {});

  const SelectionDescription& get_description() const { return description_; }
  /// Calls `handle_verdict` for each of `events`, in order. An event that crashes the worker gets
  /// Verdict::error. Throws InputError if the next worker does not start.
  void select_events(std::span<const OfflineEvent> events,
                     const std::function<void(size_t index, const Verdict&)>& handle_verdict);

 private:
  void start_process();
  /// Returns a result for each of `events`. Those that a failed worker did not decide are
  /// abandoned.
  std::vector<EventResult> run_events(std::span<const OfflineEvent> events);
  /// Returns the end of the event, whose table of fragments starts at `offset`.
  size_t write_event(const OfflineEvent& event, size_t offset);
  void wait_for_worker();

  SealedLibrary library_;
  WorkerSetup setup_;
  SharedMemory event_memory_;
  FileDescriptor notification_;
  ResultQueue results_;
  std::optional<TaskScheduler> scheduler_;
  std::optional<WorkerProcess> process_;
  SelectionDescription description_;
};

}  // namespace talvik
