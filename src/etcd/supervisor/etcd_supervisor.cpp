// Carries out the decisions of recovery_policy.h.
#include "etcd/supervisor/etcd_supervisor.h"

#include "base/log.h"

#include <atomic>
#include <csignal>
#include <deque>
#include <thread>

#include "etcd/supervisor/etcd_admin.h"
#include "etcd/supervisor/etcd_process.h"
#include "etcd/supervisor/log_scrubber.h"
#include "etcd/supervisor/member_store.h"
#include "etcd/supervisor/status_exchange.h"
#include "wire/disk_messages.h"

namespace talvik {
namespace {

constexpr Duration kMinPollInterval = 10ms;
constexpr Duration kMaxPollInterval = 200ms;
constexpr Duration kMaxRestartDelay = 5s;
constexpr Duration kFullDiskRetryDelay = 1s;
constexpr int kMaxFailedStartCount = 5;
/// In a cluster of up to this size, a quorum can remove only one voter, and then needs all others.
/// In a larger one, a voter stays until its successor is promoted: otherwise the quorum of the
/// remaining voters could be a minority of the disks.
constexpr size_t kMaxEarlyRemovalMemberCount = 3;
/// A stall lasts at least this many election timeouts, whatever `etcd.stall_timeout` is.
constexpr int kMinStallElections = 10;
/// Without a change, the poll interval is the time since the last one divided by this.
constexpr int kPollBackoffDivisor = 20;
/// The timeout level returns to 0 after this many fast writes, which are at least kMaxPollInterval
/// apart. A slow one cancels several.
constexpr int kMinFastWriteCount = 50;
constexpr int kSlowWritePenalty = 10;
constexpr Duration kScrubPassInterval = 1s;
/// After each page of the scrub, a voter waits this many times as long as the page took.
constexpr int kScrubDelayFactor = 50;

std::atomic<bool> stop_requested = false;

void install_signal_handlers() {
  struct sigaction action {};
  action.sa_handler = [](int) { stop_requested = true; };
  action.sa_flags = SA_RESTART;
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) {
    sigaction(signal, &action, nullptr);
    sigaddset(&signals, signal);
  }
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

uint64_t get_unix_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

bool is_identity_of(const etcd::Member& member, size_t index) {
  return !member.peer_urls().empty() && EtcdCommand::is_peer_url_of(member.peer_urls(0), index);
}

/// One start of etcd.
struct Incarnation {
  std::filesystem::path directory;
  std::unique_ptr<EtcdProcess> process;
  std::deque<etcd::Transaction> seed;  ///< What the seed member has still to commit.
  bool adopted = false;                ///< All members were seen to run the plan.
  uint64_t learner_id = 0;
  int64_t join_revision = 0;  ///< Covers every write that the old directory may have acknowledged.
  bool caught_up = false;
  bool has_previous_voter = false;  ///< See kMaxEarlyRemovalMemberCount.
  LogScrubber scrubber;
  Time scrub_time;                 ///< The earliest for the next page.
  ptrdiff_t started_count = 0;     ///< Of the members that were seen to have started the plan.
  int64_t seed_revision = 0;       ///< The last one seen during the seeding. An empty etcd has 1.
  std::optional<Time> stall_time;  ///< Since when is_stalled has been true.
};

class Supervisor {
 public:
  Supervisor(const EtcdSettings& settings, size_t index, MemberDisk disk,
             RestartResponder& responder)
      : disk_(std::move(disk)),
        settings_(settings),
        cluster_name_(settings.cluster_name),
        index_(index),
        command_(settings, index),
        exchange_(settings, index, command_.get_listen_address(EtcdPort::kSupervisor), responder,
                  [this] { return is_interrupted(); }),
        admin_(settings, [this] { return is_interrupted(); }) {
    command_.check_ports();
    if (disk_.id != 0) store_.emplace(settings.members.at(index).data_directory);
  }

