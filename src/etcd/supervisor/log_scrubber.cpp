#include "etcd/supervisor/log_scrubber.h"

namespace talvik {
namespace {

constexpr int kKeysPerPage = 64;

}  // namespace

etcd::KeyRange LogScrubber::build_request() const {
  etcd::KeyRange request;
  request.set_key(last_key_ + '\0');
  // To etcd, the end "\0" is the end of the key space.
  request.set_end(last_sequence_ ? format_entry_key(*last_sequence_ + 1 + kKeysPerPage)
                                 : std::string(1, '\0'));
  request.set_limit(kKeysPerPage);
  request.set_serializable(true);
  return request;
}

LogScrubber::Result LogScrubber::verify_page(const etcd::RangeResult& page) {
  for (const etcd::KeyValue& pair : page.pairs()) {
    if (!strip_checksum(pair.key(), pair.value()) && !is_damaged_label(pair.key(), pair.value())) {
      *this = {};
      return Result::kDamaged;
    }
    last_key_ = std::max(last_key_, pair.key());
  }
  if (page.pairs_size() == kKeysPerPage) {
    last_sequence_ = parse_entry_key(last_key_);
  } else if (!std::exchange(last_sequence_, std::nullopt)) {
    *this = {};
    return Result::kIntact;
  }
  return Result::kInProgress;
}

}  // namespace talvik
