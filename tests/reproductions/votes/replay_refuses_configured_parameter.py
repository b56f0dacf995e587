"""A9: `replay --set` must apply to the run's own parameters. The cluster file has one cut, and
`ctl configure` adds a second, to which the override gives the value that it already has.
In the control, the cluster file has both cuts."""

from cluster_harness import IS_CONTROL, Cluster, compile_selection, run_script, run_talvik

CLUSTER_KEYS = """
cluster = { readouts = 2, filters = 1, managers = 1, etcd_members = 1 }
trigger.rate = "500Hz"
fragments.mean_size = "100B"
"""


def check_promise(directory):
    library = compile_selection("cut_selection.cpp", directory / "libcuts.so")
    selection = f'[selection]\nplugin = "{library}"\nparameters.cuts = '
    one_cut = selection + "[{ divisor = 5 }]"
    two_cuts = selection + "[{ divisor = 5 }, { divisor = 7 }]"
    menu = directory / "menu.toml"
    menu.write_text(two_cuts)
    with Cluster(directory, CLUSTER_KEYS + (two_cuts if IS_CONTROL else one_cut)) as cluster:
        cluster.send_command("configure", menu)
        cluster.take_run("2s")
        cluster.stop_nodes()
    override = "selection.parameters.cuts.1.divisor=7"
    result = run_talvik("replay", cluster.data, "--run", 1, "--set", override, check=False)
    return (
        result.returncode == 0,
        f"expected exit status 0, got {result.returncode}: {result.stderr.strip()}",
    )


run_script(check_promise)
