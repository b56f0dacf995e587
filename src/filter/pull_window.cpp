#include "filter/pull_window.h"

#include <algorithm>

namespace talvik {
namespace {

constexpr size_t kWindowBytes = 4 << 20;

}  // namespace

PullWindow::PullWindow(const Config& config)
    : window_bytes_(config.filter.shaping ? kWindowBytes : SIZE_MAX) {}

uint32_t PullWindow::get_max_response_bytes() const {
  return static_cast<uint32_t>(std::min<size_t>(window_bytes_, UINT32_MAX));
}

bool PullWindow::has_room(size_t expected_bytes) const {
  return outstanding_bytes_ == 0 || outstanding_bytes_ + expected_bytes <= window_bytes_;
}

}  // namespace talvik
