// The gRPC methods of etcd, with their request and response messages in etcd.proto.
#pragma once

#include <optional>

#include "etcd.pb.h"

namespace talvik::etcd {

/// KeyRange to RangeResult.
inline constexpr const char* kRangeMethod = "/etcdserverpb.KV/Range";
/// Transaction to TransactionResult.
inline constexpr const char* kTransactionMethod = "/etcdserverpb.KV/Txn";
/// An empty request to Status.
inline constexpr const char* kStatusMethod = "/etcdserverpb.Maintenance/Status";
/// An empty request to MemberList.
inline constexpr const char* kListMembersMethod = "/etcdserverpb.Cluster/MemberList";
/// MemberAddition to MemberAdditionResult.
inline constexpr const char* kAddMemberMethod = "/etcdserverpb.Cluster/MemberAdd";
/// MemberUpdate to a response that is ignored.
inline constexpr const char* kUpdateMemberMethod = "/etcdserverpb.Cluster/MemberUpdate";
/// MemberId to MemberList.
inline constexpr const char* kRemoveMemberMethod = "/etcdserverpb.Cluster/MemberRemove";
/// MemberId to MemberList.
inline constexpr const char* kPromoteMemberMethod = "/etcdserverpb.Cluster/MemberPromote";

/// Returns `std::nullopt` if `encoded` is absent or malformed.
template <class Message>
std::optional<Message> parse_message(const std::optional<std::string>& encoded) {
  Message message;
  if (!encoded || !message.ParseFromString(*encoded)) return std::nullopt;
  return message;
}

inline bool is_leader(const Status& status) {
  return status.leader_id() != 0 && status.leader_id() == status.header().member_id();
}

}  // namespace talvik::etcd
