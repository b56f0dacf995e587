"""A10: `talvik.subscribe` must yield a uniform sample, whatever time an event's selection takes.

One event in 5 fires `jet`, and its selection takes 1.5 s. The farm has enough slots, and no node
fails. --control selects all events at once.
"""

import math
import time

from cluster_harness import (
    IS_CONTROL,
    Cluster,
    SetupError,
    fires_jet,
    make_configuration,
    run_script,
)

JET_FRACTION = 0.2
MAX_DEVIATION_SIGMAS = 5
MIN_SAMPLE_COUNT = 30
WORKER_KEYS = 'slots = 48\nworker_threads = 48\ntimeout = "5s"\n'


def check_promise(directory):
    import talvik

    definitions = [] if IS_CONTROL else ["JET_TIME_US=1500000"]
    configuration = make_configuration(directory, rate="100Hz", definitions=definitions)
    configuration = configuration.replace("[selection]\n", "[selection]\n" + WORKER_KEYS)
    with Cluster(directory, configuration) as cluster:
        cluster.send_command("start", "--duration", "25s")
        time.sleep(3)
        events = [event.number for event in talvik.subscribe(cluster.config, rate=50, timeout=6)]
        status = cluster.get_status()
    print({name: status[name] for name in ("triggered", "reassigned", "dead_time_fraction")})
    if len(events) < MIN_SAMPLE_COUNT:
        raise SetupError(f"the subscriber got only {len(events)} events")
    fraction = sum(map(fires_jet, events)) / len(events)
    sigma = math.sqrt(JET_FRACTION * (1 - JET_FRACTION) / len(events))
    return (
        abs(fraction - JET_FRACTION) <= MAX_DEVIATION_SIGMAS * sigma,
        f"expected `jet` in {JET_FRACTION:.0%} +- {sigma:.1%} of {len(events)} sampled events, "
        f"got {fraction:.1%}",
    )


run_script(check_promise)
