#include "node/readout_process.h"

#include "base/buffer_flag.h"
#include "base/log.h"
#include "node/source_watcher.h"
#include "plugin/plugin_source.h"

namespace talvik {

ReadoutProcess::ReadoutProcess(const Config& config, NodeId id, const NodePaths& paths,
                               EventLoop& loop, TcpTransport& transport, SourceWrapper wrap_source)
    : loop_(loop),
      nodes_(list_hosted_nodes(config, id)),
      buffer_file_(config, nodes_),
      run_lock_(paths.run_lock) {
  const SharedMemory& memory = buffer_file_.get_memory();
  if (read_buffer_flag(memory.get_descriptor())) mark_needed(true);
  bool registers_memory = false;
  for (const NodeId node : nodes_) {
    auto& source = sources_.emplace_back(create_plugin_source(config, node.index));
    if (wrap_source != nullptr) source = wrap_source(std::move(source), config, node.index);
    registers_memory |= source->get_properties().registers_memory;
  }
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

void ReadoutProcess::watch_sources() {
  for (size_t index = 0; index < nodes_.size(); ++index)
    watch_source(loop_, sources_[index]->get_properties().descriptor, readouts_[index]);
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
