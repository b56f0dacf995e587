// Blocking helpers for disk jobs. They throw std::system_error on failure.
#pragma once

#include <optional>

#include "base/file_replacement.h"
#include "ledger/ledger_file.h"

namespace talvik::storage {

inline constexpr std::string_view kQuarantineSuffix = ".damaged-";
inline constexpr const char* kProbePath = "probe";
/// The label that the process has checked at its start.
inline constexpr const char* kLabelPath = "identity";

bool is_disk_full(const std::system_error& error);
/// True if `error` may be due to one file, such as a bad sector or a wrong owner.
bool is_file_fault(const std::system_error& error);

/// Calls `operation`. Returns false if that fails for a reason for which `is_tolerated` holds.
template <class Operation, class Predicate>
bool try_operation(const Operation& operation, const Predicate& is_tolerated) {
  try {
    operation();
    return true;
  } catch (const std::system_error& error) {
    if (!is_tolerated(error)) throw;
    return false;
  }
}

/// Calls `operation`, and logs its failure instead of ending the job. Returns false if it fails.
bool try_logged_operation(const std::function<void()>& operation);

/// Calls `operation` for each of `items`, and only then throws the first failure, if any.
template <class Range, class Operation>
void for_each_despite_errors(const Range& items, const Operation& operation) {
  std::exception_ptr failure;
  for (const auto& item : items) {
    try {
      operation(item);
    } catch (const std::system_error&) {
      if (!failure) failure = std::current_exception();
    }
  }
  if (failure) std::rethrow_exception(failure);
}

/// Calls `operation`, which makes earlier changes durable, unless the file system is read-only.
void sync_if_writable(const std::function<void()>& operation);

/// Opens `path` for reading. Returns nullptr if it does not exist.
std::unique_ptr<File> open_existing_file(FileSystem& disk, const std::string& path);

/// Returns the contents of `path` on the disk, and not those in the page cache. They are empty if
/// the file does not exist or is unreadable.
Bytes read_uncached_file(FileSystem& disk, const std::string& path);

/// Throws if neither the label nor the probe file can be read. A read error is then no evidence
/// against the file that had it.
void check_disk_readable(FileSystem& disk);

/// Renames `path` to "PATH.damaged-N", after check_disk_readable. `reason` is for the log.
void quarantine_file(FileSystem& disk, const std::string& path,
                     std::string_view reason = "is damaged");

/// Returns the contents of a ledger file, or nothing if it does not exist.
Bytes read_ledger_file(FileSystem& disk, uint64_t file_index);

/// Creates or replaces a ledger file atomically and durably. Only one queue may call this.
/// Without space for a second file, it extends or shortens the file in place, like an append.
void replace_ledger_file(FileSystem& disk, uint64_t file_index, ByteView contents);

}  // namespace talvik::storage
