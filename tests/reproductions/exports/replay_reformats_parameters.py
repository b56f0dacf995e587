"""A9: `talvik replay` without options must accept the run's unchanged selection.

The selection's version has a hash of context.parameters. --control uses a constant version.
"""

from cluster_harness import IS_CONTROL, run_script, run_talvik
from cut_run import take_cut_run


def check_promise(directory):
    definitions = [] if IS_CONTROL else ["HASH_PARAMETERS"]
    data = take_cut_run(directory, "{ cuts = [{ divisor = 5 }] }", definitions)
    result = run_talvik("replay", data, "--run", 1, check=False)
    print(result.stderr, end="")
    return result.returncode == 0, f"expected exit status 0 from replay, got {result.returncode}"


run_script(check_promise)
