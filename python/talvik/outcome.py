"""The outcome of an event."""

import enum


class Outcome(enum.IntEnum):
    """The values of the `outcome` column."""

    REJECTED = 0
    ACCEPTED = 1
    INCOMPLETE = 2
