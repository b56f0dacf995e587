#include "offline/reader/transferred/transferred_run.h"

#include <fmt/core.h>

#include <set>

#include "offline/reader/events/raw_fragment_reader.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/reader/transferred/luminosity_block_files.h"
#include "offline/reader/transferred/raw_file_reader.h"
#include "offline/reader/transferred/stream_merger.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

/// Returns `path` if it is a file, and otherwise the stream files in it.
std::vector<fs::path> list_stream_files(const fs::path& path) {
  if (fs::is_regular_file(path)) return {path};
  std::vector<fs::path> files;
  for (const std::string& name : list_names(path)) {
    if (name.ends_with(kStreamFileSuffix)) files.push_back(path / name);
  }
  return files;
}

/// Calls `visit(file, header)` for each stream file at `path` whose header is intact. Returns the
/// errors of the others.
std::set<std::string> visit_headers(const fs::path& path, const auto& visit) {
  std::set<std::string> errors;
  for (const fs::path& file : list_stream_files(path)) {
    try {
      visit(file, StreamFile::load_header(file));
    } catch (const std::runtime_error& error) {
      errors.insert(error.what());
    }
  }
  return errors;
}

void append_prescale_changes(RunMenu& menus, const LuminosityBlockDescription& block) {
  const TriggerInterval& interval = block.block.interval;
  for (size_t version = 0; version <= block.menus.first_events.size(); ++version) {
    const std::vector<double> previous = menus.get_prescales(menus.changes.size());
    const std::vector<double> next = block.menus.get_prescales(version);
    PrescaleChange change{block.start.run, interval.luminosity_block};
    for (size_t path = 0; path < std::min(previous.size(), next.size()); ++path) {
      if (next[path] != previous[path])
        change.prescales.push_back({static_cast<uint16_t>(path), next[path]});
    }
    if (change.prescales.empty()) continue;
    menus.changes.push_back(std::move(change));
    menus.start_change(version == 0 ? interval.first_event : block.menus.first_events[version - 1]);
  }
}

