"""If the hardware's dead time counter stands still, blocks in which most triggers were vetoed for
lack of credit have 100% live time and are good, without an alarm.

Trigger: one fault of the hardware, emulated by a wrapper of the example's plug-in, in an overloaded
run.
Expected: no good block with over half of its triggers vetoed, as in the control. Got: such blocks
are good and the dead time is 0, although the trigger node itself withheld the credit.
Cause: src/roles/trigger/device/counter_rules.cpp bounds only the growth of `dead_time_ns`. Nothing
compares it with the vetoes, or with the time for which the count equalled the credit limit.
"""

from hardware_support import OPEN_RUN, wrap_trigger_plugin
from run_support import start_run, talvik, wait_for_stall
from selection_support import stop_run


def test_frozen_dead_time_counter_gives_good_busy_blocks(cluster, detector, has_fault):
    variables = {"max_dead_time_ns": 0} if has_fault else {}
    cluster.up({**detector.start(), **OPEN_RUN,
                **wrap_trigger_plugin(cluster, detector, **variables),
                "readout.buffer_size": "200kB", "trigger.luminosity_block": "1s",
                "selection.extra_time": "20ms", "selection.extra_time_mode": "sleep"})
    start_run(cluster)
    wait_for_stall(cluster)
    cluster.wait_for_events(400)
    status = stop_run(cluster)
    blocks = talvik.Run(cluster.data_directory, 1).load_luminosity_blocks()
    is_busy = blocks["vetoed"] > blocks["end_event"] - blocks["first_event"]
    assert is_busy.any()
    assert blocks["quality_flags"][is_busy].all(), (
        blocks["quality_flags"], blocks["vetoed"], status["dead_time_fraction"])
