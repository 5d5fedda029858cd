"""The checked promises, and the violations found so far."""

from collections import Counter
from dataclasses import dataclass, field
from enum import StrEnum, auto

MAX_EXAMPLE_COUNT = 5


class Promise(StrEnum):
    LEDGER_INTEGRITY = auto()
    LEDGER_PREFIX = auto()
    VALID_CERTIFICATE = auto()
    CERTIFIED_POSITION = auto()
    LINEARIZABILITY = auto()
    DEPENDENCY_ORDER = auto()
    EXACTLY_ONCE = auto()
    NO_UNSENT_ENTRY = auto()
    NO_INVALID_ENTRY = auto()
    FINAL_REJECTION = auto()
    NO_SILENT_DROP = auto()
    RETRY_HINT = auto()
    COMMIT_GAP = auto()
    APPROVED_SET = auto()
    AUDITOR_BYTES = auto()
    JUSTIFIED_HANDOVER = auto()
    MATCH_BEFORE_RETURN = auto()
    SWITCH_BACKOFF = auto()
    VALID_EVIDENCE = auto()
    NO_HONEST_FLAG = auto()
    DIVERGENCE_FLAGGED = auto()


@dataclass
class Findings:
    violation_counts: Counter[Promise] = field(default_factory=Counter)
    examples: dict[Promise, list[str]] = field(default_factory=dict)
    # What was examined, so that a reader can tell a pass from a check that had no input.
    statistics: Counter[str] = field(default_factory=Counter)

    def add_violation(self, promise: Promise, description: str) -> None:
        self.violation_counts[promise] += 1
        self._add_examples(promise, [description])

    def merge_findings(self, other: "Findings") -> None:
        self.violation_counts.update(other.violation_counts)
        self.statistics.update(other.statistics)
        for promise, descriptions in other.examples.items():
            self._add_examples(promise, descriptions)

    def _add_examples(self, promise: Promise, descriptions: list[str]) -> None:
        examples = self.examples.setdefault(promise, [])
        examples += descriptions[: MAX_EXAMPLE_COUNT - len(examples)]
