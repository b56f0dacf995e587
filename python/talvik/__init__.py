"""Reads the events and outcomes of Talvik runs. See docs/reference/data-access.md.

An unknown directory, run or stream raises InputError, a ValueError. Data with no good copy raises
RuntimeError.
"""

import enum
import json
from collections.abc import Iterable, Iterator
from functools import cached_property
from os import PathLike
from typing import Any

import numpy as np
from numpy.typing import NDArray

from ._reader import EventReader, InputError, RawFragment, RunReader, StoredEvent, list_runs
from .histograms import Histogram, Histograms, fetch_histograms, load_histograms
from .live import LiveEvent, Subscription, subscribe
from .outcome import Outcome

__all__ = ["Event", "EventIterator", "Flag", "Histogram", "Histograms", "InputError", "LiveEvent",
           "Outcome", "QualityFlag", "RawFragment", "Run", "Subscription", "fetch_histograms",
           "list_runs", "load_histograms", "subscribe"]

_UINT64_MAX = 2**64 - 1

Columns = dict[str, NDArray[Any]]


class Flag(enum.IntFlag):
    """The bits of the `flags` column."""

    SELECTION_ERROR = 1
    LATENCY_BOUND = 2
    TRIGGER_RECORD_LOST = 4
    REDUCED = 8


class QualityFlag(enum.IntFlag):
    """The bits of the `quality_flags` column: why a luminosity block is not good."""

    NO_EVENTS = 1
    DEAD_TIME = 2
    MISSING_SOURCES = 4
    SELECTION_ERRORS = 8
    UNCERTAIN = 16
    MIXED_PRESCALES = 32
    LOST_EVENTS = 64
    QUALITY_UNKNOWN = 128
    MIXED_CONDITIONS = 256
    MISSING_FILES = 512
    COUNT_IS_LOWER_BOUND = 1024
    COUNT_DISPUTED = 2048
    PLAYBACK = 4096
    TIMES_LOST = 8192


class Event:
    """An accepted or incomplete event, or the record of a rejected one that only reduced streams
    keep. Its checksums have been verified."""

    def __init__(self, stored: StoredEvent, reader: RunReader) -> None:
        self._stored = stored
        self._reader = reader
        self.number = stored.event
        self.outcome = Outcome(stored.outcome)
        self.trigger_time_ns = stored.trigger_time_ns
        self.selection_error = stored.selection_error
        self.missing_sources = stored.missing_sources
        self.reduced = stored.reduced
        self.trigger_type = stored.trigger_type
        self.luminosity_block = stored.luminosity_block
        self.conditions_version = stored.conditions_version

    @cached_property
    def fragments(self) -> list[NDArray[np.uint8] | None]:
        """The payloads by source id, as read-only views; None for a missing or dropped source.

        A view keeps a read buffer of several MB alive. Copy a fragment to retain only its bytes.
        """
        return self._stored.view_fragments()

    @cached_property
    def products(self) -> dict[str, NDArray[np.uint8]]:
        """What the selection attached to the event, by name, as read-only views."""
        return self._stored.view_products()

    @property
    def paths(self) -> list[str]:
        """The names of the trigger paths that kept the event."""
        return self._reader.list_event_paths(self._stored)

    @property
    def streams(self) -> list[str]:
        """The stream tags of `paths`."""
        return self._reader.list_event_tags(self._stored)

    def __repr__(self) -> str:
        return f"Event(number={self.number}, outcome={self.outcome.name}, paths={self.paths})"


class EventIterator(Iterator[Event]):
    """Yields events. After a RuntimeError for unreadable events, it continues behind them."""

    def __init__(self, events: EventReader, reader: RunReader) -> None:
        self._events = events
        self._reader = reader

    def __next__(self) -> Event:
        stored = self._events.read_event()
        if stored is None:
            raise StopIteration
        return Event(stored, self._reader)


