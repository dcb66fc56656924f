"""Reads a run directory: the clients' histories, the fault logs and the end of the disk image."""

import bisect
import json
import re
import struct
import sys
import zlib
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

SECOND = 1_000_000  # Recorded times are in microseconds.
ATTACHED_NODE = 0
SHUTDOWN_KIND = "shutdown"
WORDS_NAME = "disk-words"
IMAGE_NAME = "disk.img"
SALE_REPORT_NAME = "sqlite-sale.txt"
WORD_REGION_SIZE = 2 << 20  # The clients' words start this many bytes before the end of the disk.
BEACON_INDEX = 1024
INCARNATION_RECORD_TYPES = {"origin", "joined", "left", "fenced", "lease", "beacon", "stall"}
NODE_EXIT_REASON = "the node's process has closed the connection"
NODE_LEAVE_REASONS = ("this node left the cluster", "the node is leaving the cluster")


class Fault(NamedTuple):
    """One line of the fault log. `start` and `end` are Unix times in seconds."""

    kind: str
    start: float
    end: float
    killed: list[int]  # Nodes whose process the fault ends.
    evictable: list[int]  # Nodes that the cluster may evict because of it.
    detail: str = ""


@dataclass(eq=False)
class Incarnation:
    node: int
    number: int
    history_name: str
    unix_offset: int  # Added to a recorded time, gives the Unix time of the fault log's clock.
    start: int
    end: int
    valid_until: int = 0  # The last time at which it was certainly not fenced.
    ending: str = "crashed"  # Or "left" or "fenced".
    reason: str = ""
    stalls: list[tuple[int, int]] = field(default_factory=list)  # Disjoint and ascending.

    def get_unix_time(self, time: int) -> float:
        return (time + self.unix_offset) / SECOND

    def get_running_time(self, start: int, end: int) -> int:
        """Returns end - start, less the time for which the client itself did not run."""
        first, last = (bisect.bisect_left(self.stalls, (time, 0)) for time in (start, end))
        return end - start - sum(max(0, min(end, stall_end) - max(start, stall_start))
                                 for stall_start, stall_end in self.stalls[max(0, first - 1):last])

    def __repr__(self) -> str:
        return f"node {self.node} incarnation {self.number}"


class Request(NamedTuple):
    end: int
    owner: Incarnation
    name: str
    kind: str
    mode: str
    role: str
    submit: int
    queued: int  # 0 if it was never queued.
    timeout: int  # 0 for none, and -1 for a try-lock.
    cancel: int  # 0 if cancel was not called.
    outcome: str

    def is_within_limit(self, start_time: int, limit: int) -> bool:
        """Whether it ended within `limit` of its owner's running time after `start_time`."""
        return (self.end - start_time <= limit
                or self.owner.get_running_time(start_time, self.end) <= limit)


class Hold(NamedTuple):
    start: int
    end: int
    mode: str
    owner: Incarnation
    name: str


class Record(NamedTuple):
    """A record of any other type. client/recorder.hpp lists the fields."""

    time: int
    owner: Incarnation
    fields: list[str]


def read_faults(directory: Path) -> list[Fault]:
    """Merges the logs of all machines. A fault ends with the last machine's repair."""
    faults: dict[float, Fault] = {}
    for path in directory.glob("faults*.jsonl"):
        for line in path.read_text().splitlines():
            fault = Fault(**json.loads(line))
            other = faults.get(fault.start, fault)
            faults[fault.start] = fault._replace(end=max(fault.end, other.end),
                                                 killed=sorted({*fault.killed, *other.killed}))
    return [faults[start] for start in sorted(faults)]


