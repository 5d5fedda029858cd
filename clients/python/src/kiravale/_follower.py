"""Streams entries without a gap or a repetition, from whichever validator serves them."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator

from kiravale._grpc import Call
from kiravale._reader import Reader
from kiravale._responses import ResponseVerifier, covers_position
from kiravale.committee import Validator
from kiravale.errors import UnauthorizedError, UnavailableError
from kiravale.request import Entry
from kiravale.v1 import ledger_pb2

#: The time without an entry after which another validator's head is compared.
_CHECK_INTERVAL_S = 2
_RETRY_DELAY_S = 0.1
#: A stream is reopened after this time, so that its receipts name a recent head.
_STREAM_LIFETIME_S = 20


async def follow_entries(reader: Reader, position: int) -> AsyncGenerator[Entry]:
    key_refusers: set[Validator] = set()
    failure_count = 0
    while True:
        validators = reader.order_validators()
        client = reader.session.select_validator(validators[failure_count % len(validators)])
        verifier, reopen_at = ResponseVerifier(client), time.monotonic() + _STREAM_LIFETIME_S
        message = ledger_pb2.FollowRequest(
            start_position=position, recent_head=verifier.recent_hash
        )
        try:
            with client.report_failures():
                async with client.open_call("Follow") as call:
                    call.send_messages([message.SerializeToString()], is_last=True)
                    while time.monotonic() < reopen_at and verifier.is_dated_in_current_epoch():
                        for entry in await _receive_entries(reader, call, verifier, position):
                            yield entry
                            position += 1
                        key_refusers.clear()
            continue
        except UnauthorizedError:
            key_refusers.add(client.validator)
            if len(key_refusers) >= reader.session.consortium.weak_quorum:
                raise
        except UnavailableError:
            await asyncio.sleep(_RETRY_DELAY_S)
        failure_count += 1


async def _receive_entries(
    reader: Reader, call: Call, verifier: ResponseVerifier, position: int
) -> tuple[Entry, ...]:
    """Only another validator's head distinguishes a source that withholds from an idle ledger."""
    is_withheld = False
    while True:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_CHECK_INTERVAL_S):
                while True:
                    response = ledger_pb2.EntryRange.FromString(await call.receive_message())
                    if entries := (await verifier.verify_range(response, position)).entries:
                        return entries
        if is_withheld:
            raise UnavailableError(f"it withholds the entry at position {position}")
        other = reader.session.select_validator(random.choice(reader.session.consortium.validators))
        with contextlib.suppress(TimeoutError, UnavailableError):
            async with asyncio.timeout(_CHECK_INTERVAL_S):
                head = (await other.read_range(0, 0)).head
            is_withheld = covers_position(head, position)
