#include "offline/export/event_dump.h"

#include <fmt/ranges.h>

#include "offline/reader/events/event_context.h"
#include "offline/reader/events/event_reader.h"

namespace talvik {
namespace {

std::string format_context(const StoredEvent& event) {
  const std::optional<EventContext> context = get_event_context(event);
  if (!context) return {};
  const std::string& version = context->conditions_version;
  return fmt::format(" trigger_type={} luminosity_block={}{}", context->trigger_type,
                     context->luminosity_block,
                     version.empty() ? "" : " conditions=[" + version + "]");
}

void print_event(const RunReader& run, const StoredEvent& event, std::FILE* output) {
  size_t payload_size = 0;
  for (const ByteView payload : event.fragments) payload_size += payload.size();
  const size_t fragment_count = std::ranges::count_if(
      event.fragments, [](ByteView payload) { return payload.data() != nullptr; });
  fmt::print(output,
             "run={} event={} outcome={} time_ns={} fragments={} payload_bytes={} paths=[{}] "
             "streams=[{}] missing_sources=[{}]{}{}{}\n",
             event.run, event.event, get_outcome_name(event.outcome),
             event.trigger_time_ns.value_or(-1), fragment_count, payload_size,
             fmt::join(run.list_event_paths(event), " "),
             fmt::join(run.list_event_tags(event), " "), fmt::join(event.missing_sources, " "),
             format_context(event), event.selection_error ? " selection_error" : "",
             event.reduced ? " reduced" : "");
}

void print_bytes(const std::string& label, ByteView bytes, size_t byte_count, std::FILE* output) {
  fmt::print(output, "{} size={} payload={:02x}{}\n", label, bytes.size(),
             fmt::join(bytes.first(std::min(byte_count, bytes.size())), ""),
             bytes.size() > byte_count ? "..." : "");
}

void print_fragments(const StoredEvent& event, size_t byte_count, std::FILE* output) {
  for (size_t source = 0; source < event.fragments.size(); ++source) {
    const ByteView payload = event.fragments[source];
    if (payload.data() != nullptr)
      print_bytes(fmt::format("  source={}", source), payload, byte_count, output);
  }
  for (const StoredProduct& product : event.products)
    print_bytes("  product=" + product.name, product.data, byte_count, output);
}

}  // namespace

uint64_t dump_events(const RunReader& run, const DumpOptions& options, std::FILE* output) {
  const std::unique_ptr<EventReader> reader = run.open_events(options.span, options.stream);
  ErrorList errors;
  uint64_t count = 0;
  for (; count < options.max_event_count; ++count) {
    const std::optional<StoredEvent> event = read_next_intact_event(*reader, errors);
    if (!event) break;
    print_event(run, *event, output);
    if (options.list_fragments) print_fragments(*event, options.payload_byte_count, output);
  }
  errors.throw_all_errors();
  return count;
}

void dump_raw_fragments(const RunReader& run, const DumpOptions& options, std::FILE* output) {
  const std::unique_ptr<RawFragmentReader> reader = run.open_raw_fragments();
  ErrorList errors;
  for (uint64_t count = 0; count < options.max_event_count;) {
    std::optional<RawFragment> fragment;
    try {
      fragment = reader->read_fragment();
    } catch (const std::runtime_error& error) {
      errors.add_error("{}", error.what());
      continue;
    }
    if (!fragment) break;
    print_bytes(
        fmt::format("source={} event={} time_ns={}{}", fragment->source, fragment->event,
                    fragment->trigger_time_ns, fragment->has_valid_checksum ? "" : " corrupt"),
        fragment->payload, options.payload_byte_count, output);
    ++count;
  }
  errors.throw_all_errors();
}

}  // namespace talvik
