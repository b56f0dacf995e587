// The memory through which a filter gives events to its selection workers.
#pragma once

#include <atomic>
#include <cstring>

#include "base/checksum.h"
#include "base/random.h"
#include "plugin/selection/selector.h"

namespace talvik {

/// The values differ in every byte, so a stray write is unlikely to turn one into another.
enum class TaskState : uint32_t {
  kQueued = 0x1b2d4e87,
  kClaimed = 0x2d4e871b,  ///< It may wait for an exclusive task of the same process.
  kLoading = 0x78e4d2b1,  ///< Its worker is in `load_conditions`.
  kRunning = 0x4e871b2d,
  kCrashed = 0x871b2d4e,
  kDone = 0xe4d2b178,
};

/// Changes with any one word of `data`, whose size is a multiple of 8. It is inline because a call
/// into ISA-L takes 2 us when the caches are cold (journal/worker-hand-over.md).
inline uint64_t hash_words(ByteView data, uint64_t seed) {
  uint64_t sum = seed;
  for (size_t offset = 0; offset < data.size(); offset += sizeof sum) {
    uint64_t word = 0;
    std::memcpy(&word, &data[offset], sizeof word);
    sum += combine_seeds(offset, word);
  }
  return mix_bits(sum);
}

struct TaskInput {
  EventNumber event;
  uint64_t location_offset;  ///< Of the FragmentLocation of source 0, in event memory.
  uint32_t location_stride;  ///< In FragmentLocation entries, between two sources.
  uint32_t source_count;
  RunNumber run;
  uint32_t is_exclusive;  ///< If 1, no other task may run in its process meanwhile.
  uint32_t luminosity_block;
  uint32_t trigger_type;
  Duration trigger_time;  ///< For an event without fragments; 0 if unknown.

  uint64_t compute_checksum() const { return hash_words(view_object(*this), 0); }
};

struct TaskResult {
  Duration selection_time;
  uint32_t products_size;  ///< The products are in the product file, at get_products_offset.
  uint32_t fills_size;     ///< The fills follow them.
  uint32_t conditions_version_size;
  uint32_t is_failed;
  PathBits path_bits;

  /// Copies `source`, except the words of `path_bits` that have no path.
  void copy_used_fields(const TaskResult& source, size_t path_count) {
    constexpr size_t kFirstSize = offsetof(TaskResult, path_bits) + sizeof(uint64_t);
    std::memcpy(static_cast<void*>(this), &source, kFirstSize);
    for (size_t word = 1; word < count_path_words(path_count); ++word)
      path_bits[word] = source.path_bits[word];
  }

  uint64_t compute_checksum(size_t path_count, ByteView products, ByteView fills,
                            std::string_view conditions_version, uint64_t input_checksum) const {
    uint64_t seed = input_checksum;
    if (!products.empty() || !conditions_version.empty())
      seed += compute_crc32c(products, compute_crc32c(view_text(conditions_version)));
    if (!fills.empty()) seed += uint64_t{compute_crc32c(fills)} << 32;
    const size_t size =
        offsetof(TaskResult, path_bits) + sizeof(uint64_t) * count_path_words(path_count);
    return hash_words(view_object(*this).first(size), seed);
  }
};

/// One attempt to select one event. Each side copies what the other wrote, and checks the copy.
/// With up to 256 paths and no conditions, they use only the first two cache lines.
struct alignas(128) Task {
  TaskInput input;
  uint64_t input_checksum;
  std::atomic<TaskState> state;
  uint64_t result_checksum;  ///< This and the later members are valid in state kDone.
  TaskResult result;
  std::array<char, kMaxConditionsVersionSize> conditions_version;

