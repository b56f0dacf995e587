#include "roles/manager/filter_speeds.h"

#include <utility>

namespace talvik {
namespace {

constexpr double kFilterWindow = 6;
constexpr double kFarmWindow = 64;
// The best speed is forgotten over this many samples of each filter, about half a minute.
constexpr double kBestWindow = 512;
constexpr double kMaxContention = 2;

}  // namespace

void FilterSpeeds::Work::add_work(uint32_t added_count, Duration added_time, double window) {
  event_count += added_count - event_count / window;
  time_s += to_seconds(added_time) - time_s / window;
}

void FilterSpeeds::add_sample(uint16_t filter, uint32_t event_count, Duration work_time, Time now) {
  if (const auto previous_time = std::exchange(filters_[filter].sample_time, now)) {
    work_time = std::min(work_time, now - *previous_time);
  }
  work_time = std::max<Duration>(work_time, 1us);
  filters_[filter].work.add_work(event_count, work_time, kFilterWindow);
  farm_work_.add_work(event_count, work_time, kFarmWindow);
  const double speed = farm_work_.get_speed();
  best_farm_speed_ -=
      (best_farm_speed_ - speed) / (kBestWindow * static_cast<double>(filters_.size()));
  best_farm_speed_ = std::clamp(best_farm_speed_, speed, kMaxContention * speed);
}

double FilterSpeeds::get_speed(uint16_t filter) const {
  const Filter& state = filters_[filter];
  if (!state.sample_time) return farm_work_.get_speed();
  return best_farm_speed_ * std::min(state.work.get_speed() / farm_work_.get_speed(), 1.0);
}

}  // namespace talvik