  bool run(const std::function<bool()>& has_other_disk) {
    store_ ? stop_etcd(0) : refuse_disk(describe_unformatted_disk(disk_.format_command));
    while (!is_stopping()) {
      if (!status_.disk_refusal.empty()) {
        if (has_other_disk()) return true;
      } else if (!incarnation_) {
        if (is_cold_start_refused_ && has_other_disk()) return true;
        advance_stopped_member();
      } else if (incarnation_->process->has_exited()) {
        handle_exit();
      } else {
        advance_running_member();
      }
      exchange_.publish_status(status_);
      const Duration unchanged_time = get_monotonic_time() - change_time_;
      sleep_for(
          std::clamp(unchanged_time / kPollBackoffDivisor, kMinPollInterval, kMaxPollInterval));
    }
    return false;
  }

 private:
  bool is_stopping() const { return stop_requested || exchange_.has_accepted_restart(); }
  bool is_interrupted() const {
    return is_stopping() || (incarnation_ && incarnation_->process->has_exited());
  }

  void sleep_for(Duration duration) const {
    const Time deadline = get_monotonic_time() + duration;
    while (!is_interrupted() && get_monotonic_time() < deadline) {
      std::this_thread::sleep_for(std::min(deadline - get_monotonic_time(), 2 * kMinPollInterval));
    }
  }

  /// Logs `state` unless it is the last one logged.
  void report_state(const std::string& state) {
    if (state == reported_state_) return;
    reported_state_ = state;
    change_time_ = get_monotonic_time();
    spdlog::info("member {}", state);
  }

  void refuse_disk(const std::string& reason) {
    spdlog::error("{}", reason);
    status_ = {.disk_refusal = reason};
  }

  void stop_etcd(uint8_t next_timeout_level) {
    incarnation_.reset();
    exchange_.publish_status({});
    const StoredLog& log = stored_log_ = store_->read_log();
    const std::optional<DiskTable> disks = store_->read_disk_table();
    disk_.is_new = !disk_.is_adopted && disks &&
                   !have_same_origin(get_disk_record(*disks, index_).disk_id, disk_.id);
    status_ = {.nonce = draw_system_random() | 1,
               .position = log.position,
               .last_entry = log.last_entry,
               .last_commit = log.last_commit,
               .ledger_id = get_head(log.keys).ledger_id,
               .log_size_bytes = log.get_size_bytes(),
               .highest_generation = log.highest_generation,
               .restoration_sequence = log.restoration_sequence,
               .damaged = log.damaged,
               .timeout_level = next_timeout_level,
               .disk = disk_,
               .disks = disks.value_or(DiskTable{}),
               .has_damaged_disk_table = !disks};
    merge_disk_tables(status_.disks, log.disks);
    exchange_.publish_status(status_);
    report_state(fmt::format("is stopped at generation={} term={} write_count={}",
                             log.position.generation, log.position.term, log.position.write_count));
  }

  void handle_exit() {
    // A learner also exits when its contact fails, but a forming member only for a local cause.
    if (!has_had_quorum_ && incarnation_->learner_id == 0 &&
        ++failed_start_count_ == kMaxFailedStartCount) {
      throw std::runtime_error(
          fmt::format("etcd exited at each of {} starts", kMaxFailedStartCount));
    }
    restart_delay_ = incarnation_->caught_up
                         ? Duration{}
                         : std::min(2 * restart_delay_ + kMinPollInterval, kMaxRestartDelay);
    report_state("has exited");
    const bool was_learner = !status_.voter;
    stop_etcd(0);
    // etcd allows one learner, so this one would keep the other members from rejoining.
    if (was_learner) {
      const ClusterView view = exchange_.fetch_view();
      if (const auto contact = find_quorum_member(view)) remove_stale_members(*contact, view);
    }
    sleep_for(restart_delay_);
  }

