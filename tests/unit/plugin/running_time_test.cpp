// Which time counts against `selection.timeout`.
#include <gmock/gmock.h>
#include <unistd.h>

#include "plugin/selection/pause_meter.h"
#include "plugin/selection/task_scheduler.h"

namespace talvik {
namespace {

/// Lets one event exceed the timeout, and returns whether it gets a selection error.
bool fails_slow_event(bool is_exiting) {
  ResultQueue results;
  TaskScheduler scheduler(2, 1s, 1s, 1s, results);
  SharedMemory memory(FileDescriptor(dup(scheduler.get_queue_descriptor())),
                      SharedMemory::Access::kReadWrite);
  auto& queue = *reinterpret_cast<TaskQueue*>(memory.get_bytes().data());
  scheduler.add_job(std::make_shared<SubmittedJob>(
      SubmittedJob{{.run = 1, .event_count = 1, .event_indices = {0}}, [](auto&&...) {}}));
  queue.get_task(queue.claim_task(0).value()).state = TaskState::kRunning;
  const auto get_exit_state = [&](SlotIndex) { return is_exiting; };
  EXPECT_THAT(scheduler.charge_running_time(60s, get_exit_state), testing::IsEmpty());
  EXPECT_THAT(scheduler.charge_running_time(60s, get_exit_state), testing::ElementsAre(0));
  scheduler.recover_tasks({0, 2}, {.description = "signal 6"}, true);
  return scheduler.is_idle();
}

TEST(RunningTime, charge_no_timeout_to_the_event_of_an_exiting_worker) {
  EXPECT_TRUE(fails_slow_event(false));
  EXPECT_FALSE(fails_slow_event(true));
}

TEST(PauseMeter, count_only_long_delays_without_work_of_the_thread) {
  PauseMeter meter;
  meter.add_sample(Time(1s), 0ms);
  meter.add_sample(meter.get_deadline() + 60ms, 0ms);
  meter.add_sample(meter.get_deadline() + 2ms, 0ms);
  meter.add_sample(meter.get_deadline() + 30ms, 30ms);
  meter.add_sample(meter.get_deadline() + 50ms, 40ms);
  EXPECT_EQ(meter.take_paused_time(), 100ms);
  EXPECT_EQ(meter.get_deadline(), kNever);
}

}  // namespace
}  // namespace talvik
