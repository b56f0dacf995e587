"""After two hanging events in a row, an initialization that has become slower gives the next 31
healthy events `selection_error`, so no path counts them.

Trigger: several faults. Events 50 and 51 hang, and the first `select` of a new worker then takes
0.5 s instead of none. The control has only the hanging event 50 before the slower initialization.
Expected: only the hanging events are flagged. Got: 31 further events.
Cause: src/plugin/selection/initialization_timeout.cpp gives the full time only to every 32nd worker
after a timeout in a first event.
"""

from modulo_selection import MODULO_SOURCE, compile_selection, create_settings

LAZY_SOURCE = "#include <unistd.h>\n" + MODULO_SOURCE.replace("  if (event->event % 2 == 0)", r"""
  static int is_initialized;
  if (!is_initialized && event->event > 50) usleep(500000);
  is_initialized = 1;
  if (event->event >= 50 && event->event <= LAST_HANGING_EVENT) pause();
  if (event->event % 2 == 0)""")


def test_flag_only_hanging_events(cluster, has_fault):
    hanging_events = [50, 51] if has_fault else [50]
    library = compile_selection(cluster.directory / "liblazy.so", LAZY_SOURCE,
                                f"-DLAST_HANGING_EVENT={hanging_events[-1]}")
    cluster.run(create_settings(library, **{
        "cluster.filters": 1, "selection.timeout": "300ms", "trigger.rate": "100Hz",
        "trigger.duration": "2s",
        "trigger.arrivals": "periodic"}))
    flagged_events = [int(row["event"]) for row in cluster.read_outcomes()
                      if "selection_error" in row["flags"]]
    assert flagged_events == hanging_events