class TransferredRun final : public RunReader::State,
                             public std::enable_shared_from_this<TransferredRun> {
 public:
  TransferredRun(fs::path path, RunNumber run) : path_(std::move(path)) {
    info.run = run;
    const std::optional<RunDirectory> directory = find_run_directory(path_, run);
    if (directory) {
      const std::optional<uint32_t> block_count = directory->read_block_count();
      blocks_ = list_block_files(*directory, block_count);
      info.stopped = info.has_outcomes = block_count.has_value();
    } else {
      add_stream_files(run);
    }
    read_description();
    if (directory) {
      for (const std::string& stream : paths.list_streams()) streams_.insert(stream);
    }
  }

  std::unique_ptr<EventReader> open_events(
      EventSpan span, const std::optional<std::string>& stream) const override {
    if (stream && !streams_.contains(*stream)) {
      throw InputError(
          fmt::format("{} has no file of stream={} of run={}", path_.string(), *stream, info.run));
    }
    return std::make_unique<Reader>(shared_from_this(), span, stream);
  }

  std::unique_ptr<OutcomeReader> open_outcomes(EventSpan span) const override {
    return RunReader(open_data_directory(get_transferred_records(path_, info.run)), info.run)
        .open_outcomes(span);
  }

  std::unique_ptr<RawFragmentReader> open_raw_fragments() const override {
    const std::optional<RunDirectory> directory = find_run_directory(path_, info.run);
    if (directory && !directory->read_block_count()) return open_raw_files(*directory, info.run);
    const fs::path records = get_transferred_records(path_, info.run);
    return create_raw_fragment_reader(
        list_distinct_raw_batches(Ledger(open_data_directory(records)), info.run),
        std::bind_front(read_raw_file, RunDirectory(records.parent_path())));
  }

  std::vector<LuminosityBlockEntry> read_block_entries(
      const BlockConditions& conditions) const override {
    std::vector<LuminosityBlockEntry> details;
    std::optional<RunIndex> run;
    // Of the last block with events, for the files of earlier releases.
    std::optional<ReferenceLuminosityBlock> reference;
    std::optional<EventNumber> reference_end_event;
    const auto load_run = [&]() -> const RunIndex& {
      return run ? *run : run.emplace(read_run_index());
    };
    for (const LuminosityBlockFiles& block : blocks_) {
      const StreamFilePointer file = block.try_open_any_file();
      if (!file) {
        append_missing_blocks(details, block, info.has_outcomes ? &load_run() : nullptr,
                              conditions);
        continue;
      }
      check_cluster(*file);
      const LuminosityBlockDescription& description = file->get_header().description;
      LuminosityBlockView view{description.menus, description.block, description.quality,
                               !file->get_index().lost_events.empty()};
      view.vetoes = description.get_vetoes();
      view.is_playback = is_playback_run(description.start.plugins);
      if (!view.quality && info.has_outcomes) {  // The file has version 1.
        view.quality = load_run().get_block_quality(view.summary.interval.luminosity_block);
      }
      const TriggerInterval& interval = view.summary.interval;
      bool is_reference_known = true;
      if (interval.first_event < interval.end_event) {
        if (description.extension) view.reference = description.extension->reference;
        reference =
            view.reference ? view.reference : create_reference_block(view.summary, view.quality);
        reference_end_event = interval.end_event;
      } else if (description.extension) {
        view.reference = description.extension->reference;
      } else if (reference_end_event == interval.first_event) {
        view.reference = reference;
      } else if (info.has_outcomes && fs::exists(get_transferred_records(path_, info.run)) &&
                 interval.luminosity_block < load_run().luminosity_blocks.size()) {
        view.reference = find_reference_block(load_run(), interval.luminosity_block);
      } else {
        is_reference_known = false;
      }
      details.push_back(create_block_row(view, conditions));
      if (!has_all_files(block))
        details.back().quality_flags |= LuminosityBlockDetails::kMissingFiles;
      if (is_reference_known) continue;
      details.back().quality_flags |= LuminosityBlockDetails::kQualityUnknown;
      details.back().selected_fraction = -1;
    }
    return details;
  }

  RunMenu read_menus() const override {
    std::optional<RunMenu> menus;
    for (const LuminosityBlockFiles& block : blocks_) {
      const StreamFilePointer file = block.try_open_any_file();
      if (!file) continue;
      if (!menus) menus = {file->get_header().description.menus.menu};
      append_prescale_changes(*menus, file->get_header().description);
    }
    return menus ? std::move(*menus) : get_run_menu(read_run_index());
  }

 private:
  class Reader final : public EventReader {
   public:
    Reader(std::shared_ptr<const TransferredRun> run, EventSpan span,
           std::optional<std::string> stream)
        : run_(std::move(run)), span_(span), stream_(std::move(stream)) {
      if (!run_->covers_span(span)) errors_ = run_->header_errors_;
    }

    std::optional<StoredEvent> read_event() override {
      while (true) {
        if (!errors_.empty()) throw std::runtime_error(errors_.extract(errors_.begin()).value());
        if (std::optional<StoredEvent> event = events_->read_event()) return event;
        if (next_index_ == run_->blocks_.size()) return std::nullopt;
        const LuminosityBlockFiles& block = run_->blocks_[next_index_++];
        if (block.events.first < span_.end_event && span_.first_event < block.events.end)
          open_block(block);
      }
    }

   private:
    void open_block(const LuminosityBlockFiles& block) {
      if (!block.gap.empty()) errors_.insert(block.gap);
      std::vector<std::unique_ptr<EventReader>> streams;
      for (const auto& [stream, open_file] : block.openers) {
        try {
          if (stream == stream_.value_or(stream)) streams.push_back(open_stream(*open_file()));
        } catch (const std::runtime_error& error) {
          errors_.insert(error.what());
        }
      }
      events_ = merge_streams(std::move(streams));
      if (!block.gap.empty()) return;
      for (const std::string& stream : run_->streams_) {
        if (stream != stream_.value_or(stream) || block.openers.contains(stream)) continue;
        errors_.insert(fmt::format("{}: run={} luminosity_block={} lacks stream={}",
                                   run_->path_.string(), run_->info.run, block.numbers.first,
                                   stream));
      }
    }

    std::unique_ptr<EventReader> open_stream(const StreamFile& file) {
      run_->check_cluster(file);
      for (const EventNumber event : file.get_index().lost_events) {
        if (event < span_.first_event || event >= span_.end_event) continue;
        errors_.insert(
            fmt::format("run={} event={} had no good copy at its transfer", run_->info.run, event));
      }
      return file.open_events(span_);
    }

    std::shared_ptr<const TransferredRun> run_;
    EventSpan span_;
    std::optional<std::string> stream_;
    size_t next_index_ = 0;
    std::set<std::string> errors_;
    std::unique_ptr<EventReader> events_ = merge_streams({});
  };

  void check_cluster(const StreamFile& file) const {
    if (compute_run_id(file.get_header().description.start) == run_id_) return;
    throw std::runtime_error(
        fmt::format("{} belongs to run={} of another cluster", file.get_path().string(), info.run));
  }

  bool has_all_files(const LuminosityBlockFiles& block) const {
    return std::ranges::all_of(streams_, [&](const std::string& stream) {
      const auto opener = block.openers.find(stream);
      if (opener == block.openers.end()) return false;
      try {
        check_cluster(*opener->second());
        return true;
      } catch (const std::runtime_error&) {
        return false;  // Whoever reads the events of this stream gets the error.
      }
    });
  }

  /// True if each event of `span` lies in one of `blocks_`.
  bool covers_span(EventSpan span) const {
    for (const LuminosityBlockFiles& block : blocks_) {
      if (block.events.first <= span.first_event)
        span.first_event = std::max(span.first_event, block.events.end);
    }
    return span.first_event >= span.end_event;
  }

  RunIndex read_run_index() const {
    return Ledger(open_data_directory(get_transferred_records(path_, info.run)))
        .read_run_index(info.run);
  }

  void set_description(const RunStart& start, const Menu& menu) {
    set_start(start);
    paths = TriggerPaths(menu);
    run_id_ = compute_run_id(start);
  }

  void read_description() {
    for (const LuminosityBlockFiles& block : blocks_) {
      if (const StreamFilePointer file = block.try_open_any_file()) {
        const LuminosityBlockDescription& description = file->get_header().description;
        return set_description(description.start, description.menus.menu);
      }
    }
    // In a directory of stream files, this throws the defect of the first one.
    if (!streams_.empty()) blocks_.front().openers.begin()->second();
    if (!header_errors_.empty()) throw std::runtime_error(*header_errors_.begin());
    if (!info.has_outcomes) {
      throw InputError(
          fmt::format("{} is not a data directory, and has no transferred file of run={}",
                      path_.string(), info.run));
    }
    const RunIndex run = read_run_index();
    set_description(run.start, get_run_menu(run).menu);
  }

  /// Without `run`, only the events of `block` are known, and one row stands for all of it.
  void append_missing_blocks(std::vector<LuminosityBlockEntry>& details,
                             const LuminosityBlockFiles& block, const RunIndex* run,
                             const BlockConditions& conditions) const {
    using Details = LuminosityBlockDetails;
    if (run != nullptr) {
      const RunMenu menus = get_run_menu(*run);
      const size_t end = std::min(block.numbers.end, run->luminosity_blocks.size());
      for (size_t index = block.numbers.first; index < end; ++index) {
        details.push_back(create_block_row(get_block_view(*run, menus, index), conditions));
        details.back().quality_flags |= Details::kMissingFiles;
      }
    } else if (block.numbers.first < block.numbers.end) {
      LuminosityBlockEntry row{
          {{{static_cast<uint32_t>(block.numbers.first), block.events.first, block.events.end}}}};
      row.quality_flags = Details::kMissingFiles | Details::kQualityUnknown;
      row.prescales.assign(paths.list_all_indices().size(), -1);
      row.fired = row.kept = std::vector<int64_t>(row.prescales.size(), -1);
      details.push_back(std::move(row));
    }
  }

  void add_stream_files(RunNumber run) {
    std::map<uint32_t, LuminosityBlockFiles> blocks;
    header_errors_ = visit_headers(path_, [&](const fs::path& path,
                                              const StreamFileHeader& header) {
      if (header.description.start.run != run) return;
      const TriggerInterval& interval = header.description.block.interval;
      LuminosityBlockFiles& block = blocks[interval.luminosity_block];
      block.events = {interval.first_event, interval.end_event};
      block.numbers = {interval.luminosity_block, interval.luminosity_block + uint64_t{1}};
      streams_.insert(header.stream);
      block.openers[header.stream] = [path] { return std::make_shared<const StreamFile>(path); };
    });
    for (auto& [number, block] : blocks) blocks_.push_back(std::move(block));
    info.has_outcomes = false;
  }

  fs::path path_;
  std::set<std::string> streams_;        ///< Each block should have a file for each of them.
  std::set<std::string> header_errors_;  ///< Of the files whose run and block are unknown.
  std::string run_id_;
  std::vector<LuminosityBlockFiles> blocks_;
};

}  // namespace

