// The files of a run's trigger record: the trigger's own, and the storage nodes' copies.
#pragma once

#include <exception>

#include "offline/reader/node_files.h"

namespace talvik {

/// Returns the chunks of one luminosity block's file up to the first that is torn or inconsistent,
/// and advances `input` past them.
std::vector<TriggerChunk> parse_trigger_chunks(ByteView& input, RunNumber run, uint32_t block);

/// The file of one luminosity block.
struct TriggerFile {
  std::optional<Bytes> contents;  ///< Unset if it does not exist.
  std::vector<TriggerChunk> chunks;
  bool is_whole = false;  ///< `chunks` are all of `contents`, and end the luminosity block.
  /// The storage nodes whose copies could not be read. Empty if `is_original()`.
  std::vector<uint16_t> failed_nodes;

  /// True if it is whole, and no chunk stands for lost ones. No other file has more times then.
  bool is_original() const;
  /// True if it is whole, and `other` is not or has fewer times for the same events.
  bool is_better_than(const TriggerFile& other) const;
};

TriggerFile parse_trigger_file(std::optional<Bytes> contents, RunNumber run, uint32_t block);
/// Returns a file without contents if `node` cannot be read.
TriggerFile try_read_trigger_file(const NodeFiles& node, RunNumber run, uint32_t block,
                                  TriggerOrigin origin);

/// The methods throw std::runtime_error if the trigger's files cannot be read, and no copy replaces
/// them. They skip a storage node whose copies cannot be read.
class TriggerFiles {
 public:
  TriggerFiles(const Dataset& dataset, RunNumber run, TriggerOrigin origin);

  RunNumber get_run() const { return run_; }
  TriggerOrigin get_origin() const { return origin_; }
  /// Returns the highest luminosity block that has a valid file, plus 1.
  uint32_t count_blocks() const;
  /// Likewise, for the trigger's own files. 0 if they could not be counted.
  uint32_t get_own_block_count() const { return own_block_count_; }
  /// Returns the trigger's own file, unless a copy is better.
  TriggerFile read_file(uint32_t block) const;

 private:
  struct NodeCopies {
    uint16_t index = 0;
    NodeFilesPointer files;
    uint32_t block_count = 0;
  };

  TriggerFile read_node_file(const NodeFiles& node, uint32_t block) const;

  NodeFilesPointer trigger_;
  RunNumber run_;
  TriggerOrigin origin_;
  uint32_t own_block_count_ = 0;
  std::exception_ptr count_error_;  // Set if `own_block_count_` is unknown.
  std::vector<NodeCopies> copies_;
  std::vector<uint16_t> failed_nodes_;
};

}  // namespace talvik
