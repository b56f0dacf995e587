"""`talvik replay` of a destination whose streams drop fragments compares no event and exits with 0,
also with a selection whose every verdict differs.

Trigger: plain use. Every kept event is in a stream with `sources`; the control has whole streams.
Expected: an exit status other than 0. Got: "0 events replayed, 0 with a different verdict, N
skipped" on standard error, and 0. docs/reference/data-access.md names the skipping, but not the
status.
Cause: src/cli/replay.cpp ignores `counts.replayed`.
"""

from modulo_selection import MODULO_SOURCE, compile_selection, create_settings


def test_fail_replay_that_compares_no_event(cluster, has_fault):
    library = compile_selection(cluster.directory / "libmodulo.so")
    other_library = compile_selection(cluster.directory / "libother.so",
                                      MODULO_SOURCE.replace("== 0", "== 1"))
    cluster.run(create_settings(library, **{
        "selection.path": [{"name": name, "streams": ["physics"]} for name in ("even", "third")],
        "selection.stream": [{"name": "physics", "sources": "0-2" if has_fault else "0-3"}]}))
    destination = cluster.directory / "destination"
    cluster.call("transfer", "--data", cluster.data_directory, destination)
    result = cluster.call("replay", destination, "--plugin", other_library, check=False)
    assert result.returncode != 0, result.stderr
