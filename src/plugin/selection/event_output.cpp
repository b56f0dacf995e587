#include "plugin/selection/event_output.h"

#include <fmt/core.h>

#include <cmath>

namespace talvik {
namespace {

/// Returns the highest fired path plus 1, or 0 if there is none.
size_t find_end_path(const PathBits& bits) {
  for (size_t word = bits.size(); word-- > 0;) {
    if (bits[word] != 0) return 64 * word + std::bit_width(bits[word]);
  }
  return 0;
}

}  // namespace

template <auto Method, class... Arguments>
int EventOutput::call_locked(talvik_selection_output* output, Arguments... arguments) {
  EventOutput& self = *static_cast<EventOutput*>(output->host);
  const std::lock_guard lock(self.mutex_);
  return (self.*Method)(arguments...);
}

talvik_selection_output* EventOutput::begin_event(PathBits& bits) {
  bits_ = &bits;
  bits.fill(0);
  products_.clear();
  product_data_size_ = product_count_ = fills_size_ = 0;
  error_.clear();
  plugin_error_[0] = '\0';
  output_ = original_ = {.struct_size = sizeof output_,
                         .path_count = static_cast<uint32_t>(path_count_),
                         .path_bits = bits.data(),
                         .add_product = call_locked<&EventOutput::add_product>,
                         .error = plugin_error_.data(),
                         .error_capacity = plugin_error_.size() - 1,
                         .host = this,
                         .report_undeclared_path =
                             [](talvik_selection_output* output, uint32_t path) {
                               call_locked<&EventOutput::report_undeclared_path>(output, path);
                             },
                         .fill_histogram = call_locked<&EventOutput::fill_histogram>,
                         .add_path_time = call_locked<&EventOutput::add_path_time>};
  if (owner_ == nullptr) return &output_;
  original_.complete = [](talvik_selection_output* output, int status) {
    static_cast<EventOutput*>(output->host)->owner_->complete_event(status);
  };
  original_.set_current = [](talvik_selection_output* output, int is_current) {
    static_cast<EventOutput*>(output->host)->owner_->set_current(is_current != 0);
  };
  output_ = original_;
  return &output_;
}

std::string EventOutput::end_event(int status) {
  // With another `path_count` or `path_bits`, a fired path could be missing from `bits_`.
  static_assert(std::has_unique_object_representations_v<talvik_selection_output>);
  if (std::memcmp(&output_, &original_, sizeof output_) != 0)
    return "select changed a field of its talvik_selection_output";
  if (status != TALVIK_OK) {
    plugin_error_.back() = '\0';
    set_error(fmt::format("{} {} {}", owner_ == nullptr ? "select returned" : "complete got",
                          status, plugin_error_.data()));
  } else if (const size_t end_path = find_end_path(*bits_); end_path > path_count_) {
    report_undeclared_path(end_path - 1);  // Ignoring the bit could reject a good event.
  } else if (!parse_products(products_)) {
    set_error("select repeated a product's name");
  }
  return error_;
}

void EventOutput::release_large_buffers() {
  constexpr size_t kMaxKeptSize = 16 << 10;
  if (products_.capacity() > kMaxKeptSize) products_ = Bytes();
  if (fills_.size() > kMaxKeptSize) fills_ = Bytes();
  fills_size_ = 0;
}

int EventOutput::set_error(std::string error) {
  if (error_.empty()) error_ = std::move(error);
  return TALVIK_FAILED;
}

int EventOutput::report_undeclared_path(uint32_t path) {
  return set_error(fmt::format("select fired path={}, but path_count={}", path, path_count_));
}

int EventOutput::add_product(const char* name, const void* data, size_t size) {
  const ProductView product{name != nullptr ? name : "", {static_cast<const uint8_t*>(data), size}};
  if (!is_valid_product_name(product.name))
    return set_error(fmt::format("product name=\"{:.80}\" is invalid", product.name));
  if (data == nullptr && size > 0)
    return set_error(fmt::format("product {} has size={}, but data=NULL", product.name, size));
  if (size > kMaxProductDataSize - product_data_size_) {
    return set_error(fmt::format("product {} of size={} exceeds the event's limit of {} bytes",
                                 product.name, size, kMaxProductDataSize));
  }
  if (product_count_ == kMaxProductCount) {
    return set_error(fmt::format("product {} exceeds the event's limit of {} products",
                                 product.name, kMaxProductCount));
  }
  append_product(products_, product);
  product_data_size_ += size;
  ++product_count_;
  return TALVIK_OK;
}

int EventOutput::fill_histogram(uint32_t id, const double* coordinates, size_t coordinate_count,
                                double weight) {
  const std::vector<HistogramDefinition>& histograms = registry_.get_layout().histograms;
  if (id >= histograms.size()) {
    return set_error(
        fmt::format("select filled histogram id={}, but {} are booked", id, histograms.size()));
  }
  const HistogramDefinition& histogram = histograms[id];
  if (coordinates == nullptr || coordinate_count != registry_.count_axes(id)) {
    return set_error(fmt::format("histogram {} has axis_count={}, but select gave {} coordinates",
                                 histogram.name, histogram.axes.size(),
                                 coordinates == nullptr ? 0 : coordinate_count));
  }
  if (!(std::abs(weight) <= kMaxFillWeight)) {
    return set_error(fmt::format("histogram {} got weight={}, which is not in -{}..{}",
                                 histogram.name, weight, kMaxFillWeight, kMaxFillWeight));
  }
  return add_fill(registry_.find_cell(id, coordinates), weight);
}

int EventOutput::add_path_time(uint32_t path, int64_t cpu_time_ns) {
  if (registry_.get_layout().timed_paths.empty())
    return set_error("select called add_path_time, but create did not call book_path_times");
  if (path >= path_count_)
    return set_error(fmt::format("select timed path={}, but path_count={}", path, path_count_));
  if (cpu_time_ns < 0)
    return set_error(fmt::format("path={} got the negative cpu_time_ns={}", path, cpu_time_ns));
  return add_fill(registry_.get_path_cell(path), to_seconds(Duration(cpu_time_ns)));
}

int EventOutput::add_fill(uint32_t cell, double weight) {
  if (fills_size_ + kMaxFillSize > fills_.size()) {
    if (fills_.size() == kMaxFillsSize)
      return set_error(
          fmt::format("its fills exceed the event's limit of {} bytes", kMaxFillsSize));
    fills_.resize(std::clamp<size_t>(2 * fills_.size(), 256, kMaxFillsSize));
  }
  fills_size_ += write_fill(&fills_[fills_size_], cell, weight);
  return TALVIK_OK;
}

}  // namespace talvik
