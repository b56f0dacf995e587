#include "etcd/etcd_leader.h"

#include <algorithm>

#include "etcd/etcd_methods.h"
#include "etcd/rpc.h"

namespace talvik {
namespace {

std::optional<uint16_t> select_leader(const std::vector<RpcResult>& results) {
  std::optional<uint16_t> leader;
  uint64_t highest_term = 0;
  for (size_t index = 0; index < results.size(); ++index) {
    const auto status = etcd::parse_message<etcd::Status>(results[index].response);
    if (!status || status->leader_id() == 0 || status->term() < highest_term) continue;
    if (status->term() > highest_term) leader.reset();
    highest_term = status->term();
    if (etcd::is_leader(*status)) leader = static_cast<uint16_t>(index);
  }
  return leader;
}

/// True if a majority has answered and names a leader, so that a silent member need not delay it.
bool has_confirmed_leader(const std::vector<RpcResult>& results) {
  const size_t response_count = std::ranges::count_if(
      results, [](const RpcResult& result) { return result.response.has_value(); });
  return 2 * response_count > results.size() && select_leader(results).has_value();
}

}  // namespace

std::optional<uint16_t> find_etcd_leader(const EtcdSettings& settings) {
  RpcClient client(list_member_addresses(settings, EtcdPort::kClient),
                   find_tls_files(settings, TlsIdentity::kClient));
  return select_leader(
      client.call_all_servers(etcd::kStatusMethod, settings.request_timeout, has_confirmed_leader));
}

}  // namespace talvik
