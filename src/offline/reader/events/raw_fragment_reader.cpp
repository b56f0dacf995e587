#include "offline/reader/events/raw_fragment_reader.h"

#include <fmt/core.h>

#include "offline/reader/local_files.h"

namespace talvik {
namespace {

class BatchedRawFragmentReader final : public RawFragmentReader {
 public:
  BatchedRawFragmentReader(std::vector<RawBatchGroup> batches,
                           std::function<Bytes(const RawBatchGroup&)> load_fragments)
      : batches_(std::move(batches)), load_fragments_(std::move(load_fragments)) {}

  std::optional<RawFragment> read_fragment() override {
    while (next_fragment_ == fragments_.size()) {
      if (next_batch_ == batches_.size()) return std::nullopt;
      try {
        set_fragments(std::make_shared<const Bytes>(load_fragments_(batches_[next_batch_++])));
      } catch (const RawLossError& error) {
        set_fragments(error.intact_fragments);
        throw;
      }
    }
    const FragmentHeader* header = fragments_[next_fragment_++];
    return RawFragment{header->source,
                       header->event,
                       header->trigger_time_ns,
                       header->checksum == compute_fragment_checksum(*header),
                       {reinterpret_cast<const uint8_t*>(header + 1), header->payload_size},
                       memory_};
  }

 private:
  void set_fragments(std::shared_ptr<const Bytes> memory) {
    memory_ = std::move(memory);
    fragments_ = split_raw_fragments(*memory_);
    next_fragment_ = 0;
  }

  std::vector<RawBatchGroup> batches_;
  std::function<Bytes(const RawBatchGroup&)> load_fragments_;
  size_t next_batch_ = 0;
  std::shared_ptr<const Bytes> memory_;
  std::vector<const FragmentHeader*> fragments_;  // In `memory_`.
  size_t next_fragment_ = 0;
};

}  // namespace

ByteView find_intact_raw_fragment(ByteView input, const RawContents& contents) {
  if (input.size() < sizeof(FragmentHeader)) return {};
  const auto& header = *reinterpret_cast<const FragmentHeader*>(input.data());
  const bool is_intact = header.run == contents.run && header.source == contents.source &&
                         get_fragment_size(header.payload_size) <= input.size() &&
                         header.checksum == compute_fragment_checksum(header);
  return is_intact ? input.first(sizeof header + header.payload_size) : ByteView();
}

Bytes extract_intact_raw_fragments(ByteView input, const RawContents& contents) {
  Bytes fragments;
  while (input.size() >= sizeof(FragmentHeader)) {
    const ByteView fragment = find_intact_raw_fragment(input, contents);
    const size_t size = round_up(fragment.size(), size_t{8});
    fragments.insert(fragments.end(), input.data(), input.data() + size);
    input = input.subspan(std::max<size_t>(size, 8));
  }
  return fragments;
}

std::vector<RawBatch> list_raw_batches(const Ledger& ledger, RunNumber run,
                                       EventInterval first_events) {
  std::set<uint64_t> file_indexes;
  for (const RelocationSpan& span : ledger.get_summary().relocations) {
    if (span.run == run && span.highest_event >= first_events.first &&
        span.lowest_event < first_events.end)
      file_indexes.insert(span.file_index);
  }
  std::vector<RawBatch> batches;
  for (const uint64_t file_index : file_indexes) {
    const uint64_t end_sequence =
        std::min(get_first_sequence(file_index + 1), ledger.get_summary().position.sequence + 1);
    for (LedgerCursor cursor(ledger, get_first_sequence(file_index));
         cursor.get_next_sequence() < end_sequence;) {
      const LedgerEntry entry = decode_entry(cursor.read_entry());
      for (const LedgerRecord& record : entry.records) {
        const auto* batch = std::get_if<RawBatch>(&record);
        if (batch != nullptr && batch->contents.run == run &&
            batch->first_event >= first_events.first && batch->first_event < first_events.end)
          batches.push_back(*batch);
      }
    }
  }
  return batches;
}

std::vector<RawBatchGroup> list_distinct_raw_batches(const Ledger& ledger, RunNumber run,
                                                     EventInterval first_events) {
  std::vector<RawBatchGroup> groups;
  std::map<RawContents, size_t> group_indexes;
  for (const RawBatch& batch : list_raw_batches(ledger, run, first_events)) {
    if (group_indexes.emplace(batch.contents, groups.size()).second) groups.push_back({batch, {}});
    groups[group_indexes.at(batch.contents)].members.push_back(batch);
  }
  std::ranges::stable_sort(groups, {}, [](const auto& group) { return group.contents.source; });
  return groups;
}

std::shared_ptr<BatchFinder> create_raw_batch_finder(const Dataset& dataset, RunNumber run,
                                                     EventInterval first_events) {
  return std::make_shared<BatchFinder>(dataset, run, first_events, BatchFinder::Scope::kStagedToo);
}

Bytes fetch_raw_fragments(BatchFinder& finder, const RawBatchGroup& batches) {
  const RawContents& contents = batches.contents;
  std::string failure;
  for (const RawBatch& batch : batches.members) {
    const BlockOutcome outcome = create_outcome(batch);
    const FetchedBatch fetched = std::move(finder.fetch_batches({&outcome}).front());
    failure = fetched.memory ? "their batch contradicts the ledger" : fetched.failure;
    if (!fetched.memory || fetched.view.events.front().fragments.empty()) continue;
    const FragmentHeader* header = fetched.view.events.front().fragments.front();
    const ByteView fragments(reinterpret_cast<const uint8_t*>(header + 1), header->payload_size);
    if (compute_crc64(fragments) == contents.hash) return {fragments.begin(), fragments.end()};
  }
  throw std::runtime_error(fmt::format("cannot read {} raw fragments of source={}: {}",
                                       contents.fragment_count, contents.source, failure));
}

std::string get_raw_file_name(uint64_t hash) { return fmt::format("{:016x}.tvf", hash); }

std::filesystem::path get_raw_file_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches) {
  const RawContents& contents = batches.contents;
  return directory.get_path() / fmt::format("raw/source-{:05}", contents.source) /
         get_raw_file_name(contents.hash);
}

