#include "roles/filter/replication/storage_prober.h"

namespace talvik {

// During an overload of storage every filter probes, on links that are already full.
void StorageProber::set_filter_count(uint16_t count) {
  constexpr Duration kFarmProbeInterval = 2500us;
  interval_ = std::max(kFarmProbeInterval * count, kStorageSilenceTimeout);
}

void StorageProber::probe_node(uint16_t node, Time now) {
  const auto [entry, is_first] = probes_.try_emplace(node);
  Probe& probe = entry->second;
  if (!is_first && (!probe.is_answered || now < probe.send_time + interval_)) return;
  probe = {now};
  transport_.send({Role::kStorage, node}, CreditPoll{now.time_since_epoch()});
}

bool StorageProber::handle_result(uint16_t node, const CreditPollResult& result) {
  const auto entry = probes_.find(node);
  if (entry == probes_.end() || entry->second.send_time != Time(result.poll_time)) return false;
  entry->second.is_answered = true;
  return true;
}

bool StorageProber::is_unreachable(uint16_t node, Time now) const {
  const auto entry = probes_.find(node);
  if (entry == probes_.end() || entry->second.is_answered) return false;
  const Time silence_start = now - kStorageSilenceTimeout;
  return entry->second.send_time < silence_start &&
         transport_.get_payload_progress_time({Role::kStorage, node}, now) < silence_start;
}

}  // namespace talvik
