// A menu is everything that decides an event's verdict: the selection's library and parameters, and
// its paths with their prescales. The ledger gives each event exactly one
// (docs/internals/formats.md).
#pragma once

#include "base/codec.h"
#include "base/node_id.h"
#include "format/selection_output.h"

namespace talvik {

using LibraryDigest = std::array<uint8_t, 32>;  ///< SHA-256.

std::string format_digest(const LibraryDigest& digest);

/// What a filter needs to start a selection.
struct SelectionCode {
  std::string library;     ///< A path. Empty means the built-in selection.
  LibraryDigest digest{};  ///< Zeros for the built-in selection, which is part of the build.
  std::string parameters;  ///< A JSON object.
  TALVIK_FIELDS(library, digest, parameters)

  /// Identifies `digest`, `parameters` and `generation`; see MenuGeneration. It is never 0.
  uint64_t compute_id(uint64_t generation = 0) const;
};

inline constexpr double kMaxPrescale = 1e12;

/// True for 0, which disables a path, and from 1 to kMaxPrescale.
constexpr bool is_valid_prescale(double prescale) {
  return prescale == 0 || (prescale >= 1 && prescale <= kMaxPrescale);
}

struct MenuPath {
  std::string name;
  double prescale = 1;  ///< Keeps one in `prescale` of the events that fire the path.
  std::vector<std::string> streams;
  TALVIK_FIELDS(name, prescale, streams)
};

/// What a stream keeps of its events. A stream that no MenuStream names keeps them whole.
struct MenuStream {
  std::string name;
  std::optional<std::vector<SourceId>> sources;      ///< Sorted. Unset means all.
  std::optional<std::vector<std::string>> products;  ///< Shell patterns. Unset means all.
  /// The filter drops the rest, and not only the transfer. See ledger/reduction.h.
  bool is_reduced = false;
  uint8_t zstd_level = 0;  ///< Of its transferred files. 0 leaves them uncompressed.

  std::vector<SourceId> list_sources(uint16_t source_count) const;
  bool keeps_product(std::string_view product_name) const;

  /// Bits of the byte after `name`. Before ledger version 7, there was only the first.
  enum Flag : uint8_t {
    kHasSources = 1,
    kHasProducts = 2,
    kIsReduced = 4,
    kHasZstd = 8,
    kAllFlags = 15
  };
  void visit_fields(auto&& write) const {
    write(name,
          static_cast<uint8_t>((sources ? kHasSources : 0) | (products ? kHasProducts : 0) |
                               (is_reduced ? kIsReduced : 0) | (zstd_level > 0 ? kHasZstd : 0)));
    if (sources) write(*sources);
    if (products) write(*products);
    if (zstd_level > 0) write(zstd_level);
  }
  bool visit_fields(auto&& read) {
    uint8_t flags = 0;
    if (!read(name, flags) || flags > kAllFlags) return false;
    is_reduced = (flags & kIsReduced) != 0;
    return ((flags & kHasSources) == 0 || read(sources.emplace())) &&
           ((flags & kHasProducts) == 0 || read(products.emplace())) &&
           ((flags & kHasZstd) == 0 || (read(zstd_level) && zstd_level > 0));
  }
};

struct Menu {
  SelectionCode code;
  std::string name;  ///< This and `version` are the plug-in's own.
  std::string version;
  std::vector<MenuPath> paths;  ///< All of the plug-in's, by index.
  std::vector<MenuStream> streams;
  /// The canonical path of `code.library` when the menu was made, or empty if it is the same.
  std::string library_target;

