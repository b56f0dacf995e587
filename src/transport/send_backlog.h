#pragma once

#include <atomic>
#include <list>
#include <mutex>

#include "base/shared_memory.h"
#include "transport/socket_progress.h"

namespace talvik {

/// Bytes for a socket: `head`, and then `parts`.
struct UnsentBytes {
  ByteView head;
  std::span<ByteView> parts;
  const SharedMemory* memory = nullptr;  ///< If set, `parts` lie in it, and are spliced.

  size_t get_size() const;
  /// Sends and removes as much as `socket` takes. Never returns kReady.
  [[nodiscard]] SocketProgress send_to(int socket);
};

/// The payloads that wait for a socket, each with the bytes that precede it. The node's thread
/// calls all methods, except that it leaves send_segment to another thread while is_delegated.
class SendBacklog {
 public:
  enum Ownership : uint8_t {
    kCopied,
    kReferenced,  ///< The memory of the parts outlives the backlog.
    kBorrowed,    ///< The memory of the parts is valid until release_payload.
  };

  /// `bytes.head` is always copied. `payload` is the argument of a later release_payload.
  void add_segment(const UnsentBytes& bytes, Ownership ownership,
                   std::span<const ByteView> payload = {});
  /// Copies what is still unsent of each segment that has borrowed the span `payload`.
  void release_payload(std::span<const ByteView> payload);
  [[nodiscard]] SocketProgress send_segment(int socket);

  /// Makes is_delegated true until send_segment returns kComplete or kFailed.
  void delegate() { is_delegated_ = true; }
  bool is_delegated() const { return is_delegated_; }
  size_t get_size() const { return size_; }
  /// The memory of the copies that release_payload has made.
  size_t get_retained_size() const { return retained_size_; }

 private:
  struct Segment {
    void copy_bytes(UnsentBytes bytes);

    Bytes buffer;
    std::vector<ByteView> parts;
    UnsentBytes unsent;  // In `buffer` and `parts`.
    const ByteView* borrowed_payload = nullptr;
    size_t retained_size = 0;
  };

  std::mutex send_mutex_;        // Guards the contents of the segments. Lock it before list_mutex_.
  std::mutex list_mutex_;        // Never held during a system call.
  std::list<Segment> segments_;  // Guarded by list_mutex_.
  std::atomic<bool> is_delegated_ = false;
  std::atomic<size_t> size_ = 0;
  std::atomic<size_t> retained_size_ = 0;
};

}  // namespace talvik
