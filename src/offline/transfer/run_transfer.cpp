#include "offline/transfer/run_transfer.h"

#include <fmt/core.h>

#include "ledger/selection_version.h"
#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/transfer/histogram_transfer.h"
#include "offline/transfer/raw_fragment_transfer.h"
#include "offline/transfer/records_transfer.h"
#include "offline/transfer/timing_flags.h"

namespace talvik {
namespace {

constexpr uint32_t kRecordsLockIndex = UINT32_MAX;
constexpr uint32_t kMaxRetryDoublings = 4;
constexpr Duration kMinLockTimeout = 15s;
/// The lock timeout grows by this multiple of the longest job, so that slow work is not repeated.
constexpr int kLockTimeoutFactor = 2;
constexpr uint32_t kMaxExpiryCount = 3;
constexpr size_t kMaxCommentSize = 500;
/// The last histogram reports of a luminosity block follow its end by about a second. Only the
/// latest blocks wait for them, and the records' job adds whatever comes later.
constexpr Duration kHistogramTimeout = 3s;
constexpr size_t kRecentBlockCount = 2;

bool is_loss_recorded(const Ledger& ledger, RunNumber run, uint32_t block) {
  const std::vector<EventLoss>& losses = ledger.get_summary().losses;
  const auto loss = std::ranges::find(losses, run, &EventLoss::run);
  return loss != losses.end() && intersects(loss->blocks, {block, block + uint64_t{1}});
}

}  // namespace

void TransferContext::report_error(const std::string& message) {
  options.print_error(message);
  has_failed = true;
}

void TransferContext::notify_job_end() {
  const std::lock_guard lock(mutex);
  has_job_ended = true;
  job_end.notify_one();
}

void TransferContext::wait_for_job(Time deadline) {
  std::unique_lock lock(mutex);
  job_end.wait_until(lock, deadline, [this] { return std::exchange(has_job_ended, false); });
}

bool TransferContext::try_step(const std::function<void()>& step) const {
  try {
    step();
    return true;
  } catch (const InputError&) {
    throw;
  } catch (const std::runtime_error& error) {
    options.print_error(error.what());
    return false;
  }
}

RunTransfer::Status RunTransfer::advance(bool is_oldest) {
  for (auto& [block, job] : jobs_) collect_job(block, job);
  collect_job(kRecordsLockIndex, records_job_);
  Status status = retry_time_ == kNever ? kFailed : kUnfinished;
  const auto advance_unless_retired = [&] {
    try {
      status = advance_stages(is_oldest);
    } catch (const std::runtime_error&) {
      if (context_.ledger->is_retired(run_) || !is_retired_now()) throw;
      retry_time_ = get_monotonic_time() + kTransferRetryInterval;
    }
  };
  if (get_monotonic_time() >= retry_time_ && !context_.try_step(advance_unless_retired)) {
    retry_time_ = options_.follow ? get_monotonic_time() + kTransferRetryInterval : kNever;
  }
  return has_running_job() ? kUnfinished : status;
}

bool RunTransfer::is_retired_now() const {
  try {
    if (context_.ledger->is_retired(run_)) return true;
    const Ledger ledger(context_.source);
    return ledger.is_retired(run_) && ledger.is_consistent_with(context_.ledger->get_summary());
  } catch (const std::runtime_error&) {
    return false;  // The next poll reports an unreadable ledger.
  }
}

bool RunTransfer::has_running_job() const {
  const auto is_running = [](const auto& entry) { return entry.second.future.valid(); };
  return records_job_.future.valid() || std::ranges::any_of(jobs_, is_running);
}

void RunTransfer::check_skipped_run() {
  if (directories_.size() < context_.destinations.size()) {
    const RunStart start = context_.ledger->read_run_index(run_).start;
    directories_.clear();
    for (const Destination& destination : context_.destinations)
      directories_.emplace_back(destination, start);
  }
  for (const ClaimedDirectory& directory : directories_) {
    if (directory.is_complete()) continue;
    context_.report_error(
        fmt::format("run={} was pruned by another process, and is not complete at {}", run_,
                    directory.get_destination().path.string()));
  }
  for (const RemoteDestination& remote : context_.remotes) {
    if (remote.is_complete(directories_.front())) continue;
    context_.report_error(fmt::format(
        "run={} was pruned by another process, and is not complete at {}", run_, remote.get_url()));
  }
}

RunTransfer::Status RunTransfer::advance_stages(bool is_oldest) {
  const Ledger& ledger = *context_.ledger;
  const bool is_pruned = ledger.get_summary().is_pruned(run_);
  if (ledger.is_retired(run_) || (is_pruned && !options_.retire && !locks_)) {
    if (has_running_job()) return kUnfinished;
    if (!context_.initial_summary.is_pruned(run_)) check_skipped_run();
    return kFinished;
  }
  if (is_pruned && !locks_ && !is_oldest) return kDeferred;
  if (index_ == nullptr || (options_.follow && index_->state != RunState::kStopped)) update_index();
  const uint32_t block_count = index_->luminosity_blocks.size();
  pruned_count_ = std::max(
      pruned_count_,
      is_pruned ? block_count : ledger.get_summary().retention.get_prune(run_).block_count);
  is_run_pruned_ |= is_pruned;
  if (locks_ && is_pruning_ && !is_run_pruned_ && find_new_gap()) {
    // open_directories decides whether the pruning may continue, as it does after a restart.
    if (has_running_job()) return kUnfinished;
    accepts_gaps_ = false;
    jobs_.clear();
    locks_.reset();
  }
  if (!locks_) open_directories();
  if (is_pruning_) prune_blocks();
  const bool are_blocks_done = advance_blocks();
  if (options_.follow && !options_.prune) report_progress();
  if (!are_blocks_done) return kUnfinished;
  if (!jobs_.empty()) return kFailed;
  if (index_->state == RunState::kStopped) return finish_run(is_oldest);
  if (options_.follow) return kUnfinished;
  options_.print_progress(
      fmt::format("run={} is still open, and has {} closed luminosity blocks", run_, block_count));
  return has_failed_ ? kFailed : kFinished;
}

void RunTransfer::update_index() {
  const Ledger& ledger = *context_.ledger;
  if (index_ == nullptr && run_ < ledger.get_summary().run) {
    stopped_index_ = ledger.read_run_index(run_);
    index_ = &stopped_index_;
  } else {
    index_ = nullptr;  // A failed read may have invalidated it.
    index_ = &index_reader_.build_index(ledger, run_);
  }
}

bool RunTransfer::check_pruned_blocks(const ClaimedDirectory& directory) const {
  const Destination& destination = directory.get_destination();
  const std::optional<RunIdentity> claim = directory.read_claim();
  const auto* recorded = context_.ledger->get_summary().destinations.find_by_id(destination.id);
  const bool has_receipt =
      recorded != nullptr && intersects(recorded->runs, {run_, run_ + uint64_t{1}});
  if (has_receipt && !claim)
    destination.check_pruned_runs(context_.ledger->get_summary(), options_);
  // Neither a claim nor a receipt says which blocks it has.
  return directory.list_unaccepted_gaps(pruned_count_).empty();
}

bool RunTransfer::find_new_gap() {
  while (checked_count_ < pruned_count_ && has_manifests(checked_count_)) ++checked_count_;
  return checked_count_ < pruned_count_;
}

void RunTransfer::report_missing_blocks(const ClaimedDirectory& directory, uint32_t end_block) {
  const std::vector<uint32_t> blocks = directory.list_gaps(end_block);
  if (blocks.empty()) return;
  has_reported_missing_blocks_ = true;
  const std::string message = fmt::format(
      "run={}: {} luminosity blocks from {} to {} were pruned earlier, and are not at {}", run_,
      blocks.size(), blocks.front(), blocks.back(), directory.get_destination().path.string());
  // Of a run that was pruned before the start, only the retirement is the work of this transfer.
  if (context_.initial_summary.is_pruned(run_) || accepts_gaps_) {
    options_.print_progress(message);
  } else {
    context_.report_error(message);
  }
}

void RunTransfer::open_directories() {
  directories_.clear();
  bool has_pruned_blocks = false;
  for (const Destination& destination : context_.destinations) {
    has_pruned_blocks |= check_pruned_blocks(directories_.emplace_back(destination, index_->start));
  }
  if (is_pruning_ && !is_run_pruned_ && !has_pruned_blocks && !accepts_gaps_) {
    throw std::runtime_error(fmt::format(
        "run={} is partly pruned to another destination; check that the destination is mounted{}",
        run_, kNewDestinationAdvice));
  }
  for (const ClaimedDirectory& directory : directories_) {
    directory.claim_directory(pruned_count_);
    if (accepts_gaps_) directory.accept_missing_blocks(pruned_count_);
    report_missing_blocks(directory, pruned_count_);
    const std::vector<uint32_t> blocks = directory.list_blocks();
    if (!blocks.empty()) preexisting_end_ = std::max(preexisting_end_, blocks.back() + 1);
  }
  for (const RemoteDestination& remote : context_.remotes) remote.claim_run(directories_.front());
  next_block_ = checked_count_ = pruned_count_;
  locks_.emplace(directories_.front());
}

bool RunTransfer::claim_job(uint32_t lock_index, Job& job) {
  const Time now = get_monotonic_time();
  if (job.future.valid() || job.result || now < job.retry_time || !context_.has_free_slot()) {
    return false;
  }
  job.holds_lock = locks_->try_lock(lock_index);
  if (job.holds_lock) return true;
  if (!job.lock_refusal_time) job.lock_refusal_time = now;
  const Duration waiting_time = now - *job.lock_refusal_time;
  const bool is_block = lock_index != kRecordsLockIndex;
  // A healthy process keeps the lock of a verified block until the earlier blocks are pruned.
  if ((is_pruning_ && is_block && lock_index != pruned_count_) ||
      waiting_time < std::max(kMinLockTimeout, options_.publication_timeout) +
                         kLockTimeoutFactor * context_.longest_job_duration) {
    return false;
  }
  options_.print_progress(fmt::format(
      "run={}: taking over {} from another process, which has held the lock for {:.0f} s", run_,
      is_block ? fmt::format("luminosity_block={}", lock_index) : "the records",
      to_seconds(waiting_time)));
  return true;
}

void RunTransfer::start_job(Job& job, std::vector<std::string> partial_prefixes,
                            std::function<JobResult()> work) {
  job.has_ended = false;
  job.start_time = get_monotonic_time();
  if (!job.holds_lock) partial_prefixes.clear();
  job.future = std::async(std::launch::async, [this, &job, prefixes = std::move(partial_prefixes),
                                               work = std::move(work)] {
    std::packaged_task<JobResult()> task([&] {
      for (const RunDirectory& directory : directories_) {
        for (const std::string& prefix : prefixes) remove_partial_directories(directory, prefix);
      }
      return work();
    });
    task();
    job.end_time = get_monotonic_time();
    job.has_ended = true;
    context_.notify_job_end();
    return task.get_future().get();
  });
  ++context_.running_job_count;
}

void RunTransfer::collect_job(uint32_t lock_index, Job& job) {
  if (!job.future.valid() || !job.has_ended) return;
  --context_.running_job_count;
  try {
    job.result = job.future.get();
    if (lock_index != kRecordsLockIndex) {
      context_.longest_job_duration =
          std::max(context_.longest_job_duration, job.end_time - job.start_time);
    }
  } catch (const std::runtime_error& error) {
    const bool is_obsolete = is_retired_now();
    if (!is_obsolete) options_.print_error(error.what());
    context_.has_failed |= !is_obsolete && !options_.follow;
    const Duration delay =
        kTransferRetryInterval * (1 << std::min(job.failure_count++, kMaxRetryDoublings));
    job.retry_time = options_.follow || is_obsolete ? get_monotonic_time() + delay : kNever;
  }
  if (!job.result || !is_pruning_ || lock_index == kRecordsLockIndex) locks_->unlock(lock_index);
  if (!job.result) return;
  if (job.result->has_raw_loss) context_.pending_reports.push_back(create_raw_loss_report());
  if (lock_index == kRecordsLockIndex) {
    if (job.result->is_recovered && is_loss_recorded(*context_.ledger, run_, kRawLossBlock))
      context_.pending_reports.push_back(create_raw_loss_report(/*is_recovered=*/true));
    if (std::exchange(is_complete_, true)) return;
    for (const std::string& gap : job.result->remote_gaps) {
      const bool is_accepted =
          options_.is_new_destination || context_.initial_summary.is_pruned(run_);
      is_accepted ? options_.print_progress(gap) : context_.report_error(gap);
    }
    return options_.print_progress(
        fmt::format("run={} {}", run_,
                    job.result->lacks_blocks || !job.result->remote_gaps.empty()
                        ? "has its records, but lacks luminosity blocks"
                        : "is complete"));
  }
  const VerifiedLuminosityBlock& verified = job.result->verified;
  options_.print_progress(
      fmt::format("run={} luminosity_block={} is {}: events={} lost_events={} bytes={}", run_,
                  lock_index, job.result->was_written ? "written" : "verified",
                  verified.event_count, verified.lost_count, verified.size_bytes));
  report_loss_change(lock_index, *job.result);
}

void RunTransfer::report_loss_change(uint32_t block, const JobResult& result) {
  // Existing files are no evidence of what the cluster has now.
  if (!result.was_written && !result.is_recovered) return;
  const bool is_recorded = is_loss_recorded(*context_.ledger, run_, block);
  if (is_recorded == (result.verified.lost_count > 0)) return;
  Command command{.kind = Command::kRecordTransfer, .run = run_};
  command.comment =
      fmt::format("luminosity_block={} has lost_events={}", block, result.verified.lost_count);
  (is_recorded ? command.recovered_blocks : command.lost_blocks).push_back(block);
  context_.pending_reports.push_back(std::move(command));
}

Command RunTransfer::create_raw_loss_report(bool is_recovered) const {
  Command command{.kind = Command::kRecordTransfer, .run = run_};
  command.comment =
      is_recovered ? "the transfer has all raw fragments" : "the transfer lacks raw fragments";
  (is_recovered ? command.recovered_blocks : command.lost_blocks).push_back(kRawLossBlock);
  return command;
}

bool RunTransfer::has_manifests(uint32_t block) const {
  return std::ranges::all_of(directories_, [block](const ClaimedDirectory& directory) {
    return directory.has_manifest(block);
  });
}

bool RunTransfer::advance_blocks() {
  while (next_block_ < index_->luminosity_blocks.size()) jobs_.try_emplace(next_block_++);
  bool is_done = true;
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    auto& [block, job] = *entry;
    // A job can fail after it has published its manifests.
    // An upload follows them too.
    const bool trusts_manifests =
        block >= preexisting_end_ && job.failure_count == 0 && context_.remotes.empty();
    if (!job.future.valid() &&
        (block < pruned_count_ ||
         (!is_pruning_ && (job.result || (trusts_manifests && has_manifests(block)))))) {
      if (!job.result && !has_manifests(block)) {
        options_.print_error(
            fmt::format("run={} luminosity_block={} was pruned by another process, and is not at "
                        "this destination",
                        run_, block));
        has_failed_ = true;
      }
      locks_->unlock(block);
      entry = jobs_.erase(entry);
      continue;
    }
    if (claim_job(block, job)) start_block_job(block, job);
    is_done &= job.retry_time == kNever;
    ++entry;
  }
  return is_done;
}

