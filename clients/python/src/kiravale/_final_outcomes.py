"""Decides the outcomes of expired and of rejected requests, from f + 1 validators."""

import asyncio
import itertools
from collections.abc import AsyncIterator

from kiravale._bulk_lookup import find_recorded_ids
from kiravale._reader import Reader, cancel_tasks
from kiravale._validator import FormatRejectionError, ValidatorClient
from kiravale.certificate import CommitCertificate
from kiravale.errors import ExpiredError, SignerError, UnavailableError
from kiravale.receipt import RequestQuery
from kiravale.request import Request, read_clock_ms

_MAX_SINGLE_LOOKUP_COUNT = 32
#: How far ledger time can be ahead of a correct clock.
_CLOCK_TOLERANCE_S = 10


async def confirm_rejection(reader: Reader, request: Request) -> bool:
    """Submits `request` again, and returns whether f + 1 validators reject its bytes."""

    async def is_accepted(client: ValidatorClient) -> bool:
        try:
            await client.submit_request(request)
        except FormatRejectionError:
            return False
        return True

    try:
        return not await reader.read_until_proven(is_accepted, bool, retries=False)
    except (UnavailableError, SignerError):
        return False


async def resolve_expired_requests(
    reader: Reader, requests: dict[int, Request]
) -> AsyncIterator[tuple[int, CommitCertificate | ExpiredError]]:
    """Yields the outcome of the first request, and of all that have expired at the newest head.

    After a long outage every client has many, so one look-up proves the absence of all.
    """
    (first_key, first), *others = requests.items()
    yield first_key, await _resolve_expired_request(reader, first)
    if not (head := reader.session.recent_head):
        return
    others = [it for it in others if it[1].envelope.expires_at < head.header.timestamp]
    request_ids = [request.envelope.request_id for _, request in others]
    results = await find_recorded_ids(reader, request_ids, head.header.entry_count)
    slots = asyncio.Semaphore(_MAX_SINGLE_LOOKUP_COUNT)

    async def fetch_outcome(request: Request) -> CommitCertificate | ExpiredError:
        async with slots:
            return await _resolve_expired_request(reader, request)

    recorded = itertools.compress(others, results)
    calls = {key: asyncio.create_task(fetch_outcome(request)) for key, request in recorded}
    try:
        for key, request in others:
            yield key, await calls[key] if key in calls else _build_expiry_error(request)
    finally:
        await cancel_tasks(calls.values())


async def _resolve_expired_request(
    reader: Reader, request: Request
) -> CommitCertificate | ExpiredError:
    """Needs a certificate, or f + 1 reports of absence after `expires_at`."""
    envelope = request.envelope
    query = RequestQuery(envelope.client, envelope.request_id)
    certificate = await reader.get_outcome(query, envelope.expires_at)
    return certificate or _build_expiry_error(request)


def _build_expiry_error(request: Request) -> ExpiredError:
    message = f"request {request.envelope.request_id} expired"
    if (lead_s := (request.envelope.expires_at - read_clock_ms()) // 1000) > _CLOCK_TOLERANCE_S:
        message += (
            f" on arrival, because ledger time is at least {lead_s} s ahead of this machine's"
            " clock; correct that clock or, if it is right, run `kiravale doctor` on a validator"
        )
    return ExpiredError(message)
