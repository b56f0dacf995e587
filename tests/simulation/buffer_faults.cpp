#include "simulation/buffer_faults.h"

namespace talvik::simulation {
namespace {

// Calls `handler(entry, fragment)` for each entry that lies within its chunk.
void visit_fragments(MutableByteView memory, const BufferLayout& layout, const auto& handler) {
  for (size_t index = 0; index < layout.get_chunk_count() + BufferLayout::kSpillChunkCount;
       ++index) {
    const Chunk chunk = layout.create_chunk(memory, index);
    for (Chunk::Entry& entry : chunk.get_entries()) {
      if (const MutableByteView fragment = chunk.find_fragment(entry); !fragment.empty())
        handler(entry, fragment);
    }
  }
}

void flip_bit(MutableByteView bytes, Random& random) {
  bytes[random.draw_below(bytes.size())] ^= 1U << random.draw_below(8);
}

}  // namespace

void make_buffer_stale(MutableByteView memory, const BufferLayout& layout, Random& random) {
  BufferHeader& header = layout.get_header(memory);
  const std::array fields{&header.ledger_id, &header.run_id, &header.layout.base_size};
  const size_t index = random.draw_below(fields.size() + 2);
  index < fields.size() ? ++*fields[index]
                        : ++(index == fields.size() ? header.layout.version : header.layout.source);
  visit_fragments(memory, layout, [](const Chunk::Entry& /*entry*/, MutableByteView fragment) {
    auto& fragment_header = *reinterpret_cast<FragmentHeader*>(fragment.data());
    if (get_fragment_size(fragment_header.payload_size) != fragment.size()) return;
    for (uint8_t& byte : fragment.subspan(sizeof fragment_header)) ++byte;
    fragment_header.checksum = compute_fragment_checksum(fragment_header);
  });
}

std::vector<EventNumber> damage_buffer(MutableByteView memory, const BufferLayout& layout,
                                       bool damages_directories, Random& random) {
  std::vector<EventNumber> events;
  visit_fragments(memory, layout, [&](Chunk::Entry& entry, MutableByteView fragment) {
    if (random.draw_below(3) != 0) return;
    events.push_back(entry.event);
    flip_bit(damages_directories && random.draw_below(2) == 0
                 ? MutableByteView(reinterpret_cast<uint8_t*>(&entry), sizeof entry)
                 : fragment,
             random);
  });
  return events;
}

}  // namespace talvik::simulation