void RunTransfer::start_block_job(uint32_t block, Job& job) {
  TransferOptions options = options_;
  if (job.failure_count > 0) options.publication_timeout = {};  // Other blocks need its slot.
  const bool is_recent = block + kRecentBlockCount >= index_->luminosity_blocks.size();
  const Duration histogram_timeout = is_recent && job.failure_count == 0 ? kHistogramTimeout : 0ns;
  start_job(job, {get_partial_block_name(block) + "."},
            [this, block, options, histogram_timeout, source = context_.source,
             ledger = context_.ledger, description = describe_block(*index_, block)] {
              // BatchFinder also looks on other nodes, so most relocations need not be read.
              const RunIndex header =
                  ledger->read_run_header(run_, description.block.interval.first_event);
              ExpectedLuminosityBlock expected = read_expected_block(*ledger, header, description);
              expected.timing_flags =
                  read_timing_flags(source, *ledger, header, description.block.interval);
              if (has_histograms(description.menus.menu.version)) {
                transfer_histograms(source, run_, {&description.block.interval, 1}, directories_,
                                    histogram_timeout);
              }
              const JobResult raw = transfer_block_raw_fragments(
                  source, *ledger, run_, block, directories_, context_.remotes, options);
              JobResult result =
                  transfer_block(source, expected, directories_, options, context_.remotes);
              result.has_raw_loss = raw.has_raw_loss;
              std::ranges::copy(raw.files, std::back_inserter(result.files));
              std::ranges::copy(raw.remote_files, std::back_inserter(result.remote_files));
              result.is_recovered = !result.was_written && is_loss_recorded(*ledger, run_, block) &&
                                    is_block_readable(source, expected);
              for (const RemoteDestination& remote : context_.remotes)
                std::ranges::move(remote.mirror_block(directories_.front(), block),
                                  std::back_inserter(result.remote_files));
              return result;
            });
}