  void advance_stopped_member() {
    const ClusterView view = exchange_.fetch_view();
    is_cold_start_refused_ = find_cold_start_refusal(view).has_value();
    // The clock keeps generation numbers unique even if every disk has forgotten the highest one.
    std::visit(Overloaded{[&](const Wait& wait) { report_wait(wait.reason); },
                          [&](const Form& form) { form_cluster(form.plan); },
                          [&](const Rejoin& rejoin) { rejoin_cluster(rejoin, view); }},
               decide_start(view, index_, get_unix_time_ms()));
  }

  void report_wait(const std::string& reason) {
    const std::string& error = exchange_.get_last_error();
    report_state("waits: " + reason + (error.empty() ? "" : " (" + error + ")"));
  }

  void form_cluster(const GenerationPlan& plan) {
    // Once all members have published `plan`, it may be seeded, so the disk must show it first.
    std::optional<std::filesystem::path> directory = prepare_directory(plan.generation, plan.disks);
    if (!directory) return;
    EtcdLaunch launch{.data_directory = *directory, .timeout_level = plan.timeout_level};
    fast_write_count_ = 0;
    for (size_t member = 0; member < plan.nonces.size(); ++member) {
      launch.peer_urls.push_back(command_.format_peer_url(member, plan.nonces[member]));
    }
    launch.own_peer_url = launch.peer_urls[index_];
    std::vector<etcd::Transaction> seed;
    if (plan.seed_member == index_)
      seed = build_seed_transactions(stored_log_.create_seed_keys(cluster_name_, plan.disks));
    start_etcd(plan, launch);
    std::ranges::move(seed, std::back_inserter(incarnation_->seed));
    status_.voter = true;
    report_state(
        fmt::format("forms generation={} seed_member={}", plan.generation, plan.seed_member));
  }

  void rejoin_cluster(const Rejoin& rejoin, const ClusterView& view) {
    set_timeout_level(rejoin.timeout_level);
    const std::optional<DiskTable> disks = commit_disk(rejoin.contact);
    const auto directory = disks ? prepare_directory(rejoin.plan.generation, *disks) : std::nullopt;
    if (!directory) return;
    EtcdLaunch launch{.data_directory = *directory,
                      .own_peer_url = command_.format_peer_url(index_, draw_system_random()),
                      .joins_existing_cluster = true,
                      .timeout_level = has_fast_writes() ? uint8_t{0} : rejoin.timeout_level};
    const auto stored = admin_.read_head(rejoin.contact);
    const auto addition = stored && remove_stale_members(rejoin.contact, view)
                              ? admin_.add_learner(rejoin.contact, launch.own_peer_url)
                              : std::nullopt;
    if (!stored || !addition) {
      std::filesystem::remove_all(*directory);
      report_state("cannot rejoin yet: " + admin_.get_last_error());
      return;
    }
    for (const etcd::Member& member : addition->members()) {
      std::ranges::copy(member.peer_urls(), std::back_inserter(launch.peer_urls));
    }
    start_etcd(rejoin.plan, launch);
    incarnation_->learner_id = addition->added().id();
    incarnation_->join_revision = stored->revision;
    incarnation_->has_previous_voter = view.size() > kMaxEarlyRemovalMemberCount;
    status_.seeded = true;
    report_state(fmt::format("joins generation={} as a learner", rejoin.plan.generation));
  }

