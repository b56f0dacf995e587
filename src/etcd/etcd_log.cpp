// A request goes to the last known leader. While it is overdue, all members are probed for their
// Raft status, and the identical request is resent to each new leader. A slow disk thus causes no
// duplicate proposals. See journal/etcd-client-failover.md.
#include "etcd/etcd_log.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>
#include "base/log.h"

#include <algorithm>
#include <utility>

#include "base/moving_average.h"
#include "etcd/log_transactions.h"
#include "etcd/rpc.h"

namespace talvik {
namespace {

/// Keeps all channels open and the leader known while no request is overdue.
constexpr Duration kIdleProbeInterval = 500ms;
constexpr double kResponseWindow = 16;

class EtcdLog final : public OutcomeLog {
 public:
  EtcdLog(const EtcdSettings& settings, EventLoop& loop)
      : settings_(settings),
        cluster_name_(settings.cluster_name),
        loop_(loop),
        timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK)),
        client_(list_member_addresses(settings, EtcdPort::kClient),
                find_tls_files(settings, TlsIdentity::kClient)),
        members_(settings.members.size()) {
    check_system_call(static_cast<bool>(timer_), "timerfd_create");
    loop_.watch(timer_.get(), EPOLLIN, [this](uint32_t, Time now) { handle_timer(now); });
    schedule_timer(get_monotonic_time());
  }

  ~EtcdLog() override { loop_.unwatch(timer_.get()); }

  void write(const LogWrite& write, WriteCallback callback) override {
    start_request(
        build_write_transaction(write),
        [next = write.next, callback = std::move(callback)](const auto& result, Time now) {
          callback(parse_write_result(result, next), now);
        });
  }

  void read(uint64_t from_sequence, bool with_checkpoint, ReadCallback callback) override {
    start_request(build_read_transaction(from_sequence, with_checkpoint),
                  [this, callback = std::move(callback)](const auto& result, Time now) {
                    callback(is_foreign(result) ? std::nullopt : parse_read_result(result), now);
                  });
  }

 private:
  /// Receives an empty result after a timeout.
  using Completion = std::function<void(const etcd::TransactionResult&, Time)>;

  struct Member {
    etcd::Status status;  // The last one received.
    RpcClient::CallHandle probe;
    Time probe_deadline;
  };
  struct Attempt {
    RpcClient::CallHandle call;  // Null if none is in flight.
    uint64_t term = 0;           // The member's term when the call started.
  };
  struct Request {
    std::string encoded;
    Completion complete;
    size_t first_member;
    Time start_time;
    Time leader_time;               // When a leader last answered a probe, or `start_time`.
    std::vector<Attempt> attempts;  // By member.
  };

  /// The log of another cluster counts as unavailable, so a manager goes on once it is replaced. A
  /// write needs no check: it compares the head that a read has returned.
  bool is_foreign(const etcd::TransactionResult& result) {
    const std::string name = find_cluster_name(result).value_or(cluster_name_);
    if (name == cluster_name_) return false;
    if (std::exchange(reported_name_, name) != name) {
      spdlog::error("etcd holds the outcome log of cluster.name={}, not of cluster.name={}", name,
                    cluster_name_);
    }
    return true;
  }

  /// Returns a callback for any thread that runs `handler` on the loop, unless the log is gone.
  RpcClient::Callback bind_to_loop(std::function<void(const RpcResult&, Time)> handler) {
    return [&loop = loop_, lifetime = std::weak_ptr(lifetime_),
            handler = std::move(handler)](RpcResult result) {
      loop.post([lifetime, handler, result = std::move(result)](Time) {
        if (!lifetime.expired()) handler(result, get_monotonic_time());
      });
    };
  }

  void start_request(const etcd::Transaction& transaction, Completion complete) {
    const Time now = get_monotonic_time();
    const uint64_t request_id = ++request_count_;
    requests_[request_id] = {
        transaction.SerializeAsString(),      std::move(complete), preferred_member_, now, now,
        std::vector<Attempt>(members_.size())};
    send_request(request_id, preferred_member_);
    schedule_timer(now + get_overdue_age());
  }

  void send_request(uint64_t request_id, size_t member) {
    Request& request = requests_.at(request_id);
    const uint64_t term = members_[member].status.term();
    auto callback = bind_to_loop([=, this](const RpcResult& result, Time now) {
      handle_response(request_id, member, term, result, now);
    });
    request.attempts[member] = {
        client_.start_call(member, etcd::kTransactionMethod, request.encoded, std::move(callback)),
        term};
  }