Time RunTransfer::get_expiry_time(const Job& job) const {
  // The job's own duration leaves time to check the stamps of all files of a long run.
  return job.end_time + kReceiptLifetime +
         std::max(context_.longest_job_duration, job.end_time - job.start_time);
}

void RunTransfer::discard_stale_result(Job& job) const {
  if (job.result && (!std::ranges::all_of(job.result->files, &FileStamp::is_current) ||
                     get_monotonic_time() >= get_expiry_time(job))) {
    job.result.reset();
  }
}

void RunTransfer::report_progress() {
  const uint32_t block_count = jobs_.empty() ? next_block_ : jobs_.begin()->first;
  if (block_count > reported_count_)
    context_.unreported_counts[run_] = reported_count_ = block_count;
}

void RunTransfer::prune_blocks() {
  DeletionReceipt receipt = create_receipt();
  LuminosityBlockPrune prune{run_, pruned_count_};
  std::string stop_reason;
  std::vector<Job*> verified_jobs;
  std::vector<uint32_t> lost_blocks;
  for (; jobs_.contains(prune.block_count); ++prune.block_count) {
    Job& job = jobs_.at(prune.block_count);
    discard_stale_result(job);
    if (job.retry_time == kNever) stop_reason = "its transfer failed";
    if (!job.result) break;
    const auto& [event_count, size_bytes, reduced_count, lost_count] = job.result->verified;
    if (reduced_count > 0 && !options_.drop_raw_data) {
      stop_reason = fmt::format(
          "{} of its events are whole in no stream; --drop-raw-data allows their deletion",
          reduced_count);
      break;
    }
    prune.end_event = index_->luminosity_blocks.at(prune.block_count).interval.end_event;
    receipt.event_count += event_count + lost_count;
    receipt.size_bytes += size_bytes;
    prune.drops_raw_data |= reduced_count > 0;
    if (lost_count > 0) lost_blocks.push_back(prune.block_count);
    verified_jobs.push_back(&job);
  }
  if (prune.block_count > pruned_count_) {
    receipt.end_block = prune.block_count;
    const Command command{.kind = Command::kPruneBlocks,
                          .pruned_blocks = prune,
                          .lost_blocks = lost_blocks,
                          .receipt = receipt};
    if (!submit_deletion(command, verified_jobs)) return;
    pruned_count_ = checked_count_ = prune.block_count;
    if (prune.drops_raw_data) raw_data_drop_time_ = get_monotonic_time();
    options_.print_progress(
        fmt::format("run={} is pruned below luminosity_block={}", run_, pruned_count_));
  }
  if (!stop_reason.empty()) stop_pruning(stop_reason);
}

