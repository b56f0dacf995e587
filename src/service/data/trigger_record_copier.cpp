#include "service/data/trigger_record_copier.h"

#include "base/file_replacement.h"
#include "base/log.h"
#include "base/posix_file_system.h"
#include "base/system.h"

namespace talvik {
namespace {

// A pass reads every copy, at 1.4 GB for each hour of triggers at 100 kHz.
constexpr Duration kScrubInterval = 24h;
// A block that the current pass has yet to copy counts as lacking after this time.
constexpr Duration kBlockCopyTimeout = 2s;
// Bounds the delay that the verification after a storage change adds to each pass.
constexpr Duration kMaxVerificationTime = 100ms;
constexpr Duration kLogInterval = 1min;
constexpr Duration kMinProbeInterval = 1s;
// A probe may time out, or have a run read again in vain, so the next one waits this much longer.
constexpr int kProbeBackoffFactor = 10;

/// Returns 0 if `node` cannot be read.
uint32_t try_count_blocks(const NodeFiles& node, RunNumber run, TriggerOrigin origin) {
  try {
    return node.count_trigger_records(run, origin);
  } catch (const std::runtime_error&) {
    return 0;
  }
}

}  // namespace

TriggerRecordCopier::TriggerRecordCopier(Config config, NodeId node,
                                         LuminosityBlockCounter count_summarized_blocks)
    : config_(std::move(config)),
      node_(node),
      count_summarized_blocks_(std::move(count_summarized_blocks)),
      files_(open_node_directory(config_.nodes.at(node).data_directory, node.role)),
      disk_(create_file_system(config_.nodes.at(node).data_directory)) {}

void TriggerRecordCopier::set_members(const Config& config) {
  const std::lock_guard lock(mutex_);
  next_config_ = config;
}

void TriggerRecordCopier::update_copies(uint64_t directory_id) {
  if (const std::lock_guard lock(mutex_); next_config_) {
    config_ = std::move(*next_config_);
    next_config_.reset();
    cluster_.reset();
  }
  directory_id_ = directory_id;
  const Time start_time = get_monotonic_time();
  const bool probes_nodes = !awaiting_runs_.empty() && start_time >= next_probe_time_;
  try {
    // A retired node returns without a ledger entry.
    if (probes_nodes && has_awaited_node_returned()) reopen_awaiting_runs();
    copy_runs(start_time);
  } catch (const std::runtime_error& error) {
    report_failure(last_copied_run_ + 1, error);
  }
  last_copied_run_ = (pending_runs_.empty() ? next_run_ : pending_runs_.begin()->first) - 1;
  if (probes_nodes) {
    const Time end_time = get_monotonic_time();
    next_probe_time_ = end_time + kMinProbeInterval;
    if (!awaiting_runs_.empty()) next_probe_time_ += kProbeBackoffFactor * (end_time - start_time);
  }
  const bool is_complete = !has_failed_ && !next_verified_file_ && !stop_source_.stop_requested();
  // A client that has timed out refuses its next requests.
  if (std::exchange(has_failed_, false)) cluster_.reset();
  const std::lock_guard lock(mutex_);
  copy_deadline_ = kNever;
  progress_ = {last_copied_run_,
               {is_complete ? storage_change_sequence_ : 0, list_awaited_nodes()},
               get_copied_open_run()};
}

RunNumber TriggerRecordCopier::get_copied_open_run() const {
  const size_t required_count = open_run_.summarized_block_count.value_or(SIZE_MAX);
  return open_run_.copied_block_count >= required_count ? open_run_.run : 0;
}

void TriggerRecordCopier::update_open_run(const Ledger& ledger) {
  const LedgerSummary& summary = ledger.get_summary();
  if (summary.run == 0 || summary.state == RunState::kStopped) return;
  if (open_run_.run != summary.run) open_run_ = {summary.run};
  try {
    if (const auto block_count = count_summarized_blocks_(ledger, summary.run))
      open_run_.summarized_block_count = block_count;
  } catch (const std::runtime_error& error) {
    open_run_.summarized_block_count.reset();
    report_failure(summary.run, error);
  }
  // The rest of the pass may take minutes.
  const std::lock_guard lock(mutex_);
  if (get_copied_open_run() == 0) copy_deadline_ = get_monotonic_time() + kBlockCopyTimeout;
}

TriggerCopyProgress TriggerRecordCopier::get_copy_progress() const {
  const std::lock_guard lock(mutex_);
  TriggerCopyProgress progress = progress_;
  if (get_monotonic_time() >= copy_deadline_) progress.copied_open_run = 0;
  return progress;
}

std::vector<uint16_t> TriggerRecordCopier::list_awaited_nodes() const {
  std::vector<uint16_t> nodes;
  for (const auto& [index, runs] : awaiting_runs_) {
    if (*runs.rbegin() > last_removed_run_) nodes.push_back(index);
  }
  return nodes;
}

bool TriggerRecordCopier::has_awaited_node_returned() const {
  return std::ranges::any_of(list_awaited_nodes(), [&](uint16_t index) {
    if (index >= config_.cluster.storage_nodes) return false;
    try {
      open_cluster_source(config_, stop_source_.get_token())
          .storage_nodes.at(index)
          ->count_ledger_files();
      return true;
    } catch (const std::runtime_error&) {
      return false;
    }
  });
}

void TriggerRecordCopier::reopen_awaiting_runs() {
  if (!awaiting_runs_.empty()) cluster_.reset();
  for (const auto& [index, runs] : std::exchange(awaiting_runs_, {})) {
    for (const RunNumber run : runs) pending_runs_[run] = {};
  }
}

void TriggerRecordCopier::reopen_incomplete_runs() {
  incomplete_runs_.erase(incomplete_runs_.begin(), incomplete_runs_.upper_bound(last_removed_run_));
  if (incomplete_runs_.empty()) return;
  std::vector<RunNumber> runs;
  try {
    runs = open_cluster().trigger->list_runs();
  } catch (const std::runtime_error&) {
    cluster_.reset();  // An absent trigger is no evidence of further files.
  }
  for (const RunNumber run : runs) {
    const auto entry = incomplete_runs_.find(run);
    if (entry == incomplete_runs_.end() || pending_runs_.contains(run)) continue;
    try {
      const uint32_t block_count =
          open_cluster().trigger->count_trigger_records(run, entry->second.origin);
      if (block_count == 0 || block_count == entry->second.trigger_block_count) continue;
    } catch (const std::runtime_error&) {
      cluster_.reset();
      continue;
    }
    incomplete_runs_.erase(entry);
    pending_runs_[run] = {};
  }
}

void TriggerRecordCopier::verify_copies(const LedgerSummary& summary) {
  if (!next_verified_file_) return;
  const Time deadline = get_monotonic_time() + kMaxVerificationTime;
  for (auto& [run, block] = *next_verified_file_; run <= summary.run; ++run, block = 0) {
    if (run <= summary.retention.last_retired_run) continue;
    const auto pending = pending_runs_.find(run);
    const bool is_pending = pending != pending_runs_.end();
    // copy_blocks reads the copies from `next_block` on.
    for (; !is_pending || block < pending->second.next_block; ++block) {
      if (get_monotonic_time() >= deadline) return;
      const TriggerFile file = read_own_copy(run, block);
      // A whole copy is undamaged even if it is not original; await_original covers that case.
      if (file.is_whole) {
        if (file.chunks.back().ends_run) break;
      } else if (const auto lost = lost_files_.find({run, block}); lost != lost_files_.end()) {
        if (lost->second.is_last) break;
      } else if (is_pending) {
        pending->second.pending_blocks.insert(block);
      } else {
        pending_runs_[run] = {.next_block = block};
        break;
      }
    }
  }
  next_verified_file_.reset();
}

const DataSource& TriggerRecordCopier::open_cluster() {
  if (!cluster_) cluster_ = open_cluster_source(config_, stop_source_.get_token());
  return *cluster_;
}

void TriggerRecordCopier::report_failure(RunNumber run, const std::runtime_error& error) {
  has_failed_ = true;
  const Time now = get_monotonic_time();
  if (now < next_log_time_ || stop_source_.stop_requested()) return;
  next_log_time_ = now + kLogInterval;
  spdlog::info("the copy of the trigger record of run={} waits: {}", run, error.what());
}

void TriggerRecordCopier::copy_runs(Time now) {
  if (files_->count_ledger_files() == 0) return;
  const Ledger ledger(std::vector{files_});
  const LedgerSummary& summary = ledger.get_summary();
  const RunNumber last_retired_run = summary.retention.last_retired_run;
  if (now >= scrub_time_) {
    scrub_time_ = now + kScrubInterval;
    next_run_ = 1;
    lost_files_.clear();
  }
  for (next_run_ = std::max(next_run_, last_retired_run + 1); next_run_ <= summary.run; ++next_run_)
    pending_runs_[next_run_] = {};
  if (storage_change_sequence_ != summary.storage_change_sequence) {
    storage_change_sequence_ = summary.storage_change_sequence;
    reopen_awaiting_runs();
    // The ledger shows a retired node as down, and the check that is reported releases its disk.
    next_verified_file_.reset();
    if (std::ranges::any_of(summary.storage_nodes, &StorageNodeSummary::down))
      next_verified_file_ = FilePosition{};
  }
  verify_copies(summary);
  update_open_run(ledger);
  for (auto entry = pending_runs_.begin(); entry != pending_runs_.end();) {
    auto& [run, progress] = *entry;
    bool is_finished = run <= last_retired_run;
    try {
      is_finished = is_finished || copy_blocks(ledger, run, progress);
    } catch (const std::runtime_error& error) {
      report_failure(run, error);
    }
    if (run == open_run_.run) {
      open_run_.copied_block_count =
          progress.pending_blocks.empty() ? progress.next_block : *progress.pending_blocks.begin();
    }
    entry = is_finished ? pending_runs_.erase(entry) : std::next(entry);
  }
  // The next pass copies these runs, so the node reports them as uncopied meanwhile.
  reopen_incomplete_runs();
  if (last_removed_run_ < last_retired_run) remove_retired_runs(last_retired_run);
}

bool TriggerRecordCopier::copy_blocks(const Ledger& ledger, RunNumber run, RunProgress& progress) {
  const LedgerSummary& summary = ledger.get_summary();
  const bool is_stopped = run < summary.run || summary.state == RunState::kStopped;
  auto& [next_block, pending_blocks] = progress;
  for (; pending_blocks.empty() && !stop_source_.stop_requested(); ++next_block) {
    const TriggerFile file = read_own_copy(run, next_block);
    if (!file.is_original()) break;
    if (file.chunks.back().ends_run) return is_stopped;
  }
  check_free_space();
  const DataSource& cluster = open_cluster();
  // The last file of an open run is still written, and only the trigger has a later one.
  const TriggerOrigin origin = ledger.find_trigger_origin(run);
  if (!is_stopped && pending_blocks.empty() &&
      next_block + 1 >= cluster.trigger->count_trigger_records(run, origin)) {
    return false;
  }
  const size_t final_block_count =
      is_stopped ? SIZE_MAX : open_run_.summarized_block_count.value_or(0);
  // A silent storage node delays every request, so none is asked while the trigger has the
  // originals.
  const uint32_t trigger_block_count = try_count_blocks(*cluster.trigger, run, origin);
  while (pending_blocks.empty() && next_block + (is_stopped ? 0 : 1) < trigger_block_count) {
    const TriggerFile file = try_read_trigger_file(*cluster.trigger, run, next_block, origin);
    if (!file.is_original()) break;
    try {
      if (stop_source_.stop_requested() ||
          !store_better_file(summary, file, read_own_copy(run, next_block), final_block_count))
        return false;
    } catch (const std::runtime_error&) {
      break;  // The loop below reports it, and continues with the later blocks.
    }
    ++next_block;
    if (!is_stopped && next_block + 1 == trigger_block_count) return false;
    if (next_block == trigger_block_count && file.chunks.back().ends_run) return true;
  }
  const TriggerFiles sources(cluster, run, origin);
  for (; next_block + (is_stopped ? 0 : 1) < sources.count_blocks(); ++next_block)
    pending_blocks.insert(next_block);
  for (auto block = pending_blocks.begin();
       block != pending_blocks.end() && !stop_source_.stop_requested();) {
    try {
      if (!copy_block(summary, sources, *block, final_block_count)) return false;
      block = pending_blocks.erase(block);
    } catch (const std::runtime_error& error) {
      report_failure(run, error);
      ++block;
    }
  }
  if (!is_stopped || !pending_blocks.empty()) return false;
  // A node that has not answered may have further blocks.
  const TriggerFile last_file = read_own_copy(run, std::max(sources.count_blocks(), 1U) - 1);
  if (!last_file.is_whole || !last_file.chunks.back().ends_run) {
    await_original(summary, sources, sources.read_file(sources.count_blocks()));
    lost_files_[{run, sources.count_blocks()}] = {.is_last = true};
  }
  return true;
}

bool TriggerRecordCopier::copy_block(const LedgerSummary& summary, const TriggerFiles& sources,
                                     uint32_t block, size_t final_block_count) {
  const RunNumber run = sources.get_run();
  const TriggerFile own_copy = read_own_copy(run, block);
  if (own_copy.is_original()) return true;
  check_free_space();
  const TriggerFile file = sources.read_file(block);
  if (!store_better_file(summary, file, own_copy, final_block_count)) return false;
  await_original(summary, sources, file);
  if (!file.is_whole && !own_copy.is_whole) lost_files_[{run, block}] = {};
  return true;
}

bool TriggerRecordCopier::store_better_file(const LedgerSummary& summary, const TriggerFile& file,
                                            const TriggerFile& own_copy, size_t final_block_count) {
  if (own_copy.is_original() || !file.is_better_than(own_copy)) return true;
  const TriggerChunk& chunk = file.chunks.back();
  const uint32_t block = chunk.interval.luminosity_block;
  // Once the block has its summary or a later event is decided, no process on another disk can
  // give it other contents.
  const EventNumber next_event = chunk.interval.end_event;
  if (block >= final_block_count && !summary.is_decided(chunk.run, {next_event, next_event + 1}))
    return false;
  write_copy(chunk.run, block, *file.contents);
  return true;
}

TriggerFile TriggerRecordCopier::read_own_copy(RunNumber run, uint32_t block) const {
  return try_read_trigger_file(*files_, run, block, {});
}

void TriggerRecordCopier::write_copy(RunNumber run, uint32_t block, ByteView contents) {
  lost_files_.erase({run, block});
  next_file_size_ = contents.size();
  check_free_space();
  check_directory();
  const std::string path =
      fmt::format("{}/{}", kTriggerCopyDirectory, get_trigger_record_path(run, block));
  try {
    replace_file(*disk_, path, contents);
  } catch (const std::system_error&) {
    disk_->remove_file(get_replacement_path(path));
    throw;
  }
}

void TriggerRecordCopier::check_free_space() {
  if (next_file_size_ == 0) return;
  const uint64_t free_bytes = disk_->get_free_bytes();
  if (free_bytes < next_file_size_ + config_.storage.reserved_space / 2) {
    throw std::runtime_error(
        fmt::format("with free_bytes={}, a file of size={} would leave less than half of "
                    "storage.reserved_space={}; transfer and prune data",
                    free_bytes, next_file_size_, config_.storage.reserved_space));
  }
  next_file_size_ = 0;
}

void TriggerRecordCopier::await_original(const LedgerSummary& summary, const TriggerFiles& sources,
                                         const TriggerFile& file) {
  if (file.is_original()) return;
  const RunNumber run = sources.get_run();
  incomplete_runs_.insert({run, {sources.get_origin(), sources.get_own_block_count()}});
  for (const uint16_t index : file.failed_nodes) {
    if (index == node_.index) continue;
    if (!summary.get_storage_node(index).down)
      throw std::runtime_error(fmt::format("the copies of storage:{} cannot be read", index));
    awaiting_runs_[index].insert(run);
  }
  // This host may be reloaded long after the managers.
  for (size_t index = config_.cluster.storage_nodes; index < summary.storage_nodes.size(); ++index)
    awaiting_runs_[index].insert(run);
}

void TriggerRecordCopier::check_directory() {
  if (get_directory_id() == directory_id_) return;
  restart_scrub();
  throw std::runtime_error("a disk was mounted on the node's directory, or unmounted from it");
}

void TriggerRecordCopier::remove_retired_runs(RunNumber last_retired_run) {
  for (const std::string& name : disk_->list_directory(kTriggerCopyDirectory)) {
    if (parse_run_directory_name(name).value_or(UINT32_MAX) > last_retired_run) continue;
    const std::string directory = fmt::format("{}/{}", kTriggerCopyDirectory, name);
    for (const std::string& file : disk_->list_directory(directory)) {
      check_directory();
      disk_->remove_file(fmt::format("{}/{}", directory, file));
    }
    check_directory();
    disk_->remove_file(directory);
  }
  last_removed_run_ = last_retired_run;
}

}  // namespace talvik