  /// A path has no zero byte, so `library_target` is encoded after one in `code.library`.
  void visit_fields(auto&& write) const {
    write(library_target.empty() ? code.library : code.library + '\0' + library_target, code.digest,
          code.parameters, name, version, paths, streams);
  }
  bool visit_fields(auto&& read) {
    if (!read(code, name, version, paths, streams)) return false;
    const size_t size = std::min(code.library.find('\0'), code.library.size());
    library_target = code.library.substr(std::min(size + 1, code.library.size()));
    code.library.resize(size);
    return true;
  }
};

struct MenuOrigin {
  bool is_configured = false;  ///< By a `configure` command, and not from the cluster file.
  /// MenuRequest::compute_settings_hash of the active manager's cluster file at the last `apply` or
  /// `configure`, or else at the first menu. For earlier releases, see is_released_origin.
  uint64_t settings_hash = 0;
  /// The run that was open when `configure` set the menu, or 0. Its prescales are not inherited.
  Since<7, RunNumber> configured_run;
  /// The prescales of paths that an earlier library of this menu had. They apply if a path returns.
  Since<7, std::vector<MenuPath>> absent_paths;
  TALVIK_FIELDS(is_configured, settings_hash, configured_run, absent_paths)
};

/// Follows the RunStart of `run` in its entry. With `run` = 0, it sets the menu of the next run.
struct MenuRecord {
  RunNumber run = 0;
  MenuOrigin origin;
  Menu menu;
  TALVIK_FIELDS(run, origin, menu)
};

struct NodeSettings {
  NodeId node;
  uint64_t hash = 0;  ///< Of the [selection] table that `node` started with, with the full path.
  TALVIK_FIELDS(node, hash)
};

/// Follows the MenuRecord of `run`. Filters start new workers for another `generation`, because the
/// files that a library reads may have changed even if the menu is equal.
struct MenuGeneration {
  RunNumber run = 0;
  uint64_t generation = 0;
  std::vector<NodeSettings> baselines;  ///< Only in ledger version 5.
  TALVIK_FIELDS(run, generation, baselines)
};

struct PathPrescale {
  uint16_t path = 0;
  double prescale = 1;
  TALVIK_FIELDS(path, prescale)
};

/// A `prescale` command in a run. The next PrescaleChange gives it a luminosity block.
struct PrescaleRequest {
  RunNumber run = 0;
  uint64_t request_id = 0;  ///< As in its OperatorAction.
  std::vector<PathPrescale> prescales;
  TALVIK_FIELDS(run, request_id, prescales)
};

/// `luminosity_block` begins after the commit of the PrescaleRequest. It has no effect on an event
/// until its PrescaleStart, but the next run inherits it in any case.
struct PrescaleChange {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  std::vector<PathPrescale> prescales;
  TALVIK_FIELDS(run, luminosity_block, prescales)
};

/// Only in ledger version 5. It moves the last PrescaleChange to `luminosity_block`.
struct PrescaleDelay {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  TALVIK_FIELDS(run, luminosity_block)
};

/// Only in ledger version 5. It has no effect.
struct PendingEdit {
  uint64_t file_id = 0;
  std::vector<NodeSettings> baselines;
  std::vector<PathPrescale> prescales;
  TALVIK_FIELDS(file_id, baselines, prescales)
};

/// The oldest PrescaleChange without a start applies from `first_event` on. It precedes the
/// outcomes of all those events.
struct PrescaleStart {
  RunNumber run = 0;
  EventNumber first_event = 0;
  TALVIK_FIELDS(run, first_event)
};

/// The menus of one run. Version N has the prescales after the first N changes.
struct RunMenu {
  Menu menu;  ///< Version 0. It has no paths in a run of ledger version 1 or 2.
  std::vector<PrescaleChange> changes;
  std::vector<EventNumber> first_events;  ///< Of the changes that have started; ascending.
  TALVIK_FIELDS(menu, changes, first_events)

  /// Does nothing if no change waits.
  void delay_last_change(uint32_t luminosity_block);
  /// Does nothing if no change waits, or an earlier one starts after `first_event`.
  void start_change(EventNumber first_event);
  size_t get_version(EventNumber event) const;
  /// Returns the version without the changes that start at `event`.
  size_t get_version_before(EventNumber event) const;
  /// Returns the prescale of each path.
  std::vector<double> get_prescales(size_t version) const;
  Menu get_menu(size_t version) const;
};

/// Returns those of the `fired` paths that keep the event. It depends on nothing but its arguments,
/// so every filter and every replay agree. A path beyond `prescales` has the prescale 1.
PathList apply_prescales(PathView fired, std::span<const double> prescales, RunNumber run,
                         EventNumber event);

struct PathCount {
  uint64_t fired = 0;  ///< Before the prescale.
  uint64_t kept = 0;
  TALVIK_FIELDS(fired, kept)
  bool operator==(const PathCount&) const = default;
};

/// Encodes the elements of `counts`, which is indexed by path, that are not zero.
Bytes pack_path_counts(std::span<const PathCount> counts);
/// Returns a shorter form of `packed` if it is long. Only a PathCounts record may have that form.
Bytes compress_path_counts(Bytes packed);
/// Adds `packed` to `counts`, which grows as needed. Stops at the first malformed element.
void add_path_counts(std::vector<PathCount>& counts, ByteView packed);

/// The path results of those outcomes of its entry that lie in `luminosity_block`.
struct PathCounts {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  Bytes packed_counts;
  TALVIK_FIELDS(run, luminosity_block, packed_counts)
};

/// So many outcomes of its entry in `luminosity_block` have a verdict that the selection gave
/// without knowing their trigger type.
struct UnknownTypeCount {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  uint64_t event_count = 0;
  TALVIK_FIELDS(run, luminosity_block, event_count)
};

/// The selection on `filter` has decided events of `luminosity_block` with the conditions
/// `version`. It is committed no later than the first such outcome. A new manager may repeat it.
struct ConditionsRecord {
  RunNumber run = 0;
  uint32_t luminosity_block = 0;
  uint16_t filter = 0;
  std::string version;
  TALVIK_FIELDS(run, luminosity_block, filter, version)
};

/// The effect of the records above in a prefix of the ledger.
struct MenuState {
  /// Of the current or last run. The changes that every undecided event has are merged into its
  /// version 0, and counted in `merged_change_count`.
  RunMenu run_menu;
  uint32_t merged_change_count = 0;
  std::vector<PathCount> counts;  ///< Of that run, by path.
  std::optional<Menu> next_menu;  ///< Set by a command since that run started.
  MenuOrigin origin;              ///< Of the latest MenuRecord.
  uint64_t revision = 0;          ///< Counts the MenuRecord and PrescaleChange records.
  TALVIK_FIELDS(run_menu, merged_change_count, counts, next_menu, origin, revision)

  void apply(const MenuRecord& record);
  void apply(const PrescaleChange& change);
  void apply(const PrescaleStart& start) { run_menu.start_change(start.first_event); }
  void apply(const PathCounts& record) { add_path_counts(counts, record.packed_counts); }
  void merge_changes(EventNumber decided_below);
  /// Returns the menu that the next run inherits. It has no paths if the ledger has no menu.
  Menu get_latest_menu() const;
};

}  // namespace talvik
