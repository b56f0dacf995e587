#!/usr/bin/env python3
"""Takes a run of 1 MB events that are all kept, then times `talvik transfer` from the live nodes.

The event files are evicted from the page cache before each transfer. The time includes the sync and
the verification from the disk. The CPU time is that of the transfer process alone.
"""

import argparse
import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from local_cluster import start_cluster, wait_for_status
from measure_data_size import evict_files, time_command

SCENARIO = """
cluster = { readouts = 16, filters = 4, storage_nodes = 4 }
trigger = { rate = "300Hz", luminosity_block = "1s" }
fragments.mean_size = "62kB"
selection.accept_fraction = 1
"""


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="build/bin/talvik")
    parser.add_argument("--duration", default="8s", help="of the run, at 0.3 GB/s")
    parser.add_argument("--jobs", type=int, nargs="+", default=[1, 4, 8])
    parser.add_argument("--tls", action="store_true", help="read through HTTPS")
    parser.add_argument("--compression", default="none", help="such as zstd or zstd:3")
    parser.add_argument("--directory", default="/var/tmp", help="for the cluster and the files")
    parser.add_argument("--url", help="an empty root:// directory that also gets the files")
    arguments = parser.parse_args()
    binary = arguments.binary
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        data, scenario, destination = (Path(directory, name) for name in ("data", "s.toml", "out"))
        config = ["--config", str(data / "cluster.toml")]
        text = (f'{SCENARIO}selection.stream = '
                f'[{{name = "untagged", compression = "{arguments.compression}"}}]\n')
        scenario.write_text(text)
        if arguments.tls:
            credentials = Path(directory, "credentials")
            subprocess.check_output([binary, "credentials", credentials])
            scenario.write_text(f'{text}security.tls_directory = "{credentials}"')
        with start_cluster(binary, scenario, data):
            subprocess.check_output([binary, "ctl", "start", "--duration", arguments.duration,
                                     *config])
            wait_for_status(binary, data / "cluster.toml",
                            lambda status: status["state"] == "stopped" and status["settled"])
            for job_count in arguments.jobs:
                shutil.rmtree(destination, ignore_errors=True)
                evict_files(data)
                urls = [f"{arguments.url}/jobs-{job_count}"] if arguments.url else []
                time_command(f"transfer --jobs {job_count}",
                             [binary, "transfer", str(destination), *urls, f"--jobs={job_count}",
                              *config])
            size = sum(file["size"] for path in destination.glob("*/blocks/*.json")
                       for file in json.loads(path.read_text())["files"])
            print(f"Each transfer wrote {size / 1e9:.2f} GB")


if __name__ == "__main__":
    main()
