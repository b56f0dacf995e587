#include "offline/export/hdf5/hdf5_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

namespace talvik {
namespace {

constexpr size_t kChunkSize = 256 << 10;
/// Fits the L2 cache, from which the kernel then copies it.
constexpr size_t kBufferSize = 2 * kChunkSize;
/// From this size on, a copy costs more than a call of the library.
constexpr size_t kMinUnbufferedSize = kChunkSize;

void check_result(int64_t result, const char* operation) {
  if (result >= 0) return;
  std::string cause;
  const auto keep_innermost = [](unsigned depth, const H5E_error2_t* error, void* text) -> herr_t {
    if (depth == 0) *static_cast<std::string*>(text) = error->desc;
    return 0;
  };
  H5Ewalk2(H5E_DEFAULT, H5E_WALK_UPWARD, keep_innermost, &cause);
  throw std::runtime_error(fmt::format("{} failed: {}", operation, cause));
}

hid_t create_file(const std::filesystem::path& path) {
  // HDF5 1.10 frees a file whose last write failed, and its exit handler then closes it again.
  H5dont_atexit();
  H5Eset_auto2(H5E_DEFAULT, nullptr, nullptr);
  // The format of HDF5 1.8 allows attributes above 64 kB, such as the names of 4,096 paths.
  const Hdf5Handle access(H5Pcreate(H5P_FILE_ACCESS), "H5Pcreate");
  check_result(H5Pset_libver_bounds(access.get(), H5F_LIBVER_V18, H5F_LIBVER_V18),
               "H5Pset_libver_bounds");
  // Without a chunk cache and fill values, rows go from the caller's buffer to the file.
  check_result(H5Pset_cache(access.get(), 0, 0, 0, 0), "H5Pset_cache");
  const hid_t file = H5Fcreate(path.c_str(), H5F_ACC_TRUNC, H5P_DEFAULT, access.get());
  check_result(file, "H5Fcreate");  // Closing `access` clears the error stack.
  return file;
}

int get_rank(hsize_t width) { return width == 0 ? 1 : 2; }

size_t get_row_size(hid_t type, hsize_t width) {
  return H5Tget_size(type) * std::max<hsize_t>(width, 1);
}

hid_t create_dataset(hid_t file, const char* path, hid_t type, hsize_t width) {
  const std::array<hsize_t, 2> size = {0, width};
  const std::array<hsize_t, 2> max_size = {H5S_UNLIMITED, width};
  const std::array<hsize_t, 2> chunk = {kChunkSize / get_row_size(type, width), width};
  const Hdf5Handle space(H5Screate_simple(get_rank(width), size.data(), max_size.data()),
                         "H5Screate_simple");
  const Hdf5Handle link(H5Pcreate(H5P_LINK_CREATE), "H5Pcreate");
  const Hdf5Handle layout(H5Pcreate(H5P_DATASET_CREATE), "H5Pcreate");
  check_result(H5Pset_create_intermediate_group(link.get(), 1), "H5Pset_create_intermediate_group");
  check_result(H5Pset_chunk(layout.get(), get_rank(width), chunk.data()), "H5Pset_chunk");
  check_result(H5Pset_fill_time(layout.get(), H5D_FILL_TIME_NEVER), "H5Pset_fill_time");
  return H5Dcreate2(file, path, type, space.get(), link.get(), layout.get(), H5P_DEFAULT);
}

void write_typed_attribute(hid_t file, const char* name, hid_t type, const Hdf5Handle& space,
                           const void* data) {
  const Hdf5Handle attribute(H5Acreate2(file, name, type, space.get(), H5P_DEFAULT, H5P_DEFAULT),
                             "H5Acreate2");
  if (data != nullptr) check_result(H5Awrite(attribute.get(), type, data), "H5Awrite");
}

}  // namespace

Hdf5Handle::Hdf5Handle(hid_t id, const char* operation) : id_(id) { check_result(id, operation); }

Hdf5Handle::~Hdf5Handle() {
  if (id_ != H5I_INVALID_HID) H5Idec_ref(id_);
}

void Hdf5Handle::close_object(const char* operation) {
  check_result(H5Idec_ref(std::exchange(id_, H5I_INVALID_HID)), operation);
}

Hdf5File::Hdf5File(const std::filesystem::path& path)
    : file_(create_file(path), "H5Fcreate"), descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  check_system_call(static_cast<bool>(descriptor_), "open " + path.string());
}