  void handle_response(uint64_t request_id, size_t member, uint64_t term, const RpcResult& result,
                       Time now) {
    const auto found = requests_.find(request_id);
    if (found == requests_.end()) return;
    if (const auto response = etcd::parse_message<etcd::TransactionResult>(result.response)) {
      if (member != found->second.first_member) preferred_member_ = member;
      response_seconds_.add_sample(
          to_seconds(std::min(now - found->second.start_time, settings_.election_timeout / 2)));
      requests_.extract(found).mapped().complete(*response, now);
    } else if (Attempt& attempt = found->second.attempts[member]; attempt.term == term) {
      attempt.call.reset();
    }
  }

  void handle_timer(Time now) {
    uint64_t expiration_count = 0;
    if (::read(timer_.get(), &expiration_count, sizeof expiration_count) < 0) return;
    timer_time_ = kNever;
    const bool overdue = !requests_.empty() && is_overdue(requests_.begin()->second, now);
    if (overdue || now >= idle_probe_time_) probe_members(now);
    schedule_timer(idle_probe_time_);
    if (requests_.empty()) return;
    const Time start_time = requests_.begin()->second.start_time;
    schedule_timer(overdue ? now + settings_.resend_interval : start_time + get_overdue_age());
    if (now >= start_time + settings_.request_timeout) {
      schedule_timer(now);  // For the next request: the callback may destroy the log.
      requests_.extract(requests_.begin()).mapped().complete({}, now);
    }
  }

  bool is_overdue(const Request& request, Time now) const {
    return now >= request.start_time + get_overdue_age();
  }

  /// Twice the usual response time, so that a busy machine gets no probes in addition. No leader is
  /// replaced before `election_timeout`, which bounds it.
  Duration get_overdue_age() const {
    return std::max(settings_.resend_interval, from_seconds(2 * response_seconds_.get_value()));
  }

  void probe_members(Time now) {
    idle_probe_time_ = now + kIdleProbeInterval;
    for (size_t index = 0; index < members_.size(); ++index) {
      Member& member = members_[index];
      if (member.probe && now < member.probe_deadline) continue;
      const Time deadline = member.probe_deadline = now + settings_.request_timeout;
      member.probe = client_.start_call(
          index, etcd::kStatusMethod, {},
          bind_to_loop([this, index, deadline](const RpcResult& result, Time response_time) {
            if (members_[index].probe_deadline == deadline) {
              handle_probe(index, result, response_time);
            }
          }));
    }
  }

  void handle_probe(size_t member, const RpcResult& result, Time now) {
    members_[member].probe.reset();
    const auto status = etcd::parse_message<etcd::Status>(result.response);
    if (!status) return;
    members_[member].status = *status;
    if (status->leader_id() == 0 || status->is_learner() || is_superseded(*status)) return;
    const bool is_leader = etcd::is_leader(*status);
    if (is_leader) preferred_member_ = member;
    for (auto& [request_id, request] : requests_) {
      if (is_leader) request.leader_time = now;
      const Attempt& attempt = request.attempts[member];
      if (attempt.call && attempt.term == status->term()) continue;
      // A follower forwards to a leader that this client cannot reach.
      if (is_leader || now >= request.leader_time + 2 * settings_.resend_interval) {
        send_request(request_id, member);
      }
    }
  }

  /// True if another member of the same cluster follows a leader of a higher term.
  bool is_superseded(const etcd::Status& status) const {
    return std::ranges::any_of(members_, [&](const Member& other) {
      return other.status.header().cluster_id() == status.header().cluster_id() &&
             other.status.leader_id() != 0 && other.status.term() > status.term();
    });
  }

  /// Makes the timer expire no later than `time`.
  void schedule_timer(Time time) {
    if (time >= timer_time_) return;
    timer_time_ = time;
    const Duration offset = time.time_since_epoch();
    const itimerspec setting{.it_value = {offset / 1s, (offset % 1s).count()}};
    check_system_call(timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr) == 0,
                      "timerfd_settime");
  }

  EtcdConfig settings_;
  std::string cluster_name_;
  std::string reported_name_;  // Of the last foreign log.
  EventLoop& loop_;
  FileDescriptor timer_;
  Time timer_time_ = kNever;
  Time idle_probe_time_;
  std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
  RpcClient client_;  // Outlives the call handles below.
  std::vector<Member> members_;
  size_t preferred_member_ = 0;
  std::map<uint64_t, Request> requests_;  // By id, so the oldest is first.
  uint64_t request_count_ = 0;
  MovingAverage response_seconds_{kResponseWindow};
};

}  // namespace

std::unique_ptr<OutcomeLog> create_etcd_log(const EtcdSettings& settings, EventLoop& loop) {
  return std::make_unique<EtcdLog>(settings, loop);
}

}  // namespace talvik
