#include "offline/audit/transfer_audit.h"

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/reader/outcomes/kept_outcome_stream.h"

namespace talvik {
namespace {

class LuminosityBlockVerifier {
 public:
  explicit LuminosityBlockVerifier(const ExpectedLuminosityBlock& expected)
      : expected_(expected),
        paths_(expected.description.menus.menu),
        events_(expected.list_events()),
        tallies_(events_.size()) {}

  void add_file(const StreamFile& file, std::optional<uint32_t> expected_adler32) {
    const auto& [stream, description] = file.get_header();
    if (!description.agrees_with(expected_.description)) {
      throw std::runtime_error(file.get_path().string() + ": the header differs from the ledger");
    }
    streams_.push_back(stream);
    result_.size_bytes += file.get_size();
    lost_events_.insert(file.get_index().lost_events.begin(), file.get_index().lost_events.end());
    const MenuStream settings = paths_.get_stream(stream);
    std::vector<bool> kept_sources(description.start.source_count);
    for (const SourceId source : settings.list_sources(kept_sources.size()))
      kept_sources[source] = true;
    file.verify_events(expected_adler32, [&](const StoredEvent& event) {
      if (const char* defect = add_event(event, settings, kept_sources)) {
        throw std::runtime_error(
            fmt::format("{}: event={} {}", file.get_path().string(), event.event, defect));
      }
    });
  }

  VerifiedLuminosityBlock finish_block() {
    const LuminosityBlockDescription& description = expected_.description;
    std::ranges::sort(streams_);
    if (streams_ != paths_.list_streams()) {
      throw std::runtime_error(
          fmt::format("run={} luminosity_block={} does not have one file for each stream",
                      description.start.run, description.block.interval.luminosity_block));
    }
    for (size_t index = 0; index < events_.size(); ++index) {
      const Tally& tally = tallies_[index];
      if (tally.file_count == 0 && lost_events_.contains(events_[index])) {
        ++result_.lost_count;
        continue;
      }
      if (tally.file_count != tally.stream_count) {
        throw std::runtime_error(fmt::format(
            "run={} event={} is in {} transferred files; expected {}", description.start.run,
            events_[index], tally.file_count, tally.stream_count));
      }
      ++result_.event_count;
      result_.reduced_count += tally.is_whole ? 0 : 1;
    }
    return result_;
  }

 private:
  struct Tally {
    size_t file_count = 0;
    size_t stream_count = 1;
    bool is_whole = false;
  };

  /// Returns a description of the defect, or null.
  const char* add_event(const StoredEvent& event, const MenuStream& stream,
                        std::vector<bool> expected_sources) {
    const auto number = std::ranges::lower_bound(events_, event.event);
    if (number == events_.end() || *number != event.event)
      return "is not a kept event of the block";
    if (!has_committed_outcome(event)) return "differs from its outcome in the ledger";
    for (const SourceId source : event.missing_sources) {
      if (source < expected_sources.size()) expected_sources[source] = false;
    }
    for (size_t source = 0; source < expected_sources.size(); ++source) {
      if (expected_sources[source] != (event.fragments[source].data() != nullptr)) {
        return "does not have the fragments that its stream keeps";
      }
    }
    for (const StoredProduct& product : event.products) {
      if (!stream.keeps_product(product.name)) return "has a product that its stream does not keep";
    }
    const std::vector<std::string> streams = paths_.list_streams(event);
    if (!std::ranges::binary_search(streams, stream.name)) return "does not belong to this stream";
    Tally& tally = tallies_[number - events_.begin()];
    // The streams of a record hold all that was stored of its event.
    const bool is_whole = !event.reduced || event.outcome == OutcomeKind::kRejected;
    tally = {tally.file_count + 1, streams.size(), tally.is_whole || is_whole};
    return nullptr;
  }

  bool has_committed_outcome(const StoredEvent& event) const {
    const DecidedBlock& block = expected_.find_outcome(event.event);
    const auto index = static_cast<uint32_t>(event.event - block.outcome.first_event);
    const KeptEvent* kept = find_kept_event(block.outcome, index);
    const std::vector<MissingRange> missing = block.get_missing_ranges(index);
    return event.path_indices == kept->get_paths() && event.outcome == get_outcome_kind(kept) &&
           event.selection_error == ((kept->flags & kEventSelectionError) != 0) &&
           event.selected == was_selection_run(missing) &&
           event.missing_sources == list_sources(missing);
  }

