"""Searches for all entries of a trade.

A proof shows that an entry is in the ledger, but not that none is missing. So each page is the
union of what f + 1 validators list, and an omission becomes evidence.
"""

from collections.abc import AsyncGenerator
from dataclasses import dataclass

from kiravale._reader import Reader
from kiravale._responses import ResponseVerifier, decode_entry, get_entry_count
from kiravale._validator import ValidatorClient
from kiravale.certificate import CommitCertificate
from kiravale.errors import VerificationError
from kiravale.merkle import split_digests
from kiravale.receipt import (
    EntryContent,
    OmittedEntry,
    SearchContent,
    compute_served_leaf,
)
from kiravale.request import Entry
from kiravale.v1 import ledger_pb2

_MAX_PAGE_ENTRY_COUNT = 128
_MAX_PAGE_BYTES = 1 << 20


@dataclass(frozen=True)
class Timeline:
    #: The entries in ledger order, each with its proof.
    entries: tuple[CommitCertificate, ...]
    #: The position before which no entry is missing. A later read can start here.
    end: int


async def search_ledger(
    reader: Reader, trade_id: str | None, start: int
) -> AsyncGenerator[Timeline]:
    """Yields pages. Without a `trade_id` it searches for the governance entries."""
    end = None
    while end is None or start < end:
        page = _Page(trade_id, start, end)
        await reader.read_until_proven(page.add_answer, lambda _: False)
        timeline = page.merge_answers()
        # f + 1 validators have answered, so the newest head is at least an honest one's.
        end = get_entry_count(reader.session.recent_head) if end is None else end
        start = timeline.end
        yield timeline


class _Page:
    """The first validator sends the entries, and the others only those that it has left out."""

    def __init__(self, trade_id: str | None, start: int, end: int | None) -> None:
        self._trade_id, self._start, self._end = trade_id, start, end
        self._certificates: dict[int, CommitCertificate] = {}
        self._answers: list[tuple[ResponseVerifier, SearchContent]] = []

    async def add_answer(self, client: ValidatorClient) -> None:
        message = ledger_pb2.GetTimelineRequest(
            trade_id=self._trade_id,
            governance=True if self._trade_id is None else None,
            start_position=self._start,
            end_position=self._end,
            known_positions=sorted(self._certificates)[:_MAX_PAGE_ENTRY_COUNT],
        )

        async def read_once(verifier: ResponseVerifier) -> tuple[list[Entry], SearchContent]:
            message.recent_head = verifier.recent_hash
            response = await client.call_method("Ledger/GetTimeline", message, ledger_pb2.Timeline)
            verifier.decode_head(response.head)
            entries = [decode_entry(it.position, it) for it in response.entries]
            contents = tuple(
                EntryContent(
                    entry.position, compute_served_leaf(entry), split_digests(it.merkle_path)
                )
                for entry, it in zip(entries, response.entries, strict=True)
            )
            search = SearchContent(
                self._trade_id,
                self._start,
                response.end_position,
                tuple(response.positions),
                contents,
            )
            await verifier.verify_receipt(search, response.receipt_signature)
            _check_page_bounds(message, response, get_entry_count(verifier.head))
            if not all(search.is_match(entry.request.envelope) for entry in entries):
                raise VerificationError("the timeline has an entry that does not match")
            return entries, search

        with client.report_failures():
            entries, search = await read_once(verifier := ResponseVerifier(client, read_once))
        for entry, content in zip(entries, search.entries, strict=True):
            assert verifier.head, "no entry is proven without a head"
            certificate = CommitCertificate(1, entry, content.merkle_path, verifier.head)
            self._certificates[entry.position] = certificate
        self._end = search.end if self._end is None else min(self._end, search.end)
        self._answers.append((verifier, search))

    def merge_answers(self) -> Timeline:
        assert self._end is not None, "an answer has set it"
        positions = sorted(self._certificates)
        for verifier, search in self._answers:
            unlisted = (it for it in positions if it < search.end and it not in search.positions)
            if (position := next(unlisted, None)) is not None:
                omitted = OmittedEntry.from_certificate(self._certificates[position])
                verifier.report_omission(omitted)
        entries = tuple(self._certificates[it] for it in positions if it < self._end)
        return Timeline(entries, self._end)


def _check_page_bounds(
    message: ledger_pb2.GetTimelineRequest, response: ledger_pb2.Timeline, entry_count: int
) -> None:
    """A page must reach the requested end or be full, so that no validator can stall a search.

    Only the first page of a search has no requested end, and it may end anywhere.
    """
    start, end, entries = message.start_position, response.end_position, response.entries
    expected_end = max(
        message.end_position if message.HasField("end_position") else entry_count, start
    )
    is_full = (
        len(entries) == _MAX_PAGE_ENTRY_COUNT
        or sum(len(it.request) for it in entries) >= _MAX_PAGE_BYTES
    ) and entries[-1].position + 1 == end
    positions, known_positions = list(response.positions), set(message.known_positions)
    min_end = start if is_full or not message.HasField("end_position") else expected_end
    if not (
        min_end <= end <= expected_end
        and positions == sorted({it for it in positions if start <= it < end})
        and [it for it in positions if it not in known_positions] == [it.position for it in entries]
    ):
        raise VerificationError("the timeline is not an answer to the query")
