#include "roles/storage/archive/run_archiver.h"

#include <utility>

#include "ledger/run_summary_file.h"
#include "roles/storage/disk/file_io.h"
#include "roles/storage/peer_messages.h"

namespace talvik::storage {
namespace {

/// Bounds the delay of the other jobs on the queue.
constexpr size_t kMaxRemovalsPerJob = 64;

/// Returns the files of the first ledger directory that has any, in order.
std::vector<uint64_t> list_oldest_ledger_files(FileSystem& disk) {
  std::vector<uint64_t> files;
  for (const std::string& directory : disk.list_directory(kLedgerDirectory)) {
    for (const std::string& name : disk.list_directory(kLedgerDirectory + ("/" + directory))) {
      if (const auto index = parse_ledger_file_name(name)) files.push_back(*index);
    }
    if (!files.empty()) break;
  }
  return files;
}

/// Returns true if no file below `end_index` is left.
bool remove_ledger_files(FileSystem& disk, uint64_t end_index) {
  std::vector<uint64_t> files = list_oldest_ledger_files(disk);
  std::erase_if(files, [&](uint64_t index) { return index >= end_index; });
  if (files.empty()) return true;
  files.resize(std::min(files.size(), kMaxRemovalsPerJob));
  for (const uint64_t index : files) disk.remove_file(get_ledger_file_path(index));
  const std::string directory = get_ledger_directory(files.front());
  disk.sync_directory(directory);
  if (disk.list_directory(directory).empty()) {
    disk.remove_file(directory);
  }
  return false;
}

void write_summary(FileSystem& disk, RunNumber run, ByteView contents) {
  replace_file(disk, get_run_summary_path(run), contents);
}

struct SummaryStep {
  enum Result : uint8_t { kUnfinished, kStored, kUnavailable };
  Result result = kUnfinished;
  uint64_t read_bytes = 0;
};

}  // namespace

/// Builds summaries, one ledger file at a time.
class RunArchiver::Summarizer {
 public:
  /// `run` must not decrease between calls. Its entries begin in `first_file` or later.
  SummaryStep run_step(FileSystem& disk, RunNumber run, uint64_t first_file, bool is_first_pass) {
    const Bytes contents = read_uncached_file(disk, get_run_summary_path(run));
    const std::optional<RunIndex> stored = parse_run_summary(contents, run);
    // An outdated summary is replaced while the ledger files still have what it lacks.
    if (!stored || stored->is_outdated_summary()) {
      const SummaryStep step = build_summary(disk, run, first_file);
      if (!stored || step.result != SummaryStep::kUnavailable) return step;
    }
    // An earlier process may have died before this sync.
    if (is_first_pass) disk.sync_directory(kRunSummaryDirectory);
    return {SummaryStep::kStored, contents.size()};
  }

 private:
  SummaryStep build_summary(FileSystem& disk, RunNumber run, uint64_t first_file) {
    const LedgerIndex& index = builder_.get_index();
    if (index.runs.empty() || index.runs.back().start.run <= run) {
      if (index.find_run(run) == nullptr) seek_file(disk, first_file);
      return read_next_file(disk);
    }
    if (!complete_runs_.contains(run)) return {SummaryStep::kUnavailable};
    write_summary(disk, run, encode_run_summary(*index.find_run(run)));
    return {SummaryStep::kStored};
  }

  void seek_file(FileSystem& disk, uint64_t first_file) {
    const std::vector<uint64_t> oldest = list_oldest_ledger_files(disk);
    first_file = std::max(first_file, oldest.empty() ? 0 : oldest.front());
    if (first_file <= next_file_) return;
    *this = {};
    next_file_ = first_file;
    has_complete_state_ = false;
  }

  SummaryStep read_next_file(FileSystem& disk) {
    const Bytes contents = read_ledger_file(disk, next_file_);
    const std::optional<LedgerFile> file = parse_ledger_file(contents, next_file_);
    if (!file || file->entries.size() <= read_entry_count_) return {SummaryStep::kUnavailable};
    for (; read_entry_count_ < file->entries.size(); ++read_entry_count_) {
      const ByteView encoded = file->entries[read_entry_count_];
      const std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded);
      if (!entry) return {SummaryStep::kUnavailable};
      builder_.add_entry(*entry, advance_position(entry->previous, encoded));
      for (const LedgerRecord& record : entry->records) {
        has_complete_state_ |= std::holds_alternative<RunCheckpoint>(record);
      }
      const std::vector<RunIndex>& runs = builder_.get_index().runs;
      if (has_complete_state_ && !runs.empty()) complete_runs_.insert(runs.back().start.run);
    }
    if (read_entry_count_ == kLedgerFileEntries) {
      ++next_file_;
      read_entry_count_ = 0;
    }
    return {SummaryStep::kUnfinished, contents.size()};
  }

  LedgerIndexBuilder builder_;
  uint64_t next_file_ = 0;
  size_t read_entry_count_ = 0;        // Of `next_file_`.
  bool has_complete_state_ = true;     // `builder_` has seen the first entry, or a RunCheckpoint.
  std::set<RunNumber> complete_runs_;  // Those that started while `has_complete_state_` was set.
};

RunArchiver::RunArchiver(Context& context, DiskQueue& maintenance_queue)
    : context_(context), queue_(maintenance_queue), summarizer_(std::make_shared<Summarizer>()) {}

