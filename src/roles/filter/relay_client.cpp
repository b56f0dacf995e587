#include "roles/filter/relay_client.h"

#include <utility>

namespace talvik {
namespace {

constexpr double kFarmBytesPerSecond = 50e6;
constexpr double kBurstBytes = 4e6;

}  // namespace

RelayClient::RelayClient(const Config& config, Transport& transport, uint64_t seed)
    : transport_(transport),
      random_(seed),
      bytes_per_second_(kFarmBytesPerSecond / config.cluster.filters) {}

void RelayClient::handle_disconnect(uint16_t manager) {
  managers_.erase(manager);
  buffers_.take_payload({Role::kManager, manager});
}

bool RelayClient::send_request(const RelayRequest& request, size_t expected_bytes, Time now) {
  const double elapsed_s = to_seconds(now - std::exchange(request_time_, now));
  used_bytes_ = std::max(used_bytes_ - elapsed_s * bytes_per_second_, 0.0);
  std::vector<uint16_t> standbys(managers_.begin(), managers_.end());
  std::erase(standbys, active_manager_);
  if (standbys.empty() || expected_bytes > kMaxRelayedBytes ||
      used_bytes_ + static_cast<double>(expected_bytes) > kBurstBytes) {
    return false;
  }
  used_bytes_ += static_cast<double>(expected_bytes);
  transport_.send({Role::kManager, standbys[random_.draw_below(standbys.size())]}, request);
  return true;
}

}  // namespace talvik
