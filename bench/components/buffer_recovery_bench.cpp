// Fills a readout's buffer, and times what its restart takes: the end of the old mapping, the
// recovery in a new one, and the check of every fragment, which follows while they are served.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include "base/shared_memory.h"
#include "roles/readout/buffer_recovery.h"

namespace talvik {
namespace {

constexpr RunNumber kRun = 1;

void fill_buffer(MutableByteView memory, const BufferLayout& layout, uint64_t count,
                 uint32_t payload_size) {
  ChunkPool pool(memory, layout);
  BufferRecovery(memory, layout, 0).write_header({.run = kRun});
  pool.set_usable_size(SIZE_MAX);
  FragmentIndex index(0);
  for (EventNumber event = 0; event < count; ++event) {
    auto* header = static_cast<FragmentHeader*>(pool.assign_buffers(1)[0].data);
    *header = {.payload_size = payload_size, .event = event, .run = kRun};
    header->checksum = compute_fragment_checksum(*header);
    const ByteView fragment(view_object(*header).data(), get_fragment_size(payload_size));
    if (pool.reclaim_bytes(fragment)) pool.keep_fragment(event, fragment);
    pool.compact_chunks(index, false);
  }
}

int measure_restart(uint64_t count, uint32_t payload_size) {
  const size_t size = count * get_fragment_size(payload_size);
  const BufferLayout layout(size / 15, size, get_fragment_size(payload_size));
  const FileDescriptor file = create_buffer_file();
  check_system_call(ftruncate(file.get(), static_cast<off_t>(layout.get_size())) == 0, "ftruncate");
  std::optional<SharedMemory> memory;
  memory.emplace(FileDescriptor(dup(file.get())), SharedMemory::Access::kReadWrite);
  memory->populate(size);
  fill_buffer(memory->get_bytes(), layout, count, payload_size);

  const Time start_time = get_monotonic_time();
  memory.reset();
  const Time exit_time = get_monotonic_time();
  memory.emplace(FileDescriptor(dup(file.get())), SharedMemory::Access::kReadWrite);
  ChunkPool pool(memory->get_bytes(), layout);
  const auto contents = BufferRecovery(memory->get_bytes(), layout, 0).recover_fragments(pool);
  const Time recovery_time = get_monotonic_time();
  uint64_t intact_count = 0;
  for (EventNumber event = 0; contents && event < count; ++event) {
    const ByteView fragment = contents->index.find_fragment(event);
    intact_count += fragment.empty() || contents->recovered.is_damaged(event, fragment) ? 0 : 1;
  }
  fmt::print("size_gb={:.2f} unmap_s={:.3f} recovery_s={:.3f} check_s={:.3f} intact_count={}\n",
             static_cast<double>(size) / 1e9, to_seconds(exit_time - start_time),
             to_seconds(recovery_time - exit_time),
             to_seconds(get_monotonic_time() - recovery_time), intact_count);
  return intact_count == count ? 0 : 1;
}

}  // namespace
}  // namespace talvik

int main(int argument_count, char** arguments) {
  uint64_t count = 3'000'000;
  uint32_t payload_size = 2500;
  CLI::App parser("Times the recovery of a readout's buffer");
  parser.add_option("--count", count, "Of fragments")->check(CLI::Range(1000, INT32_MAX));
  parser.add_option("--size", payload_size, "Of each payload, in bytes");
  CLI11_PARSE(parser, argument_count, arguments);
  return talvik::measure_restart(count, payload_size);
}
