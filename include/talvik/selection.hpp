// Helps to write a selection plug-in of ABI 2 in C++17.
#ifndef TALVIK_SELECTION_HPP
#define TALVIK_SELECTION_HPP

#include <algorithm>
#include <cstdio>
#include <ctime>
#include <functional>
#include <future>
#include <iterator>
#include <list>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "talvik/selection.h"

namespace talvik {

/// See talvik_axis.
struct Axis {
  Axis(std::string text, uint32_t count, double lower_edge, double upper_edge)
      : label(std::move(text)), bin_count(count), lower(lower_edge), upper(upper_edge) {}
  Axis(std::string text, std::vector<double> bin_edges)
      : label(std::move(text)),
        bin_count(bin_edges.empty() ? 0 : static_cast<uint32_t>(bin_edges.size() - 1)),
        edges(std::move(bin_edges)) {}

  std::string label;
  uint32_t bin_count;
  double lower = 0;
  double upper = 0;
  std::vector<double> edges;
};

/// The handle of a histogram with `AxisCount` axes.
template <size_t AxisCount>
struct Histogram {
  uint32_t id = UINT32_MAX;
};

namespace detail {

inline void check_histogram_support(const talvik_selection_context& context) {
  if (!TALVIK_HAS_FIELD(talvik_selection_context, &context, book_path_times))
    throw std::runtime_error("this release of Talvik has no histograms and no path times");
}

inline uint32_t book_histogram(const talvik_selection_context& context, const std::string& name,
                               const std::string& title, const std::vector<Axis>& axes) {
  check_histogram_support(context);
  std::vector<talvik_axis> views;
  views.reserve(axes.size());
  for (const Axis& axis : axes) {
    views.push_back({axis.label.c_str(), axis.bin_count, axis.lower, axis.upper,
                     axis.edges.empty() ? nullptr : axis.edges.data()});
  }
  const talvik_histogram histogram{sizeof histogram, static_cast<uint32_t>(views.size()),
                                   views.data(), name.c_str(), title.c_str()};
  uint32_t id = 0;
  context.book_histogram(&context, &histogram, &id);  // The host reports a failure.
  return id;
}

}  // namespace detail

/// Call these three in the selection's constructor. See talvik_selection_context.
inline Histogram<1> book_histogram(const talvik_selection_context& context, const std::string& name,
                                   const std::string& title, const Axis& x) {
  return {detail::book_histogram(context, name, title, {x})};
}
inline Histogram<2> book_histogram(const talvik_selection_context& context, const std::string& name,
                                   const std::string& title, const Axis& x, const Axis& y) {
  return {detail::book_histogram(context, name, title, {x, y})};
}
inline void book_path_times(const talvik_selection_context& context) {
  detail::check_histogram_support(context);
  context.book_path_times(&context);
}

/// Any threads may use it, also at the same time.
class SelectionOutput {
 public:
  explicit SelectionOutput(talvik_selection_output* output) : output_(output) {}

  /// For code that uses the C interface.
  talvik_selection_output* get_handle() const { return output_; }

  void fire_path(uint32_t path) const {
    if (talvik_fire_path(output_, path) == TALVIK_OK) return;
    throw std::out_of_range("path=" + std::to_string(path) + " is not below path_count");
  }

  /// Attaches the bytes of `values`, a contiguous container. See talvik_selection_output.
  template <class Container>
  void add_product(const char* name, const Container& values) const {
    output_->add_product(output_, name, std::data(values),
                         std::size(values) * sizeof *std::data(values));
  }

  void fill_histogram(Histogram<1> histogram, double x, double weight = 1) const {
    output_->fill_histogram(output_, histogram.id, &x, 1, weight);
  }
  void fill_histogram(Histogram<2> histogram, double x, double y, double weight = 1) const {
    const double coordinates[] = {x, y};
    output_->fill_histogram(output_, histogram.id, coordinates, 2, weight);
  }

  /// It needs book_path_times. See also PathTimer.
  void add_path_time(uint32_t path, std::chrono::nanoseconds cpu_time) const {
    output_->add_path_time(output_, path, cpu_time.count());
  }

