#pragma once

#include "base/checksum.h"
#include "etcd/log_transactions.h"

namespace talvik {

/// Encodes a file of etcd's write-ahead log.
class WalBuilder {
 public:
  /// Adds an entry that moves the head from write `index - 1` to write `index`.
  void add_write(uint64_t term, uint64_t index, std::string_view checkpoint = "") {
    const ByteView bytes = view_text(checkpoint);
    etcd::RaftCommand command;
    *command.mutable_transaction() =
        build_write_transaction({.expected = {.write_count = index - 1},
                                 .next = {.write_count = index},
                                 .checkpoint = {bytes.begin(), bytes.end()}});
    etcd::RaftEntry entry;
    entry.set_term(term);
    entry.set_index(index);
    entry.set_data(command.SerializeAsString());
    add_record(etcd::WalRecord::ENTRY, entry.SerializeAsString());
  }

  void add_snapshot(uint64_t term, uint64_t index) {
    etcd::WalSnapshot snapshot;
    snapshot.set_term(term);
    snapshot.set_index(index);
    add_record(etcd::WalRecord::SNAPSHOT, snapshot.SerializeAsString());
  }

  void add_record(etcd::WalRecord::Type type, const std::string& data) {
    if (!data.empty()) crc_ = compute_crc32c(view_text(data), crc_);
    etcd::WalRecord record;
    record.set_type(type);
    record.set_crc(crc_);
    record.set_data(data);
    const uint64_t size = record.ByteSizeLong();
    const uint64_t padding = round_up(size, 8) - size;
    Encoder(file).write(padding == 0 ? size : size | (0x80 | padding) << 56);
    Encoder(file).write_bytes(view_text(record.SerializeAsString() + std::string(padding, '\0')));
  }

  Bytes file;

 private:
  uint32_t crc_ = 0;
};

}  // namespace talvik
