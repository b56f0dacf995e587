#include "simulation/farm/io_thread_model.h"

namespace talvik::simulation {

Duration IoThreadModel::run_call(Duration time, Duration duration) {
  times_.busy_time = times_.cpu_time += duration;
  return idle_time_ = std::max(idle_time_, time) + duration;
}

void IoThreadModel::request_read(Duration duration, Simulator::Task read) {
  reads_.push_back({simulator_.get_time(), duration, std::move(read)});
  start_read();
}

void IoThreadModel::change_inbox_size(int64_t change) {
  inbox_size_ += change;
  start_read();
}

void IoThreadModel::start_read() {
  if (is_reading_ || reads_.empty() || inbox_size_ > max_inbox_size_) return;
  is_reading_ = true;
  const Duration now = simulator_.get_time();
  times_.queue_delay += now - reads_.front().request_time;
  ++times_.batch_count;
  simulator_.schedule(run_call(now, reads_.front().duration) - now, [this] {
    reads_.front().task();
    reads_.pop_front();
    is_reading_ = false;
    start_read();
  });
}

}  // namespace talvik::simulation
