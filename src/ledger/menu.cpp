#include "ledger/menu.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <isa-l/igzip_lib.h>

#include <cmath>
#include <memory>
#include <numeric>

#include "base/checksum.h"
#include "base/random.h"
#include "base/varint.h"

namespace talvik {
namespace {

// As the gap before a first path, it would exceed kMaxPathCount. A raw DEFLATE stream follows it.
constexpr std::array<uint8_t, 2> kCompressionMarker{0xff, 0x7f};
static_assert(kMaxPathCount < 0x3fff);
constexpr size_t kMinCompressedSize = 256;
constexpr size_t kMaxPackedSize = 22 * kMaxPathCount;

// Returns nothing if `stream` is malformed.
Bytes inflate_path_counts(ByteView stream) {
  Bytes packed(kMaxPackedSize);
  const auto state = std::make_unique_for_overwrite<inflate_state>();
  isal_inflate_init(state.get());
  state->next_in = const_cast<uint8_t*>(stream.data());
  state->avail_in = stream.size();
  state->next_out = packed.data();
  state->avail_out = packed.size();
  const bool is_valid = isal_inflate_stateless(state.get()) == ISAL_DECOMP_OK;
  packed.resize(is_valid ? state->total_out : 0);
  return packed;
}

bool passes_prescale(double prescale, uint64_t hash) {
  if (!(prescale >= 1 && prescale <= kMaxPrescale)) return false;
  if (prescale == std::floor(prescale)) return hash % static_cast<uint64_t>(prescale) == 0;
  return static_cast<double>(hash >> 11) * prescale < 0x1p53;
}

}  // namespace

std::string format_digest(const LibraryDigest& digest) {
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

uint64_t SelectionCode::compute_id(uint64_t generation) const {
  return compute_crc64(view_text(parameters), compute_crc64(digest, generation)) | 1;
}

std::vector<SourceId> MenuStream::list_sources(uint16_t source_count) const {
  std::vector<SourceId> kept(sources ? 0 : source_count);
  std::iota(kept.begin(), kept.end(), 0);
  if (sources) {
    std::ranges::copy_if(*sources, std::back_inserter(kept),
                         [=](SourceId source) { return source < source_count; });
  }
  return kept;
}

bool MenuStream::keeps_product(std::string_view product_name) const {
  if (!products) return true;
  const std::string text(product_name);
  return std::ranges::any_of(*products, [&](const std::string& pattern) {
    return fnmatch(pattern.c_str(), text.c_str(), 0) == 0;
  });
}

size_t RunMenu::get_version(EventNumber event) const {
  return std::ranges::upper_bound(first_events, event) - first_events.begin();
}

size_t RunMenu::get_version_before(EventNumber event) const {
  return std::ranges::lower_bound(first_events, event) - first_events.begin();
}

std::vector<double> RunMenu::get_prescales(size_t version) const {
  std::vector<double> prescales(menu.paths.size());
  std::ranges::transform(menu.paths, prescales.begin(), &MenuPath::prescale);
  for (size_t index = 0; index < std::min(version, changes.size()); ++index) {
    for (const auto& [path, prescale] : changes[index].prescales) {
      if (path < prescales.size()) prescales[path] = prescale;
    }
  }
  return prescales;
}

Menu RunMenu::get_menu(size_t version) const {
  Menu result = menu;
  const std::vector<double> prescales = get_prescales(version);
  for (size_t path = 0; path < prescales.size(); ++path)
    result.paths[path].prescale = prescales[path];
  return result;
}

PathList apply_prescales(PathView fired, std::span<const double> prescales, RunNumber run,
                         EventNumber event) {
  PathList kept;
  for (const uint16_t path : fired) {
    if (path >= prescales.size() ||
        passes_prescale(prescales[path], combine_seeds(combine_seeds(run, event), path))) {
      kept.push_back(path);
    }
  }
  return kept;
}

Bytes pack_path_counts(std::span<const PathCount> counts) {
  Bytes packed;
  size_t next_path = 0;
  for (size_t path = 0; path < counts.size(); ++path) {
    if (counts[path].fired == 0) continue;
    append_varint(packed, path - next_path);
    append_varint(packed, counts[path].fired);
    append_varint(packed, counts[path].kept);
    next_path = path + 1;
  }
  return packed;
}

Bytes compress_path_counts(Bytes packed) {
  if (packed.size() < kMinCompressedSize) return packed;
  Bytes compressed(packed.size());
  std::ranges::copy(kCompressionMarker, compressed.begin());
  const auto stream = std::make_unique_for_overwrite<isal_zstream>();
  isal_deflate_stateless_init(stream.get());
  stream->level = 1;
  stream->next_in = packed.data();
  stream->avail_in = packed.size();
  stream->next_out = &compressed[kCompressionMarker.size()];
  stream->avail_out = compressed.size() - kCompressionMarker.size();
  if (isal_deflate_stateless(stream.get()) != COMP_OK) return packed;  // It would be longer.
  compressed.resize(kCompressionMarker.size() + stream->total_out);
  return compressed;
}

void add_path_counts(std::vector<PathCount>& counts, ByteView packed) {
  Bytes inflated;
  if (std::ranges::mismatch(kCompressionMarker, packed).in1 == kCompressionMarker.end()) {
    inflated = inflate_path_counts(packed.subspan(kCompressionMarker.size()));
    packed = inflated;
  }
  uint64_t gap = 0;
  PathCount count;
  for (size_t path = 0; read_varint(packed, gap) && gap < kMaxPathCount - path &&
                        read_varint(packed, count.fired) && read_varint(packed, count.kept);
       ++path) {
    path += gap;
    counts.resize(std::max(counts.size(), path + 1));
    counts[path].fired += count.fired;
    counts[path].kept += count.kept;
  }
}

void MenuState::apply(const MenuRecord& record) {
  if (record.run == 0) {
    next_menu = record.menu;
  } else {
    *this = {.run_menu = {record.menu}, .revision = revision};
  }
  origin = record.origin;
  ++revision;
}

void MenuState::apply(const PrescaleChange& change) {
  run_menu.changes.push_back(change);
  ++revision;
}

void RunMenu::delay_last_change(uint32_t luminosity_block) {
  if (first_events.size() < changes.size()) changes.back().luminosity_block = luminosity_block;
}

void RunMenu::start_change(EventNumber first_event) {
  if (first_events.size() < changes.size() && get_version(first_event) == first_events.size()) {
    first_events.push_back(first_event);
  }
}

void MenuState::merge_changes(EventNumber decided_below) {
  const auto count = static_cast<ptrdiff_t>(run_menu.get_version(decided_below));
  if (count == 0) return;
  run_menu.menu = run_menu.get_menu(count);
  run_menu.changes.erase(run_menu.changes.begin(), run_menu.changes.begin() + count);
  run_menu.first_events.erase(run_menu.first_events.begin(), run_menu.first_events.begin() + count);
  merged_change_count += count;
}

Menu MenuState::get_latest_menu() const {
  return next_menu ? *next_menu : run_menu.get_menu(run_menu.changes.size());
}

}  // namespace talvik
