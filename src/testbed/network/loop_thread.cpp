#include "testbed/network/loop_thread.h"

#include <sys/epoll.h>
#include <sys/timerfd.h>

#include <csignal>

namespace talvik {

LoopThread::~LoopThread() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

void LoopThread::start(EventLoop::Poller poller) {
  timer_ = FileDescriptor(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK));
  check_system_call(static_cast<bool>(timer_), "timerfd_create");
  loop_.watch(timer_.get(), EPOLLIN | EPOLLET, [this](uint32_t, Time) { timer_deadline_ = {}; });
  loop_.add_poller([this, poller = std::move(poller)](Time now) {
    set_timer(poller(now));
    return kNever;
  });
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  thread_ = std::thread([this] { loop_.run(); });
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
}

void LoopThread::set_timer(Time deadline) {
  if (deadline == kNever || deadline == timer_deadline_) return;
  timer_deadline_ = deadline;
  const Duration value = deadline.time_since_epoch();
  const itimerspec setting{.it_value = {value / 1s, (value % 1s).count()}};
  timerfd_settime(timer_.get(), TFD_TIMER_ABSTIME, &setting, nullptr);
}

}  // namespace talvik
