"""`transfer --run N` takes a damaged histogram file of a retired run for verified, and uploads it
over the intact file on the XRootD server. It exits with 0. No audit notices the damage either.

Trigger: one fault: a flipped bit in the buffer's histogram file. The control flips none.
Expected: exit status 1, and complete histograms on the server. Got: 0, and a block without sums.
The intact file survives only as NAME.replaced-ID.
Cause: mirror_block and mirror_records upload histogram files without parsing them, and neither the
audit nor verify_pruned_run reads them.
"""

from connector_support import create_script_settings, server  # noqa: F401
from run_support import talvik
from transfer_support import call_transfer, take_run


def test_upload_no_damaged_histogram_file(cluster, server, tmp_path, has_fault):  # noqa: F811
    cluster.up(create_script_settings(cluster))
    take_run(cluster)
    take_run(cluster, 10)
    cluster.call("format", "--destination", server.url)
    buffer = tmp_path / "buffer"
    call_transfer(cluster, buffer, server.url, "--prune", "--retire")
    assert talvik.load_histograms(server.root, 1).is_complete
    if has_fault:
        path = min(buffer.glob("run-000001/histograms/*"))
        contents = bytearray(path.read_bytes())
        contents[-10] ^= 1
        path.write_bytes(contents)
    result = call_transfer(cluster, buffer, server.url, "--run", 1, check=False)
    assert talvik.load_histograms(server.root, 1).is_complete, result
    assert result.returncode == int(has_fault)
