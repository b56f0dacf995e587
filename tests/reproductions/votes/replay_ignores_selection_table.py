"""A9: `replay --set selection=TABLE` must use the parameters of that table, as `talvik run` does,
or refuse the option. The run keeps every fifth event, and the override every seventh.
--control makes the same change with `--set selection.parameters=TABLE`."""

from cluster_harness import IS_CONTROL, run_script, run_talvik
from cut_run import take_cut_run

PARAMETERS = "{ cuts = [{ divisor = 7 }] }"


def check_promise(directory):
    data = take_cut_run(directory, "{ cuts = [{ divisor = 5 }] }")
    override = f'selection={{ plugin = "{directory}/libcuts.so", parameters = {PARAMETERS} }}'
    if IS_CONTROL:
        override = f"selection.parameters={PARAMETERS}"
    result = run_talvik("replay", data, "--run", 1, "--set", override, check=False)
    print(result.stderr, end="")
    rows = [line.split(",") for line in result.stdout.splitlines()[1:]]
    wrong_count = sum(bool(row[2]) != (int(row[0]) % 7 == 0) for row in rows)
    return (
        wrong_count == 0 and result.returncode != 0,
        f"expected no wrong verdict, got {wrong_count} of {len(rows)}, "
        f"and exit status {result.returncode}",
    )


run_script(check_promise)