  /// Returns the DiskTable of the running log, once it has this member's disk. A new disk is
  /// committed before its member joins, so that the other members alone hold that write.
  std::optional<DiskTable> commit_disk(size_t contact) {
    etcd::KeyRange request;
    request.set_key(kDisksKey);
    const std::optional<etcd::RangeResult> result = admin_.read_range(contact, request);
    const std::string value = result && result->pairs_size() == 1 ? result->pairs(0).value() : "";
    auto disks = decode<DiskTable>(strip_checksum(kDisksKey, value).value_or(ByteView{}));
    if (!disks) {
      report_state("cannot rejoin yet: no intact disk table: " + admin_.get_last_error());
      return std::nullopt;
    }
    DiskRecord& record = disks->at(index_);
    if (record.disk_id == disk_.id) {
      // A disk that cannot store the record of its rejoin would count as an earlier image. This
      // write tests for space. It lacks the record, which no image may have before the log does.
      if (!store_disk_table(*disks)) return std::nullopt;
      DiskTable later_disks = *disks;
      record_rejoin(later_disks, index_);
      // A log that takes no write, as at its quota, must not keep its members out.
      const bool is_written = admin_.commit_transaction(
          contact, build_swap_transaction(kDisksKey, value, encode(later_disks)));
      return is_written ? later_disks : disks;
    }
    if (disk_.may_follow(record)) {
      record.set_disk_id(disk_.id);
      admin_.commit_transaction(contact, build_swap_transaction(kDisksKey, value, encode(*disks)));
    } else {
      refuse_disk(describe_replaced_disk(disk_.format_command));
    }
    return std::nullopt;
  }

  /// Stores `disks`, and returns a new member directory, unless the disk is full.
  std::optional<std::filesystem::path> prepare_directory(uint64_t generation,
                                                         const DiskTable& disks) {
    if (store_->read_disk_table() != disks && !store_disk_table(disks)) return std::nullopt;
    return store_->create_member_directory(generation);
  }

  /// If the disk is full, renews the status, waits kFullDiskRetryDelay, and returns false.
  bool store_disk_table(const DiskTable& disks) {
    if (store_->store_disk_table(disks)) return true;
    stop_etcd(0);
    sleep_for(kFullDiskRetryDelay);
    return false;
  }

  /// Removes this member's previous identity, or disables the address of a voter that must stay,
  /// because the next etcd would act on its messages. etcd allows one learner, so it also removes
  /// one whose supervisor does not answer.
  bool remove_stale_members(size_t contact, const ClusterView& view) {
    const std::optional<etcd::MemberList> list = admin_.list_members(contact);
    if (!list) return false;
    for (const etcd::Member& member : list->members()) {
      for (size_t index = 0; index < view.size(); ++index) {
        const bool stale = index == index_ || (member.is_learner() && !view[index]);
        if (!stale || !is_identity_of(member, index)) continue;
        const std::string disabled_url = EtcdCommand::disable_peer_url(member.peer_urls(0));
        const bool is_done = member.is_learner() || view.size() <= kMaxEarlyRemovalMemberCount
                                 ? admin_.remove_member(contact, member.id())
                                 : member.peer_urls(0) == disabled_url ||
                                       admin_.set_peer_url(contact, member.id(), disabled_url);
        if (!is_done) return false;
      }
    }
    return true;
  }

  /// Requires that this member's present identity is a voter.
  bool remove_previous_voters() {
    const std::optional<etcd::MemberList> list = admin_.list_members(index_);
    return list && std::ranges::all_of(list->members(), [&](const etcd::Member& member) {
             return member.id() == incarnation_->learner_id || !is_identity_of(member, index_) ||
                    admin_.remove_member(index_, member.id());
           });
  }

  void start_etcd(const GenerationPlan& plan, EtcdLaunch launch) {
    if (launch.timeout_level > 0) {
      spdlog::warn("timeout_level={} lengthens etcd.election_timeout, because elections stalled",
                   launch.timeout_level);
    }
    set_timeout_level(launch.timeout_level);
    status_ = {.timeout_level = launch.timeout_level, .plan = plan};
    exchange_.publish_status(status_);
    stored_log_ = {};
    launch.seed_size_bytes = plan.seed_size_bytes;
    incarnation_ = {launch.data_directory,
                    std::make_unique<EtcdProcess>(command_.build_arguments(launch),
                                                  store_->get_lock_descriptor())};
  }

  void set_timeout_level(uint8_t level) {
    admin_.set_timeout(settings_.request_timeout * (1 << level));
    stall_timeout_ =
        std::max(settings_.stall_timeout, kMinStallElections * settings_.election_timeout) *
        (1 << level);
  }

