#include "service/data/trigger_record_copier.h"

#include <set>

#include "base/file_replacement.h"
#include "base/log.h"
#include "base/posix_file_system.h"
#include "base/system.h"
#include "format/histogram_file.h"
#include "ledger/selection_version.h"
#include "offline/reader/luminosity/trigger_files.h"
#include "offline/scan/data_source.h"

namespace talvik {
namespace {

// A scrub reads every copy, at 1.4 GB for each hour of triggers at 100 kHz.
constexpr Duration kScrubInterval = 24h;
// A block that the current pass has yet to copy counts as lacking after this time.
constexpr Duration kBlockCopyTimeout = 2s;
// Bounds the delay that older files add to the copy of a new one.
constexpr Duration kMaxPassTime = 1s;
constexpr Duration kLogInterval = 1min;
// A search for lost files finds those of a returned disk. It takes a small share of the time.
constexpr Duration kMinSearchInterval = 1s;
constexpr Duration kMaxSearchInterval = 1min;
constexpr int kSearchBackoffFactor = 20;
// Older requests are left to `update_copies`.
constexpr size_t kMaxRequestCount = 512;

}  // namespace

TriggerRecordCopier::TriggerRecordCopier(Config config, NodeId node, IndexVisitor visit_index)
    : config_(std::move(config)),
      node_(node),
      reserved_space_(config_.storage.reserved_space),
      visit_index_(std::move(visit_index)),
      files_(open_node_directory(config_.nodes.at(node).data_directory, node.role)),
      disk_(create_file_system(config_.nodes.at(node).data_directory)),
      request_thread_([this, config = config_](const std::stop_token& stop_token) {
        copy_requested_files(config, stop_token);
      }) {}

void TriggerRecordCopier::request_copy(const TriggerProgress& closed_block) {
  if (is_suspended_) return;
  const std::lock_guard lock(mutex_);
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.push_back(closed_block);
  request_condition_.notify_one();
}

// A restarted trigger may yet revoke the checksum. Every reader verifies a copy, so that is safe.
void TriggerRecordCopier::copy_requested_files(const Config& config,
                                               const std::stop_token& stop_token) {
  NodeFilesPointer trigger;
  while (true) {
    std::unique_lock lock(mutex_);
    request_condition_.wait(lock, stop_token, [this] { return !requests_.empty(); });
    if (stop_token.stop_requested()) return;
    const uint32_t block = requests_.front().interval.luminosity_block;
    const TriggerIndex index{.run = requests_.front().run,
                             .checksums = {{block, requests_.front().checksum}}};
    requests_.pop_front();
    lock.unlock();
    try {
      if (!trigger) trigger = open_cluster_source(config, stop_token).trigger;
      check_free_space();
      store_file(index, block, index.read_file(*trigger, block));
    } catch (const std::runtime_error& error) {
      log_failure(index.run, error);
      trigger.reset();
    }
  }
}

void TriggerRecordCopier::set_members(const Config& config) {
  const std::lock_guard lock(mutex_);
  next_config_ = config;
}

TriggerCopyProgress TriggerRecordCopier::get_copy_progress() const {
  const std::lock_guard lock(mutex_);
  TriggerCopyProgress progress = progress_;
  if (get_monotonic_time() >= copy_deadline_) progress.copied_open_run = 0;
  return progress;
}

void TriggerRecordCopier::suspend_copies() {
  is_suspended_ = true;
  restart_scrub();
}

void TriggerRecordCopier::update_copies() {
  is_suspended_ = false;
  if (const std::lock_guard lock(mutex_); next_config_) {
    config_ = *std::exchange(next_config_, std::nullopt);
    trigger_.reset();
    next_search_time_ = {};
  }
  try {
    if (files_->count_ledger_files() == 0) return;
    const Ledger ledger(std::vector{files_}, &summary_);
    const LedgerSummary& summary = summary_ = ledger.get_summary();
    reopen_tasks(summary);
    finish_search(summary);
    update_runs(ledger);
    copy_from_trigger();
    start_search();
    publish_progress(summary);
    remove_retired_runs(summary.retention.last_retired_run);
  } catch (const std::runtime_error& error) {
    log_failure(first_unread_run_, error);
    const std::lock_guard lock(mutex_);
    progress_.check.sequence = 0;
  }
}

void TriggerRecordCopier::reopen_tasks(const LedgerSummary& summary) {
  const RunNumber first_run = summary.retention.last_retired_run + 1;
  runs_.erase(runs_.begin(), runs_.lower_bound(first_run));
  tasks_.erase(tasks_.begin(), tasks_.lower_bound({first_run, 0}));
  if (storage_change_sequence_ != summary.storage_change_sequence) {
    storage_change_sequence_ = summary.storage_change_sequence;
    is_search_outdated_ = true;
    for (auto& [position, task] : tasks_) {
      if (task.state == Task::kLost) task = {};
    }
    // The ledger shows a retired node as down, and the check that is reported releases its disk.
    if (std::ranges::any_of(summary.storage_nodes, &StorageNodeSummary::down)) restart_scrub();
  }
  if (get_monotonic_time() < scrub_time_) return;
  scrub_time_ = get_monotonic_time() + kScrubInterval;
  for (const auto& [number, run] : runs_) {
    for (uint32_t block = 0; block < run.final_block_count; ++block)
      tasks_.insert({{number, block}, {Task::kScrub}});
  }
}

void TriggerRecordCopier::update_runs(const Ledger& ledger) {
  const LedgerSummary& summary = ledger.get_summary();
  first_unread_run_ = summary.run + 1;
  for (RunNumber number = summary.retention.last_retired_run + 1; number <= summary.run; ++number) {
    const auto run = runs_.find(number);
    if (run != runs_.end() && run->second.is_stopped) continue;
    const bool is_open = number == summary.run && summary.state != RunState::kStopped;
    try {
      // The shared index has read most entries of the last run, also once another has started.
      if (number == summary.run || run != runs_.end()) {
        visit_index_(ledger, number, [&](const RunIndex& index) { update_run(ledger, index); });
      } else {
        update_run(ledger, ledger.read_run_index(number));
      }
    } catch (const std::runtime_error& error) {
      log_failure(number, error);
      if (is_open) {
        first_unread_run_ = std::min(first_unread_run_, number);
      } else if (run == runs_.end() || !run->second.is_partial) {
        add_partial_run(ledger, number);
      }
    }
    const auto updated = runs_.find(number);
    if (updated == runs_.end() ||
        !(is_open || updated->second.is_stopped || updated->second.is_partial)) {
      first_unread_run_ = std::min(first_unread_run_, number);
    }
  }
}

void TriggerRecordCopier::add_partial_run(const Ledger& ledger, RunNumber number) {
  TriggerIndex index{number};
  try {
    index = read_trigger_index(ledger, number);
  } catch (const std::runtime_error& error) {
    log_failure(number, error);  // Without its RunStart, no file of the run can be verified.
  }
  const uint32_t block_count = index.count_blocks();
  tasks_.erase(tasks_.lower_bound({number, 0}), tasks_.lower_bound({number + 1, 0}));
  for (uint32_t block = 0; block < block_count; ++block) tasks_[{number, block}] = {};
  runs_[number] = {.index = std::make_shared<const TriggerIndex>(std::move(index)),
                   .final_block_count = block_count,
                   .is_partial = true};
}

void TriggerRecordCopier::update_run(const Ledger& ledger, const RunIndex& index) {
  const auto known = runs_.find(index.start.run);
  const Run run = known != runs_.end() && !known->second.is_partial ? known->second : Run{};
  auto files =
      std::make_shared<const TriggerIndex>(create_trigger_index(ledger, index, run.index.get()));
  auto block_count = std::max<uint32_t>(index.luminosity_blocks.size(), run.final_block_count);
  // A block is also final once a later event is decided, because all its triggers are sent then.
  const LedgerSummary& summary = ledger.get_summary();
  if (files->checksums.contains(block_count) && files->checksums.contains(block_count + 1) &&
      !summary.decided.empty()) {
    const std::optional<TriggerProgress> progress = find_trigger_progress(
        ledger, files->run, summary.decided.back().end - 1, summary.position.sequence);
    if (progress) block_count = std::max(block_count, progress->interval.luminosity_block);
  }
  for (uint32_t block = run.final_block_count; block < block_count; ++block) {
    tasks_[{index.start.run, block}] = {};
    const std::lock_guard lock(mutex_);
    copy_deadline_ = std::min(copy_deadline_, get_monotonic_time() + kBlockCopyTimeout);
  }
  runs_[index.start.run] = {std::move(files), block_count, index.state == RunState::kStopped,
                            /*is_partial=*/false, has_histograms(index.menus.menu.version)};
}

void TriggerRecordCopier::copy_from_trigger() {
  if (!trigger_) trigger_ = open_cluster_source(config_, stop_source_.get_token()).trigger;
  const NodeFilesPointer trigger = trigger_;
  const Time deadline = get_monotonic_time() + kMaxPassTime;
  for (auto task = tasks_.end(); task != tasks_.begin() && get_monotonic_time() < deadline;) {
    if ((--task)->second.state > Task::kScrub) continue;
    const auto [run, block] = task->first;
    const TriggerIndex& index = *runs_.at(run).index;
    try {
      if (!index.try_read_file(*files_, block).is_original) {
        task->second.state = Task::kMissing;
        check_free_space();
        const TriggerFile file = index.read_file(*trigger, block);
        if (!file.is_original) continue;
        store_file(index, block, file);
      }
      task = tasks_.erase(task);
    } catch (const std::runtime_error& error) {
      log_failure(run, error);
      trigger_.reset();  // A client that has timed out refuses its next requests.
    }
  }
}

void TriggerRecordCopier::start_search() {
  if (search_.valid()) return;
  search_start_time_ = get_monotonic_time();
  is_search_outdated_ = false;
  std::vector<FilePosition> positions;
  for (const auto& [position, task] : tasks_) {
    if (task.state == Task::kMissing ||
        (task.state == Task::kLost && search_start_time_ >= next_search_time_)) {
      positions.push_back(position);
    }
  }
  if (positions.empty()) return;
  Dataset cluster = open_cluster_source(config_, stop_source_.get_token());
  cluster.storage_nodes.erase(node_.index);
  search_ = std::async(std::launch::async, [this, cluster, positions, runs = runs_] {
    SearchResult result;
    std::optional<TriggerFiles> files;
    for (const auto& [run, block] : positions) {
      if (stop_source_.stop_requested()) break;
      if (!files || files->get_index().run != run) files.emplace(cluster, *runs.at(run).index);
      try {
        check_free_space();
        const TriggerFile file = files->read_file(block);
        store_file(files->get_index(), block, file);
        result[{run, block}] = file.is_original ? std::nullopt : std::optional(file.failed_nodes);
      } catch (const std::runtime_error& error) {
        log_failure(run, error);
      }
    }
    return result;
  });
}

void TriggerRecordCopier::finish_search(const LedgerSummary& summary) {
  if (!search_.valid() || search_.wait_for(0s) != std::future_status::ready) return;
  const Time now = get_monotonic_time();
  if (search_start_time_ >= next_search_time_) {
    next_search_time_ = now + std::clamp(kSearchBackoffFactor * (now - search_start_time_),
                                         kMinSearchInterval, kMaxSearchInterval);
  }
  const auto is_up = [&](uint16_t node) { return !summary.get_storage_node(node).down; };
  for (auto& [position, failed_nodes] : search_.get()) {
    const auto task = tasks_.find(position);
    if (task == tasks_.end()) continue;
    if (!failed_nodes) {
      tasks_.erase(task);
    } else if (is_search_outdated_ || std::ranges::any_of(*failed_nodes, is_up)) {
      task->second = {Task::kMissing};
    } else {
      // This host may be reloaded long after the managers.
      for (size_t node = config_.cluster.storage_nodes; node < summary.storage_nodes.size(); ++node)
        failed_nodes->push_back(node);
      task->second = {Task::kLost, std::move(*failed_nodes)};
    }
  }
}

void TriggerRecordCopier::publish_progress(const LedgerSummary& summary) {
  RunNumber first_uncopied_run = first_unread_run_;
  bool has_scrub = false;
  bool lacks_last_run = first_unread_run_ <= summary.run;
  std::set<uint16_t> awaited_nodes;
  for (const auto& [position, task] : tasks_) {
    has_scrub |= task.state == Task::kScrub;
    awaited_nodes.insert(task.awaited_nodes.begin(), task.awaited_nodes.end());
    if (task.state != Task::kNew && task.state != Task::kMissing) continue;
    first_uncopied_run = std::min(first_uncopied_run, position.first);
    lacks_last_run |= position.first == summary.run;
  }
  // A complete check releases a retired disk, which may have the only files of a partial run.
  const bool has_partial_run =
      std::ranges::any_of(runs_, [](const auto& pair) { return pair.second.is_partial; });
  std::vector<RunNumber> histogram_runs;
  for (const auto& [number, run] : runs_) {
    if (run.has_histograms) histogram_runs.push_back(number);
  }
  const uint32_t block_count =
      runs_.contains(summary.run) ? runs_.at(summary.run).final_block_count : 0;
  const bool is_complete =
      first_unread_run_ > summary.run &&
      histogram_copier_.update_copies(config_, summary, histogram_runs, block_count) &&
      first_uncopied_run > summary.run && !has_scrub && !has_partial_run;
  const bool is_open = summary.run > 0 && summary.state != RunState::kStopped;
  const std::lock_guard lock(mutex_);
  copy_deadline_ = kNever;
  progress_ = {
      std::min(first_uncopied_run - 1, summary.run - (is_open ? 1 : 0)),
      {is_complete ? storage_change_sequence_ : 0, {awaited_nodes.begin(), awaited_nodes.end()}},
      is_open && !lacks_last_run ? summary.run : 0};
}

void TriggerRecordCopier::store_file(const TriggerIndex& index, uint32_t block,
                                     const TriggerFile& file) {
  if (!file.is_whole && !file.is_damaged) return;
  const std::lock_guard store_lock(store_mutex_);
  if (!file.is_better_than(index.try_read_file(*files_, block))) return;
  next_file_size_ = file.contents->size();
  check_free_space();
  const std::string path =
      fmt::format("{}/{}", kTriggerCopyDirectory, get_trigger_record_path(index.run, block));
  const std::lock_guard lock(disk_mutex_);
  if (index.run <= last_removed_run_) return;
  try {
    replace_file(*disk_, path, *file.contents);
  } catch (const std::system_error&) {
    disk_->remove_file(get_replacement_path(path));
    throw;
  }
}

void TriggerRecordCopier::check_free_space() {
  const uint64_t file_size = next_file_size_;
  if (file_size == 0) return;
  const std::lock_guard lock(disk_mutex_);
  if (const uint64_t free_bytes = disk_->get_free_bytes();
      free_bytes < file_size + reserved_space_ / 2) {
    throw std::runtime_error(
        fmt::format("with free_bytes={}, a file of size={} would leave less than half of "
                    "storage.reserved_space={}; transfer and prune data",
                    free_bytes, file_size, reserved_space_));
  }
  next_file_size_ = 0;
}

void TriggerRecordCopier::log_failure(RunNumber run, const std::runtime_error& error) {
  const Time now = get_monotonic_time();
  if (now < next_log_time_.load() || stop_source_.stop_requested()) return;
  next_log_time_ = now + kLogInterval;
  spdlog::info("the copy of the trigger record of run={} waits: {}", run, error.what());
}

void TriggerRecordCopier::remove_retired_runs(RunNumber last_retired_run) {
  if (last_retired_run <= last_removed_run_) return;
  const std::lock_guard lock(disk_mutex_);
  for (const char* parent : {kTriggerCopyDirectory, kHistogramDirectory}) {
    for (const std::string& name : disk_->list_directory(parent)) {
      if (parse_run_directory_name(name).value_or(UINT32_MAX) > last_retired_run) continue;
      const std::string directory = fmt::format("{}/{}", parent, name);
      for (const std::string& file : disk_->list_directory(directory))
        disk_->remove_file(fmt::format("{}/{}", directory, file));
      disk_->remove_file(directory);
    }
  }
  last_removed_run_ = last_retired_run;
}

}  // namespace talvik
