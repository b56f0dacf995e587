"""One flipped bit in a filter's event memory makes that filter resend the batch for ever: the event
gets no outcome, no luminosity block closes, and the run cannot stop until the filter is killed.

Trigger: one fault. A bit of a verified fragment flips while the selection runs on its event.
Expected: the event is built again from the readouts, which still hold it, and the run stops. Got:
25 s after `ctl stop` the run is still draining; the dead time is charged to `storage`.
Cause: src/roles/storage/storage_node.cpp refuses a corrupt batch like a full disk, and
src/roles/filter/replication/batch_replicator.cpp repeats the same bytes every 100 ms.
"""

import time

from modulo_selection import MODULO_SOURCE, compile_selection, create_settings
from harness import wait_until
from run_support import start_run

# On event 200, the selection writes its process id and a payload's address, and then waits.
PAUSING_SOURCE = "#include <stdio.h>\n#include <unistd.h>\n" + MODULO_SOURCE.replace(
    "  if (event->event % 2 == 0)", r"""
  if (event->event == 200 && access(RESUME_PATH, F_OK) != 0) {
    FILE* file = fopen(ADDRESS_PATH, "a");
    fprintf(file, "%d %lu\n", getpid(), (unsigned long)event->fragments[0].payload);
    fclose(file);
    while (access(RESUME_PATH, F_OK) != 0) usleep(1000);
  }
  if (event->event % 2 == 0)""")


def flip_bit(process_id, address):
    """Flips a bit of the filter's event memory, which the worker maps at `address`."""
    with open(f"/proc/{process_id}/maps") as maps:
        mapping = next(line.split()[0] for line in maps if "talvik-events" in line)
    with open(f"/proc/{process_id}/map_files/{mapping}", "r+b", buffering=0) as memory:
        offset = memory.seek(address - int(mapping.split("-")[0], 16))
        byte = memory.read(1)[0]
        memory.seek(offset)
        memory.write(bytes([byte ^ 1]))


def test_rebuild_event_that_storage_refuses(cluster, has_fault):
    address_path, resume_path = cluster.directory / "address", cluster.directory / "resume"
    library = compile_selection(cluster.directory / "libpausing.so", PAUSING_SOURCE,
                                f'-DADDRESS_PATH="{address_path}"',
                                f'-DRESUME_PATH="{resume_path}"')
    cluster.up(create_settings(library, **{"selection.slots": 2}))
    start_run(cluster)
    process_id, address = map(int, wait_until(
        lambda: address_path.exists() and address_path.read_text()).split()[:2])
    if has_fault:
        flip_bit(process_id, address)
    resume_path.touch()
    time.sleep(1)

    result = cluster.control("stop", "--timeout", "25s", check=False)
    status = cluster.wait_for_status(bool)
    assert result.returncode == 0, {key: status[key] for key in (
        "state", "in_flight", "decided_below", "bottleneck", "diagnosis")}
