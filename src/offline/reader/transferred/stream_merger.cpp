#include "offline/reader/transferred/stream_merger.h"

#include <algorithm>
#include <utility>

#include "base/types.h"

namespace talvik {
namespace {

/// Copies all bytes of `event` into one new allocation.
void copy_contents(StoredEvent& event) {
  std::vector<ByteView*> parts;
  for (ByteView& payload : event.fragments) {
    if (payload.data() != nullptr) parts.push_back(&payload);
  }
  for (StoredProduct& product : event.products) parts.push_back(&product.data);
  size_t size = 1;  // An empty payload needs an address too.
  for (const ByteView* part : parts) size += round_up(part->size(), 8);
  const auto memory = std::make_shared<Bytes>(size);
  uint8_t* position = memory->data();
  for (ByteView* part : parts) {
    std::copy_n(part->data(), part->size(), position);
    *part = {position, part->size()};
    position += round_up(part->size(), 8);
  }
  event.memory = memory;
}

/// Adds to `event` the fragments and products that only `other` has.
void add_contents(StoredEvent& event, const StoredEvent& other) {
  bool is_extended = false;
  size_t fragment_count = 0;
  for (size_t source = 0; source < event.fragments.size(); ++source) {
    ByteView& payload = event.fragments[source];
    if (payload.data() == nullptr && other.fragments.at(source).data() != nullptr) {
      payload = other.fragments[source];
      is_extended = true;
    }
    fragment_count += payload.data() != nullptr ? 1 : 0;
  }
  for (const StoredProduct& product : other.products) {
    if (std::ranges::count(event.products, product.name, &StoredProduct::name) > 0) continue;
    event.products.push_back(product);
    is_extended = true;
  }
  event.reduced = event.outcome == OutcomeKind::kRejected ||
                  fragment_count + event.missing_sources.size() < event.fragments.size();
  if (is_extended) copy_contents(event);
}

class StreamMerger final : public EventReader {
 public:
  explicit StreamMerger(std::vector<std::unique_ptr<EventReader>> streams) {
    for (std::unique_ptr<EventReader>& stream : streams) inputs_.push_back({std::move(stream)});
  }

  std::optional<StoredEvent> read_event() override {
    EventNumber lowest = UINT64_MAX;
    for (Input& input : inputs_) {
      if (!input.next) input.next = input.reader->read_event();
      if (input.next) lowest = std::min(lowest, input.next->event);
    }
    std::optional<StoredEvent> merged;
    for (Input& input : inputs_) {
      if (!input.next || input.next->event != lowest) continue;
      std::optional<StoredEvent> event = std::exchange(input.next, {});
      if (!merged || (merged->reduced && !event->reduced)) merged.swap(event);
      if (event) add_contents(*merged, *event);
    }
    return merged;
  }

 private:
  struct Input {
    std::unique_ptr<EventReader> reader;
    std::optional<StoredEvent> next;
  };

  std::vector<Input> inputs_;
};

}  // namespace

std::unique_ptr<EventReader> merge_streams(std::vector<std::unique_ptr<EventReader>> streams) {
  return std::make_unique<StreamMerger>(std::move(streams));
}

}  // namespace talvik
