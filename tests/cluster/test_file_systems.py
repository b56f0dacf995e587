"""Storage nodes on file systems that lack a feature."""

from harness import BINARY, create_fault


def test_publish_segments_with_losing_batches_without_hole_punching(cluster):
    library = BINARY.parents[1] / "lib/talvik/tests/libunsupported_fallocate.so"
    cluster.environment["LD_PRELOAD"] = f"{cluster.environment.get('LD_PRELOAD', '')}:{library}"
    settings = {"cluster.storage_nodes": 3, "trigger.duration": "3s"}
    assert cluster.run(settings, [create_fault("pause", "storage:1", length="1500ms")])["accepted"]
    cluster.up(settings)
    cluster.down()
