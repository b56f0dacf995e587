#include "offline/transfer/transfer.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "offline/audit/report.h"
#include "offline/scan/recomputer.h"
#include "offline/transfer/history_check.h"
#include "offline/transfer/raw_fragment_transfer.h"
#include "offline/transfer/records_transfer.h"
#include "offline/transfer/run_transfer.h"

namespace talvik {
namespace {

constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kMaxPollInterval = 3s;
constexpr Duration kReportRetryInterval = 10s;

class Transfer {
 public:
  Transfer(const Dataset& source, const TransferOptions& options)
      : context_{source, options}, next_run_(options.first_run), last_run_(options.last_run) {
    if (!source.only_run) return;
    if (options.first_run == options.last_run) source.check_holds_run(options.first_run);
    next_run_ = std::max(options.first_run, *source.only_run);
    last_run_ = std::min(last_run_, *source.only_run);
  }

  /// Returns `std::nullopt` if a follower must start again, because the ledger shows that it has
  /// opened an empty mount point.
  std::optional<bool> transfer_all() {
    if (!context_.options.follow) {
      poll_ledger();
      wait_for_archives();
      context_.initial_summary = context_.ledger->get_summary();
      if (last_run_ == next_run_ && !context_.has_failed)
        context_.ledger->check_run_exists(last_run_);
      if (last_run_ > context_.ledger->get_summary().run &&
          !context_.try_step([this] { context_.ledger->check_end_is_intact(); }))
        context_.has_failed = true;
      last_run_ = std::min(last_run_, context_.ledger->get_summary().run);
      if (!context_.try_step([this] { add_destinations(); })) return false;
    }
    while (next_run_ <= last_run_ || !runs_.empty() || !deferred_runs_.empty() ||
           has_pending_reports()) {
      if (get_monotonic_time() >= next_poll_time_ && !context_.try_step([this] {
            poll_ledger();
            add_destinations();
          })) {
        if (!context_.options.follow) return false;
        next_poll_time_ = get_monotonic_time() + kTransferRetryInterval;
      }
      if (context_.options.follow && has_wrong_destination()) return std::nullopt;
      send_reports();
      if (context_.destinations.empty() || !advance_runs()) context_.wait_for_job(next_poll_time_);
    }
    return !context_.has_failed && context_.try_step([this] { check_requested_run(); });
  }

 private:
  /// A single pass must cover what was committed before its start. Reports an error if the archives
  /// may lack some of that.
  void wait_for_archives() {
    const TransferOptions& options = context_.options;
    if (context_.source.only_run) return;
    const std::optional<uint64_t> sequence =
        options.get_committed_sequence ? options.get_committed_sequence() : std::nullopt;
    if (!sequence) return check_archives_without_manager();
    const Time deadline = get_monotonic_time() + kArchiveTimeout;
    while (context_.ledger->get_summary().position.sequence < *sequence) {
      if (get_monotonic_time() >= deadline) {
        return context_.report_error(fmt::format(
            "the transfer may omit luminosity blocks: the storage nodes that answer have archived "
            "sequence={}, but the outcome log has sequence={}",
            context_.ledger->get_summary().position.sequence, *sequence));
      }
      std::this_thread::sleep_until(next_poll_time_);
      poll_ledger();
    }
  }

  /// Returns the storage nodes that are not retired, whether the source has them or not.
  std::set<uint16_t> list_member_nodes() const {
    const TransferOptions& options = context_.options;
    const LedgerSummary& summary = context_.ledger->get_summary();
    std::set<NodeId> retired_nodes = options.retired_nodes;
    size_t node_count = std::max(options.storage_node_count, summary.storage_nodes.size());
    if (!options.has_cluster_file && summary.run > 0) {
      try {
        Config config = parse_run_config(context_.ledger->read_run_header(summary.run).start);
        retired_nodes.merge(config.retired_nodes);
        node_count = std::max<size_t>(node_count, config.cluster.storage_nodes);
      } catch (const std::runtime_error&) {
        // The other nodes count as members.
      }
    }
    std::set<uint16_t> nodes;
    for (const auto& [node, files] : context_.source.storage_nodes) nodes.insert(node);
    for (size_t node = 0; node < node_count; ++node) nodes.insert(node);
    for (const NodeId node : retired_nodes) {
      // A node whose retirement is deferred stays up, and takes further runs.
      const bool is_up =
          node.index < summary.storage_nodes.size() && !summary.storage_nodes[node.index].down;
      if (node.role == Role::kStorage && !is_up) nodes.erase(node.index);
    }
    return nodes;
  }

