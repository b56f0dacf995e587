from os import PathLike
from typing import Any

import numpy as np
from numpy.typing import NDArray


class InputError(ValueError):
    ...


class StoredEvent:
    event: int
    trigger_time_ns: int | None
    selection_error: bool
    reduced: bool
    trigger_type: int | None
    luminosity_block: int | None
    conditions_version: str
    missing_sources: list[int]
    outcome: int

    def view_products(self) -> dict[str, NDArray[np.uint8]]: ...
    def view_fragments(self) -> list[NDArray[np.uint8] | None]: ...


class EventReader:
    def read_event(self) -> StoredEvent | None: ...


class RawFragment:
    source: int
    event: int
    trigger_time_ns: int
    has_valid_checksum: bool
    payload: NDArray[np.uint8]


class RawFragmentReader:
    def read_fragment(self) -> RawFragment | None: ...


class OutcomeReader:
    def read_rows(self, max_row_count: int, /) -> dict[str, NDArray[Any]]: ...


class RunInfo:
    first_event: int
    source_count: int
    unix_time_ns: int
    end_event: int
    stopped: bool
    pruned: bool
    configuration: str
    plugins: str


class RunReader:
    def __init__(self, data_directory: str | PathLike[str], run: int, /) -> None: ...
    def get_info(self) -> RunInfo: ...
    def list_paths(self, paths: int, /) -> list[str]: ...
    def list_streams(self, paths: int, /) -> list[str]: ...
    def list_event_paths(self, event: StoredEvent, /) -> list[str]: ...
    def list_event_tags(self, event: StoredEvent, /) -> list[str]: ...
    def read_path_counts(self) -> dict[str, NDArray[Any]]: ...
    def read_type_dead_times(self) -> dict[int, NDArray[Any]]: ...
    def read_conditions(self) -> dict[int, list[str]]: ...
    def open_events(self, first: int, end: int, stream: str | None, /) -> EventReader: ...
    def open_outcomes(self, first: int, end: int, /) -> OutcomeReader: ...
    def open_raw_fragments(self) -> RawFragmentReader: ...

    def read_luminosity_blocks(
        self, max_dead_time: float, max_missing: float, max_errors: float, max_uncertainty: float,
        sources: set[int], /
    ) -> dict[str, NDArray[Any]]: ...


def list_runs(data_directory: str | PathLike[str], /) -> list[int]: ...


def query_histograms(directory: str | PathLike[str], run: int, first_block: int,
                     end_block: int | None, pattern: str, /) -> str: ...
