#include "emulator/trigger_unit.h"

#include <algorithm>
#include <utility>

namespace udp_detector {
namespace {

// An orbit has 39 trains of 72 bunches, 8 empty crossings after each, and a long gap at its end.
constexpr int64_t kTrainBunchCount = 72;
constexpr int64_t kTrainCrossingCount = 80;
constexpr int64_t kOrbitBunchCount = 39 * kTrainBunchCount;
constexpr double kBunchRateHz = 1e9 * kOrbitBunchCount / (kOrbitCrossingCount * kCrossingNs);
// A trigger node that crashes has read records that it has not synced. Its successor reads them
// again.
constexpr int64_t kRecordRetentionNs = 250'000'000;
// A trigger node that is silent for longer hangs or is down, so it syncs nothing.
constexpr int64_t kMaxCommandIntervalNs = 10'000'000;
constexpr size_t kMaxCalibrationCredit = 65536;

}  // namespace

TriggerUnit::TriggerUnit(double rate_hz, uint64_t seed, TriggerLine& line, TriggerLog& log)
    : random_(seed), bunch_gaps_(rate_hz / kBunchRateHz), line_(line), log_(log) {}

bool TriggerUnit::advance_time(int64_t now_ns) {
  now_ns_ = now_ns;
  status_.clock_ns = now_ns - clock_origin_ns_;
  if (mode_ == Operation::kStop) return false;
  const uint64_t first_event = status_.next_event;
  for (; next_crossing_ * kCrossingNs < status_.clock_ns; next_crossing_ = draw_next_crossing()) {
    offer_trigger();
  }
  count_time(status_.clock_ns);
  if (!has_stepped_ && step_time_ns_ <= status_.clock_ns) step_clock();
  return status_.next_event > first_event;
}

void TriggerUnit::execute_command(const Command& command) {
  if (command.operation == Operation::kPing || command.operation > Operation::kStop ||
      std::pair(command.fencing_token, command.serial) <=
          std::pair(status_.fencing_token, status_.serial)) {
    return;
  }
  status_.fencing_token = command.fencing_token;
  status_.serial = command.serial;
  if (command.run_id != status_.run_id) {
    if (command.operation != Operation::kStart || command.luminosity_block_ns <= 0) return;
    start_run(command);
  }
  credit_limit_ = command.credit_limit;
  calibration_credit_start_ = command.calibration_credit_start;
  calibration_credit_ = command.calibration_credit;
  host_time_ns_ +=
      std::min(now_ns_ - std::exchange(command_time_ns_, now_ns_), kMaxCommandIntervalNs);
  acknowledge_records(command.next_record);
  if (command.operation == Operation::kReset) {
    if (static_cast<uint16_t>(command.reset_count) == next_pulse_.reset_count) return;
    next_pulse_.reset_count = command.reset_count;
    reset_front_ends(0);
    write_row("reset", status_.time_ns, status_.next_event);
  } else if (command.operation > Operation::kJoin && mode_ != Operation::kStop) {
    set_mode(command.operation);
  }
}

Status TriggerUnit::get_status(size_t skipped_count) const {
  Status status = status_;
  if (skipped_count > 0) status.serial = 0;
  status.first_record += skipped_count;
  const size_t unread_count = status.next_event - status.first_record;
  status.record_count = std::min(unread_count, status.records.size());
  std::copy_n(records_.end() - static_cast<ptrdiff_t>(unread_count), status.record_count,
              status.records.begin());
  return status;
}

void TriggerUnit::set_clock_step(int64_t time_ns, int64_t length_ns) {
  step_time_ns_ = time_ns;
  step_length_ns_ = length_ns;
}

void TriggerUnit::set_busy_period(int64_t time_ns, int64_t length_ns) {
  busy_start_ns_ = time_ns;
  busy_end_ns_ = time_ns + length_ns;
}

void TriggerUnit::acknowledge_records(uint64_t end_event) {
  status_.first_record =
      std::clamp(end_event, status_.next_event - records_.size(), status_.next_event);
  uint64_t expired_end = 0;
  while (!acknowledgements_.empty() && acknowledgements_.back().end_event > status_.first_record)
    acknowledgements_.pop_back();
  if (acknowledgements_.empty() || acknowledgements_.back().end_event < status_.first_record)
    acknowledgements_.push_back({status_.first_record, host_time_ns_});
  while (!acknowledgements_.empty() &&
         host_time_ns_ - acknowledgements_.front().host_time_ns > kRecordRetentionNs) {
    expired_end = acknowledgements_.front().end_event;
    acknowledgements_.pop_front();
  }
  const auto end =
      records_.end() - static_cast<ptrdiff_t>(status_.next_event - status_.first_record);
  while (status_.next_event - records_.size() < expired_end &&
         std::prev(end)->crossing - records_.front().crossing >= kRecordRetentionNs / kCrossingNs) {
    records_.pop_front();
  }
}

void TriggerUnit::start_run(const Command& command) {
  status_.run_id = command.run_id;
  status_.luminosity_block_ns = command.luminosity_block_ns;
  status_.time_ns = status_.dead_time_ns = status_.paused_time_ns = 0;
  status_.clock_ns = command.start_time_ns;
  status_.next_event = status_.first_record = command.next_record;
  status_.vetoed_count = 0;
  clock_origin_ns_ = now_ns_ - command.start_time_ns;
  records_.clear();
  acknowledgements_.clear();
  calibration_events_.clear();
  calibration_time_ns_ = 0;
  has_stepped_ = false;
  next_pulse_ = {.run = command.run};
  reset_front_ends(status_.next_event);
  write_row("start", 0, status_.next_event);
  mode_ = Operation::kHold;
  count_time(command.start_time_ns);
  mode_ = Operation::kResume;
  skip_crossings(command.start_time_ns);
}

void TriggerUnit::skip_crossings(int64_t time_ns) {
  bunch_count_ = (time_ns / (kOrbitCrossingCount * kCrossingNs) + 1) * kOrbitBunchCount;
  next_crossing_ = draw_next_crossing();
}

void TriggerUnit::step_clock() {
  has_stepped_ = true;
  write_row("step", status_.time_ns, step_length_ns_);
  clock_origin_ns_ -= step_length_ns_;
  status_.time_ns = status_.clock_ns += step_length_ns_;
  skip_crossings(status_.time_ns);
}

void TriggerUnit::set_mode(Operation mode) {
  mode_ = mode;
  if (mode != Operation::kStop) return;
  write_row("stop", status_.time_ns, status_.next_event);
  log_.flush_rows();
}

void TriggerUnit::reset_front_ends(uint64_t counter) {
  next_pulse_.reset_event = status_.next_event;
  next_pulse_.counter = counter;
  line_.reset_sequence = line_.pulse_count.load();
}

int64_t TriggerUnit::draw_next_crossing() {
  bunch_count_ += 1 + bunch_gaps_(random_);
  const int64_t bunch = bunch_count_ % kOrbitBunchCount;
  return bunch_count_ / kOrbitBunchCount * kOrbitCrossingCount +
         bunch / kTrainBunchCount * kTrainCrossingCount + bunch % kTrainBunchCount;
}

void TriggerUnit::offer_trigger() {
  const int64_t time_ns = next_crossing_ * kCrossingNs;
  if (is_live()) {
    const uint16_t type = next_pulse_.type = choose_type(time_ns);
    write_row("trigger", time_ns, status_.next_event, type);
    records_.push_back({static_cast<uint64_t>(next_crossing_), static_cast<uint64_t>(type)});
    next_pulse_.event = status_.next_event++;
    next_pulse_.crossing = next_crossing_;
    const uint64_t sequence = line_.pulse_count;
    line_.get_pulse(sequence) = next_pulse_;
    line_.pulse_count.store(sequence + 1, std::memory_order_release);
    ++next_pulse_.counter;
    status_.time_ns = time_ns;
  } else if (mode_ != Operation::kPause) {
    write_row("veto", time_ns, ++status_.vetoed_count);
  }
}

uint16_t TriggerUnit::choose_type(int64_t time_ns) {
  const auto physics_type = static_cast<uint16_t>(1 + random_() % (kCalibrationType - 1));
  if (time_ns - calibration_time_ns_ < calibration_interval_ns_) return physics_type;
  const size_t used_credit =
      calibration_events_.end() -
      std::ranges::lower_bound(calibration_events_, calibration_credit_start_);
  if (used_credit >= calibration_credit_) return physics_type;
  if (calibration_events_.size() == kMaxCalibrationCredit) calibration_events_.pop_front();
  calibration_events_.push_back(status_.next_event);
  calibration_time_ns_ = time_ns;
  return kCalibrationType;
}

void TriggerUnit::count_time(int64_t end_ns) {
  const int64_t length_ns = end_ns - status_.time_ns;
  if (!is_live() && length_ns > 0) {
    status_.dead_time_ns += length_ns;
    if (mode_ == Operation::kPause) status_.paused_time_ns += length_ns;
    write_row(mode_ == Operation::kPause ? "paused" : "busy", status_.time_ns, length_ns);
  }
  status_.time_ns = end_ns;
}

bool TriggerUnit::is_live() const {
  return mode_ == Operation::kResume && status_.next_event < credit_limit_ &&
         (status_.time_ns < busy_start_ns_ || status_.time_ns >= busy_end_ns_);
}

void TriggerUnit::write_row(std::string_view kind, int64_t time_ns, uint64_t value, int type) {
  log_.add_row(kind, next_pulse_.run, time_ns, value, type);
}

}  // namespace udp_detector
