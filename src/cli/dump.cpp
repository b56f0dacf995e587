#include "cli/data_options.h"
#include "offline/export/event_dump.h"

namespace talvik {
namespace {

struct Arguments {
  RunOptions run;
  DumpOptions dump;
  std::optional<EventNumber> event;
  bool is_raw = false;
};

int print_events(Arguments arguments) {
  if (arguments.event) {
    arguments.dump.span = {*arguments.event, *arguments.event + 1};
    arguments.dump.list_fragments = true;
  }
  const RunReader run = arguments.run.open_run();
  if (arguments.is_raw) {
    dump_raw_fragments(run, arguments.dump, stdout);
    return 0;
  }
  if (dump_events(run, arguments.dump, stdout) > 0 || !arguments.event) return 0;
  // With the outcomes, the reader has thrown for an event that is kept or undecided.
  throw InputError(fmt::format("run={} event={} {}", run.get_info().run, *arguments.event,
                               run.get_info().has_outcomes
                                   ? "is not stored: it was rejected or not triggered"
                                   : "is not in these files, which do not tell its outcome"));
}

SubcommandAction define_dump(CLI::App& parser) {
  const auto arguments = std::make_shared<Arguments>();
  DumpOptions& dump = arguments->dump;
  arguments->run.add_options(parser);
  add_event_options(parser, dump.span, dump.stream);
  parser.add_option("--event", arguments->event, "Only this event, with its fragments")
      ->check(CLI::NonNegativeNumber)
      ->excludes("--first-event", "--end-event", "--stream");
  parser.add_flag("--raw", arguments->is_raw, "Print the fragments that are in no event instead")
      ->excludes("--event", "--first-event", "--end-event", "--stream");
  parser.add_option("--count", dump.max_event_count, "Stop after this many events")
      ->check(CLI::NonNegativeNumber);
  parser.add_flag("--fragments", dump.list_fragments, "List the fragments of each event");
  parser.add_option("--bytes", dump.payload_byte_count, "Payload bytes to show for each fragment")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  return [arguments] { return print_events(*arguments); };
}

const bool kRegistered =
    register_subcommand("dump", "Print the stored events of a run", define_dump);

}  // namespace
}  // namespace talvik
