"""A replay's override of one event class must keep the configured fractions of the other classes.

The override repeats the run's value, so no verdict may differ. The control omits `configure`.
"""

from transfer_cluster import IS_CONTROL, Cluster, SetupError, run_talvik, run_test, wait_until

SETTINGS = {
    "selection.accept_fraction": 0.1,
    "fragments.class": [{"fraction": 0.2, "accept_fraction": 0.9}, {"fraction": 0.5}],
}


def test_class_override(directory):
    menu_path = directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.5\n")
    with Cluster(directory, SETTINGS) as cluster:
        wait_until(lambda: (cluster.get_status() or {}).get("ready"), "a ready cluster")
        if not IS_CONTROL:
            cluster.call("ctl", "configure", menu_path)
        cluster.take_run(2)
    arguments = ("replay", cluster.data_directory, "--run", 1)
    run_talvik(*arguments)
    result = run_talvik(*arguments, "--set", "fragments.class.0.accept_fraction=0.9", check=False)
    if "events replayed" not in result.stderr:
        raise SetupError(result.stderr)
    return result.returncode != 0, f"expected no different verdict, got: {result.stderr.strip()}"


run_test(test_class_override)
