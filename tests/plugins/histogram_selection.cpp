// Fills histograms whose contents follow from the event numbers. Its parameters:
//   extra_count  Further histograms of 100 bins, each of which every event fills once.
//   sleep_us     The mean duration of an event. It is uniform from half of that to 1.5 times.
//   fault        A defect of the booking, of `select`, or of the end functions.
//   end_log      A file that gets a line for each call of the end functions.
//   is_plain     Books and fills nothing, for comparison.
#include <unistd.h>

#include <cmath>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>
#include <thread>

#include "talvik/selection.hpp"

namespace {

using talvik::book_histogram;

constexpr std::array kPathNames{"tenth", "never"};
constexpr uint64_t kMultiplier = 6364136223846793005;  // Of a linear congruential generator.

class HistogramSelection {
 public:
  explicit HistogramSelection(const talvik_selection_context& context)
      : parameters_(nlohmann::json::parse(context.parameters)) {
    if (is_plain_) return;
    remainder_ = book_histogram(context, "remainder", "Event number modulo 12", {"n", 10, 1, 11});
    weighted_ = book_histogram(context, "weighted", "", {"n", {0, 1, 4, 10}});
    map_ = book_histogram(context, "maps/xy", "Two axes", {"x", 3, 0, 3}, {"y", 5, 0, 5});
    for (int index = 0; index < parameters_.value("extra_count", 0); ++index) {
      extras_.push_back(book_histogram(context, "extra/" + std::to_string(index),
                                       "A further histogram", {"value", 100, 0, 100}));
    }
    if (fault_ != "unbooked_time") talvik::book_path_times(context);
    book_defect(context);
  }

  static void reinitialize_after_fork() {}

  void select_event(const talvik_event& event, talvik::SelectionOutput output) {
    const uint64_t number = event.event;
    if (!end_log_.empty()) ++event_counts_[event.luminosity_block];
    std::this_thread::sleep_for(duration_ * (500 + (number * kMultiplier >> 40) % 1000) / 1000);
    if (number % 10 == 0) output.fire_path(0);
    if (is_plain_) return;
    output.fill_histogram(remainder_, static_cast<double>(number % 12));
    output.fill_histogram(weighted_, static_cast<double>(number % 10), 0.5);
    output.fill_histogram(map_, static_cast<double>(number % 3), static_cast<double>(number % 5));
    uint64_t state = number;
    for (const talvik::Histogram<1> histogram : extras_) {
      state = state * kMultiplier + 1;
      output.fill_histogram(histogram,
                            static_cast<double>((state >> 32) % 51 + (state >> 48) % 50));
    }
    output.add_path_time(0, std::chrono::milliseconds(2));
    { const talvik::PathTimer timer(output, 1); }
    if (!fault_.empty() && number % 7 == 0) fill_defect(output);
  }

  void end_block(uint32_t run, uint32_t luminosity_block) {
    write_line(
        {{"run", run}, {"block", luminosity_block}, {"events", event_counts_[luminosity_block]}});
    event_counts_.erase(luminosity_block);
    if (fault_ == "end_throws") throw std::runtime_error("the disk is full");
    while (fault_ == "end_hangs") pause();
  }

  void end_run(uint32_t run) const {
    std::this_thread::sleep_for(std::chrono::milliseconds(parameters_.value("end_run_ms", 0)));
    write_line({{"run", run}});
  }

 private:
  void book_defect(const talvik_selection_context& context) const {
    const talvik::Axis axis("", 1, 0, 1);
    if (fault_ == "repeated_name") book_histogram(context, "remainder", "", axis);
    if (fault_ == "bad_name") book_histogram(context, "jet pt", "", axis);
    if (fault_ == "no_bins") book_histogram(context, "bad", "", {"", 0, 0, 1});
    if (fault_ == "bad_range") book_histogram(context, "bad", "", axis, {"", 1, 0, NAN});
    if (fault_ == "bad_edges") book_histogram(context, "bad", "", {"", {0, 2, 1}});
    if (fault_ == "too_large")
      book_histogram(context, "bad", "", {"", 2000, 0, 1}, {"", 2000, 0, 1});
  }

  void fill_defect(talvik::SelectionOutput output) const {
    const auto fill_often = [&](int count) {
      for (int index = 0; index < count; ++index) output.fill_histogram(remainder_, 1);
    };
    if (fault_ == "bad_id") output.fill_histogram(talvik::Histogram<1>{3}, 0);
    if (fault_ == "bad_axes") output.fill_histogram(talvik::Histogram<1>{map_.id}, 0);
    if (fault_ == "bad_weight") output.fill_histogram(remainder_, 0, NAN);
    if (fault_ == "bad_path") output.add_path_time(2, {});
    if (fault_ == "bad_time") output.add_path_time(0, std::chrono::nanoseconds(-1));
    if (fault_ == "too_many") fill_often(1 << 20);
    if (fault_ == "threads") {
      const std::array threads{std::jthread(fill_often, 50000), std::jthread(fill_often, 50000)};
    }
  }

  void write_line(nlohmann::json line) const {
    line["worker"] = gettid();
    if (!end_log_.empty()) std::ofstream(end_log_, std::ios::app) << line.dump() + "\n";
  }

  nlohmann::json parameters_;
  std::string fault_ = parameters_.value("fault", "");
  std::string end_log_ = parameters_.value("end_log", "");
  std::chrono::microseconds duration_{parameters_.value("sleep_us", 0)};
  bool is_plain_ = parameters_.value("is_plain", false);
  talvik::Histogram<1> remainder_;
  talvik::Histogram<1> weighted_;
  talvik::Histogram<2> map_;
  std::vector<talvik::Histogram<1>> extras_;
  std::map<uint32_t, uint64_t> event_counts_;  // By luminosity block.
};

constexpr auto kPlugin =
    talvik::make_selection_plugin_v2<HistogramSelection>("histograms", "1", kPathNames);

}  // namespace

const talvik_selection_plugin_v2* talvik_get_selection_plugin_v2() { return &kPlugin; }
