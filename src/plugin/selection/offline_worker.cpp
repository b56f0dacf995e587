#include "plugin/selection/offline_worker.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/eventfd.h>

namespace talvik {
namespace {

// Twice the largest event. Only the pages that an event has used are allocated.
constexpr size_t kEventMemorySize = size_t{2} << 30;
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
  description_ = process_->wait_for_description(library_.get_path(), Duration::max());
  scheduler_->set_path_count(description_.path_names.size());
  if (!process_->send_message({WorkerMessage::kRunSlots})) process_->kill_process();
}

Verdict OfflineWorker::select_event(const talvik_trigger& trigger, uint32_t luminosity_block,
                                    std::span<const ByteView> payloads) {
  if (!process_ || scheduler_->is_corrupt()) start_process();
  write_event(trigger, payloads);
  std::optional<Verdict> verdict;
  const auto set_verdict = [&](std::span<const EventResult> results, Time) {
    verdict = results.front().is_abandoned ? Verdict{.error = true} : results.front().verdict;
  };
  const SelectionJob job{.run = trigger.run,
                         .first_event = trigger.event,
                         .event_count = 1,
                         .source_count = static_cast<uint32_t>(payloads.size()),
                         .event_indices = {0},
                         .luminosity_block = luminosity_block,
                         .trigger_types = {trigger.type},
                         .trigger_times = {Duration(trigger.time_ns)}};
  scheduler_->add_job(std::make_shared<SubmittedJob>(SubmittedJob{job, set_verdict}));
  while (results_.is_empty()) wait_for_worker();
  results_.deliver_results({});
  return std::move(verdict).value();
}

void OfflineWorker::write_event(const talvik_trigger& trigger, std::span<const ByteView> payloads) {
  uint8_t* memory = event_memory_.get_bytes().data();
  auto* locations = reinterpret_cast<FragmentLocation*>(memory);
  size_t offset = payloads.size() * sizeof(FragmentLocation);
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
    std::ranges::copy(payload, memory + offset + sizeof header);
    offset += size;
  }
}

void OfflineWorker::wait_for_worker() {
  std::array<pollfd, 2> requests{
      {{notification_.get(), POLLIN, 0}, {process_->get_descriptor(), POLLIN, 0}}};
  poll(requests.data(), requests.size(), kExitCheckIntervalMs);
  eventfd_t notification_count = 0;
  eventfd_read(notification_.get(), &notification_count);
  std::vector<WorkerMessage> messages;
  const bool has_exited = !process_->read_messages(messages) ||
                          process_->get_condition() == WorkerProcess::Condition::kExited;
  scheduler_->collect_verdicts(false);
  if (!has_exited && !scheduler_->is_corrupt()) return;
  scheduler_->recover_tasks({0, 1}, process_->reap_process(), false);
  process_.reset();
  scheduler_.reset();
}

}  // namespace talvik
