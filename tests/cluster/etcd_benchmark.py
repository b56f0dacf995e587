"""Measures the outcome log: etcd_benchmark.py DATA_DIRECTORY MEASUREMENT..."""

import os
import signal
import statistics
import sys
import tempfile
import time
from pathlib import Path

from etcd_cluster import EtcdCluster, RoutedNetwork

REPEAT_COUNT = 10
CLIENT_HOST = 3


def format_times(times_s):
    times_ms = sorted(1000 * time_s for time_s in times_s)
    return (f"median {statistics.median(times_ms):.1f} ms, "
            f"p99.9 {times_ms[int(0.999 * len(times_ms))]:.1f} ms, max {times_ms[-1]:.1f} ms")


def read_cpu_seconds(process_id):
    fields = Path(f"/proc/{process_id}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


def measure_latency(cluster, duration_s=10):
    for entry_bytes, interval_us in ((4000, 5000), (1000000, 20000)):
        writer = cluster.start_writer(entry_bytes=entry_bytes, interval_us=interval_us,
                                      retained_count=50)
        leader = cluster.find_leader()
        processes = {"client": writer.process.pid, "leader": cluster.get_etcd_process_id(leader),
                     "follower": cluster.get_etcd_process_id((leader + 1) % 3),
                     "supervisor": cluster.supervisors[leader].pid}
        before = {name: read_cpu_seconds(process) for name, process in processes.items()}
        time.sleep(duration_s)
        load = {name: f"{(read_cpu_seconds(process) - before[name]) / duration_s:.1%}"
                for name, process in processes.items()}
        writer.stop()
        latencies = [entry.latency_s for entry in writer.read_acknowledgements()]
        print(f"{len(latencies)} x {entry_bytes} bytes: {format_times(latencies)}, CPU {load}")


def measure_size(cluster):
    writer = cluster.start_writer(entry_bytes=4000, interval_us=2000, retained_count=500)
    for _ in range(10):
        time.sleep(30)
        status = Path(f"/proc/{cluster.get_etcd_process_id(0)}/status").read_text()
        files = [path for path in cluster.get_data_directory(0).rglob("*") if path.is_file()]
        print(f"{writer.count_acknowledgements()} commits: "
              f"memory {int(status.split('VmRSS:')[1].split()[0]) // 1000} MB, "
              f"database {sum(path.stat().st_size for path in files if path.name == 'db') >> 20} "
              f"MiB, directory {sum(path.stat().st_size for path in files) >> 20} MiB", flush=True)


def measure_failover(cluster, fault):
    """Prints the longest commit around a fault of the leader."""
    times_s = []
    for _ in range(REPEAT_COUNT):
        writer = cluster.start_writer(entry_bytes=4000, retained_count=500)
        writer.wait_for_progress()
        leader = cluster.find_leader()
        first_index = writer.count_acknowledgements()
        if fault in ("kill", "pause"):
            cluster.send_signal(leader, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        elif fault == "client":
            cluster.network.drop_packets([CLIENT_HOST], [leader])
        else:
            cluster.network.isolate_host(leader, fault)
        writer.wait_for_progress(60)
        writer.stop()
        times_s.append(max(row.latency_s for row in writer.read_acknowledgements()[first_index:]))
        cluster.kill(leader)
        cluster.network.heal_partitions()
        cluster.start_all()
    print(f"{fault}: {format_times(times_s)}")


def measure_restart(cluster):
    """Prints the time until all restarted members vote."""
    cluster.append_entries(2000, entry_bytes=4000, retained_count=500)
    for members, disk in (([0], "intact"), ([0, 1], "intact"), ([0, 1, 2], "intact"),
                          ([0, 1, 2], "empty")):
        times_s = []
        for _ in range(REPEAT_COUNT):
            cluster.kill(*members)
            for member in members:
                cluster.replace_disk(member, disk)
            start_time = time.monotonic()
            cluster.start_all()
            times_s.append(time.monotonic() - start_time)
        print(f"restart of {len(members)}, {disk}: {format_times(times_s)}")


def run_measurement(parent_directory, name):
    measurements = {"latency": measure_latency, "size": measure_size, "restart": measure_restart}
    with (tempfile.TemporaryDirectory(dir=parent_directory) as directory,
          EtcdCluster(Path(directory), RoutedNetwork(4)) as cluster):
        cluster.write_config(cluster.generate_credentials())
        cluster.start_all()
        if name in measurements:
            measurements[name](cluster)
        else:
            assert name in ("kill", "pause", "both", "inbound", "outbound", "client")
            measure_failover(cluster, name)


if __name__ == "__main__":
    for measurement in sys.argv[2:]:
        run_measurement(sys.argv[1], measurement)