 private:
  talvik_selection_output* output_;
};

/// Charges `path` with the processor time that this thread uses during the timer's life.
class PathTimer {
 public:
  PathTimer(SelectionOutput output, uint32_t path) : output_(output), path_(path) {}
  PathTimer(const PathTimer&) = delete;
  PathTimer& operator=(const PathTimer&) = delete;
  ~PathTimer() { output_.add_path_time(path_, read_cpu_time() - start_time_); }

 private:
  static std::chrono::nanoseconds read_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
  }

  SelectionOutput output_;
  uint32_t path_;
  std::chrono::nanoseconds start_time_ = read_cpu_time();
};

/// An event of an asynchronous selection, which may move to any thread. If it is destroyed before
/// `complete` or `fail`, it fails.
class PendingEvent {
 public:
  PendingEvent(const talvik_event* event, talvik_selection_output* output)
      : event_(event), output_(output) {}
  PendingEvent(PendingEvent&& other) noexcept
      : event_(other.event_), output_(std::exchange(other.output_, nullptr)) {}
  PendingEvent& operator=(PendingEvent other) noexcept {
    std::swap(event_, other.event_);
    std::swap(output_, other.output_);
    return *this;
  }
  ~PendingEvent() { fail("the selection has dropped the event"); }

  /// False once it has ended, or has been moved from. The next two need it to be true.
  bool is_pending() const { return output_ != nullptr; }
  const talvik_event& get_event() const { return *event_; }
  SelectionOutput get_output() const { return SelectionOutput(output_); }

  /// Calls `function(get_event(), get_output())`. An exception fails the event, and a crash is
  /// known to be its fault. This and the next two do nothing unless it is pending.
  template <class Function>
  void run(const Function& function) {
    if (!is_pending()) return;
    talvik_selection_output* const output = output_;
    output->set_current(output, 1);
    try {
      function(get_event(), get_output());
    } catch (const std::exception& exception) {
      output->set_current(output, 0);
      return fail(exception.what());
    }
    output->set_current(output, 0);
  }
  /// The paths that have fired so far are its verdict.
  void complete() { end_event(TALVIK_OK); }
  /// Stores the event with the selection_error flag, and logs `message`.
  void fail(const char* message) {
    if (is_pending()) std::snprintf(output_->error, output_->error_capacity, "%s", message);
    end_event(TALVIK_FAILED);
  }

 private:
  void end_event(int status) {
    if (talvik_selection_output* output = std::exchange(output_, nullptr))
      output->complete(output, status);
  }

  const talvik_event* event_;
  talvik_selection_output* output_;
};

/// Keeps the conditions of the `Capacity` luminosity blocks that were used last. While a backlog
/// drains, a worker alternates between old blocks and the current one.
template <class Conditions, size_t Capacity = 4>
class ConditionsCache {
 public:
  /// Returns the conditions of the block, from `load()` if they are not cached. The reference is
  /// valid until the next call.
  template <class Loader>
  const Conditions& get_conditions(uint32_t run, uint32_t luminosity_block, const Loader& load) {
    const Key key(run, luminosity_block);
    if (const auto match = find_entry(key); match != entries_.end()) {
      entries_.splice(entries_.begin(), entries_, match);
    } else {
      if (!adopt_prefetch(key)) entries_.emplace_front(key, load());
      if (entries_.size() > Capacity) entries_.pop_back();
    }
    return entries_.front().second;
  }

  /// Starts `load()` for a later block on another thread, so that no event waits for it.
  /// get_conditions takes its result if `is_current(result)` then holds. If not, or if `load` has
  /// thrown, it loads the block again. Does nothing while a prefetch runs, or for a block that does
  /// not follow that of the last prefetch. The destructor waits for `load`, so declare the cache
  /// after the members that `load` uses.
  template <class Loader>
  void prefetch_conditions(uint32_t run, uint32_t luminosity_block, Loader load,
                           std::function<bool(const Conditions&)> is_current) {
    const Key key(run, luminosity_block);
    if (key <= prefetch_key_ || find_entry(key) != entries_.end()) return;
    if (prefetch_.valid() &&
        prefetch_.wait_for(std::chrono::seconds(0)) == std::future_status::timeout)
      return;
    prefetch_ = std::async(std::move(load));  // It is deferred if no thread can be created.
    prefetch_key_ = key;
    is_current_ = std::move(is_current);
  }

