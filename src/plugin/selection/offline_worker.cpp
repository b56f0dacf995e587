#include "plugin/selection/offline_worker.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

namespace talvik {
namespace {

// Twice the largest event. Only the pages that an event has used are allocated.
constexpr size_t kEventMemorySize = size_t{2} << 30;
// A selection that has `select` takes one event at a time.
constexpr SlotIndex kAsynchronousSlotCount = 1024;
// A child of the plug-in may keep the socket of an ended worker open.
constexpr int kExitCheckIntervalMs = 100;

}  // namespace

OfflineWorker::OfflineWorker(const std::filesystem::path& library_path,
                             const SelectionContext& context, std::vector<std::string> files)
    : library_(library_path),
      setup_{.context = context, .files = std::move(files)},
      event_memory_(SharedMemory::create_memory("talvik-events", kEventMemorySize)),
      notification_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  check_system_call(static_cast<bool>(notification_), "eventfd");
  start_process();
}

void OfflineWorker::start_process() {
  scheduler_.emplace(1, kMaxEncodedDuration, kMaxEncodedDuration, kMaxEncodedDuration, results_);
  process_.emplace(library_, setup_,
                   std::vector{event_memory_.get_descriptor(), scheduler_->get_queue_descriptor(),
                               scheduler_->get_product_descriptor(), notification_.get()});
  StartReport report = process_->wait_for_report(library_.get_path(), Duration::max());
  if (!description_.path_names.empty() &&
      report.description.compute_id() != description_.compute_id()) {
    throw InputError(fmt::format(
        "a new worker of plug-in {} has another version, other dependencies or other paths than "
        "the first",
        description_.name));
  }
  description_ = std::move(report.description);
  scheduler_->set_selection(description_.path_names.size(), report.is_asynchronous);
  if (!process_->send_message({WorkerMessage::kRunSlots, 0, kAsynchronousSlotCount}))
    process_->kill_process();
}

void OfflineWorker::select_events(
    std::span<const OfflineEvent> events,
    const std::function<void(size_t index, const Verdict&)>& handle_verdict) {
  const std::vector<EventResult> results = run_events(events);
  for (size_t index = 0; index < events.size(); ++index) {
    EventResult result = results[index];
    // Only an event that runs alone is known to be the cause of a failure.
    if (result.is_abandoned && events.size() > 1) result = run_events(events.subspan(index, 1))[0];
    handle_verdict(index, result.is_abandoned ? Verdict{.error = true} : result.verdict);
  }
}

std::vector<EventResult> OfflineWorker::run_events(std::span<const OfflineEvent> events) {
  if (!process_) start_process();
  std::vector<EventResult> results(events.size());
  size_t result_count = 0;
  // The worker selects each event while the next one is copied.
  for (size_t index = 0, offset = 0; index < events.size(); ++index) {
    const auto& [trigger, luminosity_block, payloads] = events[index];
    SelectionJob job{.run = trigger.run,
                     .first_event = trigger.event,
                     .event_count = 1,
                     .source_count = static_cast<uint32_t>(payloads.size()),
                     .table_offset = offset,
                     .event_indices = {0},
                     .luminosity_block = luminosity_block,
                     .trigger_types = {trigger.type},
                     .trigger_times = {Duration(trigger.time_ns)}};
    offset = write_event(events[index], offset);
    const auto set_result = [&, index](std::span<const EventResult> delivered, Time) {
      results[index] = delivered.front();
      ++result_count;
    };
    scheduler_->add_job(std::make_shared<SubmittedJob>(SubmittedJob{std::move(job), set_result}));
  }
  while (result_count < events.size()) {
    wait_for_worker();
    results_.deliver_results({});
  }
  return results;
}

size_t OfflineWorker::write_event(const OfflineEvent& event, size_t offset) {
  const auto& [trigger, luminosity_block, payloads] = event;
  uint8_t* memory = event_memory_.get_bytes().data();
  auto* locations = reinterpret_cast<FragmentLocation*>(memory + offset);
  offset += payloads.size() * sizeof(FragmentLocation);
  for (const ByteView payload : payloads) {
    FragmentLocation& location = *locations++ = {};
    if (payload.data() == nullptr) continue;
    const size_t size = get_fragment_size(payload.size());
    if (offset + size > kEventMemorySize) {
      throw InputError(fmt::format("event={} exceeds {} bytes", trigger.event, kEventMemorySize));
    }
    location = {static_cast<uint32_t>(offset / 8), static_cast<uint32_t>(payload.size())};
    const FragmentHeader header{.trigger_time_ns = trigger.time_ns};
    std::memcpy(memory + offset, &header, sizeof header);
    // GCC 12 compiles std::ranges::copy from a span of const bytes to a loop over single bytes.
    std::memcpy(memory + offset + sizeof header, payload.data(), payload.size());
    offset += size;
  }
  return offset;
}

void OfflineWorker::wait_for_worker() {
  std::array<pollfd, 2> requests{
      {{notification_.get(), POLLIN, 0}, {process_->get_descriptor(), POLLIN, 0}}};
  poll(requests.data(), requests.size(),
       scheduler_->is_polled() ? TaskScheduler::kPollInterval / 1ms : kExitCheckIntervalMs);
  eventfd_t notification_count = 0;
  eventfd_read(notification_.get(), &notification_count);
  std::vector<WorkerMessage> messages;
  const bool has_exited = !process_->read_messages(messages) ||
                          process_->get_condition() == WorkerProcess::Condition::kExited;
  scheduler_->collect_verdicts();
  scheduler_->wake_further_workers();
  if (!has_exited && !scheduler_->is_corrupt()) return;
  scheduler_->recover_tasks({0, 1}, process_->reap_process(), false);
  process_.reset();
  scheduler_.reset();
}

}  // namespace talvik
