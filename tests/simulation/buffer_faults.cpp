#include "simulation/buffer_faults.h"

namespace talvik::simulation {
namespace {

// Calls `handler(entry, fragment, is_raw)` for each entry that lies within its chunk.
void visit_fragments(MutableByteView memory, const BufferLayout& layout, const auto& handler) {
  for (size_t index = 0; index < layout.get_chunk_count() + BufferLayout::kSpillChunkCount;
       ++index) {
    const Chunk chunk = layout.create_chunk(memory, index);
    const bool is_raw = index >= layout.get_chunk_count() &&
                        (index - layout.get_chunk_count()) / BufferLayout::kSpillAreaChunkCount ==
                            BufferLayout::kRawAreaIndex;
    for (Chunk::Entry& entry : chunk.get_entries()) {
      if (const MutableByteView fragment = chunk.find_fragment(entry); !fragment.empty())
        handler(entry, fragment, is_raw);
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
  visit_fragments(memory, layout,
                  [](const Chunk::Entry& /*entry*/, MutableByteView fragment, bool /*is_raw*/) {
                    auto& fragment_header = *reinterpret_cast<FragmentHeader*>(fragment.data());
                    if (get_fragment_size(fragment_header.payload_size) != fragment.size()) return;
                    for (uint8_t& byte : fragment.subspan(sizeof fragment_header)) ++byte;
                    fragment_header.checksum = compute_fragment_checksum(fragment_header);
                  });
}

BufferDamage damage_buffer(MutableByteView memory, const BufferLayout& layout,
                           bool damages_directories, Random& random) {
  BufferDamage damage;
  visit_fragments(memory, layout, [&](Chunk::Entry& entry, MutableByteView fragment, bool is_raw) {
    if (random.draw_below(3) != 0) return;
    // The entry of a raw fragment has no event number; see RawFragmentQueue.
    if (!is_raw) damage.events.push_back(entry.event);
    const auto& header = *reinterpret_cast<const FragmentHeader*>(fragment.data());
    const FragmentHeader original = header;
    flip_bit(damages_directories && random.draw_below(2) == 0
                 ? MutableByteView(reinterpret_cast<uint8_t*>(&entry), sizeof entry)
                 : fragment,
             random);
    if (is_raw &&
        (header.source != original.source || header.trigger_time_ns != original.trigger_time_ns ||
         header.payload_size != original.payload_size)) {
      damage.raw_stamps_ns.push_back(original.trigger_time_ns);
    }
  });
  return damage;
}

}  // namespace talvik::simulation
