#include "roles/storage/run_archiver.h"

#include "ledger/run_summary_file.h"
#include "roles/storage/file_io.h"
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
  SummaryStep run_step(FileSystem& disk, RunNumber run, uint64_t first_file) {
    if (const auto file = open_existing_file(disk, get_run_summary_path(run))) {
      const Bytes contents = read_range(*file, 0, UINT64_MAX);
      if (parse_run_summary(contents, run)) {
        disk.sync_directory(kRunSummaryDirectory);  // An earlier process may have died before this.
        return {SummaryStep::kStored, contents.size()};
      }
    }
    const LedgerIndex& index = builder_.get_index();
    if (index.runs.empty() || index.runs.back().start.run <= run) {
      if (index.find_run(run) == nullptr) seek_file(disk, first_file);
      return read_next_file(disk);
    }
    if (!complete_runs_.contains(run)) return {SummaryStep::kUnavailable};
    write_summary(disk, run, encode_run_summary(*index.find_run(run)));
    return {SummaryStep::kStored};
  }

 private:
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
       first_file = context_.ledger.retention.get_first_file(next_run_)](FileSystem& disk) {
        return summarizer->run_step(disk, run, first_file);
      },
      [this](std::optional<SummaryStep>& step, Time now) {
        job_running_ = false;
        next_job_time_ =
            now + (step ? get_transfer_time(step->read_bytes, context_.config.scrub_rate)
                        : kRetryInterval);
        if (!step || step->result == SummaryStep::kUnfinished) return;
        if (step->result == SummaryStep::kUnavailable) missing_runs_.insert(next_run_);
        if (++next_run_ == context_.ledger.run) *summarizer_ = {};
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
  submit_job(
      queue_,
      [run](FileSystem& disk) {
        const auto file = open_existing_file(disk, get_run_summary_path(run));
        return file ? read_range(*file, 0, kMaxPayloadSize) : Bytes{};
      },
      [this, peer, run](std::optional<Bytes>& contents, Time /*now*/) {
        const ByteView payload = contents ? ByteView(*contents) : ByteView{};
        context_.transport.send(peer, RunSummaryResponse{run}, {&payload, 1});
      });
}

void RunArchiver::handle_summary(RunNumber run, ByteView contents) {
  if (!parse_run_summary(contents, run) || missing_runs_.erase(run) == 0) return;
  queue_.submit([run, copy = Bytes(contents.begin(), contents.end())](
                    FileSystem& disk) { write_summary(disk, run, copy); },
                [this, run](std::error_code error, Time now) {
                  if (error) missing_runs_.insert(run);
                  next_request_time_ = error ? now + kRetryInterval : now;
                });
}

Time RunArchiver::request_summary(Time now) {
  if (missing_runs_.empty() || context_.peers.empty()) return kNever;
  if (now < next_request_time_) return next_request_time_;
  const auto next = missing_runs_.upper_bound(requested_run_);
  requested_run_ = next != missing_runs_.end() ? *next : *missing_runs_.begin();
  for (const uint16_t peer : context_.peers) {
    context_.transport.send(get_storage_id(peer), RunSummaryRequest{requested_run_});
  }
  return next_request_time_ = now + get_transfer_timeout(0);
}

Time RunArchiver::advance(Time now) {
  if (!context_.is_registered()) return kNever;
  const Time wake_time = request_summary(now);
  const LedgerSummary& ledger = context_.ledger;
  const bool must_remove = next_run_ > ledger.retention.last_retired_run &&
                           removed_file_end_ < ledger.retention.get_first_kept_file();
  if (job_running_ || (!must_remove && next_run_ >= ledger.run)) return wake_time;
  if (now < next_job_time_) return std::min(wake_time, next_job_time_);
  if (must_remove) {
    remove_retired_files();
  } else {
    summarize_next_file();
  }
  return wake_time;
}

}  // namespace talvik::storage
