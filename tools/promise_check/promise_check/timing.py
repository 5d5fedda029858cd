"""The promises about real time: linearizability and the commit gap. Times are microseconds."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise
from typing import NamedTuple

from .findings import Findings, Promise
from .formats import Header, format_key
from .history import History
from .ledger import Ledger

Interval = tuple[int, int]

MAX_GAP_US = 5_000_000
# A request that has been pending this long at a fault belongs to a backlog that precedes it.
MIN_BACKLOG_AGE_US = 1_000_000


class NewRequest(NamedTuple):
    """The first submission of a valid request."""

    sent_at: int
    completed_at: int
    is_certified: bool
    member: int


@dataclass
class Observations:
    """The earliest time of each event, moved by the clock error towards no violation."""

    # By position: when a client sent that entry's signed envelope.
    sent_at: dict[int, int] = field(default_factory=dict)
    # By position: when a client held its certificate.
    certified_at: dict[int, int] = field(default_factory=dict)
    # By entry count: when anyone held a certified head of that size.
    head_seen_at: dict[int, int] = field(default_factory=dict)
    new_requests: list[NewRequest] = field(default_factory=list)

    def record_head(self, header: Header, seen_at: int) -> None:
        record_minimum(self.head_seen_at, header.entry_count, seen_at)

    def build_coverage_lookup(self) -> Callable[[int], int | None]:
        """Returns a function from a position to the first time at which a head covered it."""
        entry_counts = sorted(self.head_seen_at)
        times = [self.head_seen_at[entry_count] for entry_count in entry_counts]
        earliest_times = [*list(accumulate(reversed(times), min))[::-1], None]
        return lambda position: earliest_times[bisect_right(entry_counts, position)]

    def merge_observations(self, other: "Observations") -> None:
        for target, source in (
            (self.sent_at, other.sent_at),
            (self.certified_at, other.certified_at),
            (self.head_seen_at, other.head_seen_at),
        ):
            for key, time in source.items():
                record_minimum(target, key, time)
        self.new_requests += other.new_requests


def record_minimum(times: dict[int, int], key: int, time: int) -> None:
    if time < times.setdefault(key, time):
        times[key] = time


def find_stable_intervals(history: History) -> list[Interval]:
    """Returns the times with at most f faulty validators and no `unstable_network` fault."""
    boundaries = {0, history.ended_at, *_list_fault_boundaries(history)}
    intervals = []
    for start, end in pairwise(sorted(boundaries)):
        active = [
            fault
            for fault in history.faults
            if fault.started_at <= start < (fault.ended_at or history.ended_at)
        ]
        faulty = {validator for fault in active for validator in fault.validators}
        is_unstable = any(fault.fault_class == "unstable_network" for fault in active)
        if len(faulty) <= history.genesis.validators.max_faulty_count and not is_unstable:
            intervals.append((start, end))
    return merge_intervals(intervals)


def merge_intervals(intervals: Iterable[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = (merged[-1][0], max(merged[-1][1], end))
        else:
            merged.append((start, end))
    return merged


def clip_intervals(intervals: list[Interval], start: int, end: int) -> list[Interval]:
    return [
        (max(low, start), min(high, end)) for low, high in intervals if low < end and start < high
    ]


def check_order(
    history: History, ledger: Ledger, observations: Observations, findings: Findings
) -> None:
    """Each record was sent, and before anyone saw a certified head that covers it."""
    find_first_time = observations.build_coverage_lookup()
    for position in range(history.preloaded_entry_count, len(ledger.entries)):
        if position in ledger.system_entries:
            continue
        sent_at = observations.sent_at.get(position)
        seen_at = find_first_time(position)
        if sent_at is None:
            description = f"position {position}: {format_key(ledger.entries[position].key)}"
            findings.add_violation(Promise.NO_UNSENT_ENTRY, description)
        elif seen_at is not None and seen_at < sent_at:
            description = (
                f"position {position} was first sent at {sent_at}, "
                f"but a head that covers it was seen at {seen_at}"
            )
            findings.add_violation(Promise.LINEARIZABILITY, description)


def check_progress(
    history: History,
    stable_intervals: list[Interval],
    observations: Observations,
    findings: Findings,
) -> None:
    """The highest certified position keeps rising, and new requests commit after each fault."""

    def check_waits(waits: list[Interval], subject: str) -> int:
        """Reports each stable part of `waits` above the limit, and returns the longest in ms."""
        parts = [part for wait in waits for part in clip_intervals(stable_intervals, *wait)]
        for start, end in parts:
            if end - start > MAX_GAP_US:
                problem = f"no certificate for {subject} in {(end - start) // 1000} ms from {start}"
                findings.add_violation(Promise.COMMIT_GAP, problem)
        return _compute_longest_ms(parts)

    requests = sorted(observations.new_requests)
    pending_intervals = merge_intervals((it.sent_at, it.completed_at) for it in requests)
    gaps = list(_list_gaps(pending_intervals, _list_progress_times(history, observations)))
    resume_waits = list(_list_resume_waits(history, requests, pending_intervals))
    statistics = findings.statistics
    statistics["longest stable commit gap, ms"] = check_waits(gaps, "a new highest position")
    statistics["longest commit gap with any faults, ms"] = _compute_longest_ms(gaps)
    statistics["longest stable resume time, ms"] = check_waits(
        resume_waits, "a request sent after a fault"
    )


def _compute_longest_ms(intervals: list[Interval]) -> int:
    return max((end - start for start, end in intervals), default=0) // 1000


def _list_fault_boundaries(history: History) -> list[int]:
    ends = {fault.ended_at or history.ended_at for fault in history.faults}
    return sorted({fault.started_at for fault in history.faults} | ends)


def _list_progress_times(history: History, observations: Observations) -> list[int]:
    """Returns when a position was certified to a client before every higher one, in order."""
    certified_at = observations.certified_at
    positions = [it for it in certified_at if it >= history.preloaded_entry_count]
    times = (certified_at[position] for position in sorted(positions, reverse=True))
    return sorted(set(accumulate(times, min)))


def _list_gaps(pending_intervals: list[Interval], times: list[int]) -> Iterator[Interval]:
    for start, end in pending_intervals:
        inner_times = times[bisect_right(times, start) : bisect_left(times, end)]
        yield from pairwise([start, *inner_times, end])


def _list_resume_waits(
    history: History, requests: list[NewRequest], pending_intervals: list[Interval]
) -> Iterator[Interval]:
    """Yields the time from the first request after each fault boundary to a certificate for any.

    A request that is sent into its member's backlog from before the fault does not start it.
    """
    times = (it.completed_at if it.is_certified else history.ended_at for it in reversed(requests))
    first_certified_at = list(accumulate(times, min))[::-1]
    backlog_ends: dict[int, int] = {}
    backlog_count = 0
    for boundary in _list_fault_boundaries(history):
        previous_count = backlog_count
        backlog_count = bisect_left(requests, (boundary - MIN_BACKLOG_AGE_US,))
        for _, completed_at, _, member in requests[previous_count:backlog_count]:
            backlog_ends[member] = max(completed_at, backlog_ends.get(member, 0))
        first_index = bisect_left(requests, (boundary,))
        for index in range(first_index, len(requests)):
            start, _, _, member = requests[index]
            if start >= first_certified_at[first_index]:
                break
            if start >= backlog_ends.get(member, 0):
                idle_at = next(end for _, end in pending_intervals if end >= start)
                yield start, min(idle_at, first_certified_at[first_index])
                break