  /// Leaves `version` for the filter in case the worker is lost. The result replaces it.
  void write_loaded_version(std::string_view version, uint64_t task_checksum) {
    if (version.empty()) return;
    std::ranges::copy(version, conditions_version.begin());
    result.conditions_version_size = version.size();
    result_checksum = task_checksum + compute_crc32c(view_text(version));
  }
  /// Returns an empty string unless write_loaded_version has been called with `task_checksum`.
  std::string read_loaded_version(uint64_t task_checksum) const {
    std::string version(conditions_version.data(), std::min<size_t>(result.conditions_version_size,
                                                                    conditions_version.size()));
    return result_checksum == task_checksum + compute_crc32c(view_text(version)) ? version : "";
  }
};

using TaskIndex = uint16_t;
using SlotIndex = uint16_t;

inline constexpr off_t kMaxTaskOutputSize = kMaxProductsSize + kMaxFillsSize;

constexpr off_t get_products_offset(TaskIndex task) { return off_t{task} * kMaxTaskOutputSize; }

/// A first-in, first-out queue with one producer and a consumer for each slot. It is valid when
/// filled with zeros. One atomic operation both claims a task and names its slot, so a consumer may
/// die at any instruction. A running task occupies no position, so it delays no later task.
class TaskQueue {
 public:
  /// Workers run dry unless it holds the tasks of the time that the filter needs to wake up.
  static constexpr uint32_t kCapacity = 16384;
  static constexpr SlotIndex kUnclaimed = UINT16_MAX;
  static constexpr SlotIndex kWithdrawn = UINT16_MAX - 1;

  Task& get_task(TaskIndex index) { return tasks_[index % kCapacity]; }

  /// Writes `task` at `position`, once the position kCapacity before it is claimed or withdrawn.
  void write_position(uint32_t position, TaskIndex task);
  /// Lets consumers claim the positions before `end_position`. It wakes none.
  void publish_tasks(uint32_t end_position) { end_position_ = end_position; }
  void wake_consumers(uint32_t count);
  /// Returns false if a consumer has claimed the position.
  [[nodiscard]] bool withdraw_task(uint32_t position);
  /// Returns the slot that has claimed `position`, or kUnclaimed. Returns kWithdrawn if the
  /// position does not hold `task`.
  SlotIndex get_owner(uint32_t position, TaskIndex task) const;
  uint32_t get_end_position() const { return end_position_; }
  /// Each earlier position is claimed or withdrawn.
  uint32_t get_claim_position() const { return claim_position_; }

  /// Returns `std::nullopt` if the queue is empty.
  std::optional<TaskIndex> claim_task(SlotIndex slot);
  /// Blocks while the queue is empty. It may return early. Only `awaits_progress` makes sure that
  /// it returns after a change of `progress`.
  void wait_for_task(bool awaits_progress = false);

  /// Calls `notify_producer`, and blocks until the producer's next release_consumers.
  void wait_for_collection(void (*notify_producer)());
  void release_consumers();

  /// Set by the consumer that notifies the producer, which clears it before it collects results.
  std::atomic<uint8_t> is_notified;
  /// While set, the producer collects results periodically. Only a consumer that finds the queue
  /// empty notifies it, and clears this.
  std::atomic<uint8_t> is_polled;
  /// Written by the producer.
  alignas(64) std::atomic<RunProgress> progress;
  static_assert(std::atomic<RunProgress>::is_always_lock_free);
  /// By slot: 1 while its instance has yet to hear of the end of a run.
  std::array<std::atomic<uint8_t>, kCapacity> has_open_run;

 private:
  struct alignas(8) Cell {
    uint32_t position;
    TaskIndex task;
    SlotIndex owner;
  };
  static_assert(std::atomic<Cell>::is_always_lock_free);

  std::optional<TaskIndex> set_owner(uint32_t position, SlotIndex owner);

  std::atomic<uint32_t> end_position_;  // Also the futex on which consumers wait.
  std::atomic<uint32_t> claim_position_;
  std::atomic<uint32_t> is_collection_awaited_;  // A futex.
  std::array<std::atomic<Cell>, kCapacity> cells_;
  std::array<Task, kCapacity> tasks_;
};

}  // namespace talvik
