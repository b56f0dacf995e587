#include "transport/payload_threads.h"

#include <fcntl.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>

#include "base/log.h"

namespace talvik {
namespace {

// A smaller payload costs the node's thread less than its delegation does.
constexpr size_t kMinDelegatedSize = 64 << 10;
constexpr Duration kLoadInterval = 50ms;
// Then the other ready sockets get their turn.
constexpr int kMaxStepsPerTurn = 16;
constexpr uint64_t kStopKey = 0;

}  // namespace

struct PayloadThreads::Transfer {
  uint64_t key = 0;
  uint32_t epoll_events = 0;
  Step step;
  EndHandler handle_end;
  // A duplicate, because an epoll set has one entry for each descriptor. It is closed with `mutex`.
  FileDescriptor socket;
  std::atomic<bool> is_cancelled = false;
  std::mutex mutex;  // Held during a turn.
};

PayloadThreads::Channel::~Channel() {
  transfer_->is_cancelled = true;
  {
    const std::lock_guard lock(transfer_->mutex);
    epoll_ctl(threads_.epoll_.get(), EPOLL_CTL_DEL, transfer_->socket.get(), nullptr);
    transfer_->socket = FileDescriptor();
  }
  const std::lock_guard lock(threads_.mutex_);
  threads_.transfers_.erase(transfer_->key);
}

void PayloadThreads::Channel::start_transfer() {
  {
    // The lock also publishes what the node's thread has prepared for the step.
    const std::lock_guard lock(threads_.mutex_);
    threads_.transfers_.try_emplace(transfer_->key, transfer_);
  }
  threads_.arm_transfer(*transfer_);
}

void PayloadThreads::record_payload(size_t size, Time now) {
  if (size < kMinDelegatedSize) return;
  interval_bytes_ += size;
  if (now < interval_start_ + kLoadInterval) return;
  const double rate = static_cast<double>(std::exchange(interval_bytes_, 0)) /
                      to_seconds(now - std::exchange(interval_start_, now));
  const double load = rate / settings_.rate_per_thread;
  is_loaded_ = load >= (is_loaded_ ? 0.5 : 1);
  if (is_loaded_) {
    start_threads(
        static_cast<size_t>(std::min(load + 1, static_cast<double>(settings_.max_thread_count))));
  }
}

bool PayloadThreads::should_delegate(size_t size) const {
  return is_loaded_ && size >= kMinDelegatedSize && !threads_.empty();
}

std::unique_ptr<PayloadThreads::Channel> PayloadThreads::open_channel(int socket,
                                                                      uint32_t epoll_events,
                                                                      Step step,
                                                                      EndHandler handle_end) {
  const auto transfer = std::make_shared<Transfer>();
  transfer->key = ++last_key_;
  transfer->epoll_events = epoll_events;
  transfer->step = std::move(step);
  transfer->handle_end = std::move(handle_end);
  transfer->socket = FileDescriptor(fcntl(socket, F_DUPFD_CLOEXEC, 0));
  // Until start_transfer, epoll reports only errors, and with a key that the threads ignore.
  epoll_event event{EPOLLONESHOT, {.u64 = UINT64_MAX}};
  if (epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, transfer->socket.get(), &event) != 0) return nullptr;
  return std::make_unique<Channel>(*this, transfer);
}

void PayloadThreads::stop_threads() {
  settings_.max_thread_count = 0;
  if (!threads_.empty()) eventfd_write(stop_event_.get(), 1);
  threads_.clear();
}

void PayloadThreads::start_threads(size_t count) try {
  if (threads_.empty() && count > 0) {
    epoll_ = FileDescriptor(epoll_create1(EPOLL_CLOEXEC));
    stop_event_ = FileDescriptor(eventfd(0, EFD_CLOEXEC));
    epoll_event event{EPOLLIN, {.u64 = kStopKey}};
    check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, stop_event_.get(), &event) == 0,
                      "epoll_ctl");
  }
  while (threads_.size() < count) {
    pthread_setname_np(threads_.emplace_back([this] { run_thread(); }).native_handle(),
                       "talvik-payload");
  }
} catch (const std::system_error& error) {
  settings_.max_thread_count = threads_.size();
  spdlog::warn("the node continues with payload_thread_count={}: {}", threads_.size(),
               error.what());
}

void PayloadThreads::run_thread() {
  while (true) {
    epoll_event event{};
    if (epoll_wait(epoll_.get(), &event, 1, -1) != 1) continue;
    const uint64_t key = event.data.u64;
    if (key == kStopKey) return;
    std::unique_lock lock(mutex_);
    const auto entry = transfers_.find(key);
    if (entry == transfers_.end()) continue;
    const std::shared_ptr<Transfer> transfer = entry->second;
    lock.unlock();
    continue_transfer(transfer);
  }
}

void PayloadThreads::continue_transfer(const std::shared_ptr<Transfer>& transfer) {
  std::unique_lock lock(transfer->mutex);
  SocketProgress progress = SocketProgress::kReady;
  for (int count = 0; count < kMaxStepsPerTurn && progress == SocketProgress::kReady; ++count) {
    if (transfer->is_cancelled) return;
    progress = transfer->step();
  }
  if (progress == SocketProgress::kReady || progress == SocketProgress::kBlocked)
    return arm_transfer(*transfer);
  lock.unlock();
  node_loop_.post([transfer, progress](Time now) {
    if (!transfer->is_cancelled) transfer->handle_end(progress, now);
  });
}

void PayloadThreads::arm_transfer(const Transfer& transfer) {
  epoll_event event{transfer.epoll_events | EPOLLONESHOT, {.u64 = transfer.key}};
  check_system_call(epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, transfer.socket.get(), &event) == 0,
                    "epoll_ctl");
}

}  // namespace talvik
