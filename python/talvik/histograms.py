"""The histograms and path costs that a selection has filled. See docs/reference/data-access.md."""

import enum
import json
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, overload
from urllib.parse import urlencode

import numpy as np
from numpy.typing import NDArray

from ._api import ApiClient, PathArgument
from ._reader import InputError, query_histograms

_QUERY_TIMEOUT_S = 60
_MAX_NUMBER = 2**32 - 1


class Kind(str, enum.Enum):
    COUNT = "COUNT"


@dataclass(frozen=True)
class AxisTraits:
    circular: bool = False
    discrete: bool = False
    underflow: bool = True
    overflow: bool = True


class Axis(Sequence[tuple[float, float]]):
    """The lower and upper edge of each bin, without the underflow and the overflow."""

    traits = AxisTraits()

    def __init__(self, document: dict[str, Any]) -> None:
        self.label: str = document["metadata"]["label"]
        self.edges: NDArray[np.float64] = (
            np.array(document["edges"], float) if document["type"] == "variable"
            else np.linspace(document["lower"], document["upper"], document["bins"] + 1))

    def __len__(self) -> int:
        return len(self.edges) - 1

    @overload
    def __getitem__(self, index: int) -> tuple[float, float]: ...

    @overload
    def __getitem__(self, index: slice) -> list[tuple[float, float]]: ...

    def __getitem__(self, index: int | slice) -> tuple[float, float] | list[tuple[float, float]]:
        if isinstance(index, slice):
            return [self[position] for position in range(len(self))[index]]
        return float(self.edges[:-1][index]), float(self.edges[1:][index])

    def __eq__(self, other: object) -> bool:
        return isinstance(other, Axis) and np.array_equal(self.edges, other.edges)


class Histogram:
    """A PlottableHistogram of the Unified Histogram Interface (UHI), whose names it follows.

    With `flow`, each axis of an array starts with the underflow and ends with the overflow.
    """

    kind = Kind.COUNT

    def __init__(self, document: dict[str, Any]) -> None:
        self._document = document
        self.name: str = document["metadata"]["name"]
        self.label: str = document["metadata"]["label"]
        self.axes = tuple(map(Axis, document["axes"]))

    def values(self, flow: bool = False) -> NDArray[np.float64]:
        """Returns the sum of the weights in each bin."""
        return self._get_array("values", flow)

    def variances(self, flow: bool = False) -> NDArray[np.float64]:
        """Returns the sum of the squared weights in each bin."""
        return self._get_array("variances", flow)

    def counts(self, flow: bool = False) -> NDArray[np.float64]:
        """Returns the effective number of entries in each bin."""
        values, variances = self.values(flow), self.variances(flow)
        counts: NDArray[np.float64] = np.divide(values**2, variances, out=np.zeros_like(values),
                                                where=variances > 0)
        return counts

    def _get_array(self, name: str, flow: bool) -> NDArray[np.float64]:
        array = np.array(self._document["storage"][name], float)
        return array if flow else array[(slice(1, -1),) * len(self.axes)]

    def _to_uhi_(self) -> dict[str, Any]:
        return {**self._document, "storage": {"type": "weighted", "values": self.values(True),
                                              "variances": self.variances(True)}}

    def __repr__(self) -> str:
        bins = "x".join(str(len(axis)) for axis in self.axes)
        return f"Histogram(name={self.name!r}, bins={bins}, sum={self.values(True).sum():g})"


class Histograms(Mapping[str, Histogram]):
    """The sums of some luminosity blocks, by name.

    Of the `event_count` events of those blocks, `filled_count` have filled them, and
    `unselected_count` have no verdict. Unless `is_complete`, the fills of the others are missing.
    `blocks` says that for each block. `path_cpu_seconds` is the sum over the filling events.
    """

    def __init__(self, document: dict[str, Any]) -> None:
        self._histograms = {name: Histogram(document["histograms"][name])
                            for name in document["names"]}
        self.event_count: int = document["events"]
        self.filled_count: int = document["filled_events"]
        self.unselected_count: int = document["unselected_events"]
        self.is_complete: bool = document["is_complete"]
        self.blocks: list[dict[str, Any]] = document["blocks"]
        self.path_cpu_seconds: dict[str, float] = {
            path["name"]: path["cpu_seconds"] for path in document["paths"]}

    def __getitem__(self, name: str) -> Histogram:
        return self._histograms[name]

    def __iter__(self) -> Iterator[str]:
        return iter(self._histograms)

    def __len__(self) -> int:
        return len(self._histograms)


def _check_numbers(**numbers: int | None) -> None:
    for name, number in numbers.items():
        if number is not None and not 0 <= number <= _MAX_NUMBER:
            raise InputError(f"{name}={number} must be from 0 to {_MAX_NUMBER}")


def load_histograms(directory: PathArgument, run: int, *, first_block: int = 0,
                    end_block: int | None = None, name: str = "*") -> Histograms:
    """Sums the luminosity blocks from `first_block` to before `end_block`, by default all that have
    ended. `directory` is a data directory, a destination of `talvik transfer`, or one run in that.
    `name` is a shell pattern."""
    _check_numbers(run=run, first_block=first_block, end_block=end_block)
    return Histograms(json.loads(query_histograms(directory, run, first_block, end_block, name)))


def fetch_histograms(cluster: PathArgument, run: int, *, first_block: int = 0,
                     end_block: int | None = None, name: str = "*", token: str | None = None,
                     ca_file: PathArgument | None = None) -> Histograms:
    """Like load_histograms, from a running cluster; see talvik.subscribe for the other arguments.
    Raises ConnectionError if no manager is active."""
    _check_numbers(run=run, first_block=first_block, end_block=end_block)
    parameters = {"first_block": first_block, "name": name,
                  **({} if end_block is None else {"end_block": end_block})}
    client = ApiClient(cluster, token, ca_file, read_timeout_s=_QUERY_TIMEOUT_S)
    client.find_managers()
    return Histograms(client.fetch_document(f"/v1/runs/{run}/histograms?{urlencode(parameters)}"))
