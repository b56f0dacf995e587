#include "etcd/restart_client.h"

#include "etcd/supervisor/status_exchange.h"

namespace talvik {
namespace {

constexpr Duration kCallTimeout = 2s;

}  // namespace

EtcdRestartClient::EtcdRestartClient(const EtcdSettings& settings, ReportHandler on_report)
    : on_report_(std::move(on_report)),
      client_(list_member_addresses(settings, EtcdPort::kSupervisor),
              find_tls_files(settings, TlsIdentity::kClient)),
      calls_(settings.members.size()) {}

void EtcdRestartClient::send_request(uint16_t member, const RestartRequest& request, Time now) {
  if (member >= calls_.size()) return;
  Call& call = calls_[member];
  if (now < call.deadline && !*call.has_ended) return;
  call.deadline = now + kCallTimeout;
  call.has_ended = std::make_shared<std::atomic<bool>>(false);
  const Bytes body = encode(request);
  call.handle = client_.start_call(
      member, kRestartMethod, {body.begin(), body.end()},
      [this, member, has_ended = call.has_ended](const RpcResult& result) {
        *has_ended = true;
        if (auto report = decode<RestartReport>(view_text(result.response.value_or(""))))
          on_report_(member, std::move(*report));
      });
}

}  // namespace talvik
