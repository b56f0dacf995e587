"""Takes a short run with cut_selection.cpp."""

from cluster_harness import compile_selection, run_talvik


def take_cut_run(directory, parameters, definitions=(), options=(), name="data"):
    """Returns the data directory. `parameters` is a TOML table; `options` go to `talvik run`."""
    library = directory / "libcuts.so"
    if not library.exists():
        compile_selection("cut_selection.cpp", library, *definitions)
    scenario = directory / "scenario.toml"
    scenario.write_text(
        f"""
[cluster]
readouts = 2
filters = 1
managers = 1
etcd_members = 1
[trigger]
rate = "500Hz"
duration = "2s"
[fragments]
mean_size = "100B"
[selection]
plugin = "{library}"
parameters = {parameters}
"""
    )
    run_talvik("run", scenario, "--data", directory / name, *options)
    return directory / name