  void advance_running_member() {
    status_.started = std::filesystem::exists(incarnation_->directory / "member/wal");
    exchange_.publish_status(status_);
    if (!incarnation_->caught_up) admin_.reset_backoff();
    if (status_.voter && status_.seeded && get_monotonic_time() >= incarnation_->scrub_time)
      scrub_page();
    if (status_.damaged && should_replace_damaged_log(exchange_.fetch_view(), index_)) {
      report_state("stops: its database is damaged");
      return stop_etcd(0);
    }
    // A learner refuses this read, so it also detects a promotion whose response was lost.
    const auto stored = admin_.read_head(index_);
    status_.has_quorum = stored.has_value();
    if (stored) {
      handle_quorum(stored->head);
      if (status_.timeout_level > 0) reset_timeout_level_if_fast();
      return;
    }
    exchange_.publish_status(status_);
    if (incarnation_->caught_up) report_state("has no quorum");
    const ClusterView view = exchange_.fetch_view();
    if (stop_if_unrecoverable(view)) return;
    if (!status_.voter) promote_learner(view);
    incarnation_->adopted |= is_adopted(view, *status_.plan);
    if (incarnation_->adopted) commit_seed();
  }

  /// Returns `std::nullopt` if etcd does not answer.
  std::optional<LogScrubber::Result> scrub_page() {
    using enum LogScrubber::Result;
    const Time start_time = get_monotonic_time();
    const auto page = admin_.read_range(index_, incarnation_->scrubber.build_request());
    const Time now = get_monotonic_time();
    incarnation_->scrub_time = now + (page ? kScrubDelayFactor * (now - start_time) : 0s);
    const auto result =
        page ? std::optional(incarnation_->scrubber.verify_page(*page)) : std::nullopt;
    if (result != kInProgress) incarnation_->scrub_time += kScrubPassInterval;
    if (result == kDamaged && !status_.damaged)
      spdlog::error("a value in {} has a wrong checksum", incarnation_->directory.string());
    if (result == kDamaged || result == kIntact) status_.damaged = result == kDamaged;
    exchange_.publish_status(status_);
    return result;
  }

  /// Completes the scrub's pass. Returns true if it finds no damage.
  bool verify_values() {
    std::optional<LogScrubber::Result> result = scrub_page();
    while (result == LogScrubber::Result::kInProgress) result = scrub_page();
    return result == LogScrubber::Result::kIntact;
  }

  void handle_quorum(const LogHead& head) {
    has_had_quorum_ = status_.voter = status_.seeded = true;
    exchange_.publish_status(status_);
    incarnation_->stall_time.reset();
    incarnation_->seed.clear();
    if (!std::exchange(incarnation_->caught_up, true)) {
      store_->retire_old_directories(incarnation_->directory, head);
    }
    if (incarnation_->has_previous_voter)
      incarnation_->has_previous_voter = !remove_previous_voters();
    report_state("is a voter with a quorum");
  }

  bool has_fast_writes() const { return fast_write_count_ == kMinFastWriteCount; }

  void sample_write_time() {
    const Time now = get_monotonic_time();
    if (now < write_sample_time_ + kMaxPollInterval) return;
    write_sample_time_ = now;
    const bool is_fast = admin_.measure_write_time(index_) < settings_.election_timeout / 2;
    fast_write_count_ =
        std::clamp(fast_write_count_ + (is_fast ? 1 : -kSlowWritePenalty), 0, kMinFastWriteCount);
  }

  void reset_timeout_level_if_fast() {
    sample_write_time();
    status_.is_leader = admin_.is_leader(index_);
    exchange_.publish_status(status_);
    if (!has_fast_writes() || find_member_to_reset(exchange_.fetch_view()) != index_) return;
    report_state("stops: its writes are fast enough for etcd.election_timeout");
    stop_etcd(0);
  }

