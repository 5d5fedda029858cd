"""Looks up many request ids in a prefix of the ledger, on which all honest validators agree."""

from collections import defaultdict
from collections.abc import Sequence
from uuid import UUID

from kiravale._reader import Reader
from kiravale._responses import get_height
from kiravale._validator import ValidatorClient
from kiravale.committee import CertifiedHead
from kiravale.errors import UnavailableError, VerificationError
from kiravale.v1 import ledger_pb2

_MAX_ID_COUNT = 4096


async def get_latest_head(reader: Reader) -> CertifiedHead | None:
    """Returns the highest head of a quorum, below which no later read of the session lies."""
    heads = await reader.collect_answers(
        lambda validator: validator.get_latest_head(),
        lambda committee: committee.quorum,
        permits=reader.linearizable_permits,
    )
    head = max(heads, key=get_height)
    reader.session.minimum_height = max(reader.session.minimum_height, get_height(head))
    return head


async def find_recorded_ids(reader: Reader, request_ids: Sequence[UUID], end: int) -> list[bool]:
    """Returns for each id whether the key's member has recorded it before position `end`."""
    results: list[bool] = []
    while page_ids := request_ids[len(results) : len(results) + _MAX_ID_COUNT]:
        results += await _find_agreed_page(reader, page_ids, end)
    return results


async def _find_agreed_page(
    reader: Reader, request_ids: Sequence[UUID], end: int
) -> tuple[bool, ...]:
    """Returns the results for a prefix of `request_ids`, from f + 1 equal responses."""
    id_bytes = b"".join(request_id.bytes for request_id in request_ids)
    message = ledger_pb2.FindRequestsRequest(request_ids=id_bytes, end_position=end)
    consortium = reader.session.consortium
    # Responses count only within one validator set, and a retry asks the same validators again.
    reporters: defaultdict[tuple[int, tuple[bool, ...]], set[str]] = defaultdict(set)

    async def query_page(client: ValidatorClient) -> tuple[bool, ...]:
        """Returns no result unless f + 1 validators have given its response."""
        set_count, response_type = len(consortium.committees), ledger_pb2.FindRequestsResponse
        with client.report_failures():
            response = await client.call_method("Ledger/FindRequests", message, response_type)
            page = tuple(map(bool, response.expires_at_ms))
            if not 1 <= len(page) <= len(request_ids):
                raise VerificationError(f"{len(page)} items, expected 1 to {len(request_ids)}")
        if client.validator in consortium.validators:
            reporters[set_count, page].add(client.validator.member)
        return page if len(reporters[set_count, page]) >= consortium.weak_quorum else ()

    # Among a quorum, f + 1 are honest.
    pages = await reader.collect_answers(query_page, lambda committee: committee.weak_quorum)
    if not any(pages):
        pages = await reader.collect_answers(query_page, lambda committee: committee.quorum, bool)
    if not any(pages):
        raise UnavailableError("fewer than f + 1 validators gave the same response")
    return max(pages)
