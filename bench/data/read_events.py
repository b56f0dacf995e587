"""Measures how fast the Python package reads a run: read_events.py DATA_DIRECTORY RUN."""

import sys
import time

import talvik


def main() -> None:
    run = talvik.Run(sys.argv[1], int(sys.argv[2]))
    start = time.perf_counter()
    event_count = byte_count = 0
    for event in run:
        event_count += 1
        byte_count += sum(fragment.size for fragment in event.fragments if fragment is not None)
    seconds = time.perf_counter() - start
    print(f"{event_count} events in {seconds:.2f} s: {byte_count / seconds / 1e9:.2f} GB/s")
    start = time.perf_counter()
    row_count = sum(len(chunk["event"]) for chunk in run.read_outcome_chunks())
    print(f"{row_count} outcomes in {time.perf_counter() - start:.2f} s")


if __name__ == "__main__":
    main()
