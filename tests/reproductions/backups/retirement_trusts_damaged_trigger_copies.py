"""U7: the retirement of a storage node releases the last intact copy of a trigger file.

The trigger's host is replaced, one trigger file gets a flipped bit on storage:0 and storage:1, and
storage:2 is retired. In the control, only storage:0 has the flipped bit.
"""

import shutil

from service_cluster import IS_CONTROL, Cluster, create_example_hosts, run_script


def check_retirement(directory):
    cluster = Cluster(directory, create_example_hosts(), storage={"segment_max_age": "1s"})
    cluster.start_hosts()
    cluster.wait_until_ready()
    cluster.take_run(3)
    cluster.stop_hosts(11)
    shutil.rmtree(cluster.get_directory(11))
    cluster.start_hosts(11)
    cluster.wait_until_ready()
    for host in (21,) if IS_CONTROL else (21, 22):
        (path,) = cluster.get_directory(host).glob("*/triggers/run-000001/block-000001.tvt")
        contents = bytearray(path.read_bytes())
        contents[len(contents) // 2] ^= 1
        path.write_bytes(contents)
    print(f"the audit of the damaged copies: exit_status={cluster.query('audit').returncode}")

    cluster.tables["cluster"]["retired"] = ["storage:2"]
    cluster.write_file()
    print(*(result.text for result in cluster.reload_hosts() if "stopped" in result.text))
    shutil.rmtree(cluster.get_directory(23) / "storage-2")
    audit = cluster.query("audit")
    return audit.returncode == 0, (
        f"expected a clean audit after the retirement; got {audit.text.splitlines()[-3:]}"
    )


run_script(check_retirement)
