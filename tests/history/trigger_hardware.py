#!/usr/bin/python3
"""Trigger hardware as talvik/trigger.h describes it, for the nodes of one host.

It appends each trigger to hardware.triggers, which the front ends of recording_plugins.cpp follow,
and each run's final counters to hardware.runs.
"""

import argparse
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

from plugin_records import RECORD, TRIGGER

Write = collections.namedtuple(
    "Write", "token sequence kind run_id run credit_limit acknowledged_end block_time time "
    "dead_time vetoed")
WRITE = struct.Struct("<7Q3qQ")
START, JOIN, PAUSE, RESUME, RESYNC, STOP = range(1, 7)
HOLD = 64
OK, FAILED, NO_RUN = 0, -1, 2
MAX_RECORD_COUNT = 8192


class Hardware:
    def __init__(self, directory, rate):
        self.rate = rate
        self.trigger_log = (directory / "hardware.triggers").open("ab", buffering=0)
        self.run_log = (directory / "hardware.runs").open("a", buffering=1)
        self.records = collections.deque()
        self.mode = STOP
        self.token = self.credit_limit = 0
        self.run_id = self.run = None
        self.origin = self.time = self.offer_time = 0
        self.next_event = self.vetoed = self.dead_time = 0

    def draw_interval(self):
        return 25 + round(random.expovariate(self.rate) * 1e9)

    def can_fire(self):
        return self.mode == RESUME and self.next_event < self.credit_limit

    def advance_time(self, run_time):
        self.dead_time += 0 if self.can_fire() else run_time - self.time
        self.time = run_time

    def fire_due_triggers(self):
        if self.mode == STOP:
            return
        now = time.monotonic_ns() - self.origin
        rows = []
        while self.offer_time < now:
            self.advance_time(self.offer_time)
            if self.can_fire():
                rows.append(RECORD.pack(TRIGGER, 0, 0, self.run, self.next_event, self.time, 0, 0))
                if len(self.records) < MAX_RECORD_COUNT:
                    self.records.append((self.next_event, self.time))
                self.next_event += 1
            elif self.mode != PAUSE:
                self.vetoed += 1
            self.offer_time += self.draw_interval()
        self.advance_time(now)
        self.trigger_log.write(b"".join(rows))

    def start_run(self, write):
        self.run_id, self.run, self.mode = write.run_id, write.run, RESUME
        self.next_event, self.vetoed = write.acknowledged_end, write.vetoed
        self.time, self.dead_time = write.time, write.dead_time
        self.origin = time.monotonic_ns() - self.time
        self.offer_time = self.time + self.draw_interval()
        self.records.clear()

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
                print(json.dumps({name: getattr(self, name) for name in
                                  ("run", "time", "vetoed", "dead_time")}), file=self.run_log)
        self.credit_limit = write.credit_limit
        while self.records and self.records[0][0] < write.acknowledged_end:
            self.records.popleft()
        return OK

    def answer_write(self, data):
        write = Write(*WRITE.unpack(data))
        result = self.apply_write(write)
        return struct.pack(
            f"<Q4q{3 + 2 * len(self.records)}Q", write.sequence, result, self.time,
            time.monotonic_ns() - self.origin, self.dead_time, self.next_event, self.vetoed,
            len(self.records), *(value for record in self.records for value in record))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--records", type=Path, required=True, help="the record_directory")
    parser.add_argument("--rate", type=float, required=True, help="offered triggers per second")
    arguments = parser.parse_args()
    arguments.records.mkdir(exist_ok=True)
    hardware = Hardware(arguments.records, arguments.rate)
    os.chdir(arguments.records)
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    listener.bind("hardware.socket")
    listener.listen()
    print("ready", flush=True)
    sockets = [listener]
    while True:
        readable = select.select(sockets, [], [], 0.003)[0]
        hardware.fire_due_triggers()
        for connection in readable:
            with contextlib.suppress(ConnectionError, BlockingIOError):
                if connection is listener:
                    sockets.append(listener.accept()[0])
                elif data := connection.recv(WRITE.size):
                    connection.send(hardware.answer_write(data), socket.MSG_DONTWAIT)
                else:
                    sockets.remove(connection)


if __name__ == "__main__":
    main()
