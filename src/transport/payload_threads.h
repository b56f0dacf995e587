#pragma once

#include <thread>
#include <unordered_map>

#include "base/cpu_count.h"
#include "runtime/event_loop.h"
#include "transport/socket_progress.h"

namespace talvik {

/// The threads that receive and send the large payloads of a loaded node. Any thread serves any
/// socket that is ready. Call all methods on the node's thread. See journal/io-threads.md.
class PayloadThreads {
  struct Transfer;

 public:
  struct Settings {
    size_t max_thread_count = count_usable_cpus() / 2;
    /// In bytes per second. The first thread starts at this rate, and one more for each multiple.
    double rate_per_thread = 1e9;
  };

  /// One direction of one socket.
  class Channel {
   public:
    Channel(PayloadThreads& threads, std::shared_ptr<Transfer> transfer)
        : threads_(threads), transfer_(std::move(transfer)) {}
    Channel(const Channel&) = delete;
    Channel& operator=(const Channel&) = delete;
    /// Waits for a running step. Neither callback is called afterwards.
    ~Channel();

    /// Has the threads repeat the step until it returns kComplete or kFailed.
    void start_transfer();

   private:
    PayloadThreads& threads_;
    std::shared_ptr<Transfer> transfer_;
  };
  using Step = std::function<SocketProgress()>;
  using EndHandler = std::function<void(SocketProgress progress, Time now)>;

  /// `node_loop` must outlive the threads, and they must outlive their channels.
  explicit PayloadThreads(EventLoop& node_loop) : node_loop_(node_loop) {}
  ~PayloadThreads() { stop_threads(); }

  void set_settings(Settings settings) { settings_ = settings; }
  /// Counts a payload towards the node's load, and starts the threads that this load needs.
  void record_payload(size_t size, Time now);
  /// True if a thread should transfer `size` bytes, instead of the node's.
  bool should_delegate(size_t size) const;
  /// `step` runs on one thread at a time when `socket` has one of `epoll_events`. `handle_end` runs
  /// in the node's loop after each transfer. Returns null if the system lacks the resources.
  std::unique_ptr<Channel> open_channel(int socket, uint32_t epoll_events, Step step,
                                        EndHandler handle_end);
  /// No step runs after this call.
  void stop_threads();
  size_t get_thread_count() const { return threads_.size(); }

 private:
  void start_threads(size_t count);
  void run_thread();
  void continue_transfer(const std::shared_ptr<Transfer>& transfer);
  void arm_transfer(const Transfer& transfer);

  EventLoop& node_loop_;
  Settings settings_;
  Time interval_start_;
  size_t interval_bytes_ = 0;
  bool is_loaded_ = false;
  uint64_t last_key_ = 0;
  FileDescriptor epoll_;
  FileDescriptor stop_event_;
  std::mutex mutex_;
  // Guarded by mutex_. An event has a key and no pointer, because it may outlive its channel.
  std::unordered_map<uint64_t, std::shared_ptr<Transfer>> transfers_;
  std::vector<std::jthread> threads_;
};

}  // namespace talvik
