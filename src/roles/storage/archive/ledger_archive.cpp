#include "roles/storage/archive/ledger_archive.h"

#include "base/log.h"

#include <algorithm>

#include "ledger/restoration.h"
#include "ledger/unknown_version.h"
#include "roles/storage/archive/ledger_quarantine.h"
#include "roles/storage/disk/file_io.h"
#include "roles/storage/intake/unrecorded_batches.h"

#include "roles/storage/intake/transfer_deadline.h"

namespace talvik::storage {
namespace {

/// No event waits for the archive, so its syncs are grouped to leave the disk to those that do.
constexpr Duration kSyncInterval = 50ms;
/// Peers are asked if the stream lags the manager's status and makes no progress for this long.
constexpr Duration kStreamTimeout = 200ms;
constexpr Duration kRequestInterval = 20ms;
constexpr Duration kQuarantineInterval = 2s;
constexpr uint64_t kMaxBufferedBytes = 64 << 20;
constexpr size_t kMaxUnsyncedEntries = 2 * kLedgerFileEntries;

struct LastFile {
  uint64_t file_index = 0;
  Bytes contents;  ///< Its valid part, with at least one entry. Empty if there is no such file.
  bool rewrite_needed = false;
  bool has_unknown_version = false;
  bool has_unread_quarantine = false;
};

LedgerSummary summarize_archive(const LastFile& last) {
  const std::optional<LedgerFile> file = parse_ledger_file(last.contents, last.file_index);
  if (!file) return {};
  LedgerSummary summary = file->summary;
  for (const ByteView encoded : file->entries)
    summary.apply(decode<LedgerEntry>(encoded).value_or(LedgerEntry{}), encoded);
  return summary;
}

/// A build of commit cbf6d5c reads no label, and truncates the last file that begins with an entry
/// of version 1 or 2 before the first newer one. It changes nothing if it cannot open a later file.
void lock_out_first_release(FileSystem& disk, uint64_t file_index, ByteView contents) {
  const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
  uint16_t version = 0;
  if (file && !file->entries.empty() && Decoder(file->entries[0]).read(version) && version <= 2)
    disk.create_directories(get_ledger_file_path(kLockoutFileIndex));
}

/// With `rewrite`, the file is written anew. Without, what the page cache holds of it is dropped.
/// With `quarantines`, an unreadable file is moved away.
LastFile find_last_file(FileSystem& disk, bool rewrite, bool quarantines) {
  std::vector<std::string> directories = disk.list_directory(kLedgerDirectory);
  for (; !directories.empty(); directories.pop_back()) {
    auto names = disk.list_directory(std::string(kLedgerDirectory) + "/" + directories.back());
    for (; !names.empty(); names.pop_back()) {
      const std::optional<uint64_t> file_index = parse_ledger_file_name(names.back());
      if (!file_index) continue;
      const std::string path = get_ledger_file_path(*file_index);
      if (!rewrite) {
        const auto file = disk.open_file(path, OpenMode::kReadOnly);
        sync_if_writable([&] {
          file->sync();
          disk.sync_directory(get_ledger_directory(*file_index));
        });
        file->drop_cache();
      }
      Bytes contents;
      if (!try_operation([&] { contents = read_ledger_file(disk, *file_index); },
                         [&](const auto& error) { return quarantines && is_file_fault(error); })) {
        quarantine_file(disk, path);
      }
      const std::optional<LedgerFile> file = parse_ledger_file(contents, *file_index);
      if (has_unknown_version(contents, file))
        return {.file_index = *file_index, .has_unknown_version = true};
      if (!file || file->entries.empty()) continue;
      contents.resize(file->valid_size);
      if (rewrite) replace_ledger_file(disk, *file_index, contents);
      return {*file_index, std::move(contents), !rewrite};
    }
  }
  return {};
}

/// A node with a full or read-only disk must still follow the ledger, to learn what it may delete
/// and what it must hand over.
LastFile recover_last_file(FileSystem& disk, bool quarantines) {
  try {
    return find_last_file(disk, true, quarantines);
  } catch (const std::system_error& error) {
    if (!is_disk_full(error) && error.code() != std::errc::read_only_file_system) throw;
    return find_last_file(disk, false, quarantines);
  }
}

LastFile recover_archive(FileSystem& disk, bool quarantines) {
  LastFile last = recover_last_file(disk, quarantines);
  if (last.has_unknown_version) return last;
  const QuarantineCheck check = restore_quarantined_ledger_files(disk, summarize_archive(last));
  if (check.restored_sequence > 0) last = recover_last_file(disk, /*quarantines=*/false);
  last.has_unread_quarantine = check.has_failed;
  const uint64_t first_file = summarize_archive(last).retention.get_first_kept_file();
  try_logged_operation(
      [&] { lock_out_first_release(disk, first_file, read_ledger_file(disk, first_file)); });
  // Without a readable file or log, that build would replace file 0 through this temporary file.
  try_logged_operation(
      [&] { disk.create_directories(get_ledger_directory(0) + "/replacement.tmp/lockout"); });
  return last;
}

}  // namespace

LedgerArchive::LedgerArchive(Context& context, DiskQueue& queue, EntryHandler handle_entry,
                             SkipHandler handle_skip)
    : context_(context),
      queue_(queue),
      handle_entry_(std::move(handle_entry)),
      handle_skip_(std::move(handle_skip)) {}

void LedgerArchive::load_last_file() {
  job_running_ = true;
  const auto recover_file = [quarantines = ++load_count_ > kMaxReadAttempts](FileSystem& disk) {
    return recover_archive(disk, quarantines);
  };
  submit_job(queue_, recover_file, [this](std::optional<LastFile>& last, Time now) {
    job_running_ = false;
    if (!last) {
      next_job_time_ = now + kRetryInterval;
      return;
    }
    if (last->has_unknown_version) {
      spdlog::critical(
          "{} has a record of a version above this build's ledger version {}; the node leaves its "
          "disk unchanged and does not join; install the newer build again",
          get_ledger_file_path(last->file_index), kNewestClusterVersion);
      next_job_time_ = kNever;
      return;
    }
    context_.ledger = summarize_archive(*last);
    file_index_ = last->file_index;
    file_ = std::move(last->contents);
    rewrite_needed_ = last->rewrite_needed;
    quarantine_time_ = last->has_unread_quarantine ? now + kQuarantineInterval : kNever;
    received_ = context_.ledger.position;
    is_continued_ = received_.sequence == 0;
    loaded_ = true;
  });
}

// A read of a bad sector can take seconds, so it is repeated only while the archive lacks entries.
bool LedgerArchive::needs_quarantined_files() const {
  return !lost_files_.empty() || !damaged_files_.empty() || !is_verified() ||
         received_.sequence == 0 ||
         (context_.ledger.get_storage_node(context_.index).incarnation != context_.incarnation &&
          received_.sequence < context_.follower.get_status().position.sequence);
}

void LedgerArchive::restore_quarantined_files() {
  job_running_ = true;
  const auto restore_files = [archived = context_.ledger](FileSystem& disk) {
    return restore_quarantined_ledger_files(disk, archived);
  };
  submit_job(queue_, restore_files, [this](std::optional<QuarantineCheck>& check, Time now) {
    job_running_ = false;
    quarantine_time_ = !check || check->has_failed ? now + kQuarantineInterval : kNever;
    if (!check || check->restored_sequence <= context_.ledger.position.sequence) return;
    // The archive has another end now, so it is loaded and streamed as after a start.
    loaded_ = false;
    load_count_ = 0;
    failing_ = false;
    unsynced_.clear();
    context_.unarchived_ledger.reset();
    requested_peer_.reset();
    if (context_.follower.is_connected()) {
      context_.transport.disconnect(context_.follower.get_manager());
    }
  });
}

Witness LedgerArchive::create_witness() const {
  const LedgerSummary& ledger = context_.ledger;
  const ManagerStatus& status = context_.follower.get_status();
  const bool is_following = is_verified() || (!diverged_ && ledger.ledger_id == status.ledger_id);
  if (is_following && status.position.sequence > ledger.position.sequence)
    return {status.position, status.ledger_id};
  return {ledger.position, ledger.ledger_id, diverged_};
}

bool LedgerArchive::check_status(const ManagerStatus& status) {
  const bool is_other = get_ledger_id() != 0 && get_ledger_id() != status.ledger_id;
  if (!std::exchange(has_other_identity_, is_other) && is_other) {
    spdlog::critical("this disk holds ledger_id={:016x}, but the manager has ledger_id={:016x}",
                     get_ledger_id(), status.ledger_id);
  }
  is_continued_ |= status.position == received_;
  return !is_other;
}

void LedgerArchive::mark_diverged(uint64_t sequence) {
  if (std::exchange(diverged_, true)) return;
  spdlog::critical("ledger entry {} does not continue this archive, which ends at sequence={}",
                   sequence, received_.sequence);
}

void LedgerArchive::add_entries(LedgerEntries& message) {
  uint64_t sequence = message.first_sequence;
  for (Bytes& encoded : message.entries) {
    const size_t size = encoded.size();
    if (buffered_bytes_ > kMaxBufferedBytes) {
      stream_truncated_ = true;
    } else if (buffered_.try_emplace(sequence, std::move(encoded)).second) {
      buffered_bytes_ += size;
    }
    ++sequence;
  }
}

void LedgerArchive::accept_buffered_entries() {
  while (!buffered_.empty() && buffered_.begin()->first <= received_.sequence + 1 &&
         (unsynced_.size() < kMaxUnsyncedEntries || failing_)) {
    auto node = buffered_.extract(buffered_.begin());
    Bytes& encoded = node.mapped();
    buffered_bytes_ -= encoded.size();
    if (node.key() <= received_.sequence) continue;
    std::optional<LedgerEntry> entry = decode<LedgerEntry>(encoded);
    if (!entry || !is_successor(received_, encoded)) {
      mark_diverged(node.key());
      continue;
    }
    diverged_ = false;
    is_continued_ = true;
    received_ = advance_position(received_, encoded);
    add_unarchived_entry(*entry, encoded);
    for (const LedgerRecord& record : entry->records) {
      const auto* block = std::get_if<TriggerProgress>(&record);
      if (block != nullptr && block->ends_luminosity_block)
        context_.closed_blocks.push_back(*block);
    }
    if (unsynced_.size() < kMaxUnsyncedEntries) {
      unsynced_.push_back({std::move(encoded), std::move(*entry)});
    }
  }
  if (stream_truncated_ && buffered_.empty() && context_.follower.is_connected()) {
    // The manager streams each entry once per connection.
    stream_truncated_ = false;
    context_.transport.disconnect(context_.follower.get_manager());
  }
}

void LedgerArchive::add_unarchived_entry(const LedgerEntry& entry, ByteView encoded) {
  std::optional<LedgerSummary>& summary = context_.unarchived_ledger;
  if (!summary || summary->position != entry.previous) return;
  summary->apply(entry, encoded);
  handle_entry_(entry);
}

// Requests again the entries that exceeded kMaxUnsyncedEntries while appends failed.
void LedgerArchive::rewind_stream() {
  if (received_.sequence == context_.ledger.position.sequence + unsynced_.size()) return;
  received_ = advance_position(unsynced_.back().entry.previous, unsynced_.back().encoded);
  progress_sequence_ = received_.sequence;
  if (context_.follower.is_connected()) {
    context_.transport.disconnect(context_.follower.get_manager());
  }
}

std::optional<LedgerSummary> LedgerArchive::find_restoration(size_t entry_count) const {
  const auto end = unsynced_.begin() + static_cast<ptrdiff_t>(entry_count);
  const auto found =
      std::ranges::find_if(unsynced_.begin(), end, is_restoration, &ReceivedEntry::entry);
  if (found == end) return std::nullopt;
  LedgerSummary summary = context_.ledger;
  for (auto received = unsynced_.begin(); received <= found; ++received)
    summary.apply(received->entry, received->encoded);
  return summary;
}

void LedgerArchive::write_entries(Time now) {
  const uint64_t sequence = context_.ledger.position.sequence;
  const bool starts_file = sequence % kLedgerFileEntries == 0 && !rewrite_needed_;
  const uint64_t file_index = starts_file ? sequence / kLedgerFileEntries : file_index_;
  const size_t entry_count =
      std::min<size_t>(unsynced_.size(), (file_index + 1) * kLedgerFileEntries - sequence);
  const uint64_t offset = starts_file || rewrite_needed_ ? 0 : file_.size();
  auto data = std::make_shared<Bytes>(rewrite_needed_ ? file_ : Bytes{});
  if (starts_file) append_ledger_summary(*data, context_.ledger);
  for (size_t index = 0; index < entry_count; ++index) {
    append_record(*data, kLedgerEntryFormat, unsynced_[index].encoded);
  }
  job_running_ = true;
  rewrite_needed_ = false;
  next_job_time_ = entry_count < unsynced_.size() ? now : now + kSyncInterval;
  queue_.submit(
      [=, restored = find_restoration(entry_count)](FileSystem& disk) {
        if (restored) keep_unrecorded_batches(disk, *restored);
        if (offset == 0) lock_out_first_release(disk, file_index, *data);
        if (offset == 0) return replace_ledger_file(disk, file_index, *data);
        const auto file = disk.open_file(get_ledger_file_path(file_index), OpenMode::kExisting);
        file->write(offset, *data);
        file->sync();
      },
      [=, this](std::error_code error, Time completion_time) {
        job_running_ = false;
        failing_ = static_cast<bool>(error);
        if (failing_) {
          rewrite_needed_ |= !starts_file;
          next_job_time_ = completion_time + kRetryInterval;
          if (!context_.unarchived_ledger) context_.unarchived_ledger = context_.ledger;
          for (const auto& [encoded, entry] : unsynced_) add_unarchived_entry(entry, encoded);
          return;
        }
        rewind_stream();
        file_index_ = file_index;
        file_.resize(offset);
        file_.insert(file_.end(), data->begin(), data->end());
        apply_entries(entry_count);
      });
}

void LedgerArchive::apply_entries(size_t entry_count) {
  for (; entry_count > 0; --entry_count, unsynced_.pop_front()) {
    context_.ledger.apply(unsynced_.front().entry, unsynced_.front().encoded);
    handle_entry_(unsynced_.front().entry);
  }
  const uint64_t first_kept_file = context_.ledger.retention.get_first_kept_file();
  damaged_files_.erase(damaged_files_.begin(), damaged_files_.lower_bound(first_kept_file));
  lost_files_.erase(lost_files_.begin(), lost_files_.lower_bound(first_kept_file));
  std::optional<LedgerSummary>& unarchived = context_.unarchived_ledger;
  if (unarchived && unarchived->position == context_.ledger.position) unarchived.reset();
}

void LedgerArchive::repair_file(uint64_t file_index) {
  if (file_index < context_.ledger.retention.get_first_kept_file()) return;
  if (file_index == file_index_) {
    rewrite_needed_ = true;
  } else if (damaged_files_.try_emplace(file_index).second && !lost_files_.contains(file_index)) {
    spdlog::warn("{} is missing or damaged", get_ledger_file_path(file_index));
  }
}

void LedgerArchive::confirm_file(uint64_t file_index) {
  damaged_files_.erase(file_index);
  lost_files_.erase(file_index);
}

void LedgerArchive::serve_file(NodeId peer, uint64_t file_index) {
  submit_job(
      queue_,
      [file_index](FileSystem& disk) {
        Bytes contents = read_ledger_file(disk, file_index);
        const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
        contents.resize(file && file->valid_size <= kMaxPayloadSize ? file->valid_size : 0);
        return contents;
      },
      [=, this](std::optional<Bytes>& contents, Time /*now*/) {
        const ByteView payload = contents ? ByteView(*contents) : ByteView{};
        const uint64_t resume_index = std::max(context_.ledger.retention.get_first_kept_file(),
                                               is_lost(file_index) ? file_index + 1 : 0);
        const LedgerFileResponse response{file_index, resume_index, diverged_ ? 0 : get_ledger_id(),
                                          is_verified()};
        context_.transport.send(peer, response, {&payload, 1});
      });
}

void LedgerArchive::handle_file(NodeId peer, const LedgerFileResponse& response, Bytes contents,
                                Time now) {
  if (requested_peer_ != peer.index) return;
  requested_peer_.reset();
  request_time_ = now;
  const auto skip_peer = [&] {
    preferred_peer_ = peer.index + 1;
    request_time_ = now + kRequestInterval;
  };
  // Of two archives that differ, only a verified one is known to be right.
  const auto reject_file = [&](uint64_t sequence) {
    if (response.is_verified) mark_diverged(sequence);
    skip_peer();
  };
  if (response.ledger_id != context_.follower.get_status().ledger_id) return skip_peer();
  const uint64_t file_index = response.file_index;
  const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
  const uint64_t first_sequence = file_index * kLedgerFileEntries + 1;
  resume_file_index_ = std::max(resume_file_index_, response.resume_file_index);
  if (file && !file->entries.empty() && file_index == resume_file_index_ &&
      first_sequence > received_.sequence + 1 && !job_running_) {
    if (!is_continued_ && !is_same_ledger(context_.ledger, file->summary))
      return reject_file(first_sequence);
    skip_entries(file->summary);
  }
  if (file && first_sequence <= received_.sequence + 1 && file->end.sequence > received_.sequence) {
    if (!is_successor(received_, file->entries[received_.sequence + 1 - first_sequence]))
      return reject_file(received_.sequence + 1);
    for (uint64_t sequence = received_.sequence + 1; sequence <= file->end.sequence; ++sequence) {
      const ByteView encoded = file->entries[sequence - first_sequence];
      if (buffered_.try_emplace(sequence, encoded.begin(), encoded.end()).second) {
        buffered_bytes_ += encoded.size();
      }
    }
    progress_time_ = {};  // The next file is requested without waiting for the stream.
    progress_sequence_ = file->end.sequence;
    return;
  }
  if (file && file->entries.size() == kLedgerFileEntries && damaged_files_.erase(file_index) > 0) {
    install_file(file_index, std::move(contents));
    lost_files_.erase(file_index);
  } else {
    record_failed_repair(file_index, peer.index);
    request_time_ = now + kRequestInterval;
  }
  preferred_peer_ = peer.index + 1;
}

void LedgerArchive::skip_entries(const LedgerSummary& summary) {
  spdlog::info("the archive continues at sequence={}: the entries after {} are retired or lost",
               summary.position.sequence + 1, received_.sequence);
  unsynced_.clear();
  rewrite_needed_ = false;
  received_ = summary.position;
  context_.ledger = summary;
  context_.unarchived_ledger.reset();
  handle_skip_(get_ledger_file_index(summary.position.sequence + 1));
}

void LedgerArchive::record_failed_repair(uint64_t file_index, uint16_t peer) {
  const auto damaged = damaged_files_.find(file_index);
  const LedgerSummary& ledger = context_.ledger;
  if (damaged == damaged_files_.end()) return;
  damaged->second.insert({peer, context_.index});
  for (size_t node = 0; node < ledger.storage_nodes.size(); ++node) {
    if (!ledger.storage_nodes[node].down && !damaged->second.contains(node)) return;
  }
  damaged_files_.erase(damaged);  // The next scrub asks again.
  if (lost_files_.insert(file_index).second) {
    spdlog::error("{} is missing or damaged on every storage node",
                  get_ledger_file_path(file_index));
  }
}

void LedgerArchive::install_file(uint64_t file_index, Bytes contents) {
  queue_.submit(
      [file_index, contents = std::move(contents),
       is_next_lost = is_lost(file_index + 1)](FileSystem& disk) {
        // The next file's summary authenticates the chain. Files are repaired newest first.
        const auto next = parse_ledger_summary(read_ledger_file(disk, file_index + 1));
        const std::optional<LedgerFile> file = parse_ledger_file(contents, file_index);
        if (next ? file && next->position == file->end : is_next_lost) {
          replace_ledger_file(disk, file_index, contents);
        }
      },
      [](std::error_code /*error*/, Time /*now*/) {});  // The reconciler checks the file again.
}

void LedgerArchive::handle_payload_start(NodeId peer, uint64_t size_bytes, Time now) {
  if (requested_peer_ == peer.index) request_time_ = now + get_transfer_timeout(size_bytes);
}

void LedgerArchive::handle_disconnect(NodeId peer) {
  if (requested_peer_ != peer.index) return;
  requested_peer_.reset();
  preferred_peer_ = peer.index + 1;
  request_time_ = {};
}

Time LedgerArchive::request_file(Time now) {
  const bool behind = context_.follower.get_status().position.sequence > received_.sequence;
  if (!behind || received_.sequence > progress_sequence_) progress_time_ = now;
  progress_sequence_ = std::max(progress_sequence_, received_.sequence);
  if (now < request_time_) return request_time_;
  if (requested_peer_) {
    if (close_stalled_transfer(context_.transport, get_storage_id(*requested_peer_),
                               "the fetch of a ledger file", request_time_, now)) {
      request_time_ = now + kRetryInterval;
    }
    return request_time_;
  }
  if (context_.peers.empty() || is_foreign()) return kNever;
  const bool has_gap = (unsynced_.size() < kLedgerFileEntries || failing_) &&
                       (!buffered_.empty() || now >= progress_time_ + kStreamTimeout);
  if (!has_gap && damaged_files_.empty()) return kNever;  // Each ManagerStatus repeats this check.
  const auto peer = context_.peers.lower_bound(preferred_peer_);
  requested_peer_ = peer != context_.peers.end() ? *peer : *context_.peers.begin();
  const uint64_t file_index =
      has_gap ? std::max(get_ledger_file_index(received_.sequence + 1), resume_file_index_)
              : damaged_files_.rbegin()->first;
  context_.transport.send(get_storage_id(*requested_peer_), LedgerFileRequest{file_index});
  return request_time_ = now + get_transfer_timeout(0);
}

Time LedgerArchive::advance(Time now) {
  if (loaded_) accept_buffered_entries();
  Time wake_time = loaded_ ? request_file(now) : kNever;
  if (loaded_ && !job_running_ && quarantine_time_ != kNever && needs_quarantined_files()) {
    if (now >= quarantine_time_) {
      restore_quarantined_files();
    } else {
      wake_time = std::min(wake_time, quarantine_time_);
    }
  }
  if (job_running_ || (loaded_ && unsynced_.empty() && !rewrite_needed_)) return wake_time;
  if (now < next_job_time_) return std::min(wake_time, next_job_time_);
  if (loaded_) {
    write_entries(now);
  } else {
    load_last_file();
  }
  return wake_time;
}

}  // namespace talvik::storage
