#pragma once

#include "etcd/log_transactions.h"

namespace talvik {

/// Verifies the checksums of one running member's values, a page at a time. etcd copies a leader's
/// database file to other members without such a check.
class LogScrubber {
 public:
  enum class Result : uint8_t { kInProgress, kIntact, kDamaged };

  /// Returns the serializable read of the next page.
  etcd::KeyRange build_request() const;
  /// Takes the response to build_request. After kIntact or kDamaged, the next pass begins.
  Result verify_page(const etcd::RangeResult& page);

 private:
  std::string last_key_;
  /// Set while full pages of entries arrive, because etcd counts all keys of a range at each read.
  std::optional<uint64_t> last_sequence_;
};

}  // namespace talvik
