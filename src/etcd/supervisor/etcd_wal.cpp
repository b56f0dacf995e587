// A file of etcd's write-ahead log is a sequence of frames: a u64, a WalRecord and padding. The low
// 56 bits of the u64 are the size of the record; bits 56 to 58 are the size of the padding.
#include "base/checksum.h"
#include "etcd/supervisor/etcd_files.h"

namespace talvik {
namespace {

constexpr int kPaddingShift = 56;

/// The part of a Raft log that is not yet applied, and the term of the last applied entry.
class LogSuffix {
 public:
  explicit LogSuffix(MemberContents& contents) : contents_(contents) {}

  /// Returns false at a torn or corrupt record.
  bool read_file(ByteView file) {
    while (const uint64_t frame = decode_frame(file)) {
      const size_t size = frame & ((uint64_t{1} << kPaddingShift) - 1);
      const size_t frame_size = sizeof frame + size + ((frame >> kPaddingShift) & 7);
      etcd::WalRecord record;
      if (frame_size > file.size() ||
          !record.ParseFromArray(file.data() + sizeof frame, static_cast<int>(size)) ||
          !add_record(record)) {
        return false;
      }
      file = file.subspan(frame_size);
    }
    return true;
  }

  void apply_entries() {
    for (const auto& [index, entry] : entries_) {
      if (index != contents_.index + 1) return;
      etcd::RaftCommand command;
      if (entry.type() == 0 && command.ParseFromString(entry.data())) {
        apply_transaction(command.transaction(), contents_.keys);
      }
      contents_.index = index;
      contents_.term = entry.term();
    }
  }

 private:
  /// Returns 0 at the end of the file and in its preallocated remainder.
  static uint64_t decode_frame(ByteView file) {
    uint64_t frame = 0;
    return Decoder(file).read(frame) ? frame : 0;
  }

  bool add_record(const etcd::WalRecord& record) {
    // The first file's seed is taken on trust, because etcd has deleted its predecessors.
    if (record.type() == etcd::WalRecord::CRC_SEED && crc_ == 0) crc_ = record.crc();
    if (!record.data().empty()) crc_ = compute_crc32c(view_text(record.data()), crc_);
    if (crc_ != record.crc()) return false;
    etcd::RaftEntry entry;
    if (record.type() == etcd::WalRecord::ENTRY && entry.ParseFromString(record.data())) {
      add_entry(std::move(entry));
    }
    etcd::RaftState state;
    if (record.type() == etcd::WalRecord::STATE && state.ParseFromString(record.data())) {
      contents_.commit_index = std::max(contents_.commit_index, state.commit_index());
    }
    etcd::WalSnapshot snapshot;
    if (record.type() == etcd::WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data())) {
      add_snapshot(snapshot);
    }
    return true;
  }

  /// An entry replaces those at its index and above.
  void add_entry(etcd::RaftEntry entry) {
    const uint64_t index = entry.index();
    entries_.erase(entries_.lower_bound(index), entries_.end());
    if (index <= contents_.index) {
      contents_.term = entry.term();
      return;
    }
    entries_.emplace(index, std::move(entry));
  }

  /// A snapshot from the leader invalidates the later entries of lower terms.
  void add_snapshot(const etcd::WalSnapshot& snapshot) {
    if (snapshot.index() > contents_.index) return;
    contents_.term = std::max(contents_.term, snapshot.term());
    std::erase_if(entries_, [&](const auto& pair) { return pair.second.term() < snapshot.term(); });
  }

  MemberContents& contents_;
  std::map<uint64_t, etcd::RaftEntry> entries_;  // By index; all above contents_.index.
  uint32_t crc_ = 0;                             // Of the data of all records so far.
};

}  // namespace

void replay_wal(const std::vector<ByteView>& files, MemberContents& contents) {
  LogSuffix suffix(contents);
  for (const ByteView file : files) {
    if (!suffix.read_file(file)) break;
  }
  suffix.apply_entries();
}

}  // namespace talvik
