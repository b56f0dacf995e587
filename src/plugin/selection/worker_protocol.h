// What a filter exchanges with the program talvik-selection-worker, besides its TaskQueue.
#pragma once

#include "plugin/selection/task_queue.h"

namespace talvik {

/// The descriptors that the worker inherits.
enum WorkerDescriptor : int {
  kSocketDescriptor = 3,  ///< Carries one WorkerMessage in each packet.
  kSetupDescriptor,  ///< A file with a WorkerSetup, which the worker replaces by a StartReport.
  kLibraryDescriptor,
  kEventMemoryDescriptor,  ///< This and the later ones are absent with `only_inspects`.
  kQueueDescriptor,
  kProductDescriptor,
  kNotificationDescriptor,  ///< An eventfd, which the worker signals when the queue has results.
  kEndDescriptor,
};

struct WorkerSetup {
  std::string library_path;  ///< From which the bytes of kLibraryDescriptor came.
  SelectionContext context;
  uint32_t thread_count = 1;
  bool only_inspects = false;  ///< It describes the library's table, and does not call `create`.
  int32_t parent_process_id = 0;
  std::vector<std::string> unchecked_libraries;  ///< As in SelectionConfig.
  std::vector<std::string> files;                ///< Likewise.
  Duration end_timeout{};          ///< For one call of `end_block` or `end_run`; 0 is none.
  Duration submit_timeout{};       ///< Likewise, for `submit`.
  bool is_one_of_several = false;  ///< Other processes of this selection start at the same time.
  TALVIK_FIELDS(library_path, context, thread_count, only_inspects, parent_process_id,
                unchecked_libraries, files, end_timeout, submit_timeout, is_one_of_several)
};

struct StartReport {
  std::string error;  ///< If it is not empty, the next members are.
  SelectionDescription description;
  std::string spawn_reason;  ///< Why the process is not safe to fork. Empty if it is.
  HistogramLayout histogram_layout;
  bool is_asynchronous = false;  ///< One process takes all slots.
  TALVIK_FIELDS(error, description, spawn_reason, histogram_layout, is_asynchronous)
};

struct WorkerMessage {
  enum Kind : uint32_t {
    // To the worker.
    kRunSlots,   ///< Run the slots in your own threads.
    kForkSlots,  ///< Fork a process for each of the slots.
    kKillSlot,   ///< Kill the process of `first_slot`.
    // From the worker.
    kStartReport,
    kSlotStarted,  ///< The forked process of `first_slot` is ready, unless `error` has a text.
    kSlotEnded,    ///< The process of `first_slot` has ended with the wait status `value`.
    kMemory,       ///< It and its forked processes use `value` bytes.
  };
  Kind kind = kStartReport;
  SlotIndex first_slot = 0;
  SlotIndex slot_count = 0;
  uint64_t value = 0;
  std::array<char, 368> error{};  ///< NUL-terminated.
};

/// Returns false if the socket is closed, or non-blocking and full.
bool send_worker_message(int socket, const WorkerMessage& message);
/// Returns the whole contents of a memfd.
Bytes read_memory_file(int descriptor);
void replace_memory_file(int descriptor, ByteView contents);

}  // namespace talvik
