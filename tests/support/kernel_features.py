"""Skips the tests that need a feature which the kernel lacks."""

import subprocess
from pathlib import Path

import pytest

PROBE = Path(__file__).with_name("require_private_network.sh")
SKIP_STATUS = 77


def require_network_features(keys, faults):
    """Skips the test if a scenario with `keys` and `faults` needs an unsupported network."""
    if (any(key.startswith("network") for key in keys)
            or any(fault["action"] in ("partition", "throttle") for fault in faults)):
        result = subprocess.run([PROBE], text=True, capture_output=True)
        if result.returncode == SKIP_STATUS:
            pytest.skip(result.stdout.strip())
        assert result.returncode == 0, result.stderr
