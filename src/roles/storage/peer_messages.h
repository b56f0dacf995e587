// The messages between two storage nodes. Each request gets one response, unless the connection
// closes first.
#pragma once

#include "wire/storage_messages.h"

namespace talvik {

struct LedgerFileRequest {
  static constexpr MessageType kType = get_storage_message_type(0);
  uint64_t file_index = 0;
  TALVIK_FIELDS(file_index)
};

/// The payload is the valid part of the sender's file. It is empty if there is none.
struct LedgerFileResponse {
  static constexpr MessageType kType = get_storage_message_type(1);
  uint64_t file_index = 0;
  /// If above `file_index`, no node has the rest of the ledger before this file: it is retired or
  /// lost.
  uint64_t resume_file_index = 0;
  LedgerId ledger_id = 0;    ///< Of the sender's archive; 0 if that has diverged.
  bool is_verified = false;  ///< The manager's ledger is known to continue that archive.
  TALVIK_FIELDS(file_index, resume_file_index, ledger_id, is_verified)
};

struct FetchRequest {
  static constexpr MessageType kType = get_storage_message_type(2);
  BatchKey key;
  bool is_probe = false;  ///< Asks only whether the receiver has the batch.
  bool verifies = false;  ///< The receiver of the probe must read the batch, not only an index.
  TALVIK_FIELDS(key, is_probe, verifies)
};

/// The payload is the batch. It is empty if the sender has no synced and intact copy.
struct FetchResponse {
  static constexpr MessageType kType = get_storage_message_type(3);
  BatchKey key;
  /// False if an empty payload shows no loss: the sender has not read its staging directory yet,
  /// had a disk error, or knows that the batch is pruned.
  bool is_final = true;
  bool is_present = false;  ///< The answer to a probe, which gets no payload.
  TALVIK_FIELDS(key, is_final, is_present)
};

/// The surviving holder to the new one; the payload is the batch. The sender cites the result only
/// in a RelocationRequest that the manager refuses once get_relocation_term of the sender is no
/// longer `term`, so the receiver keeps the copy exactly that long unless the ledger names it.
struct CopyRequest {
  static constexpr MessageType kType = get_storage_message_type(4);
  BatchKey key;
  uint64_t term = 0;
  TALVIK_FIELDS(key, term)
};

struct CopyResponse {
  static constexpr MessageType kType = get_storage_message_type(5);
  BatchKey key;
  uint64_t term = 0;
  bool synced = false;
  uint64_t incarnation = 0;
  TALVIK_FIELDS(key, term, synced, incarnation)
};

struct RunSummaryRequest {
  static constexpr MessageType kType = get_storage_message_type(9);
  RunNumber run = 0;
  TALVIK_FIELDS(run)
};

/// The payload is the sender's summary file of `run`. It is empty if there is none.
struct RunSummaryResponse {
  static constexpr MessageType kType = get_storage_message_type(10);
  RunNumber run = 0;
  TALVIK_FIELDS(run)
};

}  // namespace talvik
