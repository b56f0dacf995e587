#include "manager/filter_speeds.h"

namespace talvik {
namespace {

constexpr double kFilterWindow = 4;
constexpr double kFarmWindow = 64;
// The best speed is forgotten over this many samples of each filter, about ten seconds.
constexpr double kBestWindow = 128;
constexpr double kMaxContention = 2;

void update_mean(double& mean, double sample, double window) {
  mean = mean == 0 ? sample : mean + (sample - mean) / window;
}

}  // namespace

void FilterSpeeds::add_sample(uint16_t filter, double events_per_second) {
  update_mean(means_[filter], events_per_second, kFilterWindow);
  update_mean(farm_mean_, events_per_second, kFarmWindow);
  update_mean(best_farm_mean_, farm_mean_, kBestWindow * static_cast<double>(means_.size()));
  best_farm_mean_ = std::clamp(best_farm_mean_, farm_mean_, kMaxContention * farm_mean_);
}

double FilterSpeeds::get_speed(uint16_t filter) const {
  return means_[filter] == 0 ? farm_mean_ : means_[filter] * best_farm_mean_ / farm_mean_;
}

}  // namespace talvik