 private:
  using Key = std::pair<uint32_t, uint32_t>;
  using Entries = std::list<std::pair<Key, Conditions>>;

  typename Entries::iterator find_entry(const Key& key) {
    return std::find_if(entries_.begin(), entries_.end(),
                        [&](const auto& entry) { return entry.first == key; });
  }

  bool adopt_prefetch(const Key& key) {
    if (key != prefetch_key_ || !prefetch_.valid()) return false;
    try {
      Conditions conditions = prefetch_.get();
      if (!is_current_(conditions)) return false;
      entries_.emplace_front(key, std::move(conditions));
      return true;
    } catch (const std::exception&) {
      return false;  // The conditions may have been published since.
    }
  }

  Entries entries_;  // The latest first.
  Key prefetch_key_;
  std::function<bool(const Conditions&)> is_current_;
  std::future<Conditions> prefetch_;
};

namespace detail {

struct OptionalMemberNames {
  int load_conditions, reinitialize_after_fork, end_block, end_run, submit_events, register_memory;
};

// A name is ambiguous in this class if `Selection` has it, whatever its access and type. So a
// member that cannot be called is a compiler error, and is not left out of the table.
template <class Selection>
struct MemberProbe : Selection, OptionalMemberNames {};

#define TALVIK_DETECT_MEMBER(trait, name)                                                        \
  template <class Selection, class = void>                                                       \
  inline constexpr bool trait = true;                                                            \
  template <class Selection>                                                                     \
  inline constexpr bool trait<Selection, std::void_t<decltype(&MemberProbe<Selection>::name)>> = \
      false

TALVIK_DETECT_MEMBER(kLoadsConditions, load_conditions);
TALVIK_DETECT_MEMBER(kIsForkSafe, reinitialize_after_fork);
TALVIK_DETECT_MEMBER(kEndsBlocks, end_block);
TALVIK_DETECT_MEMBER(kEndsRuns, end_run);
TALVIK_DETECT_MEMBER(kIsAsynchronous, submit_events);
TALVIK_DETECT_MEMBER(kRegistersMemory, register_memory);
#undef TALVIK_DETECT_MEMBER

template <class Selection>
void submit_events(void* instance, const talvik_event* const* events,
                   talvik_selection_output* const* outputs, size_t count) {
  std::vector<PendingEvent> pending_events;
  pending_events.reserve(count);
  for (size_t index = 0; index < count; ++index)
    pending_events.emplace_back(events[index], outputs[index]);
  try {
    static_cast<Selection*>(instance)->submit_events(pending_events);
  } catch (const std::exception& exception) {
    for (PendingEvent& event : pending_events) event.fail(exception.what());
  }
}

/// Returns TALVIK_FAILED, with the message in `error`, if `function` throws.
template <class Function>
int call_selection(const Function& function, char* error, size_t error_capacity) {
  try {
    function();
    return TALVIK_OK;
  } catch (const std::exception& exception) {
    std::snprintf(error, error_capacity, "%s", exception.what());
    return TALVIK_FAILED;
  }
}

}  // namespace detail