std::vector<RunNumber> list_transferred_runs(const fs::path& path,
                                             std::set<std::string>* header_errors) {
  if (is_data_directory(path)) return {};
  if (std::vector<RunNumber> runs = list_run_directories(path); !runs.empty()) return runs;
  std::set<RunNumber> runs;
  const std::set<std::string> errors =
      visit_headers(path, [&](const fs::path& /*file*/, const StreamFileHeader& header) {
        runs.insert(header.description.start.run);
      });
  if (runs.empty() && !errors.empty()) throw std::runtime_error(*errors.begin());
  if (header_errors != nullptr) *header_errors = errors;
  return {runs.begin(), runs.end()};
}

std::shared_ptr<const RunReader::State> open_transferred_run(const fs::path& path, RunNumber run) {
  return std::make_shared<const TransferredRun>(path, run);
}

std::vector<EventInterval> find_received_runs(const LedgerSummary& ledger,
                                              const fs::path& destination) {
  const std::optional<DestinationId> id = read_destination_id(destination);
  const auto* recorded = id ? ledger.destinations.find_by_id(*id) : nullptr;
  return recorded == nullptr ? std::vector<EventInterval>{} : recorded->runs;
}

std::vector<std::string> describe_absent_runs(const fs::path& destination,
                                              EventInterval selected_runs) {
  if (!fs::is_directory(destination)) return {};
  std::set<uint64_t> present_runs;
  for (const auto& runs : {list_run_directories(destination), list_unidentified_runs(destination)})
    present_runs.insert(runs.begin(), runs.end());
  // The destination of an earlier release has only the receipts in its latest readable records.
  std::vector<EventInterval> expected_runs;
  for (auto run = present_runs.rbegin(); run != present_runs.rend(); ++run) {
    try {
      const Ledger ledger(open_data_directory(get_transferred_records(destination, *run)));
      expected_runs = find_received_runs(ledger.get_summary(), destination);
      break;
    } catch (const std::runtime_error&) {
      continue;  // Whoever reads that run gets the error.
    }
  }
  for (const std::string& name : list_names(destination / kClaimedRunsDirectory)) {
    if (const std::optional<RunNumber> run = parse_run_directory_name(name))
      add_intervals(expected_runs, std::array{EventInterval{*run, *run + uint64_t{1}}});
  }
  if (present_runs.size() > 1) {
    add_intervals(expected_runs,
                  std::array{EventInterval{*present_runs.begin(), *present_runs.rbegin()}});
  }
  present_runs.insert(selected_runs.end);
  std::vector<std::string> warnings;
  for (const EventInterval runs : expected_runs) {
    for (uint64_t first = std::max(runs.first, selected_runs.first);
         first < std::min(runs.end, selected_runs.end);) {
      const uint64_t end = std::min(*present_runs.lower_bound(first), runs.end);
      if (end > first) {
        warnings.push_back(fmt::format("the runs {} to {} are missing at {}", first, end - 1,
                                       destination.string()));
      }
      first = std::max(end, first + 1);
    }
  }
  return warnings;
}

fs::path get_transferred_records(const fs::path& path, RunNumber run) {
  const std::optional<RunDirectory> directory = find_run_directory(path, run);
  if (directory && directory->read_block_count()) return directory->get_records_path();
  throw InputError(fmt::format(
      "{} is not a data directory, and holds no complete transfer of run={}", path.string(), run));
}

}  // namespace talvik
