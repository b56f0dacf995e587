#include "base/periodic_task.h"

#include <condition_variable>

#include "base/log.h"

namespace talvik {

std::jthread start_periodic_task(std::string name, Duration interval, std::function<void()> task) {
  return std::jthread([name = std::move(name), interval,
                       task = std::move(task)](const std::stop_token& stop_token) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any stop_condition;
    while (!stop_token.stop_requested()) {
      try {
        task();
      } catch (const std::exception& error) {
        spdlog::warn("{} failed: {}", name, error.what());
      }
      stop_condition.wait_for(lock, stop_token, interval, [] { return false; });
    }
  });
}

}  // namespace talvik
