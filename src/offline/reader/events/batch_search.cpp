#include "offline/reader/events/batch_search.h"

#include <fmt/core.h>

#include "format/damaged_batch.h"
#include "format/raw_fragments.h"
#include "offline/reader/local_files.h"

namespace talvik {
namespace {

namespace fs = std::filesystem;

constexpr int kMaxAttemptCount = 5;

/// Follows the batch headers, because the file may have no index or a damaged one.
std::vector<std::pair<RunNumber, SegmentEntry>> list_all_entries(const InputFile& file) {
  std::vector<std::pair<RunNumber, SegmentEntry>> entries;
  BatchHeader header;
  for (uint64_t offset = kSegmentAlignment; offset + sizeof header <= file.get_size();) {
    file.read_exactly(offset, {reinterpret_cast<uint8_t*>(&header), sizeof header});
    if (header.magic != kBatchMagic || header.checksum != compute_header_checksum(header) ||
        header.size < sizeof header || offset + header.size > file.get_size()) {
      offset += kSegmentAlignment;
      continue;
    }
    const SegmentEntry entry{header.first_event, header.batch_id, offset, header.size};
    offset = entry.get_padded_end();
    entries.emplace_back(header.run, entry);
  }
  return entries;
}

std::vector<SegmentEntry> list_entries(const InputFile& file, RunNumber run,
                                       EventInterval first_events) {
  std::vector<SegmentEntry> entries;
  for (const auto& [entry_run, entry] : list_all_entries(file)) {
    if (entry_run == run && first_events.first <= entry.first_event &&
        entry.first_event < first_events.end) {
      entries.push_back(entry);
    }
  }
  return entries;
}

void append_intact_events(const InputFile& file, uint64_t offset, uint64_t end_offset,
                          const BatchHeader& batch, Bytes& events) {
  Bytes bytes(end_offset - offset);
  file.read_exactly(offset, bytes);
  for (const IntactEvent& event : find_intact_events(bytes, batch))
    events.insert(events.end(), event.bytes.begin(), event.bytes.end());
}

/// A copy begins where one of its three headers still names it. With all of them destroyed, it
/// most likely follows the previous batch.
void append_raw_payloads(const InputFile& file, uint64_t first_offset, uint64_t end_offset,
                         const BatchHeader& batch, Bytes& payloads) {
  struct Headers {
    BatchHeader batch;
    StoredEventHeader event;
    FragmentHeader fragment;
  } headers;
  static_assert(sizeof headers == kRawBatchHeaderSize);
  if (batch.size <= sizeof headers || batch.size > end_offset - first_offset) return;
  const auto append_payload = [&](uint64_t offset) {
    const size_t size = batch.size - sizeof headers;
    payloads.resize(payloads.size() + size);
    file.read_exactly(offset + sizeof headers, MutableByteView(payloads).last(size));
  };
  const size_t initial_size = payloads.size();
  for (uint64_t offset = first_offset; offset + batch.size <= end_offset;
       offset += kSegmentAlignment) {
    file.read_exactly(offset, {reinterpret_cast<uint8_t*>(&headers), sizeof headers});
    if (headers.batch.first_event == batch.first_event ||
        headers.event.event == batch.first_event || headers.fragment.event == batch.first_event) {
      append_payload(offset);
    }
  }
  if (payloads.size() == initial_size) append_payload(first_offset);
}

/// Searches every byte of `file` that no intact header assigns to another batch.
void search_damaged_batch(const InputFile& file, const BatchHeader& batch, Bytes& result) {
  uint64_t offset = kSegmentAlignment;
  const auto search = is_raw_batch(batch.first_event) ? append_raw_payloads : append_intact_events;
  const auto search_until = [&](uint64_t end_offset) {
    if (end_offset > offset) search(file, offset, end_offset, batch, result);
  };
  for (const auto& [run, entry] : list_all_entries(file)) {
    if (run == batch.run && entry.first_event == batch.first_event &&
        entry.batch_id == batch.batch_id) {
      continue;
    }
    search_until(entry.offset);
    offset = entry.get_padded_end();
  }
  search_until(file.get_size());
}

void search_file(const fs::path& directory, const std::string& path, RunNumber run,
                 EventInterval first_events, std::vector<BatchCopy>& copies) {
  const InputFile file(directory / path);
  Bytes bytes;
  for (const SegmentEntry& entry : list_entries(file, run, first_events)) {
    bytes.resize(entry.size);
    file.read_exactly(entry.offset, bytes);
    if (std::holds_alternative<BatchView>(parse_segment_batch(bytes, run, entry))) {
      copies.push_back({entry.first_event, entry.batch_id, path});
    }
  }
}

/// False if `name` starts with the name of a segment that has no batch in `first_events`.
bool may_hold_batches(std::string_view name, EventInterval first_events) {
  const std::optional<SegmentName> segment =
      parse_segment_name(name.substr(0, name.find('.', name.find('.') + 1)));
  return !segment ||
         (segment->lowest_event < first_events.end && segment->highest_event >= first_events.first);
}

/// Calls `search(path, result)` for each file that may hold a batch in `first_events`.
template <class Result, class Search>
Result search_files(const fs::path& directory, RunNumber run, EventInterval first_events,
                    const Search& search) {
  for (int attempt = 1;; ++attempt) {
    try {
      Result result;
      // Files move only in this direction, so one that is published meanwhile is found.
      for (const std::string& parent : {std::string(kStagingDirectory), get_event_directory(run)}) {
        for (const std::string& name : list_names(directory / parent)) {
          if (may_hold_batches(name, first_events))
            search(fmt::format("{}/{}", parent, name), result);
        }
      }
      return result;
    } catch (const std::system_error& error) {
      // The node has renamed a listed file, for example into quarantine.
      if (error.code() != std::errc::no_such_file_or_directory || attempt == kMaxAttemptCount)
        throw;
    }
  }
}

}  // namespace

std::vector<BatchCopy> search_node_directory(const fs::path& directory, RunNumber run,
                                             EventInterval first_events) {
  return search_files<std::vector<BatchCopy>>(
      directory, run, first_events, [&](const std::string& path, std::vector<BatchCopy>& copies) {
        search_file(directory, path, run, first_events, copies);
      });
}

Bytes search_intact_events(const fs::path& directory, const BatchHeader& batch) {
  return search_files<Bytes>(directory, batch.run, {batch.first_event, batch.first_event + 1},
                             [&](const std::string& path, Bytes& events) {
                               search_damaged_batch(InputFile(directory / path), batch, events);
                             });
}

std::vector<StagedBatch> list_staging_directory(const fs::path& directory, RunNumber run,
                                                EventInterval first_events) {
  std::vector<StagedBatch> batches;
  for (const std::string& name : list_names(directory / kStagingDirectory)) {
    const std::optional<uint64_t> segment_id = parse_staging_name(name);
    if (!segment_id) continue;
    try {
      const InputFile file(directory / get_staging_path(*segment_id));
      for (const SegmentEntry& entry : list_entries(file, run, first_events))
        batches.push_back({*segment_id, entry});
    } catch (const std::runtime_error&) {
      // The node has just published the file, or the other holder has to serve its batches.
    }
  }
  return batches;
}

}  // namespace talvik
