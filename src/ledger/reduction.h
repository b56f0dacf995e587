// An event that only reduced streams keep is rejected, and leaves a record with just the sources
// and products of those streams (docs/reference/selection.md).
#pragma once

#include "ledger/menu.h"

namespace talvik {

/// Decides which events of a menu are reduced, and what their records hold. Each `paths` are those
/// that keep an event, after prescales.
struct Reduction {
  struct Stream {
    MenuStream settings;
    PathList paths;  ///< Those that feed it, and no stream that needs whole events.
    TALVIK_FIELDS(settings, paths)
  };
  std::vector<Stream> streams;
  TALVIK_FIELDS(streams)

  /// True if there are `paths`, and all their streams are reduced.
  bool is_reduced(PathView paths) const;
  /// Returns the sources of the record, sorted.
  std::vector<SourceId> list_sources(PathView paths, uint16_t source_count) const;
  bool keeps_product(PathView paths, std::string_view name) const;
  /// Returns those of the encoded `products` that the record holds.
  Bytes select_products(PathView paths, Bytes products) const;
};

Reduction create_reduction(const Menu& menu);

}  // namespace talvik
