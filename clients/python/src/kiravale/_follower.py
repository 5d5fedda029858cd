"""Streams ranges without a gap or a repetition, from the replica or any validator."""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import AsyncGenerator

from kiravale._grpc import Call
from kiravale._reader import Reader
from kiravale._responses import EntryFilter, ResponseVerifier, covers_position
from kiravale._validator import CALL_TIMEOUT_S, ValidatorClient
from kiravale.committee import Validator
from kiravale.errors import SignerError, UnauthorizedError, UnavailableError
from kiravale.request import Entry
from kiravale.v1 import ledger_pb2

#: The time without an entry after which another validator's head is compared.
_CHECK_INTERVAL_S = 2
_RETRY_DELAY_S = 0.1
#: A stream is reopened after this time, so that its receipts name a recent head. A follower that
#: has left its replica returns to it then.
_STREAM_LIFETIME_S = 20
#: A follower that has had a stream reports a signer that fails for this long.
_SIGNER_TIMEOUT_S = 60


async def follow_ranges(
    reader: Reader, position: int, entry_filter: EntryFilter
) -> AsyncGenerator[tuple[tuple[Entry, ...], int]]:
    """Yields the entries that came with their payloads, and the position after their range."""
    key_refusers: set[Validator] = set()
    replica, failure_count = reader.session.replica, 0

    def build_message(verifier: ResponseVerifier, start: int) -> ledger_pb2.FollowRequest:
        return ledger_pb2.FollowRequest(
            start_position=start,
            recent_head=verifier.recent_hash,
            filter=entry_filter.encode_message(),
        )

    async def read_one_range(
        client: ValidatorClient, start: int, verifier: ResponseVerifier
    ) -> None:
        message = build_message(verifier, start)
        async with (
            asyncio.timeout(CALL_TIMEOUT_S),
            client.open_call("Ledger/Follow", message) as call,
        ):
            await verifier.verify_range(
                await _receive_entries(reader, call, start), start, entry_filter
            )

    signer_deadline: float | None = -math.inf
    while True:
        sources = ([replica] if replica else []) + reader.order_validators()
        client = reader.session.select_validator(sources[failure_count % len(sources)])
        verifier = ResponseVerifier(client)
        message, reopen_at = (
            build_message(verifier, position),
            time.monotonic() + _STREAM_LIFETIME_S,
        )
        try:
            with client.report_failures():
                async with client.open_call("Ledger/Follow", message) as call:
                    signer_deadline = None
                    while time.monotonic() < reopen_at and verifier.is_dated_in_current_epoch():
                        response = await _receive_entries(reader, call, position)
                        verifier.read_once = functools.partial(read_one_range, client, position)
                        result = await verifier.verify_range(response, position, entry_filter)
                        position += len(response.entries)
                        key_refusers.clear()
                        yield result.entries, position
            if replica:
                failure_count = 0
            continue
        except UnauthorizedError:
            if not client.is_replica:
                key_refusers.add(client.validator)
            if len(key_refusers) >= reader.session.consortium.weak_quorum:
                raise
        except SignerError:
            signer_deadline = signer_deadline or time.monotonic() + _SIGNER_TIMEOUT_S
            if time.monotonic() >= signer_deadline:
                raise
            await asyncio.sleep(_RETRY_DELAY_S)
        except UnavailableError:
            await asyncio.sleep(_RETRY_DELAY_S)
        failure_count += 1


async def _receive_entries(reader: Reader, call: Call, position: int) -> ledger_pb2.EntryRange:
    """Only another validator's head distinguishes a source that withholds from an idle ledger."""
    is_withheld, head = False, b""
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CHECK_INTERVAL_S):
                while True:
                    response = ledger_pb2.EntryRange.FromString(await call.receive_message())
                    head = response.head = response.head or head
                    if response.entries:
                        return response
        if is_withheld:
            raise UnavailableError(f"it withholds the entry at position {position}")
        other = reader.session.select_validator(random.choice(reader.session.consortium.validators))
        with contextlib.suppress(TimeoutError, UnavailableError, SignerError):
            async with asyncio.timeout(_CHECK_INTERVAL_S):
                is_withheld = covers_position((await other.read_range(0, 0)).head, position)
