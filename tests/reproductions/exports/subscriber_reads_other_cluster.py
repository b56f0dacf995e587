"""A10, A3: `talvik.subscribe` must not yield the events of another cluster.

The cluster "physics" is stopped. The cluster "test_stand" then starts on the same host, and
`talvik up` gives it the same ports. A subscriber names the data directory of "physics".
--control does not start "test_stand".
"""

import contextlib
import itertools

from cluster_harness import IS_CONTROL, Cluster, make_configuration, run_script, run_talvik


def check_promise(directory):
    import talvik

    configuration = make_configuration(directory)

    def create_cluster(name):
        named = configuration.replace("[cluster]\n", f'[cluster]\nname = "{name}"\n')
        return Cluster(directory, named, name)

    with create_cluster("physics") as physics:
        physics.stop_nodes()
    events = []
    with contextlib.ExitStack() as stack:
        if not IS_CONTROL:
            stack.enter_context(create_cluster("test_stand")).send_command("start")
        status = run_talvik("status", "--config", physics.config, "--timeout", "1s", check=False)
        print(status.stderr, end="")
        try:
            events = list(itertools.islice(talvik.subscribe(physics.data, rate=50, timeout=5), 20))
        except (ConnectionError, ValueError) as error:
            print(f"subscribe raised {error!r}")
    return not events, f'expected no event from the stopped cluster "physics", got {len(events)}'


run_script(check_promise)
