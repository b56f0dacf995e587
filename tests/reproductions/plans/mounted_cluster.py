"""Three control hosts whose data directories are mounts that /etc/fstab does not list."""

import subprocess
import time

from service_cluster import Cluster, create_directory, wait_until

CONTROL_HOSTS = (11, 12, 13)


class MountedCluster(Cluster):
    def __init__(self, directory):
        hosts = {
            host: [f"manager:{index}", f"etcd:{index}", f"storage:{index}"]
            for index, host in enumerate(CONTROL_HOSTS)
        }
        super().__init__(directory, hosts | {31: ["trigger", "readout:0-3", "filter:0-1"]})
        for host in CONTROL_HOSTS:
            self.mount_disk(host)

    def mount_disk(self, host):
        disk = create_directory(self.directory / f"disk-{host}")
        mount_point = create_directory(self.get_directory(host))
        subprocess.run(["mount", "--bind", disk, mount_point], check=True)

    def unmount_disk(self, host):
        subprocess.run(["umount", "--lazy", self.get_directory(host)], check=True)

    def check_mask_after_restarts(self, *stopped_hosts):
        """Starts `stopped_hosts`, or all, without the disk of host 12. Restarts with all disks."""
        self.unmount_disk(12)
        self.start_hosts(*stopped_hosts)
        wait_until(lambda: self.get_status().get("run"), 15)
        time.sleep(3)
        status_text = self.query("status", "--timeout", "2s").text
        print(status_text)
        has_lost_mask = "readouts  4 of 4 ok" in status_text
        self.stop_hosts(*stopped_hosts)
        self.kill_host(11)  # A mount may cover the socket of its launcher.
        time.sleep(1)
        self.mount_disk(12)
        self.start_hosts()
        is_ready = bool(wait_until(lambda: self.get_status().get("ready"), 20))
        status_text = self.query("status", "--timeout", "2s").text
        print(status_text)
        has_mask = "1 masked" in status_text
        return is_ready and has_mask and not has_lost_mask, (
            f"expected has_lost_mask=False at the first start, got {has_lost_mask}; expected "
            f"is_ready=True and has_mask=True at the last, got {is_ready} and {has_mask}"
        )
