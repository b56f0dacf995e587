#include "offline/transfer/raw_salvager.h"

#include "base/checksum.h"
#include "offline/reader/local_files.h"

namespace talvik {

// A fragment that its front end sent with a wrong checksum cannot be verified by itself. So each
// copy in turn supplies the bytes between the intact fragments, and the hash decides.
SalvagedRawBatch merge_raw_copies(const std::vector<Bytes>& copies, const RawContents& contents) {
  std::map<size_t, ByteView> fragments;  // By offset.
  for (size_t offset = 0; offset < contents.size_bytes;) {
    ByteView fragment;
    for (const Bytes& copy : copies) {
      const size_t end = std::min<size_t>(copy.size(), contents.size_bytes);
      if (fragment.empty() && offset < end)
        fragment = find_intact_raw_fragment(ByteView(copy).first(end).subspan(offset), contents);
    }
    if (!fragment.empty()) fragments[offset] = fragment;
    offset += std::max<size_t>(round_up(fragment.size(), size_t{8}), 8);
  }
  const auto insert_fragments = [&](Bytes payload) {
    payload.resize(contents.size_bytes);
    for (const auto& [offset, fragment] : fragments) {
      std::fill_n(&payload[offset], round_up(fragment.size(), size_t{8}), 0);
      std::ranges::copy(fragment, &payload[offset]);
    }
    return payload;
  };
  for (const Bytes& copy : copies) {
    Bytes payload = insert_fragments(copy);
    if (compute_crc64(payload) == contents.hash) return {std::move(payload), true};
  }
  return {fragments.empty() ? Bytes() : insert_fragments({})};
}

SalvagedRawBatch salvage_raw_batch(const Dataset& source, const RawBatchGroup& batches,
                                   const std::vector<ClaimedDirectory>& directories,
                                   const std::vector<RemoteDestination>& remotes) {
  const RawContents& contents = batches.contents;
  std::vector<Bytes> copies;
  const auto add_copy = [&](std::optional<Bytes> copy) {
    if (copy) copies.push_back(std::move(*copy));
  };
  for (const auto get_path : {get_raw_file_path, get_raw_loss_path}) {
    for (const ClaimedDirectory& directory : directories)
      add_copy(read_local_file(get_path(directory, batches)));
    for (const RemoteDestination& remote : remotes)
      add_copy(remote.read_file(directories.front(), get_path(directories.front(), batches)));
  }
  SearchFailures failures;
  for (const auto& [node, files] : source.storage_nodes) {
    try {
      for (const RawBatch& batch : batches.members) {
        const Bytes payloads =
            files->search_events({.source_count = 1,
                                  .run = contents.run,
                                  .batch_id = batch.batch_id,
                                  .size = kRawBatchHeaderSize + contents.size_bytes,
                                  .first_event = batch.first_event,
                                  .event_count = 1});
        for (ByteView rest = payloads; !rest.empty() && rest.size() >= contents.size_bytes;
             rest = rest.subspan(std::max<size_t>(contents.size_bytes, 1)))
          copies.emplace_back(rest.data(), rest.data() + contents.size_bytes);
      }
    } catch (const std::runtime_error& error) {
      failures[node] = error.what();
    }
  }
  SalvagedRawBatch result = merge_raw_copies(copies, contents);
  result.failures = std::move(failures);
  return result;
}

}  // namespace talvik
