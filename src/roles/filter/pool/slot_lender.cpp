#include "roles/filter/pool/slot_lender.h"

#include <memory>

#include "format/fragment_verifier.h"

namespace talvik {
namespace {

size_t get_table_size(const SelectionTask& task) {
  return round_up(task.source_count * sizeof(FragmentLocation), 64);
}

// Fills the table at the start of `extent`. Returns false unless the payload behind it is exactly
// the fragments of `task`, with the checksums that their sources gave them.
bool index_fragments(const SelectionTask& task, MutableByteView extent, const Frame& frame,
                     const uint8_t* memory_base) {
  auto* table = reinterpret_cast<FragmentLocation*>(extent.data());
  std::uninitialized_fill_n(table, task.source_count, FragmentLocation{});
  ByteView payload = extent.subspan(get_table_size(task), frame.payload_size);
  const uint8_t* verified_end = payload.data() + frame.verified_size;
  for (size_t count = 0, next_source = 0; count < task.fragment_count; ++count) {
    const auto* header = reinterpret_cast<const FragmentHeader*>(payload.data());
    if (payload.size() < sizeof *header || header->event != task.event || header->run != task.run ||
        header->source < next_source || header->source >= task.source_count ||
        get_fragment_size(header->payload_size) > payload.size() ||
        (payload.data() >= verified_end &&
         header->checksum != compute_fragment_checksum(*header))) {
      return false;
    }
    table[header->source] = {static_cast<uint32_t>((payload.data() - memory_base) / 8),
                             header->payload_size};
    next_source = header->source + 1;
    payload = payload.subspan(get_fragment_size(header->payload_size));
  }
  return payload.empty();
}

}  // namespace

PayloadTarget SlotLender::get_payload_target(const Frame& frame) {
  const std::optional<SelectionTask> task =
      frame.type == SelectionTask::kType ? decode<SelectionTask>(frame.body) : std::nullopt;
  if (!task) return {};
  const MutableByteView extent = memory_.allocate_guest(get_table_size(*task) + frame.payload_size);
  if (extent.empty()) return {PayloadTarget::kDiscard};
  extents_[frame.peer.index] = extent;
  return {PayloadTarget::kReceive, extent.data() + get_table_size(*task), verify_fragments};
}

void SlotLender::handle_task(uint16_t builder, const SelectionTask& task, const Frame& frame,
                             Time now) {
  const MutableByteView extent =
      frame.payload_size > 0 ? take_extent(builder) : memory_.allocate_guest(get_table_size(task));
  if (extent.empty()) return send_refusal(builder, task.id, now);
  if (!may_lend_ ||
      !slots_.get_selection().get_status().is_ready(task.selection_id, task.description_id) ||
      !index_fragments(task, extent, frame, memory_.get_base())) {
    memory_.release_guest(extent);
    return send_refusal(builder, task.id, now);
  }
  ++guest_count_;
  const auto send_result = [this, builder, id = task.id, extent, now](const EventResult& result,
                                                                      Time time) {
    --guest_count_;
    memory_.release_guest(extent);
    if (result.is_abandoned) return send_refusal(builder, id, time);
    const Verdict& verdict = result.verdict;
    transport_.send(
        {Role::kFilter, builder},
        SelectionResult{id, false, result.selection_time, verdict.fired_paths, verdict.products,
                        verdict.error, verdict.conditions_version, verdict.fills, time - now});
  };
  slots_.submit_event({.run = task.run,
                       .first_event = task.event,
                       .event_count = 1,
                       .source_count = task.source_count,
                       .table_offset = static_cast<size_t>(extent.data() - memory_.get_base()),
                       .event_indices = {0},
                       .selection_id = task.selection_id,
                       .luminosity_block = task.luminosity_block,
                       .trigger_types = {task.trigger_type},
                       .trigger_times = {task.trigger_time}},
                      send_result);
}

void SlotLender::handle_disconnect(uint16_t builder) {
  if (const MutableByteView extent = take_extent(builder); !extent.empty())
    memory_.release_guest(extent);
}

MutableByteView SlotLender::take_extent(uint16_t builder) {
  const auto entry = extents_.extract(builder);
  return entry ? entry.mapped() : MutableByteView();
}

void SlotLender::send_refusal(uint16_t builder, uint64_t task, Time now) {
  resume_time_ = now + pause_time_;
  transport_.send({Role::kFilter, builder}, SelectionResult{task, true});
}

}  // namespace talvik