void RunArchiver::summarize_next_file() {
  job_running_ = true;
  submit_job(
      queue_,
      [summarizer = summarizer_, run = next_run_,
       first_file = context_.ledger.retention.get_first_file(next_run_),
       is_first_pass = next_run_ >= visited_run_end_](FileSystem& disk) {
        return summarizer->run_step(disk, run, first_file, is_first_pass);
      },
      [this](std::optional<SummaryStep>& step, Time now) {
        job_running_ = false;
        next_job_time_ =
            now + (step ? get_transfer_time(step->read_bytes, context_.config.scrub_rate)
                        : kRetryInterval);
        failure_count_ = step ? 0 : failure_count_ + 1;
        if (step ? step->result == SummaryStep::kUnfinished : failure_count_ < kMaxReadAttempts)
          return;
        failure_count_ = 0;
        if (step && step->result == SummaryStep::kStored) {
          missing_runs_.erase(next_run_);
        } else {
          missing_runs_.try_emplace(next_run_);
        }
        // The ledger files of a run must stay while only a disk error prevents its summary.
        if (step && next_run_ == visited_run_end_) ++visited_run_end_;
        ++next_run_;
        if (next_run_ != context_.ledger.run) return;
        *summarizer_ = {};
        next_pass_time_ = now + context_.config.scrub_interval;
      });
}

void RunArchiver::remove_retired_files() {
  job_running_ = true;
  const uint64_t end_index = context_.ledger.retention.get_first_kept_file();
  submit_job(
      queue_, [end_index](FileSystem& disk) { return remove_ledger_files(disk, end_index); },
      [this, end_index](std::optional<bool> finished, Time now) {
        job_running_ = false;
        if (!finished) next_job_time_ = now + kRetryInterval;
        if (finished.value_or(false)) removed_file_end_ = end_index;
      });
}

void RunArchiver::serve_summary(NodeId peer, RunNumber run) {
  const bool may_build_summary = run >= visited_run_end_;
  submit_job(
      queue_,
      [run](FileSystem& disk) {
        const auto file = open_existing_file(disk, get_run_summary_path(run));
        return file ? read_range(*file, 0, kMaxPayloadSize) : Bytes{};
      },
      [this, peer, run, may_build_summary](std::optional<Bytes>& contents, Time /*now*/) {
        const ByteView payload = contents ? ByteView(*contents) : ByteView{};
        // An empty answer counts towards a loss. The peer repeats its request.
        if (payload.empty() && may_build_summary) return;
        context_.transport.send(peer, RunSummaryResponse{run}, {&payload, 1});
      });
}

bool RunArchiver::is_lost(const std::set<uint16_t>& lacking_peers) const {
  for (size_t node = 0; node < context_.ledger.storage_nodes.size(); ++node) {
    if (node != context_.index && !context_.is_down(node) && !lacking_peers.contains(node))
      return false;
  }
  return !lacking_peers.empty();
}

size_t RunArchiver::count_lost_summaries() const {
  const auto end = missing_runs_.upper_bound(context_.ledger.retention.last_retired_run);
  return std::count_if(missing_runs_.begin(), end,
                       [&](const auto& pair) { return is_lost(pair.second); });
}

bool RunArchiver::has_checked_summaries() const {
  const RunNumber last_run = context_.ledger.retention.last_retired_run;
  const auto missing_count =
      std::distance(missing_runs_.begin(), missing_runs_.upper_bound(last_run));
  return visited_run_end_ > last_run && std::cmp_equal(missing_count, count_lost_summaries());
}

void RunArchiver::handle_summary(uint16_t peer, RunNumber run, ByteView contents) {
  const auto missing = missing_runs_.find(run);
  if (missing == missing_runs_.end()) return;
  if (!parse_run_summary(contents, run)) {
    missing->second.insert(peer);
    return;
  }
  missing_runs_.erase(missing);
  queue_.submit([run, copy = Bytes(contents.begin(), contents.end())](
                    FileSystem& disk) { write_summary(disk, run, copy); },
                [this, run](std::error_code error, Time now) {
                  if (error) missing_runs_.try_emplace(run);
                  next_request_time_ = error ? now + kRetryInterval : now;
                });
}

Time RunArchiver::request_summary(Time now) {
  if (missing_runs_.empty() || context_.peers.empty()) return kNever;
  if (now < next_request_time_) return next_request_time_;
  const auto next = missing_runs_.upper_bound(requested_run_);
  requested_run_ = next != missing_runs_.end() ? next->first : missing_runs_.begin()->first;
  for (const uint16_t peer : context_.peers) {
    context_.transport.send(get_storage_id(peer), RunSummaryRequest{requested_run_});
  }
  return next_request_time_ = now + get_transfer_timeout(0);
}

Time RunArchiver::advance(Time now) {
  if (!context_.is_registered()) return kNever;
  const Time wake_time = request_summary(now);
  const LedgerSummary& ledger = context_.ledger;
  if (!job_running_ && next_run_ >= ledger.run && now >= next_pass_time_) {
    next_run_ = 1;
    next_pass_time_ = kNever;
  }
  const bool must_remove = visited_run_end_ > ledger.retention.last_retired_run &&
                           removed_file_end_ < ledger.retention.get_first_kept_file();
  if (job_running_) return wake_time;
  if (!must_remove && next_run_ >= ledger.run) return std::min(wake_time, next_pass_time_);
  if (now < next_job_time_) return std::min(wake_time, next_job_time_);
  if (must_remove) {
    remove_retired_files();
  } else {
    summarize_next_file();
  }
  return wake_time;
}

}  // namespace talvik::storage