void RunTransfer::stop_pruning(const std::string& reason) {
  options_.print_error(fmt::format("run={} is not pruned from luminosity_block={} on: {}", run_,
                                   pruned_count_, reason));
  is_pruning_ = false;
  has_failed_ = true;
}

bool RunTransfer::verify_records(bool is_retirement) {
  if (is_retirement && !is_retirement_job_) records_job_.result.reset();
  discard_stale_result(records_job_);
  if (claim_job(kRecordsLockIndex, records_job_)) {
    is_retirement_job_ = is_retirement;
    start_job(records_job_, {kPartialRecordsName, kPartialBlockPrefix},
              [this, options = options_, source = context_.source, ledger = context_.ledger,
               is_retirement] {
                if (has_histograms(index_->menus.menu.version)) {
                  std::vector<TriggerInterval> blocks;
                  for (const LuminositySummary& block : index_->luminosity_blocks)
                    blocks.push_back(block.interval);
                  is_retirement
                      ? transfer_final_histograms(source, run_, blocks, directories_, options)
                      : transfer_histograms(source, run_, blocks, directories_, 0ns);
                }
                JobResult result = transfer_records(source, *ledger, *index_, directories_, options,
                                                    is_retirement, context_.remotes);
                for (const RemoteDestination& remote : context_.remotes) {
                  MirroredRecords records =
                      remote.mirror_records(directories_.front(), options, is_retirement);
                  std::ranges::move(records.files, std::back_inserter(result.remote_files));
                  if (!records.gap.empty()) result.remote_gaps.push_back(records.gap);
                }
                return result;
              });
  }
  return records_job_.result.has_value();
}

