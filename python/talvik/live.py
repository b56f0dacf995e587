"""Samples the events of a running cluster. See docs/reference/monitoring.md."""

import math
import struct
import time
from collections import OrderedDict, deque
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from ._api import ApiClient, PathArgument
from ._reader import InputError
from .outcome import Outcome

MAX_RATE_HZ = 1000

_POLL_INTERVAL_S = 0.1
_OUTAGE_TIMEOUT_S = 30
_IDLE_NODE_TIMEOUT_S = 5
_MAX_RECENT_EVENT_COUNT = 60 * MAX_RATE_HZ
_MAX_CURSOR_STEP = 2**32 - 1
_SAMPLE_HEADER = struct.Struct("<IQHHI")
_SAMPLE_CONTEXT = struct.Struct("<IH")
_FRAGMENT_HEADER = struct.Struct("<4xI8xq4xH2x")
_INCOMPLETE_FLAG = 1
_SELECTION_ERROR_FLAG = 2
_REDUCED_FLAG = 4


@dataclass(eq=False)
class LiveEvent:
    """An event with the verdict of its filter, which is not yet committed."""

    run: int
    number: int
    outcome: Outcome
    selection_error: bool
    paths: list[str]
    luminosity_block: int
    trigger_type: int
    trigger_time_ns: int | None = None
    fragments: list[NDArray[np.uint8] | None] = field(default_factory=list, repr=False)
    """The payloads by source id, as read-only views; None for a missing source."""

    @property
    def missing_sources(self) -> list[int]:
        return [source for source, payload in enumerate(self.fragments) if payload is None]


def _read_fragments(event: LiveEvent, source_count: int, data: memoryview) -> None:
    event.fragments = [None] * source_count
    offset = 0
    while offset < len(data):
        size, event.trigger_time_ns, source = _FRAGMENT_HEADER.unpack_from(data, offset)
        offset += _FRAGMENT_HEADER.size
        event.fragments[source] = np.frombuffer(data[offset:offset + size], np.uint8)
        offset += (size + 7) // 8 * 8


class Subscription(Iterator[LiveEvent]):
    """The iterator that `subscribe` returns. It holds no connection, and needs no closing."""

    def __init__(self, client: ApiClient, rate: float, timeout: float | None) -> None:
        self._client = client
        self._rate = rate
        self._timeout = math.inf if timeout is None else timeout
        self._storage_urls = self._fetch_storage_urls()
        self._failure_count = 0
        self._cursor: int | None = None
        self._poll_time = self._progress_time = time.monotonic()
        self._budget = 0.0
        self._events: deque[LiveEvent] = deque()
        self._recent_events: OrderedDict[tuple[int, int, int | None], None] = OrderedDict()
        self._menu_run = 0
        self._path_names: list[str] = []

    def __next__(self) -> LiveEvent:
        start_time = answer_time = time.monotonic()
        while not self._events:
            time.sleep(max(0, self._poll_time + _POLL_INTERVAL_S - time.monotonic()))
            try:
                self._poll_samples()
                answer_time = time.monotonic()
                if not self._events and answer_time - start_time >= self._timeout:
                    raise StopIteration
            except ConnectionError:
                self._failure_count += 1
                self._storage_urls = []
                if time.monotonic() - answer_time >= min(self._timeout, _OUTAGE_TIMEOUT_S):
                    raise
        return self._events.popleft()

    def _fetch_storage_urls(self) -> list[str]:
        return list(self._client.fetch_document("/v1/status?local=true")["storage_urls"])

    def _poll_samples(self) -> None:
        now = time.monotonic()
        self._budget = min(self._budget + (now - self._poll_time) * self._rate, self._rate + 1)
        self._poll_time = now
        self._storage_urls = self._storage_urls or self._fetch_storage_urls()
        url = self._storage_urls[self._failure_count % len(self._storage_urls)]
        cursor = "" if self._cursor is None else f"&cursor={self._cursor}"
        query = f"context=true&rate={math.ceil(self._rate)}&count={int(self._budget)}{cursor}"
        body = memoryview(self._client.fetch_body(url, f"/v1/samples?{query}"))
        (next_cursor,) = struct.unpack_from("<Q", body)
        if self._cursor is not None and (next_cursor - self._cursor) % 2**64 > _MAX_CURSOR_STEP:
            # Another process answers, possibly of a new cluster that reuses the run numbers.
            self._menu_run = 0
            self._recent_events.clear()
        if next_cursor != self._cursor:
            self._cursor, self._progress_time = next_cursor, now
        elif now - self._progress_time >= _IDLE_NODE_TIMEOUT_S:
            # The filters or the manager may be unable to reach this node.
            self._failure_count += 1
        body = body[8:]
        while body:
            body = self._read_sample(body)
            self._budget -= 1

    def _read_sample(self, data: memoryview) -> memoryview:
        """Returns the rest of `data`."""
        run, number, source_count, flags, path_count = _SAMPLE_HEADER.unpack_from(data)
        tail = struct.Struct(f"<{path_count}HI")
        *path_indices, size = tail.unpack_from(data, _SAMPLE_HEADER.size)
        data = data[_SAMPLE_HEADER.size + tail.size:]
        if run > self._menu_run:
            menu = self._client.fetch_document("/v1/paths", min_run=run)
            self._menu_run = menu["run"]
            self._path_names = [path["name"] for path in menu["paths"]]
        if run == self._menu_run:  # An earlier run may have had other paths.
            outcome = Outcome.INCOMPLETE if flags & _INCOMPLETE_FLAG else Outcome.ACCEPTED
            if flags & _REDUCED_FLAG or not (flags or path_indices):
                outcome = Outcome.REJECTED
            event = LiveEvent(run, number, outcome,
                              bool(flags & _SELECTION_ERROR_FLAG),
                              [self._path_names[index] for index in path_indices],
                              *_SAMPLE_CONTEXT.unpack_from(data, size))
            _read_fragments(event, source_count, data[:size])
            self._add_event(event)
        return data[size + _SAMPLE_CONTEXT.size:]

    def _add_event(self, event: LiveEvent) -> None:
        """Ignores a further sample of a recent event, which a reassignment or a hedge causes."""
        key = event.run, event.number, event.trigger_time_ns
        if key in self._recent_events:
            return
        self._recent_events[key] = None
        if len(self._recent_events) > _MAX_RECENT_EVENT_COUNT:
            self._recent_events.popitem(last=False)
        self._events.append(event)


def subscribe(
    cluster: PathArgument,
    rate: float = 10,
    *,
    timeout: float | None = None,
    token: str | None = None,
    ca_file: PathArgument | None = None,
) -> Subscription:
    """Yields a uniform sample of all events, rejected ones too, at up to `rate` events per second.

    `cluster` is a data directory, a cluster file, or the URL of a manager. A URL may need `token`
    and `ca_file`. A consumer that is slow misses events, and never delays the run. The iteration
    continues through failovers and into later runs, and ends after `timeout` seconds without an
    event. It raises ConnectionError if the cluster has not answered for 30 s, or for `timeout`.
    """
    if not 0 < rate <= MAX_RATE_HZ:
        raise InputError(f"rate={rate} must be above 0 and at most {MAX_RATE_HZ} events per second")
    return Subscription(ApiClient(cluster, token, ca_file), rate, timeout)
