"""Replaces a transfer's destination by an empty directory at times, as if it were unmounted."""

import contextlib
import ctypes
import os
import random
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

LIBC = ctypes.CDLL(None, use_errno=True)
AT_FDCWD, RENAME_EXCHANGE = -100, 2


def exchange_directories(first, second):
    if LIBC.renameat2(AT_FDCWD, bytes(first), AT_FDCWD, bytes(second), RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(first))


def repeat_outages(destination, generator, stopping):
    """Whatever a transfer writes during an outage is lost. The first one follows a first block."""
    substitute = destination.with_name("substitute")
    while not stopping.wait(generator.uniform(0.1, 2)):
        if any(destination.glob("run-*/blocks/*.json")):
            substitute.mkdir(exist_ok=True)
            exchange_directories(destination, substitute)
            stopping.wait(generator.uniform(0, generator.choice([0.02, 0.2, 2])))
            exchange_directories(destination, substitute)
            shutil.rmtree(substitute, ignore_errors=True)


@contextlib.contextmanager
def interrupt_destination(destination, seed):
    stopping = threading.Event()
    with ThreadPoolExecutor() as executor:
        future = executor.submit(repeat_outages, destination, random.Random(seed), stopping)
        try:
            yield
        finally:
            stopping.set()
        future.result()
