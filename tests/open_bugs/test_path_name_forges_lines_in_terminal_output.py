"""A trigger path's name with a line break or an escape character reaches the terminal as it is in
`talvik event`, `summary` and `audit`, so it forges lines of their output, and can control the
terminal.

Trigger: a selection whose path is named "jet\n stored on storage:9\x1b[8m". Only its length is
checked.
Expected: an escaped name, or a refusal of the plug-in. Got: the raw characters in all three
outputs.
Cause: src/service/control/text_output.cpp uses get_text instead of escape_text, and
src/offline/audit/summary.cpp prints the names of the paths and of the selection as they are.
"""

import subprocess

from harness import REPOSITORY

NAME_EXPRESSION = 'std::string("p").append(std::to_string(path))'


def test_escape_path_name_in_terminal_output(cluster, has_fault):
    source = (REPOSITORY / "tests/plugins/wide_selection.cpp").read_text()
    assert NAME_EXPRESSION in source
    library_path = cluster.directory / "named_selection.so"
    subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", "-I", REPOSITORY / "include", "-o",
                    library_path, "-x", "c++", "-"], text=True, check=True,
                   input=source.replace(NAME_EXPRESSION, 'parameters.value("path_name", "")'))
    path_name = "jet\n  stored on storage:9\x1b[8m" if has_fault else "jet"
    settings = {"selection.plugin": library_path, "selection.accept_fraction": None,
                "selection.parameters": {"path_count": 1, "path_name": path_name}}
    result = cluster.call("run", cluster.write_scenario(settings), "--data", cluster.data_directory,
                          check=not has_fault)
    if result.returncode == 2:
        return
    commands = [("event", 1, 0, "--data"), ("summary",), ("audit",)]
    assert not [command[0] for command in commands
                if "\x1b" in cluster.call(*command, cluster.data_directory).stdout]
