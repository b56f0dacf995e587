#pragma once

#include "base/shared_memory.h"
#include "roles/readout/readout_settings.h"

namespace talvik {

/// Makes kInheritedDescriptor the memfd that holds this process's fragment buffers. Call it before
/// the process opens any descriptor.
///
/// The file lives while any process has it open. A launcher passes it to each start as systemd
/// passes a stored descriptor. Otherwise this process creates it, and gives it to systemd's store.
void provide_buffer_file();

/// The mapping of that file. It has the buffer of each source, then the sizes of those buffers, and
/// last the flag of base/buffer_flag.h.
class BufferFile {
 public:
  struct Part {
    ReadoutSettings settings;
    size_t offset = 0;  ///< A multiple of SharedMemory::kHugePageSize.
  };

  /// While a run needs the buffers that the previous process has left for the readouts `nodes`,
  /// their sizes take precedence over those of `config`. A file of other sizes is cleared.
  BufferFile(const Config& config, const std::vector<NodeId>& nodes);

  /// One for each of `nodes`.
  const std::vector<Part>& get_parts() const { return parts_; }
  const SharedMemory& get_memory() const { return *memory_; }

 private:
  std::vector<Part> parts_;
  std::optional<SharedMemory> memory_;
};

}  // namespace talvik