  const ExpectedLuminosityBlock& expected_;
  TriggerPaths paths_;
  std::vector<EventNumber> events_;
  std::vector<Tally> tallies_;  ///< One for each of `events_`.
  std::vector<std::string> streams_;
  std::set<EventNumber> lost_events_;
  VerifiedLuminosityBlock result_;
};

}  // namespace

std::vector<EventNumber> ExpectedLuminosityBlock::list_events() const {
  const EventSpan span = get_span();
  std::vector<EventNumber> events;
  for (const DecidedBlock& block : outcomes) {
    for (const KeptEvent& kept : block.outcome.kept) {
      const EventNumber event = block.outcome.first_event + kept.index;
      if (span.first_event <= event && event < span.end_event) events.push_back(event);
    }
  }
  return events;
}

LuminosityBlockDescription describe_block(const RunIndex& run, uint32_t block) {
  const LuminositySummary& summary = run.luminosity_blocks.at(block);
  const RunMenu all = get_run_menu(run);
  // A later change may start at the first event of an empty block, and must not alter its files.
  size_t version = all.get_version_before(summary.interval.first_event);
  RunMenu menus{all.get_menu(version)};
  for (;
       version < all.first_events.size() && all.first_events[version] < summary.interval.end_event;
       ++version) {
    menus.changes.push_back(all.changes.at(version));
    menus.first_events.push_back(all.first_events[version]);
  }
  LuminosityBlockDescription description{run.start, std::move(menus), summary,
                                         run.get_block_quality(block)};
  const LuminosityBlockVetoes vetoes = run.trigger_details.get_block_vetoes(block);
  const bool is_empty = summary.interval.first_event == summary.interval.end_event;
  const std::optional<ReferenceLuminosityBlock> reference = find_reference_block(run, block);
  if (is_empty || reference || !vetoes.is_empty()) description.extension = {vetoes, reference};
  return description;
}

ExpectedLuminosityBlock read_expected_block(const Ledger& ledger, const RunIndex& run,
                                            LuminosityBlockDescription description) {
  ExpectedLuminosityBlock expected{std::move(description)};
  ErrorList errors;
  KeptOutcomeStream outcomes(ledger, run, expected.get_span(), errors);
  while (std::optional<DecidedBlock> block = outcomes.read_block())
    expected.outcomes.push_back(std::move(*block));
  errors.throw_first_error();
  const LuminositySummary& summary = expected.description.block;
  if (const size_t count = expected.list_events().size(); count != summary.count_kept_events()) {
    throw std::runtime_error(fmt::format(
        "run={} luminosity_block={} has {} kept outcomes, but its summary counts {}", run.start.run,
        summary.interval.luminosity_block, count, summary.count_kept_events()));
  }
  return expected;
}

VerifiedLuminosityBlock verify_stream_files(
    const LuminosityBlockManifest& manifest, const ExpectedLuminosityBlock& expected,
    const std::function<StreamFilePointer(const ManifestFile&)>& open_file) {
  LuminosityBlockVerifier verifier(expected);
  for (const ManifestFile& file : manifest.files) verifier.add_file(*open_file(file), file.adler32);
  return verifier.finish_block();
}

VerifiedLuminosityBlock verify_transferred_block(const RunDirectory& directory,
                                                 const ExpectedLuminosityBlock& expected) {
  const TriggerInterval& interval = expected.description.block.interval;
  const std::optional<LuminosityBlockManifest> manifest =
      directory.read_manifest(interval.luminosity_block);
  if (!manifest || manifest->first_event != interval.first_event ||
      manifest->end_event != interval.end_event) {
    throw std::runtime_error(directory.get_manifest_path(interval.luminosity_block).string() +
                             (manifest ? " differs from the ledger" : " is missing"));
  }
  return verify_stream_files(*manifest, expected, [&](const ManifestFile& file) {
    return directory.open_file(*manifest, file, /*bypass_cache=*/true);
  });
}

void audit_transferred_run(const Ledger& ledger, const RunIndex& run,
                           const std::filesystem::path& destination, Findings& findings) {
  const RunNumber number = run.start.run;
  const std::optional<RunDirectory> directory = find_run_directory(destination, number);
  const std::optional<RunIdentity> identity = directory ? directory->read_identity() : std::nullopt;
  if (!identity || identity->run_id != compute_run_id(run.start)) {
    return findings.errors.add_error("{} does not hold run={} of this cluster",
                                     destination.string(), number);
  }
  uint32_t first_block = 0;
  while (first_block < std::min<size_t>(identity->first_block, run.luminosity_blocks.size()) &&
         !std::filesystem::exists(directory->get_manifest_path(first_block))) {
    ++first_block;
  }
  if (first_block > 0) {
    findings.errors.add_error(
        "run={}: the luminosity blocks below {} were pruned before the transfer to {}", number,
        first_block, destination.string());
  }
  for (uint32_t block = first_block; block < run.luminosity_blocks.size(); ++block) {
    try {
      const VerifiedLuminosityBlock verified = verify_transferred_block(
          *directory, read_expected_block(ledger, run, describe_block(run, block)));
      findings.transferred_event_count += verified.event_count;
      findings.transferred_bytes += verified.size_bytes;
      if (verified.lost_count > 0) {
        findings.errors.add_error(
            "run={} luminosity_block={} was transferred without {} lost events", number, block,
            verified.lost_count);
      }
      verify_histogram_file(directory->get_path(), block);
    } catch (const std::runtime_error& error) {
      findings.errors.add_error("{}", error.what());
    }
  }
  // The raw fragments beyond the closed blocks are transferred last, but before the run is pruned.
  const bool has_all = run.pruned || directory->read_block_count();
  const auto is_expected = [&](uint32_t block) {
    return block >= first_block && (has_all || block < run.luminosity_blocks.size());
  };
  for (const RawBatchGroup& batches : list_distinct_raw_batches(ledger, number)) {
    if (!batches.belongs_to_block(is_expected)) continue;
    try {
      findings.transferred_bytes += read_raw_file(*directory, batches).size();
    } catch (const std::runtime_error& error) {
      findings.errors.add_error("{}", error.what());
    }
  }
}

}  // namespace talvik
