#!/usr/bin/python3
"""Runs a command again and again until SIGTERM, and kills it each time after a random interval."""

import contextlib
import random
import subprocess
import sys
import time

from node_cluster import SUPERVISED_COMMAND

while True:
    with contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(SUPERVISED_COMMAND + sys.argv[1:], timeout=random.uniform(0.05, 4))
    time.sleep(0.1)
