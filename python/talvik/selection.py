"""The types of a Python selection's arguments, for annotations (docs/reference/selection.md)."""

from collections.abc import Iterator, Sequence
from typing import Any, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

# (label, bin_count, lower, upper) or (label, edges)
AxisArgument = tuple[str, int, float, float] | tuple[str, Sequence[float]]


class Histogram(Protocol):
    """The handle of a booked histogram."""


class Context(Protocol):
    """Valid only during `Selection.__init__`."""

    parameters: dict[str, Any]
    source_count: int
    filter_index: int
    is_offline: bool

    def book_histogram(self, name: str, title: str, *axes: AxisArgument) -> Histogram: ...

    def book_path_times(self) -> None: ...


class Fragments(Protocol):
    """Read-only views of the payloads, by source. A masked source has None."""

    def __getitem__(self, source: int) -> NDArray[np.uint8] | None: ...

    def __iter__(self) -> Iterator[NDArray[np.uint8] | None]: ...

    def __len__(self) -> int: ...


class Event(Protocol):
    """Valid only during `Selection.select_event`, and so are the contents of its views."""

    run: int
    number: int
    trigger_time_ns: int
    trigger_type: int
    luminosity_block: int
    fragments: Fragments


class Output(Protocol):
    """Valid only during `Selection.select_event`."""

    def fire_path(self, path: str) -> None: ...

    def add_product(self, name: str, values: bytes | NDArray[Any]) -> None: ...

    def fill_histogram(self, histogram: Histogram, x: ArrayLike, y: ArrayLike | None = None, *,
                       weight: ArrayLike = 1) -> None:
        """Each argument is a number, or an array with an element for each fill."""

    def add_path_time(self, path: str, cpu_time_ns: int) -> None: ...