bool RunTransfer::is_ledger_behind() const {
  if (!raw_data_drop_time_ ||
      context_.ledger->get_summary().retention.get_prune(run_).drops_raw_data)
    return false;
  if (get_monotonic_time() < *raw_data_drop_time_ + kArchiveTimeout) return true;
  throw std::runtime_error(fmt::format("no storage node has archived the pruning of run={}", run_));
}

bool RunTransfer::requeue_missing_blocks() {
  if (is_complete_ || records_job_.future.valid()) return false;
  for (uint32_t block = pruned_count_; block < next_block_; ++block) {
    if (!has_manifests(block)) jobs_.try_emplace(block);
  }
  return !jobs_.empty();
}

RunTransfer::Status RunTransfer::finish_run(bool is_oldest) {
  if (is_ledger_behind() || requeue_missing_blocks()) return kUnfinished;
  const auto get_records_status = [this] {
    return records_job_.retry_time == kNever ? kFailed : kUnfinished;
  };
  const bool must_prune = is_pruning_ && !is_run_pruned_;
  if ((!is_complete_ || must_prune) && !verify_records(/*is_retirement=*/false))
    return get_records_status();
  if (records_job_.result && records_job_.result->lacks_blocks && !has_reported_missing_blocks_) {
    for (const ClaimedDirectory& directory : directories_)
      report_missing_blocks(directory, next_block_);
  }
  if (has_failed_) return kFailed;
  if (must_prune) {
    if (!submit_deletion({.kind = Command::kPrune, .receipt = create_receipt()}, {&records_job_})) {
      return kUnfinished;
    }
    is_run_pruned_ = true;
    options_.print_progress(fmt::format("run={} is pruned", run_));
  }
  if (!options_.retire) return kFinished;
  const LedgerSummary& summary = context_.ledger->get_summary();
  if (run_ == summary.run)
    return options_.follow && run_ < options_.last_run ? kUnfinished : kFinished;
  if (!is_oldest) return summary.is_pruned(run_) ? kDeferred : kUnfinished;
  if (!verify_records(/*is_retirement=*/true)) return get_records_status();
  if (!submit_deletion({.kind = Command::kRetireRun, .receipt = create_receipt()},
                       {&records_job_})) {
    return kUnfinished;
  }
  context_.last_retired_run = run_;
  options_.print_progress(fmt::format("run={} is retired", run_));
  return kFinished;
}

