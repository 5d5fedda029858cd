"""Print where the time of one phase of a run on many machines went, as Markdown tables.

The inputs are the report of `bench check` and each machine's file from sample_machine.py.
"""

import argparse
import gzip
import json
import math
import statistics
from collections.abc import Callable, Iterable
from itertools import accumulate, groupby
from pathlib import Path
from typing import Any

INGRESS_STAGES = (
    "queue",
    "verification",
    "batch",
    "proposal",
    "commit",
    "append",
    "reply",
)
VOTER_STAGES = ("data", "validity", "build", "sync", "quorum", "second_sync")

Sample = dict[str, float]


def read_samples(path: Path, phase: dict[str, Any]) -> list[Sample]:
    start_s, end_s = phase["start_s"], phase["start_s"] + phase["duration_s"]
    with gzip.open(path) as file:
        rows = map(json.loads, file)
        return [row for row in rows if start_s <= row["second"] <= end_s]


def select_longest_process(samples: list[Sample]) -> list[Sample]:
    """Return the samples of one process of the validator, because a restart resets its counters."""
    samples = [row for row in samples if "process_id" in row]
    groups = (list(rows) for _, rows in groupby(samples, lambda row: row["process_id"]))
    return max(groups, key=len, default=[])


class Machine:
    """One machine's counters over the phase."""

    def __init__(self, samples: list[Sample]) -> None:
        first, last = samples[0], samples[-1]
        self.deltas = {name: last[name] - first.get(name, 0) for name in last}

    def get_rate(self, *prefixes: str) -> float:
        total = sum(
            delta for name, delta in self.deltas.items() if name.startswith(prefixes)
        )
        return total / self.deltas["time"]

    def get_cpu_percent(self, *states: str) -> float:
        return (
            100
            * self.get_rate(*(f"cpu:{state}" for state in states))
            / self.get_rate("cpu:")
        )


class Validator(Machine):
    """A machine with its validator's counters, and the latency of its member's requests."""

    def __init__(self, samples: list[Sample], member: dict[str, Any]) -> None:
        super().__init__(samples)
        self.index: int = member["member"]
        # A percentile is null if it is infinite.
        self.latencies_ms = {
            it: member[f"{it}_ms"] or math.inf for it in ("p50", "p99")
        }
        self.uplink_bytes_s = max(
            row['link_rate_bytes_per_second{direction="uplink"}'] for row in samples
        )

    def get_stage_ms(self, stage: str) -> float:
        """Return the stage's mean, or 0 without a sample: the sequencer has no voter stages."""
        count = self.get_rate(f'stage_seconds_count{{stage="{stage}"}}')
        return (
            1000 * self.get_rate(f'stage_seconds_sum{{stage="{stage}"}}') / count
            if count
            else 0
        )


MACHINE_RESOURCES: dict[str, Callable[[Machine], float]] = {
    "Processors busy, %": lambda it: it.get_cpu_percent(
        "user", "nice", "system", "irq", "softirq"
    ),
    "Stolen by the host, %": lambda it: it.get_cpu_percent("steal"),
    "Idle, %": lambda it: it.get_cpu_percent("idle", "iowait"),
}
RESOURCES: dict[str, Callable[[Validator], float]] = {
    **MACHINE_RESOURCES,
    "Validator's threads running, cores": lambda it: it.get_rate("running:"),
    "Awaiting a processor, threads": lambda it: it.get_rate("runnable:"),
    "Uplink in use, %": lambda it: (
        100 * it.get_rate("uplink_sent_bytes") / it.uplink_bytes_s
    ),
    "Vote log in fsync, %": lambda it: 100 * it.get_rate("vote_log_sync_seconds_sum"),
    "Wait for the uplink per batch, ms": lambda it: it.get_stage_ms("lane_send"),
}


def print_row(*cells: object) -> None:
    texts = (
        f"{it:.{int(it < 10)}f}" if isinstance(it, float) else str(it) for it in cells
    )
    print("|", " | ".join(texts), "|")


def print_header(*names: str) -> None:
    print()
    print_row(*names)
    print("|---" * len(names) + "|")


def print_distribution(
    name: str, validators: list[Validator], values: Iterable[float]
) -> None:
    ordered = sorted((float(value), it.index) for it, value in zip(validators, values))
    half, most = (
        ordered[math.ceil(len(ordered) * share) - 1][0] for share in (0.5, 0.9)
    )
    last, last_index = ordered[-1]
    print_row(name, half, most, last, last - most, last_index)


def print_stages(validators: list[Validator], role: str, stages: Iterable[str]) -> None:
    """Print the mean time from the start of the role's first stage to the end of each stage."""
    names = [f"{role}_{stage}" for stage in stages]
    end_times = [list(accumulate(map(it.get_stage_ms, names))) for it in validators]
    for name, values in zip(names, zip(*end_times)):
        print_distribution(f"`{name}`", validators, values)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_path", type=Path)
    parser.add_argument(
        "sample_directory", type=Path, help="with sample-N.jsonl.gz of machine N"
    )
    parser.add_argument(
        "--phase", type=int, default=-1, help="its index; the default is the last"
    )
    arguments = parser.parse_args()
    phase = json.loads(arguments.report_path.read_text())["phases"][arguments.phase]
    samples = {
        int(path.name.removeprefix("sample-").split(".")[0]): read_samples(path, phase)
        for path in arguments.sample_directory.glob("sample-*.jsonl.gz")
    }
    validators = []
    for member in phase["members"]:
        rows = select_longest_process(samples.get(member["member"], []))
        if len(rows) > max(1, phase["duration_s"] / 2):
            validators.append(Validator(rows, member))

    print_header(
        "End of the stage, ms", "Half", "90%", "Last", "Tail", "Last validator"
    )
    print_stages(validators, "ingress", INGRESS_STAGES)
    print_stages(validators, "voter", VOTER_STAGES)
    for percentile in ("p50", "p99"):
        latencies = (it.latencies_ms[percentile] for it in validators)
        print_distribution(f"A member's {percentile}", validators, latencies)

    validators.sort(key=lambda it: it.latencies_ms["p99"])
    fast_count = math.ceil(len(validators) * 0.9)
    fast, slow = validators[:fast_count], validators[fast_count:]
    print_header(
        "By p99",
        "Mean of the first 90%",
        *(f"Validator {it.index}" for it in slow),
    )
    for name, measure in RESOURCES.items():
        print_row(name, statistics.mean(map(measure, fast)), *map(measure, slow))

    print_header(
        "Machine without a validator that ran for half of the phase", *MACHINE_RESOURCES
    )
    for index in sorted(samples.keys() - {it.index for it in validators}):
        machine = Machine(samples[index])
        print_row(index, *(measure(machine) for measure in MACHINE_RESOURCES.values()))


if __name__ == "__main__":
    main()
