#include "format/selection_output.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/codec.h"

namespace talvik {
namespace {

constexpr size_t kAlignment = 8;

struct TrailerHeader {
  uint32_t checksum = 0;  // CRC32C of the rest of the trailer.
  uint16_t path_count = 0;
  uint16_t context_size = 0;
  EventNumber event = 0;
  TALVIK_FIELDS(checksum, path_count, context_size, event)
};

struct ProductHeader {
  uint32_t name_size = 0;
  uint32_t data_size = 0;
  TALVIK_FIELDS(name_size, data_size)
};

void append_padded(Bytes& output, ByteView bytes) {
  output.insert(output.end(), bytes.begin(), bytes.end());
  output.resize(round_up(output.size(), kAlignment));
}

}  // namespace

bool is_valid_path_list(PathView paths, size_t first_path, size_t end_path) {
  return paths.empty() || (paths.front() >= first_path && paths.back() < end_path &&
                           std::ranges::adjacent_find(paths, std::greater_equal()) == paths.end());
}

void append_mask_paths(PathList& paths, uint64_t mask, size_t first_path) {
  for (; mask != 0; mask &= mask - 1) paths.push_back(first_path + std::countr_zero(mask));
}

uint64_t get_path_mask(PathView paths) {
  uint64_t mask = 0;
  for (const uint16_t path : paths) mask |= path < kMaskPathCount ? uint64_t{1} << path : 0;
  return mask;
}

PathView get_high_paths(PathView paths) {
  return paths.subspan(std::lower_bound(paths.begin(), paths.end(), kMaskPathCount) -
                       paths.begin());
}

PathList join_paths(uint64_t mask, PathView high_paths) {
  PathList paths;
  append_mask_paths(paths, mask, 0);
  paths.insert(paths.end(), high_paths.begin(), high_paths.end());
  return paths;
}

bool is_valid_product_name(std::string_view name) {
  constexpr std::string_view kCharacters =
      "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.";
  return !name.empty() && name.size() <= kMaxProductNameSize && name.front() != '.' &&
         name.find_first_not_of(kCharacters) == std::string_view::npos;
}

size_t get_encoded_size(const ProductView& product) {
  return sizeof(ProductHeader) + round_up(product.name.size(), kAlignment) +
         round_up(product.data.size(), kAlignment);
}

void append_product(Bytes& products, const ProductView& product) {
  Encoder(products).write(ProductHeader{static_cast<uint32_t>(product.name.size()),
                                        static_cast<uint32_t>(product.data.size())});
  append_padded(products, view_text(product.name));
  append_padded(products, product.data);
}

std::optional<std::vector<ProductView>> parse_products(ByteView products) {
  if (products.size() > kMaxProductsSize) return std::nullopt;
  std::vector<ProductView> views;
  while (!products.empty()) {
    ProductHeader header;
    if (!Decoder(products).read(header) || views.size() == kMaxProductCount) return std::nullopt;
    const size_t data_offset = sizeof header + round_up(header.name_size, kAlignment);
    if (data_offset + round_up(header.data_size, kAlignment) > products.size()) return std::nullopt;
    const ProductView product{
        {reinterpret_cast<const char*>(products.data() + sizeof header), header.name_size},
        products.subspan(data_offset, header.data_size)};
    if (!is_valid_product_name(product.name) ||
        std::ranges::count(views, product.name, &ProductView::name) > 0) {
      return std::nullopt;
    }
    views.push_back(product);
    products = products.subspan(get_encoded_size(product));
  }
  return views;
}

bool is_valid_conditions_version(std::string_view version) {
  return version.size() <= kMaxConditionsVersionSize &&
         std::ranges::all_of(version,
                             [](char character) { return character >= ' ' && character <= '~'; });
}

Bytes encode_event_trailer(EventNumber event, const EventContext& context, PathView high_paths,
                           ByteView products, std::optional<Duration> trigger_time) {
  Bytes encoded_context = encode(context);
  if (trigger_time) Encoder(encoded_context).write(*trigger_time);
  Bytes trailer = encode(TrailerHeader{0, static_cast<uint16_t>(high_paths.size()),
                                       static_cast<uint16_t>(encoded_context.size()), event});
  append_padded(trailer, encoded_context);
  append_padded(trailer,
                {reinterpret_cast<const uint8_t*>(high_paths.data()), high_paths.size_bytes()});
  append_padded(trailer, products);
  const uint32_t checksum = compute_crc32c(ByteView(trailer).subspan(sizeof checksum));
  std::memcpy(trailer.data(), &checksum, sizeof checksum);
  return trailer;
}

std::optional<EventTrailerView> parse_event_trailer(ByteView input, EventNumber event) {
  TrailerHeader header;
  if (!Decoder(input).read(header) || header.event != event ||
      header.checksum != compute_crc32c(input.subspan(sizeof header.checksum))) {
    return std::nullopt;
  }
  input = input.subspan(sizeof header);
  const size_t paths_size = round_up(header.path_count * sizeof(uint16_t), kAlignment);
  const size_t context_size = round_up(header.context_size, kAlignment);
  if (context_size + paths_size > input.size()) return std::nullopt;
  std::optional<EventContext> context;
  std::optional<Duration> trigger_time;
  Decoder decoder(input.first(header.context_size));
  const auto read_if_present = [&](auto& field) {
    return decoder.get_remaining().empty() || decoder.read(field.emplace());
  };
  if (!read_if_present(context) || !read_if_present(trigger_time) ||
      !decoder.get_remaining().empty() ||
      (context && !is_valid_conditions_version(context->conditions_version))) {
    return std::nullopt;
  }
  input = input.subspan(context_size);
  const PathView paths(reinterpret_cast<const uint16_t*>(input.data()), header.path_count);
  std::optional<std::vector<ProductView>> products = parse_products(input.subspan(paths_size));
  if (!products || !is_valid_path_list(paths, kMaskPathCount, kMaxPathCount)) return std::nullopt;
  return EventTrailerView{paths, std::move(*products), std::move(context), trigger_time};
}

}  // namespace talvik
