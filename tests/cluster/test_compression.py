"""Compressed stream files hold the same events as plain ones, and damage stays in its frame."""

import json
import struct
import sys
import zlib

import pytest
import zstandard

from harness import BINARY, TIMEOUT_SECONDS
from transfer_support import PRUNE, read_summary, take_run

sys.path.insert(0, str(BINARY.parents[1] / "python"))
import talvik  # noqa: E402

SETTINGS = {"storage.segment_max_age": "500ms", "trigger.luminosity_block": "1h",
            "selection.accept_fraction": 1,
            "selection.path": [{"name": "jet", "streams": ["plain", "packed"]}],
            "selection.stream": [{"name": "packed", "compression": "zstd:3"},
                                 {"name": "untagged", "compression": "zstd"}]}


def list_events(run, stream, **options):
    return [(event.number, [payload.tobytes() for payload in event.fragments])
            for event in run.read_events(stream=stream, **options)]


def find_file(destination, stream):
    (path,) = destination.glob(f"*/streams/{stream}/*.tvx")
    return path


def read_event_bytes(path):
    """Returns the bytes between the header and the index."""
    data = path.read_bytes()
    header_size = 14 + struct.unpack_from("<I", data, 10)[0]
    return data[(header_size + 7) // 8 * 8:struct.unpack("<Q", data[-8:])[0]]


def decompress_frames(data):
    frames = []
    while data:
        decompressor = zstandard.ZstdDecompressor().decompressobj()
        frames.append(decompressor.decompress(data))
        data = decompressor.unused_data[len(decompressor.unused_data) % 8:]
    return frames


@pytest.mark.parametrize("fragment_size, event_count", [("300B", 1500), ("80kB", 60)])
def test_transfer_prune_and_read_compressed_stream(cluster, start_transfer, tmp_path, fragment_size,
                                                   event_count):
    cluster.up({**SETTINGS, "fragments.mean_size": fragment_size, "trigger.rate": event_count})
    take_run(cluster, event_count)
    expected = list_events(talvik.Run(cluster.data_directory, 1), "plain")
    destination = tmp_path / "tier-0"
    assert start_transfer(destination, "--run", 1, *PRUNE).wait(TIMEOUT_SECONDS) == 0
    assert read_summary(cluster)["pruned"]
    cluster.call("audit", destination)
    cluster.call("replay", destination)

    run = talvik.Run(destination, 1)
    assert list_events(run, "packed") == list_events(run, "plain") == expected
    assert list_events(run, "packed", first_event=expected[7][0],
                       end_event=expected[-3][0]) == expected[7:-3]
    packed, plain = (read_event_bytes(find_file(destination, name)) for name in ("packed", "plain"))
    frames = decompress_frames(packed)
    assert b"".join(frames) == plain and len(frames) > 1 and len(packed) < len(plain)
    (manifest,) = destination.glob("*/blocks/*.json")
    for file in json.loads(manifest.read_text())["files"]:
        contents = (manifest.parents[1] / file["path"]).read_bytes()
        assert file["adler32"] == f"{zlib.adler32(contents):08x}"

    path = find_file(destination, "packed")
    contents = bytearray(path.read_bytes())
    contents[contents.index(packed[:64]) + 100] ^= 1
    path.write_bytes(contents)
    result = cluster.call("audit", destination, check=False)
    assert result.returncode == 1 and "is damaged" in result.stdout + result.stderr
    with pytest.raises(RuntimeError, match=f"event={expected[0][0]} is damaged"):
        list_events(run, "packed")
    assert list_events(run, "packed", first_event=expected[-1][0]) == expected[-1:]


@pytest.mark.parametrize("compression", ["gzip", "zstd:0", "zstd:20", "zstd:", 3])
def test_refuse_unknown_compression(cluster, compression):
    settings = {**SETTINGS, "selection.stream": [{"name": "packed", "compression": compression}]}
    result = cluster.call("check", cluster.write_scenario(settings), check=False)
    assert result.returncode == 2 and "compression" in result.stderr
