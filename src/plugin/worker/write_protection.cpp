#include "plugin/worker/write_protection.h"

#include <sys/mman.h>

#include <algorithm>

#include "base/system.h"

namespace talvik {
namespace {

// An mprotect call takes 5 us, and 260 us once a backlog has touched all pages of the task queue.
// An interval of 40 times that keeps the two calls of an event to 5% of a slot. The upper limit
// applies to a call during which the thread was preempted.
constexpr int kIntervalPerCallTime = 40;
constexpr Duration kMinProtectionInterval = 1ms;
constexpr Duration kMaxProtectionInterval = 20ms;
constexpr Duration kProtectionBurst = 1s;

}  // namespace

WriteProtection::WriteProtection(MutableByteView memory)
    : memory_(memory), key_(pkey_alloc(0, PKEY_DISABLE_WRITE)) {
  set_protection(key_ >= 0 ? PROT_READ | PROT_WRITE : PROT_READ);
}

void WriteProtection::allow_writes() const {
  key_ >= 0 ? allow_writes_in_handler() : set_protection(PROT_READ | PROT_WRITE);
}

void WriteProtection::allow_writes_in_handler() const {
  if (key_ >= 0) pkey_set(key_, 0);
}

void WriteProtection::call_unprotected(const std::function<void()>& function) const {
  const int rights = key_ >= 0 ? pkey_get(key_) : 0;
  allow_writes_in_handler();
  function();
  if (key_ >= 0) pkey_set(key_, rights);
}

bool WriteProtection::deny_writes(Time now) {
  if (key_ >= 0) return pkey_set(key_, PKEY_DISABLE_WRITE) == 0;
  if (is_concurrent_ || protection_time_ > now + kProtectionBurst) return false;
  const Time call_start = get_monotonic_time();
  set_protection(PROT_READ);
  const Duration interval = kIntervalPerCallTime * (get_monotonic_time() - call_start);
  protection_time_ = std::max(protection_time_, now) +
                     std::clamp(interval, kMinProtectionInterval, kMaxProtectionInterval);
  return true;
}

// With a key of -1, the C library calls mprotect.
void WriteProtection::set_protection(int protection) const {
  check_system_call(pkey_mprotect(memory_.data(), memory_.size(), protection, key_) == 0,
                    "pkey_mprotect");
}

}  // namespace talvik
