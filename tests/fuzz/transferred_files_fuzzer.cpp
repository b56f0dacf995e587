// A stream file, a run summary, a histogram file, or one of the text files of a destination.
#include <fstream>

#include "fuzz/fuzz_input.h"
#include "ledger/run_summary_file.h"
#include "offline/reader/histograms/histogram_reader.h"
#include "offline/reader/luminosity/luminosity_block_quality.h"
#include "offline/transfer/destination.h"

namespace talvik::fuzz {
namespace {

namespace fs = std::filesystem;

void read_stream_file(const fs::path& path) {
  const RunReader run(path, 1);
  run.read_menus();
  run.read_luminosity_blocks();
  find_good_blocks(run, {});
  const std::unique_ptr<EventReader> reader = run.open_events();
  while (const std::optional<StoredEvent> event = reader->read_event()) {
    check_invariant(event->fragments.size() == run.get_info().source_count);
    run.list_event_tags(*event);
    Bytes contents;  // Copying lets a sanitizer see a span that leaves its buffer.
    for (const ByteView payload : event->fragments) Encoder(contents).write_bytes(payload);
    for (const StoredProduct& product : event->products)
      Encoder(contents).write_bytes(product.data);
    check_invariant(contents.size() < fs::file_size(path));
  }
}

void parse_input(ByteView input) {
  const std::optional<RunIndex> summary = parse_run_summary(input, 1);
  check_invariant(!summary || summary->start.run == 1);
  if (summary) find_good_blocks(*summary, {});
  const RunDirectory directory(fs::temp_directory_path() /
                               fmt::format("talvik-fuzz-{}", draw_system_random()));
  const fs::path path = directory.get_manifest_path(0);
  fs::create_directories(path.parent_path());
  std::ofstream(path, std::ios::binary) << std::string(input.begin(), input.end());
  ignore_runtime_error([&] { directory.read_manifest(0); });
  ignore_runtime_error([&] { read_stream_file(path); });
  for (const fs::path& link : {directory.get_identity_path(), directory.get_completion_path(),
                               directory.get_path() / ".talvik-destination"})
    fs::create_hard_link(path, link);
  ignore_runtime_error([&] { directory.read_identity(); });
  ignore_runtime_error([&] { directory.read_block_count(); });
  ignore_runtime_error([&] { Destination{directory.get_path(), 1}.check_identity(); });
  fs::create_hard_link(path, directory.get_path() / format_histogram_file_name(0));
  const HistogramSet set = sum_histogram_files(directory.get_path(), {0, 1}, kAllHistograms);
  check_invariant(set.blocks.empty() || HistogramSums(set.layout).add_packed(set.sums));
  fs::remove_all(directory.get_path());
}

}  // namespace
}  // namespace talvik::fuzz

int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  talvik::fuzz::parse_input({data, size});
  return 0;
}