  /// A run needs two storage nodes, so it can be unknown only if two do not answer.
  void check_archives_without_manager() {
    const LedgerSummary& summary = context_.ledger->get_summary();
    const bool is_open = summary.run > 0 && summary.state != RunState::kStopped;
    if (last_run_ < summary.run || (last_run_ == summary.run && !is_open)) return;
    const std::set<uint16_t> nodes = list_member_nodes();
    Dataset members = context_.source;
    std::erase_if(members.storage_nodes,
                  [&](const auto& entry) { return !nodes.contains(entry.first); });
    const size_t absent_count = nodes.size() - Ledger(members).count_archives(0);
    if (!is_open && absent_count < 2) return;
    context_.report_error(fmt::format(
        "the transfer may omit luminosity blocks: no active manager answers, and {}",
        is_open ? fmt::format("run={} is open in the archives", summary.run)
                : fmt::format("the archives of {} storage nodes cannot be read", absent_count)));
  }

  /// Pruned blocks are skipped, which must not look like a transfer of the one requested run.
  void check_requested_run() const {
    const TransferOptions& options = context_.options;
    const RunNumber run = options.first_run;
    // A retirement has just read the same files.
    if (run != options.last_run || run == context_.last_retired_run) return;
    const bool is_pruned = context_.initial_summary.is_pruned(run);
    const uint32_t pruned_count = context_.initial_summary.retention.get_prune(run).block_count;
    if (!is_pruned && pruned_count == 0) return;
    const RunIndex index = context_.ledger->read_run_index(run);
    for (const Destination& destination : context_.destinations) {
      const ClaimedDirectory directory(destination, index.start);
      if (!directory.read_claim() || (is_pruned && !directory.read_block_count())) {
        throw std::runtime_error(fmt::format("run={} is already pruned, and is not complete at {}",
                                             run, destination.path.string()));
      }
      if (is_pruned) check_same_history(directory, index);
      try {
        if (is_pruned) {
          verify_pruned_run(directory, index);
        } else {
          verify_published_blocks(directory, index, pruned_count, options.is_new_destination,
                                  options);
          verify_raw_files(*context_.ledger, run, directory, options, pruned_count);
        }
      } catch (const std::runtime_error& error) {
        throw std::runtime_error(fmt::format(
            "run={} is {} pruned, so it cannot be repaired{}: {}", run,
            is_pruned ? "already" : "partly",
            is_pruned && !index.retired ? ", except that --retire replaces damaged records/" : "",
            error.what()));
      }
    }
    // The servers' copies are checked too, and repaired from the verified directory.
    const ClaimedDirectory directory(context_.destinations.front(), index.start);
    for (const RemoteDestination& remote : context_.remotes) {
      remote.claim_run(directory);
      for (const uint32_t block : directory.list_blocks()) {
        if (is_pruned || block < pruned_count) remote.mirror_block(directory, block);
      }
      if (is_pruned) {
        remote.mirror_records(directory, options, /*checks_all_blocks=*/true);
      } else {
        remote.mirror_files(
            directory, verify_raw_files(*context_.ledger, run, directory, options, pruned_count));
      }
    }
  }

