#!/usr/bin/python3
"""Trigger hardware as talvik/trigger.h describes it.

It appends each trigger to hardware.triggers, which the front ends of recording_plugins.cpp follow,
and each run's counters to hardware.runs: the final ones, and those at each block boundary. With
--port it also serves the plug-ins of other hosts; see hardware_link.h.
"""

import argparse
import bisect
import collections
import contextlib
import json
import os
import random
import select
import socket
import struct
import time
from pathlib import Path

from plugin_records import CALIBRATION_TYPE, FORWARD_TYPE, RECORD, TRIGGER

Write = collections.namedtuple(
    "Write", "token sequence kind run_id run credit_limit acknowledged_end block_time time "
    "dead_time vetoed calibration_first_event calibration_credit")
WRITE = struct.Struct("<7Q3q3Q")
START, JOIN, PAUSE, RESUME, RESYNC, STOP = range(1, 7)
HOLD = 64
OK, FAILED, NO_RUN = 0, -1, 2
MAX_RECORD_COUNT = 8192


class Hardware:
    def __init__(self, directory, rate, type_fraction):
        self.rate = rate
        self.type_fraction = type_fraction
        self.calibration_events = []
        self.calibration_first_event = self.calibration_credit = 0
        self.trigger_log = (directory / "hardware.triggers").open("ab", buffering=0)
        self.run_log = (directory / "hardware.runs").open("a", buffering=1)
        self.records = collections.deque()
        self.mode = STOP
        self.token = self.credit_limit = 0
        self.run_id = self.run = None
        self.origin = self.time = self.offer_time = 0
        self.next_event = self.vetoed = self.dead_time = 0
        self.block_time = self.start_time = 0
        self.boundaries = []

    def get_counters(self):
        return {name: getattr(self, name) for name in ("time", "next_event", "vetoed", "dead_time")}

    def draw_interval(self):
        return 25 + round(random.expovariate(self.rate) * 1e9)

    def draw_type(self):
        """Returns the type of `next_event`. A tenth of the special triggers are calibrations."""
        if random.random() >= self.type_fraction:
            return 0
        events = self.calibration_events
        used_credit = len(events) - bisect.bisect_left(events, self.calibration_first_event)
        if random.random() >= 0.1 or used_credit >= self.calibration_credit:
            return FORWARD_TYPE
        events.append(self.next_event)
        return CALIBRATION_TYPE

    def can_fire(self):
        return self.mode == RESUME and self.next_event < self.credit_limit

    def advance_time(self, run_time):
        while self.time < run_time:
            boundary = (self.time // self.block_time + 1) * self.block_time
            end_time = min(run_time, boundary)
            self.dead_time += 0 if self.can_fire() else end_time - self.time
            self.time = end_time
            if end_time == boundary:
                self.boundaries.append(self.get_counters())

    def fire_due_triggers(self):
        """Returns their records."""
        if self.mode == STOP:
            return b""
        now = time.monotonic_ns() - self.origin
        rows = []
        while self.offer_time < now:
            self.advance_time(self.offer_time)
            if self.can_fire():
                trigger_type = self.draw_type()
                rows.append(RECORD.pack(TRIGGER, 0, 0, self.run, self.next_event, self.time, 0, 0,
                                        0, trigger_type, 0))
                if len(self.records) < MAX_RECORD_COUNT:
                    self.records.append((self.next_event, self.time, trigger_type))
                self.next_event += 1
            elif self.mode != PAUSE:
                self.vetoed += 1
            self.offer_time += self.draw_interval()
        self.advance_time(now)
        data = b"".join(rows)
        self.trigger_log.write(data)
        return data

    def start_run(self, write):
        self.run_id, self.run, self.mode = write.run_id, write.run, RESUME
        self.next_event, self.vetoed = write.acknowledged_end, write.vetoed
        self.time, self.dead_time = write.time, write.dead_time
        self.origin = time.monotonic_ns() - self.time
        self.offer_time = self.time + self.draw_interval()
        self.records.clear()
        self.calibration_events.clear()
        self.block_time, self.start_time, self.boundaries = write.block_time, write.time, []

    def apply_write(self, write):
        if write.token < self.token:
            return FAILED
        self.token = write.token
        if write.run_id != self.run_id:
            if write.kind != START:
                return NO_RUN
            self.start_run(write)
        if write.kind in (PAUSE, HOLD, RESUME, STOP) and self.mode != STOP:
            self.mode = write.kind
            if self.mode == STOP:
                print(json.dumps({"run": self.run, "boundaries": self.boundaries,
                                  "start_time": self.start_time, **self.get_counters()}),
                      file=self.run_log)
        self.credit_limit = write.credit_limit
        self.calibration_first_event = write.calibration_first_event
        self.calibration_credit = write.calibration_credit
        while self.records and self.records[0][0] < write.acknowledged_end:
            self.records.popleft()
        return OK

    def answer_write(self, data):
        write = Write(*WRITE.unpack(data))
        result = self.apply_write(write)
        return struct.pack(
            f"<Q4q{3 + 3 * len(self.records)}Q", write.sequence, result, self.time,
            time.monotonic_ns() - self.origin, self.dead_time, self.next_event, self.vetoed,
            len(self.records), *(value for record in self.records for value in record))


class Connection:
    """Buffers both directions, so that a paused peer neither blocks the hardware nor loses data."""

    def __init__(self, listener):
        self.socket = listener.accept()[0]
        self.socket.setblocking(False)
        if self.socket.family == socket.AF_INET:
            self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.input, self.output = bytearray(), bytearray()
        self.is_open = True

    def fileno(self):
        return self.socket.fileno()

    def receive_bytes(self):
        data = b""
        with contextlib.suppress(OSError):
            data = self.socket.recv(WRITE.size - len(self.input))
        self.input += data
        self.is_open = bool(data)

    def send_bytes(self, data):
        self.output += data
        if self.output:
            with contextlib.suppress(OSError):  # receive_bytes finds a closed connection.
                del self.output[:self.socket.send(self.output)]


def serve_plugins(hardware, register_listeners, trigger_listeners):
    writers, front_ends = [], []
    while True:
        readable = select.select([*register_listeners, *trigger_listeners, *writers, *front_ends],
                                 [], [], 0.003)[0]
        for item in readable:
            if isinstance(item, Connection):
                item.receive_bytes()
            else:
                (writers if item in register_listeners else front_ends).append(Connection(item))
        triggers = hardware.fire_due_triggers()
        for connection in front_ends:
            connection.send_bytes(triggers)
        for connection in writers:
            reply = b""
            if len(connection.input) == WRITE.size:
                reply = hardware.answer_write(connection.input)
                connection.input.clear()
            connection.send_bytes(reply)
        for connections in (writers, front_ends):
            connections[:] = [connection for connection in connections if connection.is_open]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=Path, required=True, help="the record_directory")
    parser.add_argument("--rate", type=float, required=True, help="offered triggers per second")
    parser.add_argument("--type-fraction", type=float, default=0,
                        help="of the triggers that have the type 1 or 2")
    parser.add_argument("--address", default="127.0.0.1", help="on which --port listens")
    parser.add_argument("--port", type=int, help="for the trigger; front ends use the next one")
    arguments = parser.parse_args()
    arguments.records.mkdir(exist_ok=True)
    hardware = Hardware(arguments.records, arguments.rate, arguments.type_fraction)
    os.chdir(arguments.records)
    register_listeners = [socket.create_server("hardware.socket", family=socket.AF_UNIX)]
    trigger_listeners = []
    if arguments.port:
        register_listeners.append(socket.create_server((arguments.address, arguments.port)))
        trigger_listeners.append(socket.create_server((arguments.address, arguments.port + 1)))
    print("ready", flush=True)
    serve_plugins(hardware, register_listeners, trigger_listeners)


if __name__ == "__main__":
    main()