class Run:
    """Run `number` of `data_directory`. Iterating it yields each stored event once.

    `data_directory` may also be a destination of `talvik transfer`, one run in it, a stream file,
    or a directory of stream files.
    """

    def __init__(self, data_directory: str | PathLike[str], number: int) -> None:
        self._reader = RunReader(data_directory, number)
        info = self._reader.get_info()
        self.number = number
        self.first_event = info.first_event
        self.source_count = info.source_count
        self.unix_time_ns = info.unix_time_ns
        self.stopped = info.stopped
        self.end_event = None if info.end_event == _UINT64_MAX else info.end_event
        self.pruned = info.pruned
        self.configuration = info.configuration
        self.plugins: dict[str, Any] = json.loads(info.plugins)
        self.paths = self._reader.list_paths(_UINT64_MAX)
        self.streams = self._reader.list_streams(_UINT64_MAX)

    def __iter__(self) -> EventIterator:
        return self.read_events()

    def read_events(
        self, *, stream: str | None = None, first_event: int = 0, end_event: int = _UINT64_MAX
    ) -> EventIterator:
        """Yields the stored events from `first_event` to before `end_event`, in event order.

        With `stream`, yields only the events of this stream: a tag of `streams`, "errors",
        "incomplete" or "untagged".
        """
        return EventIterator(self._reader.open_events(first_event, end_event, stream), self._reader)

    def read_raw_fragments(self) -> Iterator[RawFragment]:
        """Yields the fragments that are in no event, ordered by source. After a RuntimeError for
        unreadable ones, it continues behind them."""
        return iter(self._reader.open_raw_fragments().read_fragment, None)

    def load_outcomes(self, *, first_event: int = 0, end_event: int = _UINT64_MAX) -> Columns:
        """Returns one array per column, with one row for each event, rejected ones too."""
        return self._reader.open_outcomes(first_event, end_event).read_rows(_UINT64_MAX)

    def load_luminosity_blocks(
        self, *, max_dead_time: float = 0.05, max_missing: float = 0, max_errors: float = 0,
        max_uncertainty: float = 0.001, sources: Iterable[int] = ()
    ) -> Columns:
        """Returns the counts, live time and quality, with one row for each luminosity block.

        The arguments are the limits of `talvik good-blocks`, and decide `quality_flags`.
        """
        limits = {"max_dead_time": max_dead_time, "max_missing": max_missing,
                  "max_errors": max_errors, "max_uncertainty": max_uncertainty}
        for name, limit in limits.items():
            if not 0 <= limit <= 1:
                raise InputError(f"{name}={limit} must be from 0 to 1")
        source_ids = set(sources)
        if not source_ids <= set(range(self.source_count)):
            raise InputError(f"sources={source_ids} must be from 0 to {self.source_count - 1}")
        return self._reader.read_luminosity_blocks(
            max_dead_time, max_missing, max_errors, max_uncertainty, source_ids)

    def load_path_counts(self) -> Columns:
        """Returns `prescale`, `fired` and `kept`, with the rows of load_luminosity_blocks and one
        column for each of `paths`."""
        return self._reader.read_path_counts()

    def load_type_dead_times(self) -> dict[int, NDArray[np.int64]]:
        """Returns, by trigger type, the part of each block's `live_time_ns` in which its
        `max_in_flight` was reached. It omits a type without any."""
        return self._reader.read_type_dead_times()

    def load_conditions(self) -> dict[int, list[str]]:
        """Returns the versions of the conditions that the selection used, by luminosity block."""
        return self._reader.read_conditions()

    def read_outcome_chunks(self, row_count: int = 1_000_000) -> Iterator[Columns]:
        """Like load_outcomes, in chunks of `row_count` rows, for runs that exceed the memory."""
        if row_count < 1:
            raise InputError(f"row_count={row_count} must be at least 1")
        outcomes = self._reader.open_outcomes(0, _UINT64_MAX)
        while len((columns := outcomes.read_rows(row_count))["event"]) > 0:
            yield columns
