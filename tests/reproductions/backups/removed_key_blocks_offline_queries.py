"""U10, C8: four queries refuse the data directory of a release that had a key that is now removed.

The launcher of commit cbf6d5c records each key of its scenario in DIRECTORY/cluster.toml. This adds
one such key to that release's recorded directory. The control adds none.
"""

import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

PROGRAM = "build/bin/talvik"
QUERIES = (["runs"], ["log"], ["good-blocks"], ["event", "1", "5", "--data"])


def run_program(*arguments):
    command = ["unshare", "--net", PROGRAM, *arguments]
    result = subprocess.run(command, capture_output=True, text=True)
    print(f"{arguments[0]}: exit_status={result.returncode} {result.stderr[:130].strip()}")
    return result.returncode


def check_queries(directory):
    with tarfile.open("tests/cluster/data/release-cbf6d5c.tar.xz") as archive:
        archive.extractall(directory)
    data_directory = directory / "data"
    cluster_file = data_directory / "cluster.toml"
    if "--control" not in sys.argv:
        text = cluster_file.read_text()
        if "[manager]\n" not in text:
            text += "\n[manager]\n"
        cluster_file.write_text(text.replace("[manager]\n", "[manager]\nblock_time = '20ms'\n"))
    if run_program("audit", data_directory, "--run", "1") != 0:
        print("setup failed: the audit of run=1 is not clean")
        return 2
    statuses = [run_program(*query, data_directory) for query in QUERIES]
    print(f"expected exit status 0 from each query; got statuses={statuses}")
    return int(any(statuses))


with tempfile.TemporaryDirectory(prefix="talvik-") as temporary_directory:
    sys.exit(check_queries(Path(temporary_directory)))