DeletionReceipt RunTransfer::create_receipt() const {
  DeletionReceipt receipt{run_, compute_run_id(index_->start), {}, pruned_count_, pruned_count_};
  for (const Destination& destination : context_.destinations) {
    receipt.destinations.push_back(destination.id);
  }
  for (const RemoteDestination& remote : context_.remotes)
    receipt.destinations.push_back(remote.get_id());
  return receipt;
}

bool RunTransfer::submit_deletion(Command command, const std::vector<Job*>& jobs) {
  command.run = run_;
  command.comment = command.kind == Command::kRetireRun ? "records verified at" : "verified at";
  std::vector<std::string> paths;
  for (const std::filesystem::path& destination : options_.destinations)
    paths.push_back(std::filesystem::absolute(destination));
  for (const RemoteDestination& remote : context_.remotes) paths.push_back(remote.get_url());
  for (const std::string& path : paths) {
    if (command.comment.size() + path.size() < kMaxCommentSize) command.comment += " " + path;
  }
  if (options_.is_redundant) command.comment += " --redundant";
  if (options_.drop_raw_data) command.comment += " --drop-raw-data";
  if (options_.allow_lost_events) command.comment += " --allow-lost-events";
  for (const std::string& node : options_.given_up) command.comment += " --give-up " + node;
  // A pending report may never be sent.
  if (std::ranges::any_of(jobs,
                          [](const Job* job) { return job->result && job->result->has_raw_loss; }))
    options_.submit_command(create_raw_loss_report());
  const auto check_receipt = [&]() -> std::optional<Time> {
    for (const ClaimedDirectory& directory : directories_) {
      directory.check_claim();
      directory.get_destination().check_pruned_runs(context_.ledger->get_summary(), options_);
    }
    for (const RemoteDestination& remote : context_.remotes)
      remote.check_claim(directories_.front());
    for (Job* job : jobs) {
      discard_stale_result(*job);
      if (job->result && !std::ranges::all_of(job->result->remote_files, &RemoteFile::is_current))
        job->result.reset();
    }
    Time expiry_time = kNever;
    for (const Job* job : jobs) {
      if (!job->result) return std::nullopt;
      expiry_time = std::min(expiry_time, get_expiry_time(*job));
    }
    return std::min(expiry_time, get_monotonic_time() + kReceiptLifetime);
  };
  if (options_.submit_deletion(command, check_receipt)) {
    expiry_count_ = 0;
    return true;
  }
  const std::string message =
      fmt::format("the verification expired before the commit of {}", describe_command(command));
  if (++expiry_count_ >= kMaxExpiryCount) {
    throw std::runtime_error(fmt::format("{}, {} times in a row", message, expiry_count_));
  }
  options_.print_progress(message + "; verifying again");
  return false;
}

}  // namespace talvik
