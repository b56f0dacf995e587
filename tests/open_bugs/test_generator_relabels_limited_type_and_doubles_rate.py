"""While a trigger type is at `max_in_flight`, the generator fires its triggers as type 0, so the
rate of type 0 in good blocks doubles.

Trigger: plain use: `fraction = 0.5` and `max_in_flight = 5` at 1 kHz.
Expected: type 0 at 500 Hz of live time, as without the limit. Got: about 960 Hz, with all blocks
good. The limited type's own rate is corrected by its dead time, so its triggers count twice in the
sum.
Cause: src/plugin/trigger/type_schedule.cpp returns type 0 instead of skipping the trigger.
"""

import pytest

from run_support import talvik


def test_generator_relabels_limited_type_and_doubles_rate(cluster, has_fault):
    limit = {"max_in_flight": 5} if has_fault else {}
    cluster.run({"trigger.rate": "1kHz", "trigger.duration": "4s",
                 "trigger.type": [{"id": 4, "fraction": 0.5, **limit}]})
    run = talvik.Run(cluster.data_directory, 1)
    blocks = run.load_luminosity_blocks()
    outcomes = run.load_outcomes()
    is_good = blocks["quality_flags"] == 0
    event_count = (is_good[outcomes["luminosity_block"]] & (outcomes["trigger_type"] == 0)).sum()
    assert event_count / blocks["live_time_ns"][is_good].sum() * 1e9 == pytest.approx(500, rel=0.15)