  void verify_pruned_run(const ClaimedDirectory& directory, const RunIndex& run) const {
    const TransferOptions& options = context_.options;
    const std::filesystem::path records = directory.get_records_path();
    if (std::filesystem::exists(records)) evict_files(records);
    // The audit of the whole directory fails for what these options allow.
    if (options.allow_removed_files || options.allow_lost_events || options.is_new_destination) {
      verify_published_blocks(directory, run, run.luminosity_blocks.size(),
                              options.is_new_destination, options);
      if (!run.retired || !options.allow_removed_files || std::filesystem::exists(records)) {
        verify_published_records(records, run.start, options);
        verify_raw_files(Ledger(open_data_directory(records)), run.start.run, directory, options);
      }
      return;
    }
    const nlohmann::json errors =
        create_destination_report(directory.get_destination().path,
                                  {.runs = {run.start.run},
                                   .rejected_sample_size = 0,
                                   .allow_lost_trigger_record = options.allow_lost_trigger_record,
                                   .has_block_paths = false})
            .at("audit")
            .at("errors");
    if (!errors.empty()) throw std::runtime_error(errors[0].get<std::string>());
  }

  /// The archive against which they were opened may have been old.
  bool has_wrong_destination() {
    const LedgerSummary* summary = context_.ledger ? &context_.ledger->get_summary() : nullptr;
    if (summary == nullptr || context_.destinations.empty() ||
        std::exchange(checked_sequence_, summary->position.sequence) ==
            summary->position.sequence) {
      return false;
    }
    bool is_wrong = false;
    context_.try_step([&] {
      for (const Destination& destination : context_.destinations)
        is_wrong |= destination.is_contradicted_by(summary->destinations);
      for (const RemoteDestination& remote : context_.remotes) {
        const auto* known = summary->destinations.find_by_path(remote.get_url());
        is_wrong |= known != nullptr && known->id != remote.get_id();
      }
    });
    return is_wrong;
  }

  bool has_pending_reports() const {
    return !is_destination_refused_ &&
           (!context_.pending_reports.empty() || !context_.unreported_counts.empty());
  }

  /// Sends the commands that only inform the cluster. A follower keeps them until a manager
  /// answers.
  void send_reports() {
    const auto& try_command = context_.options.try_command;
    while (has_pending_reports() && get_monotonic_time() >= next_report_time_) {
      if (context_.pending_reports.empty()) {
        const auto progress =
            context_.unreported_counts.extract(context_.unreported_counts.begin());
        context_.pending_reports.push_back({.kind = Command::kRecordTransfer,
                                            .run = progress.key(),
                                            .pruned_blocks = {progress.key(), progress.mapped()}});
      }
      try {
        if (try_command && !try_command(context_.pending_reports.front())) {
          if (!context_.options.follow) {
            context_.pending_reports.clear();
            return context_.report_error(
                "no active manager answers, so the ledger does not record which luminosity blocks "
                "lack events; transfer again when one does");
          }
          next_report_time_ = get_monotonic_time() + kReportRetryInterval;
          return context_.options.print_progress(
              fmt::format("{} waits for an active manager",
                          describe_command(context_.pending_reports.front())));
        }
      } catch (const std::runtime_error& error) {
        context_.report_error(error.what());
        // Blocks at a refused destination must not clear the backlog.
        is_destination_refused_ = context_.pending_reports.front().kind == Command::kAddDestination;
        next_poll_time_ = {};
      }
      context_.pending_reports.pop_front();
    }
  }

  /// A single pass without pruning records no destination, and needs no manager for that.
  void add_destinations() {
    if (!context_.destinations.empty()) return;
    const TransferOptions& options = context_.options;
    std::vector<Destination> destinations =
        open_destinations(options, context_.ledger->get_summary().destinations);
    std::vector<RemoteDestination> remotes;
    std::vector<Command> commands;
    for (const std::string& url : options.remote_urls) {
      remotes.push_back(
          RemoteDestination::open(url, options, context_.ledger->get_summary().destinations));
      const auto same = std::ranges::find(destinations, remotes.back().get_id(), &Destination::id);
      if (same != destinations.end()) {
        throw InputError(fmt::format("{} and {} have one identity, so they are not two copies", url,
                                     same->path.string()));
      }
      commands.push_back(remotes.back().create_add_command());
    }
    for (const Destination& destination : destinations) {
      if (options.is_new_destination)
        destination.accept_removed_runs(context_.ledger->get_summary());
      destination.check_pruned_runs(context_.ledger->get_summary(), options);
      update_completions(destination, *context_.ledger, options);
      commands.push_back(destination.create_add_command());
    }
    for (Command& command : commands) {
      command.force = options.is_new_destination;
      if (options.follow) {
        command.destination.followed_runs = {options.first_run, options.last_run + uint64_t{1}};
      }
      if (options.prune || (options.is_new_destination && options.has_cluster_file)) {
        options.submit_command(command);
      } else if (options.follow) {
        context_.pending_reports.push_back(command);
      }
    }
    context_.destinations = std::move(destinations);
    context_.remotes = std::move(remotes);
  }

