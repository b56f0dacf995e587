#include "node/readout_process.h"

#include "base/buffer_flag.h"
#include "base/log.h"
#include "node/source_watcher.h"
#include "plugin/plugin_source.h"
#include "plugin/plugin_table.h"

namespace talvik {
namespace {

/// A manager that works has named the masks by then.
constexpr Duration kManagerContactTimeout = 2s;

}  // namespace

ReadoutProcess::ReadoutProcess(const Config& config, NodeId id, const NodePaths& paths,
                               EventLoop& loop, TcpTransport& transport, SourceWrapper wrap_source)
    : loop_(loop),
      nodes_(list_hosted_nodes(config, id)),
      buffer_file_(config, nodes_),
      run_lock_(paths.run_lock) {
  const SharedMemory& memory = buffer_file_.get_memory();
  if (read_buffer_flag(memory.get_descriptor())) mark_needed(true);
  create_sources(config, wrap_source);
  const bool registers_memory = std::ranges::any_of(
      sources_, [](const auto& source) { return source->get_properties().registers_memory; });
  allocation_ = std::async(std::launch::async, [this, &memory] {
    for (const auto& [settings, offset] : buffer_file_.get_parts())
      memory.populate(settings.layout.get_base_size() - settings.reserve_size, offset);
  });
  // Pages that a source has pinned could not become huge pages.
  if (registers_memory) allocation_.get();
  if (config.readout.zero_copy) transport.enable_zero_copy(memory);
  loop.set_coalescing_interval(config.readout.coalescing_interval);
  loop.add_poller([this](Time) {
    update_state();
    return kNever;
  });
  for (size_t index = 0; index < nodes_.size(); ++index) {
    const NodeId node = nodes_[index];
    TcpTransport& own = index == 0 ? transport : transports_.emplace_back(config, node, loop);
    const auto& [settings, offset] = buffer_file_.get_parts()[index];
    readouts_.emplace_back(settings, own, *sources_[index],
                           memory.get_bytes().subspan(offset, settings.layout.get_size()),
                           spare_memory_, index == 0 ? nullptr : &readouts_.back());
    if (index > 0) own.attach(readouts_.back());
  }
}

void ReadoutProcess::create_sources(const Config& config, SourceWrapper wrap_source) {
  for (const NodeId node : nodes_) {
    try {
      auto source = create_plugin_source(config, node.index);
      if (wrap_source != nullptr) source = wrap_source(std::move(source), config, node.index);
      sources_.push_back(std::move(source));
    } catch (const PluginCreateError& error) {
      if (create_errors_.size() + 1 == nodes_.size()) throw;
      create_errors_[sources_.size()] = fmt::format("source={}: {}", node.index, error.what());
      spdlog::error("starting without source={}: {}", node.index, error.what());
      sources_.push_back(create_unavailable_source(
          config, node.index,
          fmt::format("{}; once its device works, run `talvik ctl restart {}`", error.what(),
                      format_node_id(nodes_.front()))));
    }
  }
  start_time_ = get_monotonic_time();
}

// Only a new process can repeat a `create`, which may block, without stalling the other sources.
// In a run, this one first stays until the manager has timed the source out, and may have masked
// it.
Time ReadoutProcess::retry_failed_create(Time now) {
  if (is_stopping_ || exit_error_) return kNever;
  const auto unmasked = std::ranges::find_if(
      create_errors_, [this](const auto& entry) { return !readouts_[entry.first].is_masked(); });
  if (unmasked == create_errors_.end()) return kNever;
  const bool has_manager = std::ranges::all_of(readouts_, &Readout::has_manager);
  const bool is_needed = read_buffer_flag(buffer_file_.get_memory().get_descriptor());
  if (is_needed && !has_manager) return kNever;
  const Duration source_timeout = buffer_file_.get_parts().front().settings.buffer.source_timeout;
  const Time exit_time = start_time_ + (is_needed ? 2 * source_timeout : 0s) +
                         (is_needed || !has_manager ? kManagerContactTimeout : 0s);
  if (now < exit_time) return exit_time;
  exit_error_ = unmasked->second;
  for (Readout& readout : readouts_) readout.request_exit(now);
  return now;
}

void ReadoutProcess::check_exit_cause() const {
  if (exit_error_ && !is_stopping_) throw PluginCreateError(*exit_error_);
}

void ReadoutProcess::watch_sources() {
  for (size_t index = 0; index < nodes_.size(); ++index)
    watch_source(loop_, sources_[index]->get_properties().descriptor, readouts_[index]);
  if (!create_errors_.empty())
    loop_.add_poller(std::bind_front(&ReadoutProcess::retry_failed_create, this));
  loop_.add_poller([this](Time now) {
    const auto can_exit = [now](const Readout& readout) { return readout.can_exit(now); };
    if (!std::ranges::all_of(readouts_, can_exit)) return kNever;
    if (std::ranges::any_of(readouts_, &Readout::awaits_fragments))
      spdlog::warn("this exit may miss fragments: no hold of the trigger was completed");
    if (std::ranges::any_of(readouts_, &Readout::has_unsaved_raw_fragments))
      spdlog::warn("unsaved raw fragments stay in the buffer for the next process");
    loop_.stop();
    return kNever;
  });
}

void ReadoutProcess::request_exit(Time now) {
  is_stopping_ = true;
  for (Readout& readout : readouts_) readout.request_exit(now);
}

void ReadoutProcess::request_restart(Time now) {
  for (Readout& readout : readouts_) readout.request_restart(now);
}

void ReadoutProcess::set_members(const Config& members) {
  for (TcpTransport& transport : transports_) transport.set_members(members);
}

bool ReadoutProcess::is_needed_by_run() const {
  return std::ranges::any_of(readouts_, &Readout::is_needed_by_run);
}

// A run that holds its trigger for a source does not wait for the allocation. Otherwise the
// readouts report only after it, so that the next run meets no page fault.
void ReadoutProcess::update_state() {
  if (allocation_.valid() &&
      ((std::ranges::any_of(readouts_, &Readout::has_manager) && !is_needed_by_run()) ||
       allocation_.wait_for(0s) == std::future_status::ready)) {
    allocation_.get();
  }
  const bool is_needed = is_needed_by_run();
  if (is_marked_needed_ == is_needed) return;
  // The mark of the previous process lasts until the state of the run is known.
  if (!is_marked_needed_ && !is_needed && !std::ranges::all_of(readouts_, &Readout::has_manager))
    return;
  is_marked_needed_ = is_needed;
  mark_needed(is_needed);
}

void ReadoutProcess::mark_needed(bool is_needed) {
  write_buffer_flag(buffer_file_.get_memory().get_descriptor(), is_needed);
  if (run_lock_ != nullptr)
    run_lock_->set_mode(is_needed ? FileLock::Mode::kShared : FileLock::Mode::kUnlocked);
}

}  // namespace talvik