void Hdf5File::write_attribute(const char* name, int64_t value) const {
  write_typed_attribute(get(), name, H5T_NATIVE_INT64, {H5Screate(H5S_SCALAR), "H5Screate"},
                        &value);
}

void Hdf5File::write_attribute(const char* name, const std::string& text) const {
  const char* pointer = text.c_str();
  write_texts(name, {H5Screate(H5S_SCALAR), "H5Screate"}, &pointer);
}

void Hdf5File::write_attribute(const char* name, const std::vector<std::string>& texts) const {
  std::vector<const char*> pointers(texts.size());
  std::ranges::transform(texts, pointers.begin(), &std::string::c_str);
  const hsize_t count = texts.size();
  write_texts(name, {H5Screate_simple(1, &count, nullptr), "H5Screate_simple"}, pointers.data());
}

void Hdf5File::write_texts(const char* name, const Hdf5Handle& space,
                           const char* const* texts) const {
  const Hdf5Handle type(H5Tcopy(H5T_C_S1), "H5Tcopy");
  check_result(H5Tset_size(type.get(), H5T_VARIABLE), "H5Tset_size");
  check_result(H5Tset_cset(type.get(), H5T_CSET_UTF8), "H5Tset_cset");
  write_typed_attribute(get(), name, type.get(), space, texts);
}

void Hdf5File::start_write_back() {
  hsize_t size = 0;
  check_result(H5Fget_filesize(get(), &size), "H5Fget_filesize");
  write_back_.advance_to(descriptor_.get(), size);
}

void Hdf5File::finish_file() {
  check_result(H5Fflush(get(), H5F_SCOPE_GLOBAL), "H5Fflush");
  file_.close_object("H5Fclose");
}

Hdf5Column::Hdf5Column(const Hdf5File& file, const char* path, hid_t type, size_t width)
    : type_(type),
      width_(width),
      dataset_(create_dataset(file.get(), path, type, width), "H5Dcreate2") {}

void Hdf5Column::append_bytes(std::span<const std::byte> bytes) {
  if (bytes.size() >= kMinUnbufferedSize) {
    flush_rows();
    return write_rows(bytes);
  }
  buffer_.insert(buffer_.end(), bytes.begin(), bytes.end());
  if (buffer_.size() >= kBufferSize) flush_rows();
}

void Hdf5Column::finish_column() {
  flush_rows();
  check_result(H5Dflush(dataset_.get()), "H5Dflush");
  dataset_.close_object("H5Dclose");
}

void Hdf5Column::flush_rows() {
  if (!buffer_.empty()) write_rows(buffer_);
  buffer_.clear();
}

void Hdf5Column::write_rows(std::span<const std::byte> bytes) {
  const std::array<hsize_t, 2> start = {row_count_, 0};
  const std::array<hsize_t, 2> count = {bytes.size() / get_row_size(type_, width_), width_};
  row_count_ += count[0];
  const std::array<hsize_t, 2> size = {row_count_, width_};
  check_result(H5Dset_extent(dataset_.get(), size.data()), "H5Dset_extent");
  const Hdf5Handle memory(H5Screate_simple(get_rank(width_), count.data(), nullptr),
                          "H5Screate_simple");
  const Hdf5Handle target(H5Dget_space(dataset_.get()), "H5Dget_space");
  check_result(H5Sselect_hyperslab(target.get(), H5S_SELECT_SET, start.data(), nullptr,
                                   count.data(), nullptr),
               "H5Sselect_hyperslab");
  check_result(
      H5Dwrite(dataset_.get(), type_, memory.get(), target.get(), H5P_DEFAULT, bytes.data()),
      "H5Dwrite");
}

}  // namespace talvik
