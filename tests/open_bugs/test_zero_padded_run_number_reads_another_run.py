"""`--run 000010`, the number as in the directory name `run-000010`, is parsed as octal, so
`outcomes`, `export`, `event` and the others give the data of run 8 and exit with 0.

Trigger: plain use, such as a script that takes the numbers from a destination's names. The same
holds for `--first-event`, `--end-event`, `--event`, `transfer --run`, `copy --run`, `ctl --run` and
`--id`.
Expected: run 10, or exit status 2. Got: run 8; the CSV of `outcomes` does not even name its run.
Cause: src/cli/data_options.cpp, event.cpp and others let CLI11 convert the text, which uses
strtoull with base 0. `runs`, `log` and `good-blocks` use the decimal parse_parameter.
"""


def test_parse_run_number_as_decimal(cluster, has_fault):
    cluster.run({"trigger.runs": 10, "trigger.duration": "200ms"})
    run_text = "000010" if has_fault else "10"
    result = cluster.call("outcomes", cluster.data_directory, "--run", run_text, check=False)
    if result.returncode == 2:
        assert has_fault
        return
    outputs = {cluster.call("outcomes", cluster.data_directory, "--run", run).stdout: run
               for run in range(1, 11)}
    assert outputs[result.stdout] == 10
