"""If a readout's process is down when the control machines return, or crashes while it catches up,
every trigger of the generator from the whole outage (up to 30 s) is stored without that source.

Trigger: all control nodes are paused for 6 s. A readout is killed 0.5 s before their return, and is
down for 1.5 s (control: it is killed 3 s earlier, so it returns within the outage). SIGTERM 0.8 s
before the return did the same once. So did a restart of 24 ms just after the return, at 20 kHz:
100,545 incomplete events.
Expected: at most the triggers of 0.4 s are incomplete. The others were still in the trigger node,
had been sent to nobody, and are delivered to the same restarted readout in the control. Got: about
5,500 incomplete events at 1 kHz.
Cause:
Trigger::update_progress (src/roles/trigger/trigger.cpp) takes every committed trigger whose time
has passed for fired, and Broadcaster::set_progress gives that position to a returning readout,
whatever was sent to that link. The readout skips all earlier events.
"""

from harness import create_fault

RATE_HZ = 1000
SETTINGS = {"trigger.duration": "11s", "trigger.rate": RATE_HZ, "readout.outage_time": None}


def test_deliver_unsent_triggers_to_restarted_readout(cluster, has_fault):
    report = cluster.run(SETTINGS, [
        create_fault("pause", "manager:all", "2s", "6s"),
        create_fault("pause", "etcd:all", "2s", "6s"),
        create_fault("kill", "readout:1", "7500ms" if has_fault else "4500ms", "1500ms")])
    assert report["incomplete"] <= 0.4 * RATE_HZ
