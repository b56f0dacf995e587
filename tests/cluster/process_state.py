"""Reads the state of processes from /proc."""

import contextlib
import os


def read_process_file(process_id, name):
    """Returns /proc/PROCESS_ID/NAME, which is empty once the process is gone."""
    try:
        with open(f"/proc/{process_id}/{name}", "rb", buffering=0) as file:
            return file.read()
    except OSError:
        return b""


def list_marked_processes(marker):
    """Returns the arguments of each process that has `marker` in its environment, by process id."""
    return {int(name): os.fsdecode(read_process_file(name, "cmdline")).split("\0")[:-1]
            for name in os.listdir("/proc")
            if name.isdigit() and marker.encode() in read_process_file(name, "environ")}


def get_process_group(process_id):
    with contextlib.suppress(ProcessLookupError):
        return os.getpgid(process_id)
    return None


def read_stat_fields(process_id, name="stat"):
    """Returns the fields of proc_pid_stat(5) from the state on, or none if the process is gone."""
    return read_process_file(process_id, name).rpartition(b") ")[2].decode().split()


def read_start_time(process_id):
    return read_stat_fields(process_id)[19:20]


def list_thread_states(process_id):
    """Returns a letter for each thread, such as "T" for a stopped one."""
    with contextlib.suppress(OSError):
        return [state for thread_id in os.listdir(f"/proc/{process_id}/task")
                for state in read_stat_fields(process_id, f"task/{thread_id}/stat")[:1]]
    return []


def is_process_running(process_id):
    """A process has released its ports and locks once only its zombie main thread is left."""
    status = read_process_file(process_id, "status")
    return bool(status) and not (b"State:\tZ" in status and b"Threads:\t1\n" in status)


def is_process_stopped(process_id):
    """A thread in state D, such as the parent of a stopped vfork, stops when its call returns."""
    return set(list_thread_states(process_id)) <= set("TtZXD")
