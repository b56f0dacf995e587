#include "etcd/supervisor/status_exchange.h"

#include <fmt/format.h>

#include "base/checksum.h"

namespace talvik {
namespace {

constexpr const char* kGetStatusMethod = "/talvik.EtcdSupervisor/GetStatus";
constexpr int kProtocolVersion = 4;

uint64_t compute_fingerprint(const EtcdSettings& settings) {
  const std::vector<std::string> addresses = list_member_addresses(settings, EtcdPort::kPeer);
  return compute_crc64(view_text(
      fmt::format("{} {} {}", kProtocolVersion, settings.cluster_name, fmt::join(addresses, " "))));
}

std::optional<SupervisorStatus> parse_status(const RpcResult& result, uint64_t fingerprint) {
  if (!result.response) return std::nullopt;
  auto status = decode<SupervisorStatus>(view_text(*result.response));
  return status && status->fingerprint == fingerprint ? status : std::nullopt;
}

}  // namespace

ClusterView fetch_supervisor_statuses(RpcClient& client, const EtcdSettings& settings,
                                      Duration timeout) {
  ClusterView view;
  for (const RpcResult& result : client.call_all_servers(kGetStatusMethod, timeout))
    view.push_back(parse_status(result, compute_fingerprint(settings)));
  return view;
}

StatusExchange::StatusExchange(const EtcdSettings& settings, size_t index,
                               const std::string& listen_address, RestartResponder& responder,
                               std::function<bool()> is_interrupted)
    : index_(index),
      timeout_(settings.request_timeout),
      fingerprint_(compute_fingerprint(settings)),
      status_{.fingerprint = fingerprint_},
      responder_(responder),
      server_(listen_address, find_tls_files(settings, TlsIdentity::kMember),
              std::bind_front(&StatusExchange::answer_call, this)),
      client_(list_member_addresses(settings, EtcdPort::kSupervisor),
              find_tls_files(settings, TlsIdentity::kMember), std::move(is_interrupted)) {}

void StatusExchange::publish_status(SupervisorStatus status) {
  status.fingerprint = fingerprint_;
  const std::lock_guard lock(mutex_);
  status_ = std::move(status);
}

ClusterView StatusExchange::fetch_view() {
  std::vector<RpcResult> results = client_.call_all_servers(kGetStatusMethod, timeout_);
  results[index_].response = encode_status();
  ClusterView view(results.size());
  last_error_.clear();
  for (size_t member = 0; member < view.size(); ++member) {
    const RpcResult& result = results[member];
    view[member] = parse_status(result, fingerprint_);
    if (view[member] && !view[member]->disk_refusal.empty()) {
      last_error_ = fmt::format("etcd:{}: {}", member, view[member]->disk_refusal);
      view[member].reset();
      continue;
    }
    if (view[member]) continue;
    last_error_ = fmt::format(
        "etcd:{}: {}", member,
        result.response ? "its version, cluster.name or etcd addresses differ" : result.error);
  }
  return view;
}

std::string StatusExchange::answer_call(std::string_view method, std::string_view body) {
  if (method == kGetStatusMethod) return encode_status();
  const auto request = decode<RestartRequest>(view_text(body));
  if (method != kRestartMethod || !request) return {};
  RestartReport report = responder_.answer_request(*request);
  has_accepted_restart_ = responder_.get_accepted_id() != 0;
  const std::lock_guard lock(mutex_);
  report.is_ready = status_.voter && status_.has_quorum;
  const Bytes encoded = encode(report);
  return {encoded.begin(), encoded.end()};
}

std::string StatusExchange::encode_status() {
  const std::lock_guard lock(mutex_);
  const Bytes encoded = encode(status_);
  return {encoded.begin(), encoded.end()};
}

}  // namespace talvik
