#pragma once

#include <cstdint>

namespace talvik {

/// The first payload byte of source 0 tells the scripted selection what to do. The second byte is
/// the value of `paths`.
enum class Script : uint8_t {
  kReturn,
  kThrow,
  kAbort,
  kWriteToPayload,
  kExit,        ///< No signal handler sees this.
  kKillWorker,  ///< As the kernel's out-of-memory killer would.
  kHang,
  kWaitForGate,  ///< Returns once the file "gate" exists.
  kReadInput,  ///< Returns the next byte of the file that `create` opened, as the value of `paths`.
  kOverwriteQueue,  ///< Fills the task queue, which it shares with the filter, with the byte 0x55.
  kLeak,            ///< Allocates 256 MiB, and keeps them.
  kOverwriteUnprotectedQueue,  ///< As kOverwriteQueue, where the write protection is absent.
  kCallExit,      ///< Calls `exit`, with an `atexit` handler that creates the file "exit_handler".
  kAbortInChild,  ///< Waits for a child process that aborts, and then acts as kKillWorker.
};

}  // namespace talvik
