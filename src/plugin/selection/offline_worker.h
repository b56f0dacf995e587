#pragma once

#include "plugin/selection/worker_process.h"

namespace talvik {

/// Selects one event at a time in a talvik-selection-worker, so that the selection is loaded
/// exactly as on a filter. It has no timeouts.
class OfflineWorker {
 public:
  /// Throws InputError if the selection does not start.
  OfflineWorker(const std::filesystem::path& library_path, const SelectionContext& context,
                std::vector<std::string> files = {});

  const SelectionDescription& get_description() const { return description_; }
  /// `payloads` has one view for each source, with a null pointer if that is masked. An event that
  /// crashes the worker gets Verdict::error. Throws InputError if the next worker does not start.
  Verdict select_event(const talvik_trigger& trigger, uint32_t luminosity_block,
                       std::span<const ByteView> payloads);

 private:
  void start_process();
  void write_event(const talvik_trigger& trigger, std::span<const ByteView> payloads);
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