  /// True if a further member has started the new generation since the last call.
  bool has_member_started(const ClusterView& view) {
    const ptrdiff_t count = std::ranges::count_if(view, [this](const auto& status) {
      return status && status->started && status->plan == status_.plan;
    });
    return !status_.seeded && count > std::exchange(incarnation_->started_count, count);
  }

  /// True if, since the last call, the new generation's etcd has begun to serve clients or another
  /// member has copied further keys into it.
  bool has_seed_advanced() {
    int64_t& revision = incarnation_->seed_revision;
    // The seed member repeats a transaction that times out, and each attempt may add a revision.
    if (status_.seeded || (status_.plan->seed_member == index_ && revision > 0)) return false;
    const int64_t previous =
        std::exchange(revision, admin_.read_revision(index_).value_or(revision));
    return revision > previous;
  }

  /// Stops etcd, and returns true, if it cannot regain a quorum.
  bool stop_if_unrecoverable(const ClusterView& view) {
    if (const auto reason = find_stop_reason(view, index_)) {
      report_state("stops: " + *reason);
      stop_etcd(0);
      return true;
    }
    std::optional<Time>& stall_time = incarnation_->stall_time;
    if (!is_stalled(view)) {
      stall_time.reset();
      return false;
    }
    if (has_member_started(view) || !stall_time) stall_time = get_monotonic_time();
    if (get_monotonic_time() - *stall_time < stall_timeout_) return false;
    if (has_seed_advanced()) {
      stall_time.reset();
      return false;
    }
    // If all members run and reach each other, syncs probably take longer than an election.
    const bool is_slow = is_adopted(view, *status_.plan) && command_.can_reach_majority();
    const int level = status_.timeout_level + (is_slow ? 1 : 0);
    report_state("stops: no quorum within etcd.stall_timeout");
    stop_etcd(std::min<int>(level, kMaxTimeoutLevel));
    return true;
  }

  /// etcd's own readiness test passes at 90% of the leader's index, hence the revision test.
  /// The old directory goes after the promotion, so the received values are verified before it.
  void promote_learner(const ClusterView& view) {
    const std::optional<size_t> contact = find_quorum_member(view);
    const std::optional<int64_t> revision = contact ? admin_.read_revision(index_) : std::nullopt;
    if (revision >= incarnation_->join_revision && verify_values()) {
      status_.voter = admin_.promote_learner(*contact, incarnation_->learner_id);
    }
  }

  void commit_seed() {
    std::deque<etcd::Transaction>& seed = incarnation_->seed;
    while (!seed.empty() && admin_.commit_transaction(index_, seed.front())) {
      seed.pop_front();
      incarnation_->stall_time.reset();
    }
  }

  MemberDisk disk_;
  EtcdConfig settings_;
  std::string cluster_name_;
  size_t index_;
  EtcdCommand command_;
  std::optional<MemberStore> store_;  // Unless the directory is unformatted.
  StatusExchange exchange_;
  EtcdAdmin admin_;
  SupervisorStatus status_;
  StoredLog stored_log_;  // While etcd is stopped.
  std::optional<Incarnation> incarnation_;
  Duration stall_timeout_{};
  Duration restart_delay_{};
  bool has_had_quorum_ = false;
  bool is_cold_start_refused_ = false;
  int failed_start_count_ = 0;
  int fast_write_count_ = 0;
  Time write_sample_time_;
  std::string reported_state_;
  Time change_time_;
};

}  // namespace

bool run_etcd_supervisor(const EtcdSettings& settings, uint16_t index, const MemberDisk& disk,
                         RestartResponder& responder, const std::function<bool()>& has_other_disk) {
  install_signal_handlers();
  const bool is_disk_replaced = Supervisor(settings, index, disk, responder).run(has_other_disk);
  if (stop_requested) responder.refuse_restarts();
  return is_disk_replaced;
}

}  // namespace talvik
