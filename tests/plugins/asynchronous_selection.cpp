// An asynchronous selection that keeps every tenth event. Its parameters:
//   threads       A framework with so many threads. 0 is a device, which takes one batch at a time
//                 while another thread completes the previous one.
//   event_us      The time of an event, on a thread or on the device.
//   batch_us      What each batch costs the device in addition.
//   first_us      What the first batch costs in addition.
//   max_batch     The most events that the device takes at once.
//   blocks        `submit` runs the device itself.
//   min_events    Nothing starts until so many events wait, once.
//   memory_mib    What `create` allocates.
//   fault, fault_event  A defect, and the event that has it.
//   log           A file that gets a line for each `create` and each end of a run.
#include <unistd.h>

#include <condition_variable>
#include <csignal>
#include <deque>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <span>
#include <thread>

#include "talvik/selection.hpp"

namespace {

using std::chrono::microseconds;

constexpr std::array kPathNames{"tenth"};

class AsynchronousSelection {
 public:
  explicit AsynchronousSelection(const talvik_selection_context& context)
      : parameters_(nlohmann::json::parse(context.parameters)),
        conditions_(parameters_.value("memory_mib", size_t{0}) << 20, 1),
        batch_sizes_(talvik::book_histogram(context, "batch_size", "", {"events", 8192, 1, 8193})) {
    write_line("create");
    for (int index = 0; index < (thread_count_ > 0 ? thread_count_ : 2); ++index)
      std::thread([this] { run_thread(); }).detach();
  }

  void register_memory(const void* data, size_t size) {
    if (fault_ == "register") throw std::runtime_error("the device refuses the memory");
    memory_ = {static_cast<const uint8_t*>(data), size};
  }

  std::string load_conditions(uint32_t /*run*/, uint32_t luminosity_block) {
    if (fault_ == "conditions" && luminosity_block == 1) throw std::runtime_error("none are found");
    loaded_block_ = luminosity_block;
    return std::to_string(luminosity_block);
  }

  void submit_events(std::vector<talvik::PendingEvent>& events) {
    for (const talvik::PendingEvent& event : events) {
      if (event.get_event().luminosity_block != loaded_block_) std::abort();
      if (has_fault(event, "submit_throws")) throw std::runtime_error("the device is full");
    }
    if (parameters_.value("blocks", false)) {
      run_device(events.size());
      return complete_events(events);
    }
    const std::lock_guard lock(mutex_);
    std::ranges::move(events, std::back_inserter(waiting_));
    arrival_.notify_all();
  }

  void end_run(uint32_t /*run*/) const { write_line("end_run"); }

 private:
  void run_thread() {
    while (true) {
      std::unique_lock device_lock(device_mutex_, std::defer_lock);
      if (thread_count_ == 0) device_lock.lock();
      std::unique_lock lock(mutex_);
      arrival_.wait(lock, [this] { return waiting_.size() >= min_count_; });
      min_count_ = 1;
      std::vector<talvik::PendingEvent> batch;
      for (; !waiting_.empty() && batch.size() < (thread_count_ > 0 ? 1 : max_batch_size_);
           waiting_.pop_front()) {
        batch.push_back(std::move(waiting_.front()));
      }
      lock.unlock();
      run_device(batch.size());
      device_lock = {};
      complete_events(batch);
    }
  }

  void run_device(size_t event_count) {
    std::call_once(initialization_, [this] {
      std::this_thread::sleep_for(microseconds(parameters_.value("first_us", 0)));
    });
    std::this_thread::sleep_for(batch_time_ + event_time_ * event_count);
  }

  void complete_events(std::vector<talvik::PendingEvent>& batch) const {
    for (talvik::PendingEvent& event : batch) {
      if (has_fault(event, "crash")) std::raise(SIGSEGV);
      while (has_fault(event, "hang")) pause();
      if (has_fault(event, "drop")) continue;
      if (has_fault(event, "killed") && is_first_attempt()) std::raise(SIGKILL);
      talvik_selection_output* const stale_output =
          has_fault(event, "completes_twice") ? event.get_output().get_handle() : nullptr;
      event.run([&](const talvik_event& input, talvik::SelectionOutput output) {
        if (has_fault(event, "own_crash")) std::raise(SIGSEGV);
        if (has_fault(event, "exit")) {
          static const std::string marker = parameters_["log"].get<std::string>() + ".exit";
          std::atexit([] { std::ofstream(marker).put('\n'); });
          std::exit(EXIT_FAILURE);
        }
        if (has_fault(event, "throw")) throw std::runtime_error("the fit has failed");
        const auto* payload = static_cast<const uint8_t*>(input.fragments[0].payload);
        if (payload < memory_.data() || payload > memory_.data() + memory_.size()) std::abort();
        if (input.event % 10 == 0) output.fire_path(0);
        output.add_product("event", std::array{input.event});
        output.fill_histogram(batch_sizes_, static_cast<double>(batch.size()));
      });
      event.complete();
      if (stale_output != nullptr) stale_output->complete(stale_output, TALVIK_OK);
    }
  }

  bool has_fault(const talvik::PendingEvent& event, std::string_view fault) const {
    return fault_ == fault && event.get_event().event == fault_event_;
  }

  bool is_first_attempt() const {
    return std::filesystem::create_directory(parameters_["log"].get<std::string>() + ".attempt");
  }

  void write_line(const char* text) const {
    if (parameters_.contains("log"))
      std::ofstream(parameters_["log"].get<std::string>(), std::ios::app) << text << "\n";
  }

  const nlohmann::json parameters_;
  std::vector<uint8_t> conditions_;
  talvik::Histogram<1> batch_sizes_;
  std::string fault_ = parameters_.value("fault", "");
  uint64_t fault_event_ = parameters_.value("fault_event", uint64_t{0});
  int thread_count_ = parameters_.value("threads", 0);
  microseconds event_time_{parameters_.value("event_us", 0)};
  microseconds batch_time_{parameters_.value("batch_us", 0)};
  size_t max_batch_size_ = parameters_.value("max_batch", SIZE_MAX);
  std::span<const uint8_t> memory_;
  uint32_t loaded_block_ = 0;
  std::once_flag initialization_;
  std::mutex device_mutex_;
  std::mutex mutex_;  // Guards the members below.
  std::condition_variable arrival_;
  std::deque<talvik::PendingEvent> waiting_;
  size_t min_count_ = parameters_.value("min_events", size_t{1});
};

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<AsynchronousSelection>("asynchronous", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
