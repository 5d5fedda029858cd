"""Verifies the certified heads that clients and auditors accepted, and the auditors' ranges."""

from functools import partial
from itertools import accumulate

from .findings import Findings, Promise
from .formats import FormatError, Header, parse_header
from .history import Chunk, History
from .ledger import Ledger
from .timing import Observations
from .validator_sets import SetHistory


def check_heads(history: History, ledger: Ledger, findings: Findings) -> dict[str, Header]:
    """Returns the recorded headers by their hexadecimal hash."""
    heads: dict[str, Header] = {}
    verify = partial(_verify_heads, history.set_history)
    for headers, chunk_findings in history.map_chunks(verify, history.list_chunks("heads.jsonl")):
        findings.merge_findings(chunk_findings)
        heads |= headers
    for head, header in heads.items():
        if not ledger.has_header(header.height, bytes.fromhex(head)):
            description = f"certified head {head} at height {header.height} is not in the ledger"
            findings.add_violation(Promise.CERTIFIED_POSITION, description)
    certified_count = max((header.entry_count for header in heads.values()), default=0)
    for validator, entry_count in ledger.current_entry_counts.items():
        if entry_count < certified_count:
            description = f"validator {validator} has {entry_count} of {certified_count} entries"
            findings.add_violation(Promise.CERTIFIED_POSITION, description)
    return heads


def check_reads(
    history: History, ledger: Ledger, heads: dict[str, Header], findings: Findings
) -> Observations:
    observations = Observations()
    checksum_sums = [0, *accumulate(entry.checksum for entry in ledger.entries)]
    for chunk in history.list_chunks("reads.jsonl"):
        for read in chunk.read_records():
            findings.statistics["auditor ranges"] += 1
            start, end = read["start"], read["start"] + read["entry_count"]
            subject = f"positions {start} to {end} of auditor {read['auditor']}"
            if (
                end > len(ledger.entries)
                or (checksum_sums[end] - checksum_sums[start]) % 2**32 != read["checksum"]
            ):
                findings.add_violation(Promise.AUDITOR_BYTES, f"{subject} differ from the ledger")
            if read["head"] is None:
                continue
            header = heads.get(read["head"])
            if header is None or header.entry_count < end:
                description = f"head {read['head']} does not certify {subject}"
                findings.add_violation(Promise.VALID_CERTIFICATE, description)
            else:
                observations.record_head(header, read["completed_at"] + chunk.clock_error_us)
    return observations


def check_latest_heads(
    history: History, heads: dict[str, Header], observations: Observations, findings: Findings
) -> None:
    """A linearizable read (T5) covers every head that anyone saw before it began."""
    chunks = history.list_chunks("latest_heads.jsonl")
    reads = [(read, chunk.clock_error_us) for chunk in chunks for read in chunk.read_records()]
    findings.statistics["linearizable reads"] = len(reads)
    for read, clock_error_us in reads:
        if header := heads.get(read["head"]):
            observations.record_head(header, read["completed_at"] + clock_error_us)
    find_first_time = observations.build_coverage_lookup()
    for read, clock_error_us in reads:
        header = heads.get(read["head"])
        seen_at = find_first_time(header.entry_count if header else 0)
        if seen_at is not None and seen_at < read["started_at"] - clock_error_us:
            description = f"the read at {read['started_at']} misses a head seen at {seen_at}"
            findings.add_violation(Promise.LINEARIZABILITY, description)


def _verify_heads(set_history: SetHistory, chunk: Chunk) -> tuple[dict[str, Header], Findings]:
    heads, findings = {}, Findings()
    for record in chunk.read_records():
        header = parse_header(record["header"])
        heads[header.compute_hash().hex()] = header
        findings.statistics[f"heads with {record['votes']['body']['kind']} votes"] += 1
        try:
            set_history.verify_head(record)
        except FormatError as error:
            findings.add_violation(Promise.VALID_CERTIFICATE, f"height {header.height}: {error}")
    return heads, findings
