// The binary encoding of messages and records: fields in declaration order, little-endian, without
// padding. A string or vector is a u32 count and its elements; an optional is a u8 flag and its
// value; a variant is a u8 index and its value; a Duration is i64 nanoseconds.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <variant>

#include "base/types.h"

/// Lists the encoded fields of a struct, in order. `visit_fields` passes them all to one call.
#define TALVIK_FIELDS(...)                                           \
  auto visit_fields(auto&& visitor) { return visitor(__VA_ARGS__); } \
  auto visit_fields(auto&& visitor) const { return visitor(__VA_ARGS__); }

namespace talvik {

static_assert(std::endian::native == std::endian::little);

template <class T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;
struct IgnoreFields {
  void operator()(const auto&... /*fields*/) const {}
};
template <class T>
concept Structure = requires(T value) {
  value.visit_fields(IgnoreFields{});
};
template <class T>
concept Sequence = requires(T value) {
  value.resize(0);
};

/// A field that the encodings of cluster versions below `FirstVersion` lack. Decoding one of those
/// leaves `value` unchanged.
template <uint16_t FirstVersion, class T>
struct Since {
  T value{};
  TALVIK_FIELDS(value)
  bool operator==(const Since&) const = default;
};

/// A stored struct whose first field, `version`, is the cluster version of its own encoding.
template <class T>
concept SelfVersioned = T::kHasOwnVersion;

/// About 18 years. It limits the magnitude of a Duration outside a vector, so that sums and
/// differences of a few decoded ones cannot overflow.
inline constexpr Duration kMaxEncodedDuration{int64_t{1} << 59};

/// Appends encoded values to a buffer that it does not own.
class Encoder {
 public:
  /// It omits each Since field of a later version than `version`.
  explicit Encoder(Bytes& output, uint16_t version = UINT16_MAX)
      : output_(output), version_(version) {}

  void write_bytes(ByteView bytes);
  void write(const Scalar auto& value) { write_bytes(view_object(value)); }
  void write(Duration value) {
    write(std::clamp(value, -kMaxEncodedDuration, kMaxEncodedDuration).count());
  }
  template <Structure T>
  void write(const T& value) {
    const uint16_t outer_version = version_;
    if constexpr (SelfVersioned<T>) version_ = value.version;
    value.visit_fields([this](const auto&... fields) { (this->write(fields), ...); });
    if constexpr (SelfVersioned<T>) version_ = outer_version;
  }
  template <uint16_t FirstVersion, class T>
  void write(const Since<FirstVersion, T>& field) {
    if (version_ >= FirstVersion) write(field.value);
  }
  template <Sequence T>
  void write(const T& values) {
    write(static_cast<uint32_t>(values.size()));
    if constexpr (Scalar<typename T::value_type>) {
      write_bytes({reinterpret_cast<const uint8_t*>(values.data()),
                   values.size() * sizeof(typename T::value_type)});
    } else {
      for (const auto& value : values) write(value);
    }
  }
  template <class T, size_t Size>
  void write(const std::array<T, Size>& values) {
    for (const T& value : values) write(value);
  }
  template <class T>
  void write(const std::optional<T>& value) {
    write(value.has_value());
    if (value) write(*value);
  }
  template <class... T>
  void write(const std::variant<T...>& value) {
    write(static_cast<uint8_t>(value.index()));
    std::visit([this](const auto& alternative) { this->write(alternative); }, value);
  }

 private:
  Bytes& output_;
  uint16_t version_;
};

/// Reads encoded values from untrusted input. Each `read` returns false on malformed input.
/// An enum may hold any value of its underlying type afterwards.
class Decoder {
 public:
  /// `input` lacks each Since field of a later version than `version`.
  explicit Decoder(ByteView input, uint16_t version = UINT16_MAX)
      : input_(input), version_(version) {}

  ByteView get_remaining() const { return input_; }

  bool read(Scalar auto& value) { return read_bytes(&value, sizeof value); }
  bool read(bool& value) {
    uint8_t byte = 0;
    if (!read(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }
  bool read(Duration& value) {
    return read_bytes(&value, sizeof value) && value >= -kMaxEncodedDuration &&
           value <= kMaxEncodedDuration;
  }
  template <Structure T>
  bool read(T& value) {
    const uint16_t outer_version = version_;
    if constexpr (SelfVersioned<T>) {
      if (!Decoder(input_).read(version_)) return false;
    }
    const bool is_valid =
        value.visit_fields([this](auto&... fields) { return (this->read(fields) && ...); });
    if constexpr (SelfVersioned<T>) version_ = outer_version;
    return is_valid;
  }
  template <uint16_t FirstVersion, class T>
  bool read(Since<FirstVersion, T>& field) {
    return version_ < FirstVersion || read(field.value);
  }
  template <Sequence T>
  bool read(T& values) {
    using Element = typename T::value_type;
    uint32_t count = 0;
    if (!read(count)) return false;
    if constexpr (Scalar<Element>) {
      if (count > input_.size() / sizeof(Element)) return false;
      values.resize(count);
      return read_bytes(values.data(), count * sizeof(Element));
    } else {
      values.clear();
      for (uint32_t index = 0; index < count; ++index) {
        if (!read(values.emplace_back())) return false;
      }
      return true;
    }
  }
  template <class T, size_t Size>
  bool read(std::array<T, Size>& values) {
    for (T& value : values) {
      if (!read(value)) return false;
    }
    return true;
  }
  template <class T>
  bool read(std::optional<T>& value) {
    bool present = false;
    value.reset();
    return read(present) && (!present || read(value.emplace()));
  }
  template <class... T>
  bool read(std::variant<T...>& value) {
    uint8_t encoded_index = 0;
    size_t index = 0;
    return read(encoded_index) &&
           ((index++ == encoded_index && read(value.template emplace<T>())) || ...);
  }

 private:
  bool read_bytes(void* destination, size_t size) {
    if (size > input_.size()) return false;
    if (size > 0) std::memcpy(destination, input_.data(), size);
    input_ = input_.subspan(size);
    return true;
  }

  ByteView input_;
  uint16_t version_;
};

template <class T>
Bytes encode(const T& value, uint16_t version = UINT16_MAX) {
  Bytes output;
  Encoder(output, version).write(value);
  return output;
}

/// Returns `std::nullopt` unless `input` is exactly one encoded T.
template <class T>
[[nodiscard]] std::optional<T> decode(ByteView input, uint16_t version = UINT16_MAX) {
  Decoder decoder(input, version);
  T value{};
  if (!decoder.read(value) || !decoder.get_remaining().empty()) return std::nullopt;
  return value;
}

/// Combines lambdas into one std::visit visitor.
template <class... Function>
struct Overloaded : Function... {
  using Function::operator()...;
};
template <class... Function>
Overloaded(Function...) -> Overloaded<Function...>;

}  // namespace talvik
