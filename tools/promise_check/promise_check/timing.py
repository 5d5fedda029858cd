"""The promises about real time: linearizability and the commit gap. Times are microseconds."""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

from .findings import Findings, Promise
from .formats import Header, format_key
from .history import History
from .ledger import Ledger

Interval = tuple[int, int]

MAX_GAP_US = 5_000_000


@dataclass
class Observations:
    """The earliest time of each event, moved by the clock error towards no violation."""

    # By position: when a client sent that entry's signed envelope.
    sent_at: dict[int, int] = field(default_factory=dict)
    # By position: when a client held its certificate.
    certified_at: dict[int, int] = field(default_factory=dict)
    # By entry count: when anyone held a certified head of that size.
    head_seen_at: dict[int, int] = field(default_factory=dict)
    # When a new valid request had no outcome.
    pending_intervals: list[Interval] = field(default_factory=list)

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
        self.pending_intervals += other.pending_intervals


def record_minimum(times: dict[int, int], key: int, time: int) -> None:
    if time < times.setdefault(key, time):
        times[key] = time


def find_stable_intervals(history: History) -> list[Interval]:
    """Returns the times with at most f faulty validators and no `unstable_network` fault."""
    boundaries = {0, history.ended_at}
    for fault in history.faults:
        boundaries |= {fault.started_at, fault.ended_at or history.ended_at}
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


def check_commit_gaps(
    stable_intervals: list[Interval], observations: Observations, findings: Findings
) -> None:
    commit_times = sorted(observations.certified_at.values())
    longest_gap = longest_stable_gap = 0
    for gap_start, gap_end in _list_gaps(observations.pending_intervals, commit_times):
        longest_gap = max(longest_gap, gap_end - gap_start)
        if gap_end - gap_start <= longest_stable_gap <= MAX_GAP_US:
            continue
        for start, end in clip_intervals(stable_intervals, gap_start, gap_end):
            longest_stable_gap = max(longest_stable_gap, end - start)
            if end - start > MAX_GAP_US:
                description = f"no new certificate for {(end - start) // 1000} ms from {start}"
                findings.add_violation(Promise.COMMIT_GAP, description)
    findings.statistics["longest stable commit gap, ms"] = longest_stable_gap // 1000
    findings.statistics["longest commit gap with any faults, ms"] = longest_gap // 1000


def _list_gaps(pending_intervals: list[Interval], commit_times: list[int]) -> Iterator[Interval]:
    for start, end in merge_intervals(pending_intervals):
        inner_times = commit_times[
            bisect_right(commit_times, start) : bisect_left(commit_times, end)
        ]
        yield from pairwise([start, *inner_times, end])
