#include "offline/reader/luminosity/trigger_files.h"

#include <algorithm>
#include <exception>

namespace talvik {

TriggerFiles::TriggerFiles(const Dataset& dataset, TriggerIndex index,
                           const std::map<uint16_t, std::string>& silent_nodes)
    : nodes_{{kTriggerId, dataset.trigger}}, index_(std::move(index)) {
  size_t trigger_position = 0;
  for (const auto& [node, files] : dataset.storage_nodes) {
    const size_t position = silent_nodes.contains(node) ? nodes_.size() : trigger_position++;
    nodes_.insert(nodes_.begin() + static_cast<ptrdiff_t>(position),
                  {{Role::kStorage, node}, files});
  }
}

uint32_t TriggerFiles::count_blocks() const {
  uint32_t count = index_.count_blocks();
  if (!index_.checksums.empty()) return count;
  std::exception_ptr trigger_error;
  for (const auto& [node, files] : nodes_) {
    try {
      count = std::max(count, files->count_trigger_records(index_.run, index_.origin));
    } catch (const std::runtime_error&) {
      if (node == kTriggerId) trigger_error = std::current_exception();
    }
  }
  // Without the trigger, only a copy that ends the run proves the number of blocks.
  if (trigger_error && (count == 0 || !read_file(count - 1).chunks.back().ends_run))
    std::rethrow_exception(trigger_error);
  return count;
}

TriggerFile TriggerFiles::read_file(uint32_t block) const {
  TriggerFile best;
  std::exception_ptr trigger_error;
  std::vector<uint16_t> failed_nodes;
  for (const auto& [node, files] : nodes_) {
    try {
      TriggerFile file = index_.read_file(*files, block);
      if (file.is_original) return file;
      if (!best.contents || file.is_better_than(best)) best = std::move(file);
    } catch (const std::runtime_error&) {
      if (node == kTriggerId) {
        trigger_error = std::current_exception();
      } else {
        failed_nodes.push_back(node.index);
      }
    }
  }
  if (trigger_error && !best.is_whole) std::rethrow_exception(trigger_error);
  best.failed_nodes = std::move(failed_nodes);
  return best;
}

}  // namespace talvik
