#!/usr/bin/env python3
"""Times `talvik transfer`, `export` and `replay` of one luminosity block, beside the disk's rates.

The roofline is measured just before each command, with as many bytes. It is the better of direct
I/O by 8 threads, and of one thread that uses the page cache.
`transfer` and `export` read the run from memory and write to the disk. `transfer` reads its files
back, so its roofline is a write and a read. `replay` reads the run from the disk.
"""

import argparse
import mmap
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from measure_data_size import evict_files

REQUEST_SIZE = 4 << 20
THREAD_COUNT = 8
SCENARIO = """
cluster = {{ readouts = {sources}, filters = 3, storage_nodes = 2 }}
trigger = {{ rate = "{rate_hz}Hz", duration = "5s", luminosity_block = "60s" }}
fragments = {{ mean_size = {fragment_size}, distribution = "fixed" }}
selection.accept_fraction = 1
"""


def time_disk(path: Path, size: int, is_direct: bool) -> tuple[float, float]:
    """Returns the seconds for writing and syncing `size` bytes, and for reading them."""
    offsets = range(0, size, REQUEST_SIZE)
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT | (os.O_DIRECT if is_direct else 0))
    os.posix_fallocate(descriptor, 0, len(offsets) * REQUEST_SIZE)
    buffers = [mmap.mmap(-1, REQUEST_SIZE) for _ in range(THREAD_COUNT if is_direct else 1)]
    for buffer in buffers:
        buffer.write(os.urandom(REQUEST_SIZE))

    def time_calls(call: Callable[..., int]) -> float:
        def make_calls(index: int) -> None:
            for offset in offsets[index::len(buffers)]:
                call(descriptor, [buffers[index]], offset)
                if not is_direct:  # Starts the write-back.
                    os.posix_fadvise(descriptor, offset, REQUEST_SIZE, os.POSIX_FADV_DONTNEED)

        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        start = time.monotonic()
        with ThreadPoolExecutor(len(buffers)) as pool:
            list(pool.map(make_calls, range(len(buffers))))
        os.fsync(descriptor)
        return time.monotonic() - start

    seconds = time_calls(os.pwritev), time_calls(os.preadv)
    os.close(descriptor)
    path.unlink()
    os.sync()
    return seconds


def print_timing(command: list[str], size: int, roofline_s: float) -> None:
    start = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as process:
        assert process.stderr
        errors = process.stderr.read()
        _, status, usage = os.wait4(process.pid, 0)
    seconds, size_gb = time.monotonic() - start, size / 1e9
    if status != 0:
        raise RuntimeError(f"{command} failed: {errors.decode()}")
    print(f"{command[1]:8} {size_gb / seconds:5.2f} GB/s, roofline {size_gb / roofline_s:5.2f}, "
          f"ratio {roofline_s / seconds:4.2f}, "
          f"{(usage.ru_utime + usage.ru_stime) / size_gb:4.2f} CPU s/GB, "
          f"{usage.ru_maxrss / 1e3:4.0f} MB  {command[0]}", flush=True)


def time_command(binary: str, name: str, data: Path, size: int, disk_directory: Path) -> None:
    with tempfile.TemporaryDirectory(dir=disk_directory) as directory:
        output = Path(directory, "output")
        os.sync()
        direct_s, cached_s = time_disk(output, size, True), time_disk(output, size, False)
        write_s, read_s = min(direct_s[0], cached_s[0]), min(direct_s[1], cached_s[1])
        if name == "replay":
            shutil.copytree(data, output)
            os.sync()
            evict_files(output)
        arguments, roofline_s = {
            "transfer": ([output, "--data", data], write_s + read_s),
            "export": ([data, "--run=1", "--output", output], write_s),
            "replay": ([output, "--run=1"], read_s)}[name]
        print_timing([binary, name, *map(str, arguments)], size, roofline_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", nargs="+", default=["build/bin/talvik"],
                        help="timed in turn; the first one takes the run")
    parser.add_argument("--commands", nargs="+", default=["transfer", "export", "replay"])
    parser.add_argument("--disk", type=Path, default="/var/tmp", help="a directory on the disk")
    parser.add_argument("--data", type=Path, help="keeps the run there, or reuses it")
    parser.add_argument("--sources", type=int, default=8)
    parser.add_argument("--fragment-size", type=int, default=125_000, help="in bytes")
    parser.add_argument("--size", type=float, default=1.9e9, help="of the run, in bytes")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        data: Path = arguments.data or Path(directory, "data")
        if not data.exists():
            scenario = Path(directory, "scenario.toml")
            rate_hz = round(arguments.size / 5 / arguments.sources / arguments.fragment_size)
            scenario.write_text(SCENARIO.format(rate_hz=rate_hz, **vars(arguments)))
            subprocess.check_output([arguments.binary[0], "run", scenario, "--data", data])
        size = sum(path.stat().st_size for path in data.glob("storage-0/**/*.tve"))
        print(f"One copy of the run has {size / 1e9:.2f} GB")
        for name in arguments.commands:
            for binary in arguments.binary * arguments.repeats:
                time_command(binary, name, data, size, arguments.disk)


if __name__ == "__main__":
    main()
