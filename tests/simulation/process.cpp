#include "simulation/process.h"

#include <utility>

namespace talvik::simulation {
namespace {

constexpr int64_t kMaxDriftPpm = 200;
constexpr Duration kLoopTime = 20us;
constexpr uint32_t kMaxSpinCount = 2000;
constexpr size_t kMaxBatchSize = 64;

}  // namespace

Process::Process(Simulator& simulator, NodeId id) : simulator_(simulator), id_(id) {
  reset_clock();
}

Time Process::get_local_time() const {
  const Duration time = get_work_end_time();
  return Time(host_->clock_offset_ + time + time * host_->drift_ppm_ / 1'000'000);
}

void Process::set_loop_model(const LoopModel& model) {
  model_ = model;
  drift_ppm_ = 0;
}

void Process::consume_cpu(Duration duration) {
  const Duration time = scale_cpu_time(duration);
  work_end_time_ = get_work_end_time() + time;
  ready_time_ = std::max(ready_time_, work_end_time_);
  times_.cpu_time += time;
  times_.busy_time += time;
}

void Process::start(std::unique_ptr<Node> node) {
  node_ = std::move(node);
  ++generation_;
  advance_node();
}

void Process::stop() {
  gate_.reset();
  node_.reset();
  ++generation_;
  is_paused_ = false;
  backlog_.clear();
  deadline_ = timer_time_ = Duration::max();
}

void Process::reset_clock() {
  clock_offset_ = simulator_.draw_duration(5s, simulator_.draw_choice<Duration>({10s, 1000h}));
  drift_ppm_ =
      static_cast<int64_t>(simulator_.get_random().draw_below(2 * kMaxDriftPpm + 1)) - kMaxDriftPpm;
}

void Process::pause() {
  host_->is_paused_ = is_running();
  for (Process* guest : host_->guests_) guest->is_paused_ = is_running();
}

void Process::resume() {
  host_->resume_node();
  for (Process* guest : host_->guests_) guest->resume_node();
}

void Process::resume_node() {
  if (!std::exchange(is_paused_, false)) return;
  if (model_) return schedule_batch();
  post(simulator_.draw_duration(0ns, 100us), [](Time) {});
  for (auto& queued : std::exchange(backlog_, {})) {
    post(simulator_.draw_duration(0ns, 200us), std::move(queued.task));
  }
}

void Process::begin_batch() {
  if (!model_) return;
  const Duration time = simulator_.get_time();
  if (time - ready_time_ < model_->coalescing_interval / 2 && backlog_.size() < kMaxBatchSize) {
    ready_time_ = time + model_->coalescing_interval;
  }
  ++times_.batch_count;
  consume_cpu(model_->wakeup_time);
}

void Process::schedule_batch() {
  if (is_paused_ || std::exchange(is_batch_scheduled_, true)) return;
  simulator_.schedule(ready_time_ - simulator_.get_time(), [this] {
    model_ && model_->cores != nullptr ? model_->cores->run_task([this] { run_batch(); })
                                       : run_batch();
  });
}

void Process::run_batch() {
  is_batch_scheduled_ = false;
  if (!is_responsive()) return;
  if (!backlog_.empty()) {
    const Duration submit_time = backlog_.front().submit_time;
    times_.queue_delay += simulator_.get_time() - submit_time;
    // A loop that has not become idle is busy while it waits for a core.
    if (submit_time <= work_end_time_)
      times_.busy_time += std::max(0ns, simulator_.get_time() - ready_time_);
  }
  begin_batch();
  for (size_t count = 0; count < kMaxBatchSize && !backlog_.empty(); ++count) {
    backlog_.front().task(get_local_time());
    backlog_.pop_front();
  }
  advance_node();
  if (!backlog_.empty()) schedule_batch();
}

// An event loop may handle several inputs before it calls Node::advance.
void Process::finish_task() {
  if (model_ || simulator_.draw_chance(0.9)) return advance_node();
  deadline_ = std::min(deadline_, simulator_.get_time() + 200us);
  arm_timer();
}

void Process::advance_node() {
  for (Process* guest : guests_) {
    if (guest->is_running()) guest->advance_node();
  }
  const Time now = get_local_time();
  const Time deadline = node_->advance(now);
  // With a LoopModel, a saturated node may work off a queue for any number of calls.
  const bool has_worked = get_local_time() > now;
  if (model_) {
    model_->flush_output();
    if (model_->cores != nullptr) {
      model_->cores->occupy_core(get_work_end_time() - simulator_.get_time());
    }
  }
  spin_count_ = deadline <= now && !has_worked ? spin_count_ + 1 : 0;
  if (spin_count_ > kMaxSpinCount) {
    simulator_.require(false, "busy loop: {} keeps returning a past deadline", format_node_id(id_));
  }
  deadline_ = Duration::max();
  if (deadline == kNever) return;
  // Coalescing never delays a deadline.
  ready_time_ = std::min(ready_time_, get_work_end_time() + (std::max(deadline, now) - now));
  // epoll_wait has a resolution of 1 ms.
  const Duration timeout =
      std::chrono::ceil<std::chrono::milliseconds>(std::max(deadline, now) - now);
  deadline_ = get_work_end_time() + timeout + kLoopTime;
  arm_timer();
}

// A timer never calls Node::advance early, which would hide a missing deadline.
void Process::arm_timer() {
  if (deadline_ >= timer_time_) return;
  timer_time_ = std::max(deadline_, simulator_.get_time());
  simulator_.schedule(deadline_ - simulator_.get_time(), [this] {
    if (simulator_.get_time() != timer_time_) return;
    timer_time_ = Duration::max();
    if (is_paused_) return;
    if (simulator_.get_time() < deadline_) return arm_timer();
    model_ ? submit([](Time) {}) : advance_node();
  });
}

}  // namespace talvik::simulation