std::filesystem::path get_raw_loss_path(const RunDirectory& directory,
                                        const RawBatchGroup& batches) {
  return get_raw_file_path(directory, batches).replace_extension(".lost");
}

Bytes read_raw_file(const RunDirectory& directory, const RawBatchGroup& batches) {
  const std::filesystem::path path = get_raw_file_path(directory, batches);
  std::optional<Bytes> fragments = read_local_file(path);
  if (fragments && compute_crc64(*fragments) == batches.contents.hash) return std::move(*fragments);
  std::string description = path.string();
  if (batches.contents.fragment_count > 0)  // Only the ledger has it.
    description += fmt::format(", with {} raw fragments,", batches.contents.fragment_count);
  const std::optional<Bytes> remainder = read_local_file(get_raw_loss_path(directory, batches));
  if (!remainder)
    throw std::runtime_error(description + (fragments ? " is damaged" : " is missing"));
  Bytes intact = extract_intact_raw_fragments(*remainder, batches.contents);
  const size_t count = split_raw_fragments(intact).size();
  throw RawLossError(description + " was lost before the transfer" +
                         (count > 0 ? fmt::format(", except for {} of them", count) : ""),
                     std::move(intact));
}

std::unique_ptr<RawFragmentReader> create_raw_fragment_reader(
    std::vector<RawBatchGroup> batches, std::function<Bytes(const RawBatchGroup&)> load_fragments) {
  return std::make_unique<BatchedRawFragmentReader>(std::move(batches), std::move(load_fragments));
}

}  // namespace talvik