class Run:
    """One shard of what a run recorded. Every shard has the incarnations, faults and logs.

    Shard 0 has `records`. Shards 1 to `shard_count` - 1 divide the requests and holds by name.
    """

    def __init__(self, directory: Path, shard_index: int, shard_count: int) -> None:
        self.shard_index = shard_index
        self.shard_count = shard_count
        self.incarnations: list[Incarnation] = []
        self.requests: list[Request] = []
        self.holds: list[Hold] = []
        self.records: defaultdict[str, list[Record]] = defaultdict(list)
        self.faults = read_faults(directory)
        self.disk_words = [word for word, in struct.iter_unpack(
            "<Q", (directory / WORDS_NAME).read_bytes())]
        self.sale_report_path = directory / SALE_REPORT_NAME
        self.log_text = "".join(path.read_text(errors="replace")
                                for path in directory.glob("host-*.log"))
        for path in sorted(directory.glob("*.history")):
            HistoryReader(self, path.name).read_lines(path)

    def find_log_lines(self, pattern: str) -> Iterator[tuple[float, int, re.Match[str]]]:
        """Yields the Unix time, node and match of each message that starts with `pattern`."""
        for match in re.finditer(rf"^(\S+) \w+ interlock node (\d+): {pattern}", self.log_text,
                                 re.MULTILINE):
            yield datetime.fromisoformat(match[1]).timestamp(), int(match[2]), match

    def find_faults(self, start: float, end: float, margin: float) -> Iterator[Fault]:
        """Yields the faults in force between two Unix times, or ended `margin` seconds before."""
        return (fault for fault in self.faults
                if fault.start - 1 <= end and start <= fault.end + margin)


class HistoryReader:
    """Adds one client process's history to a Run."""

    def __init__(self, run: Run, history_name: str) -> None:
        self.run = run
        self.owner = Incarnation(-1, 0, history_name, 0, 0, 0)
        self.open_holds: dict[str, tuple[int, str, str]] = {}

    def read_lines(self, path: Path) -> None:
        with path.open() as lines:
            for line in lines:
                # A crash can truncate the last line.
                if line.endswith("\n") and self.is_in_shard(words := line.split()):
                    self.read_record(words[0], int(words[1]), words[2:])
        self.close_incarnation()

    def is_in_shard(self, words: list[str]) -> bool:
        run = self.run
        if words[0] == "request":
            name = words[3].partition("#")[0]
            return run.shard_index == 1 + zlib.crc32(name.encode()) % (run.shard_count - 1)
        if words[0] == "release":
            return words[2] in self.open_holds
        return run.shard_index == 0 or words[0] in INCARNATION_RECORD_TYPES

    def read_record(self, record_type: str, time: int, fields: list[str]) -> None:
        owner = self.owner
        # A process also records stalls between two incarnations.
        if owner.ending == "crashed" and record_type not in ("origin", "joined"):
            owner.end = max(owner.end, time)
        if record_type == "request":
            self.read_request(time, fields)
        elif record_type == "release":
            self.change_hold(fields[0], time, fields[1], self.open_holds[fields[0]][2])
        elif record_type == "lease":
            owner.valid_until = time
        elif record_type == "stall":
            owner.stalls.append((int(fields[0]), time))
        elif record_type == "origin":
            owner.unix_offset = time
        elif record_type == "joined":
            self.close_incarnation()
            self.owner = Incarnation(int(fields[0]), int(fields[1]), owner.history_name,
                                     owner.unix_offset, time, time)
            self.run.incarnations.append(self.owner)
        elif record_type in ("left", "fenced"):
            owner.ending, owner.reason = record_type, " ".join(fields)
        else:
            if record_type == "beacon":
                owner.valid_until = max(owner.valid_until, int(fields[1]))
            if self.run.shard_index == 0:
                self.run.records[record_type].append(Record(time, owner, fields))

    def read_request(self, time: int, fields: list[str]) -> None:
        lock, name, kind, mode, role, submit, queued, timeout, cancel, outcome = fields
        request = Request(time, self.owner, sys.intern(name), sys.intern(kind), sys.intern(mode),
                          sys.intern(role), int(submit), int(queued), int(timeout), int(cancel),
                          sys.intern(outcome))
        self.run.requests.append(request)
        if outcome == "ok":
            self.change_hold(lock, time, request.mode, request.name)

    def change_hold(self, lock: str, time: int, mode: str, name: str) -> None:
        if lock in self.open_holds and self.open_holds[lock][1] != "NL":
            start, held_mode, held_name = self.open_holds[lock]
            self.run.holds.append(Hold(start, time, held_mode, self.owner, held_name))
        self.open_holds[lock] = (time, mode, name)

    def close_incarnation(self) -> None:
        for lock in self.open_holds:
            self.change_hold(lock, self.owner.end, "NL", "")
        self.open_holds.clear()
