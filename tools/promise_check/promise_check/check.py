"""Runs every check on one history."""

from . import timing
from .findings import Findings
from .flags import check_convictions, check_flags
from .governance import check_set_changes
from .heads import check_heads, check_latest_heads, check_reads
from .history import History, HistoryError
from .ledger import check_ledgers
from .mode_switches import check_backoff, check_mode_switches
from .submissions import check_submissions


def check_history(history: History) -> Findings:
    findings = Findings()
    ledger = check_ledgers(history, findings)
    check_set_changes(history.set_history, ledger, findings)
    convictions = check_convictions(history, ledger, findings)
    check_mode_switches(history.set_history, ledger, convictions, findings)
    check_backoff(ledger, findings)
    heads = check_heads(history, ledger, findings)
    stable_intervals = timing.find_stable_intervals(history)
    observations = check_submissions(history, ledger, heads, stable_intervals, findings)
    observations.merge_observations(check_reads(history, ledger, heads, findings))
    check_latest_heads(history, heads, observations, findings)
    check_flags(history, convictions, stable_intervals, findings)
    timing.check_order(history, ledger, observations, findings)
    timing.check_progress(history, stable_intervals, observations, findings)
    if not observations.certified_at and not findings.violation_counts:
        raise HistoryError("no submission has a certificate, so the history shows nothing")
    return findings
