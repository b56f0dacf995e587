#pragma once

#include <mutex>

#include "format/histogram_cells.h"
#include "format/selection_output.h"
#include "plugin/selection/histogram_registry.h"

namespace talvik {

/// Bit i % 64 of word i / 64 stands for path i.
using PathBits = std::array<uint64_t, kMaxPathCount / 64>;

/// The owner of an event that a selection has got through `submit`. See talvik_selection_output.
class AsynchronousOutput {
 public:
  virtual ~AsynchronousOutput() = default;
  virtual void complete_event(int status) = 0;
  virtual void set_current(bool is_current) = 0;
};

/// The host's side of one talvik_selection_output. Any threads may call the functions of that
/// struct between begin_event and end_event. Its buffers keep their capacity for the next event.
class EventOutput {
 public:
  /// `registry` and `owner` must outlive it. `owner` is null for `select`.
  EventOutput(size_t path_count, const HistogramRegistry& registry,
              AsynchronousOutput* owner = nullptr)
      : path_count_(path_count), registry_(registry), owner_(owner) {}

  /// Forgets the previous event, and clears `bits`, which must stay valid until end_event.
  talvik_selection_output* begin_event(PathBits& bits);
  /// `status` is the plug-in's result. Returns why the event has no verdict, or an empty string.
  [[nodiscard]] std::string end_event(int status);

  /// Call it after end_event if there are many outputs.
  void release_large_buffers();

  size_t get_path_count() const { return path_count_; }
  /// See parse_products.
  const Bytes& get_products() const { return products_; }
  /// See write_fill.
  ByteView get_fills() const { return ByteView(fills_).first(fills_size_); }

 private:
  template <auto Method, class... Arguments>
  static int call_locked(talvik_selection_output* output, Arguments... arguments);
  int add_product(const char* name, const void* data, size_t size);
  int fill_histogram(uint32_t id, const double* coordinates, size_t coordinate_count,
                     double weight);
  int add_path_time(uint32_t path, int64_t cpu_time_ns);
  int add_fill(uint32_t cell, double weight);
  int report_undeclared_path(uint32_t path);
  /// Keeps the first error of an event, and returns TALVIK_FAILED.
  int set_error(std::string error);

  size_t path_count_;
  const HistogramRegistry& registry_;
  AsynchronousOutput* owner_;
  PathBits* bits_ = nullptr;
  talvik_selection_output output_{};
  talvik_selection_output original_{};  // What `output_` was at begin_event.
  std::array<char, 256> plugin_error_{};
  std::mutex mutex_;  // Guards the members below while the plug-in has the event.
  Bytes products_;
  size_t product_data_size_ = 0;
  size_t product_count_ = 0;
  Bytes fills_;  // Its size only grows.
  size_t fills_size_ = 0;
  std::string error_;
};

}  // namespace talvik
