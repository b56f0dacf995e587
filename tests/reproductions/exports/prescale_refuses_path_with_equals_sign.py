"""M7, M8: `ctl prescale` must work for each path that a selection may declare.

The selection has the path "njets>=2". --control names it "njets>1".
"""

from cluster_harness import (
    IS_CONTROL,
    SCRIPT_DIRECTORY,
    Cluster,
    compile_selection,
    make_configuration,
    run_script,
    wait_until,
)

PATH_NAME = "njets>1" if IS_CONTROL else "njets>=2"


def check_promise(directory):
    configuration = make_configuration(directory).replace('"jet"', f'"{PATH_NAME}"')
    source = directory / "renamed_selection.cpp"
    source.write_text(
        (SCRIPT_DIRECTORY / "physics_selection.cpp").read_text().replace('"jet"', f'"{PATH_NAME}"')
    )
    compile_selection(str(source), directory / "libphysics.so")
    with Cluster(directory, configuration) as cluster:
        cluster.send_command("start")
        wait_until(lambda: cluster.get_status().get("accepted"), description="accepted > 0")
        result = cluster.send_command("prescale", f"{PATH_NAME}=10", check=False)
    print(result.stdout + result.stderr, end="")
    return result.returncode == 0, f"expected exit status 0 from prescale, got {result.returncode}"


run_script(check_promise)
