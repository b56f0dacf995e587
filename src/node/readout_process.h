#pragma once

#include <deque>
#include <future>
#include <map>

#include "base/file_lock.h"
#include "node/buffer_file.h"
#include "node/run_node.h"
#include "node/spare_memory.h"
#include "roles/readout/readout.h"
#include "transport/tcp_transport.h"

namespace talvik {

/// The readouts of the sources of one process, on one event loop. Each has its own plug-in
/// instance, part of the memory, and connections to the trigger and the managers.
class ReadoutProcess {
 public:
  /// `transport` is that of the first source, `id`. The references must outlive the process. Throws
  /// PluginCreateError if `create` fails for every source. If it fails for some, the loop stops
  /// later, unless those are masked.
  ReadoutProcess(const Config& config, NodeId id, const NodePaths& paths, EventLoop& loop,
                 TcpTransport& transport, SourceWrapper wrap_source);

  /// Attach it to `transport` last, because that also sends the other readouts' responses.
  Node& get_first_readout() { return readouts_.front(); }
  /// Call it after that.
  void watch_sources();
  /// Stops the loop once that misses no fragment; see Readout::request_exit.
  void request_exit(Time now);
  /// Likewise; see Readout::request_restart.
  void request_restart(Time now);
  /// Throws PluginCreateError if the loop has stopped so that a new process repeats a `create`.
  void check_exit_cause() const;
  /// See TcpTransport::set_members.
  void set_members(const Config& members);

 private:
  void create_sources(const Config& config, SourceWrapper wrap_source);
  Time retry_failed_create(Time now);
  bool is_needed_by_run() const;
  void update_state();
  void mark_needed(bool is_needed);

  EventLoop& loop_;
  std::vector<NodeId> nodes_;
  BufferFile buffer_file_;  // A source may write to it until the source is destroyed.
  std::vector<std::unique_ptr<FragmentSource>> sources_;
  std::map<size_t, std::string> create_errors_;  // By index in `sources_`.
  Time start_time_;
  std::optional<std::string> exit_error_;
  bool is_stopping_ = false;  // request_exit was called.
  std::future<void> allocation_;
  SpareMemory spare_memory_;
  std::deque<TcpTransport> transports_;  // From the second source on.
  std::deque<Readout> readouts_;
  FileLock* run_lock_;
  std::optional<bool> is_marked_needed_;  // Unset until the state of the run is known.
};

}  // namespace talvik
