#include "etcd/supervisor/etcd_admin.h"

#include "base/system.h"
#include "etcd/log_transactions.h"

namespace talvik {
namespace {

std::string encode_member_id(uint64_t member_id) {
  etcd::MemberId request;
  request.set_id(member_id);
  return request.SerializeAsString();
}

}  // namespace

EtcdAdmin::EtcdAdmin(const EtcdSettings& settings, std::function<bool()> is_interrupted)
    : client_(list_member_addresses(settings, EtcdPort::kClient),
              find_tls_files(settings, TlsIdentity::kMember), std::move(is_interrupted)),
      timeout_(settings.request_timeout) {}

std::optional<EtcdAdmin::StoredHead> EtcdAdmin::read_head(size_t member) {
  etcd::KeyRange request;
  request.set_key(kHeadKey);
  const std::optional<etcd::RangeResult> result = read_range(member, request);
  if (!result || result->pairs().empty()) return std::nullopt;
  const std::optional<LogHead> head = decode_head(result->pairs(0).value());
  if (!head) return std::nullopt;
  return StoredHead{result->header().revision(), *head};
}

std::optional<etcd::RangeResult> EtcdAdmin::read_range(size_t member, const etcd::KeyRange& range) {
  return etcd::parse_message<etcd::RangeResult>(
      call_member(member, etcd::kRangeMethod, range.SerializeAsString()));
}

std::optional<int64_t> EtcdAdmin::read_revision(size_t member) {
  etcd::KeyRange request;
  request.set_key(kHeadKey);
  request.set_serializable(true);
  const std::optional<etcd::RangeResult> result = read_range(member, request);
  return result ? std::optional(result->header().revision()) : std::nullopt;
}

bool EtcdAdmin::is_leader(size_t member) {
  const auto status =
      etcd::parse_message<etcd::Status>(call_member(member, etcd::kStatusMethod, {}));
  return status && etcd::is_leader(*status);
}

Duration EtcdAdmin::measure_write_time(size_t member) {
  etcd::Transaction transaction;
  transaction.add_on_success()->mutable_remove()->set_key("absent");
  const Time start_time = get_monotonic_time();
  return commit_transaction(member, transaction) ? get_monotonic_time() - start_time
                                                 : Duration::max();
}

bool EtcdAdmin::commit_transaction(size_t member, const etcd::Transaction& transaction) {
  return call_member(member, etcd::kTransactionMethod, transaction.SerializeAsString()).has_value();
}

std::optional<etcd::MemberList> EtcdAdmin::list_members(size_t member) {
  return etcd::parse_message<etcd::MemberList>(call_member(member, etcd::kListMembersMethod, {}));
}

std::optional<etcd::MemberAdditionResult> EtcdAdmin::add_learner(size_t member,
                                                                 const std::string& peer_url) {
  etcd::MemberAddition request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return etcd::parse_message<etcd::MemberAdditionResult>(
      call_member(member, etcd::kAddMemberMethod, request.SerializeAsString()));
}

bool EtcdAdmin::set_peer_url(size_t member, uint64_t updated_id, const std::string& peer_url) {
  etcd::MemberUpdate request;
  request.set_id(updated_id);
  request.add_peer_urls(peer_url);
  return call_member(member, etcd::kUpdateMemberMethod, request.SerializeAsString()).has_value();
}

bool EtcdAdmin::remove_member(size_t member, uint64_t removed_id) {
  return call_member(member, etcd::kRemoveMemberMethod, encode_member_id(removed_id)).has_value();
}

bool EtcdAdmin::promote_learner(size_t member, uint64_t learner_id) {
  return call_member(member, etcd::kPromoteMemberMethod, encode_member_id(learner_id)).has_value();
}

std::optional<std::string> EtcdAdmin::call_member(size_t member, const char* method,
                                                  const std::string& request) {
  RpcResult result = client_.call_server(member, method, request, timeout_);
  last_error_ = std::move(result.error);
  return std::move(result.response);
}

}  // namespace talvik
