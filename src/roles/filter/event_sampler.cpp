#include "roles/filter/event_sampler.h"

#include <set>

#include "base/random.h"

namespace talvik {
namespace {

// A request outlives its events' usual latency by far, so that slow events are sampled as often.
constexpr Duration kRequestLifetime = 30s;
constexpr size_t kMaxRequestCount = 64;

}  // namespace

bool EventSampler::OpenRequest::selects_event(RunNumber event_run, EventNumber event) const {
  const uint64_t offset = event - first_event;
  if (event_run != run || offset >= uint64_t{stride} * count) return false;
  // A fixed position in the group would correlate with prescales and periodic triggers.
  return offset % stride == combine_seeds(first_event, offset / stride) % stride;
}

bool EventSampler::handle_request(uint16_t storage_node, const SampleRequest& request, Time now) {
  if (request.stride == 0 || request.count > kMaxSamplesPerRequest) return false;
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.push_back({request, storage_node, now + kRequestLifetime});
  return true;
}

bool EventSampler::match_requests(RunNumber run, EventNumber event, Time now) {
  while (!requests_.empty() && requests_.front().expiry_time < now) requests_.pop_front();
  return std::ranges::any_of(
      requests_, [&](const OpenRequest& request) { return request.selects_event(run, event); });
}

void EventSampler::send_sample(EventSample sample, BlockBuilder& builder, uint32_t index) {
  sample.source_count = builder.get_source_count();
  std::vector<ByteView> fragments;
  size_t size = 0;
  for (SourceId source = 0; source < sample.source_count; ++source) {
    const ByteView fragment = builder.get_fragment(source, index);
    if (!fragment.empty()) fragments.push_back(fragment);
    size += fragment.size();
  }
  if (size > kMaxSampleSize) return;
  std::set<uint16_t> nodes;
  for (const OpenRequest& request : requests_) {
    if (request.selects_event(sample.run, sample.event)) nodes.insert(request.storage_node);
  }
  for (const uint16_t node : nodes) transport_.send({Role::kStorage, node}, sample, fragments);
}

}  // namespace talvik
