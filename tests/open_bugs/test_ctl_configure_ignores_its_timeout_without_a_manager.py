"""`talvik ctl configure` and `apply` wait 240 s beyond `--timeout`, in silence, if no manager
answers.

Trigger: plain use on a stopped cluster, or any outage of the managers or of etcd, such as
`etcd_full` (control: `ctl pause`).
Expected: exit status 1 after 2 s, with the reason. Got: no output for 242 s.
Cause: src/cli/ctl.cpp adds twice selection.create_timeout to the wait for a manager, and not only
to the wait for the workers. The manual does not mention that time.
"""

from host_group import STABLE_SETTINGS, becomes_true


def test_end_command_within_its_timeout(cluster, has_fault):
    cluster.up(STABLE_SETTINGS)
    cluster.down()
    menu_path = cluster.directory / "menu.toml"
    menu_path.write_text("[selection]\naccept_fraction = 0.2\n")

    command = cluster.spawn("ctl", *(["configure", menu_path] if has_fault else ["pause"]),
                            "--timeout", "2s", "--config", cluster.config_path)
    assert becomes_true(lambda: command.poll() is not None, 20), "talvik ctl has not returned"
    assert command.poll() == 1
