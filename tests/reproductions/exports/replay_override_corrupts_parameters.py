"""A9: `replay --set` must change the recorded parameters as `talvik run --set` does.

The run has an array of three cuts, and `--set selection.parameters.cuts.1.divisor=7` gives the
second one the value that it already has. So no verdict may differ. A second run has a table of two
cuts, which `--set` replaces by a table of one. So the events of the other cut must differ.
--control makes both changes with `--set selection.parameters=TABLE`.
"""

from cluster_harness import IS_CONTROL, SetupError, run_script, run_talvik
from cut_run import take_cut_run

CUT_ARRAY = "[{ divisor = 5 }, { divisor = 7 }, { divisor = 11 }]"
CUT_TABLE = "{ jet = { divisor = 5 }, muon = { divisor = 7 } }"
REDUCED_CUT_TABLE = "{ jet = { divisor = 5 } }"


def count_wrong_verdicts(data, override, expected_divisors):
    result = run_talvik("replay", data, "--run", 1, "--set", override, check=False)
    print(f"--set {override}\n{result.stderr}", end="")
    rows = [line.split(",") for line in result.stdout.splitlines()[1:]]
    if not rows:
        raise SetupError(f"replay printed no event with override={override}")
    return sum(
        bool(replay_paths) != any(int(event) % divisor == 0 for divisor in expected_divisors)
        for event, _, replay_paths, _ in rows
    )


def check_promise(directory):
    if IS_CONTROL:
        array_override = f"selection.parameters={{ cuts = {CUT_ARRAY} }}"
        table_override = f"selection.parameters={{ cuts = {REDUCED_CUT_TABLE} }}"
    else:
        array_override = "selection.parameters.cuts.1.divisor=7"
        table_override = f"selection.parameters.cuts={REDUCED_CUT_TABLE}"
    data = take_cut_run(directory, f"{{ cuts = {CUT_ARRAY} }}", options=["--set", array_override])
    array_count = count_wrong_verdicts(data, array_override, [5, 7, 11])
    data = take_cut_run(directory, f"{{ cuts = {CUT_TABLE} }}", name="table-data")
    table_count = count_wrong_verdicts(data, table_override, [5])
    return (
        array_count + table_count == 0,
        f"expected no wrong verdict, got {array_count} with the array, "
        f"and {table_count} with the table",
    )


run_script(check_promise)