/// Returns a table without paths; set `describe` in it. `Selection` is not final, and has these
/// public members, which report failure by throwing:
///   explicit Selection(const talvik_selection_context& context);
///   void select_event(const talvik_event& event, talvik::SelectionOutput output);
///   // Or instead. It ends each of `events`, or moves it elsewhere.
///   void submit_events(std::vector<talvik::PendingEvent>& events);
///   // Both are optional. See talvik_selection_plugin_v2.
///   void register_memory(const void* data, size_t size);
///   void reinitialize_after_fork();
///   // Optional. Returns the version. See talvik_selection_plugin_v2.
///   std::string load_conditions(uint32_t run, uint32_t luminosity_block);
///   void end_block(uint32_t run, uint32_t luminosity_block);  // Optional, likewise.
///   void end_run(uint32_t run);                               // Optional, likewise.
template <class Selection>
constexpr talvik_selection_plugin_v2 make_selection_plugin_v2(const char* name,
                                                              const char* version) {
  static_assert(!std::is_final_v<Selection>,
                "remove `final`: only a derived class can detect every optional member");
  talvik_selection_plugin_v2 plugin{};
  plugin.abi_version = TALVIK_ABI_VERSION_2;
  plugin.struct_size = sizeof plugin;
  plugin.name = name;
  plugin.version = version;
  plugin.create = [](const talvik_selection_context* context, char* error,
                     size_t error_capacity) -> void* {
    try {
      return new Selection(*context);
    } catch (const std::exception& exception) {
      std::snprintf(error, error_capacity, "%s", exception.what());
      return nullptr;
    }
  };
  plugin.destroy = [](void* instance) { delete static_cast<Selection*>(instance); };
  if constexpr (detail::kRegistersMemory<Selection>) {
    plugin.register_memory = [](void* instance, const void* data, size_t size, char* error,
                                size_t error_capacity) -> int {
      return detail::call_selection(
          [&] { static_cast<Selection*>(instance)->register_memory(data, size); }, error,
          error_capacity);
    };
  }
  if constexpr (detail::kIsAsynchronous<Selection>) {
    plugin.submit = detail::submit_events<Selection>;
  } else {
    plugin.select = [](void* instance, const talvik_event* event,
                       talvik_selection_output* output) -> int {
      return detail::call_selection(
          [&] { static_cast<Selection*>(instance)->select_event(*event, SelectionOutput(output)); },
          output->error, output->error_capacity);
    };
  }
  if constexpr (detail::kLoadsConditions<Selection>) {
    using Version = decltype(std::declval<Selection&>().load_conditions(uint32_t{}, uint32_t{}));
    static_assert(std::is_convertible_v<Version, std::string>,
                  "load_conditions must return the version of the conditions as a std::string");
    plugin.load_conditions = [](void* instance, talvik_conditions* conditions, char* error,
                                size_t error_capacity) -> int {
      const auto load_conditions = [&] {
        const std::string loaded_version = static_cast<Selection*>(instance)->load_conditions(
            conditions->run, conditions->luminosity_block);
        // The host refuses a version that leaves no room for the NUL.
        loaded_version.copy(conditions->version, sizeof conditions->version);
      };
      return detail::call_selection(load_conditions, error, error_capacity);
    };
  }
  if constexpr (detail::kIsForkSafe<Selection>) {
    plugin.reinitialize_after_fork = [](void* instance, char* error, size_t error_capacity) -> int {
      return detail::call_selection(
          [&] { static_cast<Selection*>(instance)->reinitialize_after_fork(); }, error,
          error_capacity);
    };
  }
  if constexpr (detail::kEndsBlocks<Selection>) {
    plugin.end_block = [](void* instance, uint32_t run, uint32_t luminosity_block, char* error,
                          size_t error_capacity) -> int {
      return detail::call_selection(
          [&] { static_cast<Selection*>(instance)->end_block(run, luminosity_block); }, error,
          error_capacity);
    };
  }
  if constexpr (detail::kEndsRuns<Selection>) {
    plugin.end_run = [](void* instance, uint32_t run, char* error, size_t error_capacity) -> int {
      return detail::call_selection([&] { static_cast<Selection*>(instance)->end_run(run); }, error,
                                    error_capacity);
    };
  }
  return plugin;
}

/// Returns a table with `path_names`, an array of `const char*` with static lifetime.
template <class Selection, class PathNames>
constexpr talvik_selection_plugin_v2 make_selection_plugin_v2(const char* name, const char* version,
                                                              const PathNames& path_names) {
  talvik_selection_plugin_v2 plugin = make_selection_plugin_v2<Selection>(name, version);
  plugin.path_count = static_cast<uint32_t>(std::size(path_names));
  plugin.path_names = std::data(path_names);
  return plugin;
}

}  // namespace talvik

#endif