  void poll_ledger() {
    if (const auto& reload_members = context_.options.reload_members) {
      reload_members(context_.source, context_.options);
    }
    const Time start_time = get_monotonic_time();
    auto ledger = std::make_shared<const Ledger>(context_.source);
    if (context_.ledger && !ledger->is_consistent_with(context_.ledger->get_summary())) {
      throw InputError(fmt::format(
          "the storage nodes now hold the ledger of another cluster: ledger_id={:016x} does not "
          "continue ledger_id={:016x} at sequence={}",
          ledger->get_summary().ledger_id, context_.ledger->get_summary().ledger_id,
          context_.ledger->get_summary().position.sequence));
    }
    if (!context_.ledger) context_.initial_summary = ledger->get_summary();
    // The nodes that answer may be behind one that has failed.
    if (!context_.ledger || ledger->get_summary().position.sequence >=
                                context_.ledger->get_summary().position.sequence) {
      context_.ledger = std::move(ledger);
    }
    // A poll decodes the last ledger file, whose size grows with the trigger rate.
    const Time now = get_monotonic_time();
    next_poll_time_ = now + std::clamp(10 * (now - start_time), kMinPollInterval, kMaxPollInterval);
  }

  /// Returns true if a run was added or finished.
  bool advance_runs() {
    const LedgerSummary& summary = context_.ledger->get_summary();
    if (!deferred_runs_.empty() &&
        (runs_.empty() || *deferred_runs_.begin() < runs_.begin()->first)) {
      const RunNumber run = deferred_runs_.extract(deferred_runs_.begin()).value();
      runs_.try_emplace(run, context_, run);
    }
    const size_t initial_count = runs_.size();
    for (auto run = runs_.begin(); run != runs_.end();) {
      const bool is_oldest =
          run == runs_.begin() && (deferred_runs_.empty() || run->first < *deferred_runs_.begin());
      const RunTransfer::Status status = run->second.advance(is_oldest);
      context_.has_failed |= status == RunTransfer::kFailed;
      if (status == RunTransfer::kDeferred) deferred_runs_.insert(run->first);
      run = status == RunTransfer::kUnfinished ? std::next(run) : runs_.erase(run);
    }
    next_run_ =
        std::max<uint64_t>(next_run_, context_.initial_summary.retention.last_retired_run + 1ULL);
    if (!context_.has_free_slot() || next_run_ > std::min(last_run_, summary.run)) {
      return runs_.size() < initial_count;
    }
    runs_.try_emplace(next_run_, context_, next_run_);
    ++next_run_;
    return true;
  }

  TransferContext context_;
  std::map<RunNumber, RunTransfer> runs_;
  std::set<RunNumber> deferred_runs_;
  uint64_t next_run_;
  RunNumber last_run_;
  Time next_poll_time_;
  Time next_report_time_;
  uint64_t checked_sequence_ = 0;
  bool is_destination_refused_ = false;
};

}  // namespace

bool transfer_runs(const Dataset& source, const TransferOptions& options) {
  while (true) {
    if (const std::optional<bool> result = Transfer(source, options).transfer_all()) return *result;
    options.print_error("the ledger has another identity for a destination; starting again");
  }
}

}  // namespace talvik
