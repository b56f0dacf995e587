"""L10: `restore-log DIRECTORY` takes storage nodes in another directory for lost disks.

One machine has two [[host]] tables, one for each disk. The storage node of the first disk is
retired, two more runs are taken, and the etcd directories are lost. In the control, the first
directory has no cluster.toml.
"""

import shutil

from service_cluster import IS_CONTROL, Cluster, run_script

HOSTS = {
    11: ["manager", "etcd", "trigger", "readout", "filter", "storage:0"],
    12: ["storage:1-2"],
}


def check_restoration(directory):
    cluster = Cluster(directory, HOSTS, storage={"segment_max_age": "1s"})
    data_directory = cluster.get_directory(11)
    cluster.host_keys[12] = {"address": "192.0.2.11", "base_port": 22000}
    cluster.write_file()
    cluster.start_hosts(11)
    cluster.wait_until_ready()
    cluster.take_run(1)
    cluster.tables["cluster"]["retired"] = ["storage:0"]
    cluster.write_file()
    print(cluster.reload_hosts(11)[0].text)
    cluster.take_run(1)
    archived_sequence = cluster.take_run(1)["sequence"]
    cluster.stop_hosts(11)

    if IS_CONTROL:
        (data_directory / "cluster.toml").unlink()
    etcd_directories = [data_directory / f"etcd-{index}" for index in range(3)]
    for etcd_directory in etcd_directories:
        shutil.rmtree(etcd_directory)
    result = cluster.run("restore-log", data_directory, "--to", *etcd_directories)
    return result.returncode != 0, (
        f"expected a refusal or sequence>={archived_sequence}; "
        f"got exit_status={result.returncode}: {result.text}"
    )


run_script(check_restoration)
