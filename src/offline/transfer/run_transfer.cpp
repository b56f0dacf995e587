#include "offline/transfer/run_transfer.h"

#include <fmt/core.h>

namespace talvik {
namespace {

constexpr uint32_t kRecordsLockIndex = UINT32_MAX;
constexpr uint32_t kMaxRetryDoublings = 4;
constexpr Duration kMinLockTimeout = 15s;
/// The lock timeout grows by this multiple of the longest job, so that slow work is not repeated.
constexpr int kLockTimeoutFactor = 2;
constexpr const char* kDestinationMarker = ".talvik-destination";
constexpr size_t kMaxCommentSize = 500;

}  // namespace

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
  if (get_monotonic_time() >= retry_time_ &&
      !context_.try_step([&] { status = advance_stages(is_oldest); })) {
    retry_time_ = options_.follow ? get_monotonic_time() + kTransferRetryInterval : kNever;
  }
  const auto is_running = [](const auto& entry) { return entry.second.future.valid(); };
  return records_job_.future.valid() || std::ranges::any_of(jobs_, is_running) ? kUnfinished
                                                                               : status;
}

RunTransfer::Status RunTransfer::advance_stages(bool is_oldest) {
  const Ledger& ledger = *context_.ledger;
  const bool is_pruned = ledger.get_summary().is_pruned(run_);
  if (ledger.is_retired(run_) || (is_pruned && !options_.retire && !locks_)) return kFinished;
  if (index_ == nullptr || (options_.follow && index_->state != RunState::kStopped)) update_index();
  const uint32_t block_count = index_->luminosity_blocks.size();
  pruned_count_ = std::max(
      pruned_count_,
      is_pruned ? block_count : ledger.get_summary().retention.get_prune(run_).block_count);
  is_run_pruned_ |= is_pruned;
  if (!locks_) open_directories();
  if (is_pruning_) prune_blocks();
  if (!advance_blocks()) return kUnfinished;
  if (!jobs_.empty()) return kFailed;
  if (index_->state == RunState::kStopped) return finish_run(is_oldest);
  if (options_.follow) return kUnfinished;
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

void RunTransfer::open_directories() {
  directories_.clear();
  for (const std::filesystem::path& destination : options_.destinations) {
    if (context_.has_marked_destinations) check_still_exists(destination / kDestinationMarker);
    create_run_directory(directories_.emplace_back(destination, run_),
                         {run_, compute_run_id(index_->start), pruned_count_});
    if (!context_.has_marked_destinations) create_marker(destination / kDestinationMarker);
    const std::optional<RunIdentity> identity = directories_.back().read_identity();
    if (identity && identity->first_block > 0) {
      options_.print_progress(fmt::format(
          "run={}: the luminosity blocks below {} were pruned earlier, and are not at {}", run_,
          identity->first_block, destination.string()));
    }
  }
  context_.has_marked_destinations = true;
  next_block_ = pruned_count_;
  locks_.emplace(directories_.front());
}

bool RunTransfer::claim_job(uint32_t lock_index, Job& job) const {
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
                            std::function<TransferredBlock()> work) {
  job.has_ended = false;
  job.start_time = get_monotonic_time();
  if (!job.holds_lock) partial_prefixes.clear();
  job.future = std::async(std::launch::async, [this, &job, prefixes = std::move(partial_prefixes),
                                               work = std::move(work)] {
    std::packaged_task<TransferredBlock()> task([&] {
      for (const RunDirectory& directory : directories_) {
        for (const std::string& prefix : prefixes) remove_partial_directories(directory, prefix);
      }
      return work();
    });
    task();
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
          std::max(context_.longest_job_duration, get_monotonic_time() - job.start_time);
    }
  } catch (const std::runtime_error& error) {
    options_.print_error(error.what());
    const Duration delay =
        kTransferRetryInterval * (1 << std::min(job.failure_count++, kMaxRetryDoublings));
    job.retry_time = options_.follow ? get_monotonic_time() + delay : kNever;
  }
  if (!job.result || !is_pruning_ || lock_index == kRecordsLockIndex) locks_->unlock(lock_index);
  if (!job.result) return;
  if (lock_index == kRecordsLockIndex)
    return options_.print_progress(fmt::format("run={} is complete", run_));
  const VerifiedBlock& verified = job.result->verified;
  options_.print_progress(
      fmt::format("run={} luminosity_block={} is {}: events={} lost_events={} bytes={}", run_,
                  lock_index, job.result->was_written ? "written" : "verified",
                  verified.event_count, verified.lost_count, verified.size_bytes));
}

bool RunTransfer::has_manifests(uint32_t block) const {
  return std::ranges::all_of(directories_, [block](const RunDirectory& directory) {
    return std::filesystem::exists(directory.get_manifest_path(block));
  });
}

bool RunTransfer::advance_blocks() {
  while (next_block_ < index_->luminosity_blocks.size()) jobs_.try_emplace(next_block_++);
  bool is_done = true;
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    auto& [block, job] = *entry;
    if (!job.future.valid() &&
        (block < pruned_count_ || (!is_pruning_ && (job.result || has_manifests(block))))) {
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
  start_job(job, {get_partial_block_name(block) + "."},
            [this, options, source = context_.source, ledger = context_.ledger,
             description = describe_block(*index_, block)] {
              // BatchFinder also looks on other nodes, so most relocations need not be read.
              const RunIndex header =
                  ledger->read_run_header(run_, description.block.interval.first_event);
              return transfer_block(source, read_expected_block(*ledger, header, description),
                                    directories_, options);
            });
}

void RunTransfer::prune_blocks() {
  BlockPrune prune{run_, pruned_count_};
  std::string obstacle;
  for (; jobs_.contains(prune.block_count); ++prune.block_count) {
    const Job& job = jobs_.at(prune.block_count);
    if (job.retry_time == kNever) obstacle = "its transfer failed";
    if (!job.result) break;
    const uint64_t reduced_count = job.result->verified.reduced_count;
    if (reduced_count > 0 && !options_.drop_raw_data) {
      obstacle = fmt::format(
          "{} of its events are whole in no stream; --drop-raw-data allows their deletion",
          reduced_count);
      break;
    }
    prune.end_event = job.result->prunable_end;
    prune.drops_raw_data |= reduced_count > 0;
  }
  if (prune.block_count > pruned_count_) {
    submit_command({.kind = Command::kPruneBlocks, .pruned_blocks = prune});
    pruned_count_ = prune.block_count;
    options_.print_progress(
        fmt::format("run={} is pruned below luminosity_block={}", run_, pruned_count_));
  }
  if (!obstacle.empty()) stop_pruning(obstacle);
}

void RunTransfer::stop_pruning(const std::string& reason) {
  options_.print_error(fmt::format("run={} is not pruned from luminosity_block={} on: {}", run_,
                                   pruned_count_, reason));
  is_pruning_ = false;
  has_failed_ = true;
}

RunTransfer::Status RunTransfer::finish_run(bool is_oldest) {
  if (!is_pruning_ && std::ranges::all_of(directories_, [](const RunDirectory& directory) {
        return directory.read_block_count().has_value();
      })) {
    return has_failed_ ? kFailed : kFinished;
  }
  if (claim_job(kRecordsLockIndex, records_job_)) {
    start_job(records_job_, {kPartialRecordsName, kPartialBlockPrefix},
              [this, options = options_, source = context_.source, ledger = context_.ledger,
               count = index_->luminosity_blocks.size()] {
                transfer_records(source, *ledger, run_, count, directories_, options);
                return TransferredBlock{};
              });
  }
  if (!records_job_.result) return records_job_.retry_time == kNever ? kFailed : kUnfinished;
  if (has_failed_) return kFailed;
  if (is_pruning_ && !is_run_pruned_) {
    submit_command({.kind = Command::kPrune});
    is_run_pruned_ = true;
    options_.print_progress(fmt::format("run={} is pruned", run_));
  }
  if (!options_.retire) return kFinished;
  const LedgerSummary& summary = context_.ledger->get_summary();
  if (run_ == summary.run)
    return options_.follow && run_ < options_.last_run ? kUnfinished : kFinished;
  if (!is_oldest) return kUnfinished;
  submit_command({.kind = Command::kRetireRun});
  options_.print_progress(fmt::format("run={} is retired", run_));
  return kFinished;
}

void RunTransfer::submit_command(Command command) const {
  command.run = run_;
  command.comment = command.kind == Command::kRetireRun ? "records verified at" : "verified at";
  for (const std::filesystem::path& destination : options_.destinations) {
    const std::string path = std::filesystem::absolute(destination);
    if (command.comment.size() + path.size() < kMaxCommentSize) command.comment += " " + path;
  }
  if (options_.is_redundant) command.comment += " --redundant";
  if (options_.drop_raw_data) command.comment += " --drop-raw-data";
  if (options_.allow_lost_events) command.comment += " --allow-lost-events";
  options_.submit_command(command);
}

}  // namespace talvik
