// The log of a node process: it never blocks the node, and its rate and size are bounded.
#pragma once

#include <filesystem>
#include <string>

namespace talvik {

/// From now until the process ends, queues spdlog's messages and every line that this process or
/// its children write to stdout or stderr, each with a UTC stamp and `node_name`. A thread writes
/// them to `path`, which moves to NAME.1.EXTENSION at 8 MiB, or else to the original stderr.
///
/// Messages and captured output each have a budget of 256 KiB at once and 8 KiB/s, so a plug-in's
/// flood cannot displace the node's own messages. What exceeds its budget, or finds the queue full,
/// is dropped and counted in a later line. An exit or a crash waits up to 0.5 s for the queue.
/// Call it once. Throws InputError if `path` cannot be opened.
void start_node_log(const std::string& node_name, const std::filesystem::path& path);

/// Waits up to 0.5 s until the queue is written. Call it before an exec.
void flush_node_log();

/// Reports why the process ends: in the node's log, outside the budgets, or else on stderr.
void report_fatal_error(const std::string& message);

}  // namespace talvik
