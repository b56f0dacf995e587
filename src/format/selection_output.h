// What a stored event has beside its fragments: its context, trigger paths and products
// (docs/internals/formats.md).
#pragma once

#include <optional>
#include <string_view>

#include "base/codec.h"
#include "format/trigger_type.h"

namespace talvik {

inline constexpr size_t kMaxPathCount = 4096;
/// Stored events and outcomes hold the paths below this index as a bit mask, and list the others.
inline constexpr size_t kMaskPathCount = 64;
inline constexpr size_t kMaxProductNameSize = 64;
inline constexpr size_t kMaxProductCount = 256;
/// Of the data of all products of one event.
inline constexpr size_t kMaxProductDataSize = 4 << 20;
/// Of all products of one event, as encoded: each adds a header, its name and padding.
inline constexpr size_t kMaxProductsSize =
    kMaxProductDataSize + kMaxProductCount * (8 + kMaxProductNameSize + 8);

/// Indices of trigger paths, strictly ascending.
using PathList = std::vector<uint16_t>;
using PathView = std::span<const uint16_t>;

/// True if `paths` ascends strictly within [first_path, end_path).
bool is_valid_path_list(PathView paths, size_t first_path, size_t end_path);
/// Appends `first_path + i` to `paths` for each bit i of `mask`.
void append_mask_paths(PathList& paths, uint64_t mask, size_t first_path);
/// Returns the bits of the paths below kMaskPathCount.
uint64_t get_path_mask(PathView paths);
/// Returns the paths from kMaskPathCount on.
PathView get_high_paths(PathView paths);
/// The inverse of get_path_mask and get_high_paths.
PathList join_paths(uint64_t mask, PathView high_paths = {});

struct ProductView {
  std::string_view name;
  ByteView data;  ///< 8-byte aligned if the encoded products are.
};

/// True for 1 to kMaxProductNameSize letters, digits, '_', '-' and '.' that do not start with '.'.
bool is_valid_product_name(std::string_view name);
size_t get_encoded_size(const ProductView& product);
void append_product(Bytes& products, const ProductView& product);
/// Returns views into `products`, or `std::nullopt` unless it is a sequence of encoded products
/// within the limits, with valid and distinct names.
[[nodiscard]] std::optional<std::vector<ProductView>> parse_products(ByteView products);

inline constexpr size_t kMaxConditionsVersionSize = 127;

/// True for at most kMaxConditionsVersionSize printable ASCII characters.
bool is_valid_conditions_version(std::string_view version);

/// The inputs of a selection beside the fragments and the menu.
struct EventContext {
  uint32_t luminosity_block = 0;
  TriggerType trigger_type = 0;
  std::string conditions_version;  ///< Empty if the selection reported none.
  TALVIK_FIELDS(luminosity_block, trigger_type, conditions_version)
  bool operator==(const EventContext&) const = default;
};

/// Returns the bytes that follow the fragments of a stored event. `products` are encoded. Only a
/// reduced event needs `trigger_time`, because it may keep no fragment.
Bytes encode_event_trailer(EventNumber event, const EventContext& context, PathView high_paths,
                           ByteView products, std::optional<Duration> trigger_time = {});

struct EventTrailerView {
  PathView high_paths;
  std::vector<ProductView> products;
  std::optional<EventContext> context;  ///< Unset in a batch of version 1 or 2.
  std::optional<Duration> trigger_time;
};

/// `input` must be 8-byte aligned. Returns `std::nullopt` unless it is a trailer of `event`.
[[nodiscard]] std::optional<EventTrailerView> parse_event_trailer(ByteView input,
                                                                  EventNumber event);

}  // namespace talvik
