"""Calls end with their outcome, within the client's limits, and release what they hold."""

import asyncio
import contextlib
import dataclasses
import multiprocessing
import pickle
from collections import Counter
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import (
    AsyncClient,
    ClientConfig,
    ClosedError,
    CommitCertificate,
    ConflictError,
    EntryKind,
    ExpiredError,
    FormatError,
    KiravaleError,
    Record,
    Signer,
)
from kiravale._grpc import Connection
from kiravale._submitter import Submitter
from kiravale._validator import ValidatorClient


def build_record(trade_id: str = "LC-1") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, trade_id, b"paid")


def open_client(devnet: Devnet, **options: Any) -> AsyncClient:
    return AsyncClient(devnet.read_consortium(), devnet.read_signer(), ClientConfig(**options))


def test_a_record_that_only_validators_find_malformed_fails_alone(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    # As with an interpreter whose Unicode tables are older than the validators'.
    monkeypatch.setattr("kiravale.client.check_trade_id", lambda _: None)

    async def submit_records() -> None:
        client = open_client(devnet, response_timeout_s=TIMEOUT_S)
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.submit(build_record())
            stream = client._submitter._current
            rejected = await client.start_submission(build_record("e\u0301"))
            await client.submit(build_record())
            with pytest.raises(FormatError, match="trade_id"):
                await rejected
            assert client._submitter._current is stream

    asyncio.run(submit_records())


def test_a_cancelled_submission_counts_as_pending_until_its_outcome(devnet: Devnet) -> None:
    async def submit_records() -> None:
        async with open_client(devnet, max_pending_requests=1) as client:
            for _ in range(3):
                submission = client.start_submission(build_record())
                (await asyncio.wait_for(submission, TIMEOUT_S)).cancel()
                assert len(client._submitter._jobs) <= 1

    asyncio.run(submit_records())


def test_many_expired_requests_share_their_lookups(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    records = [build_record() for _ in range(500)]
    with devnet.open_client() as first_client:
        first_client.submit_many(records[::100], TIMEOUT_S)
    call_method, call_counts = ValidatorClient.call_method, Counter[str]()

    async def count_call(client: ValidatorClient, method: str, *rest: Any) -> Any:
        call_counts[method] += 1
        return await call_method(client, method, *rest)

    monkeypatch.setattr(ValidatorClient, "call_method", count_call)
    # As in an outage, the requests expire unsent.
    monkeypatch.setattr(Submitter, "_send_requests", lambda _: None)

    async def submit_records() -> list[CommitCertificate | BaseException]:
        client = open_client(devnet, request_lifetime_s=-11)
        async with client, asyncio.timeout(TIMEOUT_S):
            return await asyncio.gather(*map(client.submit, records), return_exceptions=True)

    outcome_types = list(map(type, asyncio.run(submit_records())))
    assert outcome_types == ([CommitCertificate] + [ExpiredError] * 99) * 5
    assert call_counts.total() < 100


def test_close_ends_a_connection_that_is_being_opened(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, open_connection = open_client(devnet, response_timeout_s=TIMEOUT_S), Connection.open
    connections = []

    async def open_and_close_client(address: str, server_key: bytes) -> Connection:
        connections.append(await open_connection(address, server_key))
        await client.close()
        return connections[-1]

    async def read_head() -> None:
        with pytest.raises(KiravaleError):
            await client.get_head()
        assert [bool(connection.error) for connection in connections] == [True]

    monkeypatch.setattr(Connection, "open", open_and_close_client)
    asyncio.run(read_head())


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_an_inherited_client_fails_in_a_forked_process(devnet: Devnet) -> None:
    def submit_in_child() -> None:
        with client, pytest.raises(ClosedError, match="fork"):
            client.submit(build_record())

    with devnet.open_client() as client:
        client.submit(build_record(), TIMEOUT_S)
        child = multiprocessing.get_context("fork").Process(target=submit_in_child, daemon=True)
        child.start()
        child.join(TIMEOUT_S)
        assert child.exitcode == 0
        client.submit(build_record(), TIMEOUT_S)


def test_a_conflict_survives_pickling(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        certificate = client.submit(record := build_record(), TIMEOUT_S)
        with pytest.raises(ConflictError) as conflict:
            client.submit(dataclasses.replace(record, payload=b"other"), TIMEOUT_S)
    copy = pickle.loads(pickle.dumps(conflict.value))
    assert (str(copy), copy.certificate.entry) == (str(conflict.value), certificate.entry)
    devnet.read_consortium().verify_certificate(copy.certificate)


def test_a_follower_outlasts_an_outage_of_its_signer(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kiravale._follower._CHECK_INTERVAL_S", 0.1)
    signer, signatures, has_failed = devnet.read_signer(), list[bytes](), asyncio.Event()

    async def sign_once(message: bytes) -> bytes:
        if signatures:
            has_failed.set()
            raise OSError("injected")
        signatures.append(await signer.sign_message(message))
        return signatures[0]

    async def follow_ledger() -> None:
        reader = AsyncClient(devnet.read_consortium(), Signer(signer.public_key, sign_once))
        async with open_client(devnet) as writer, reader, asyncio.timeout(TIMEOUT_S):
            start, record = (await writer.submit(build_record())).entry.position, build_record()

            async def find_record() -> None:
                async with contextlib.aclosing(reader.follow(start)) as entries:
                    async for entry in entries:
                        if entry.request.envelope.request_id == record.request_id:
                            return
                pytest.fail("the stream ended")

            follower = asyncio.create_task(find_record())
            await has_failed.wait()
            await writer.submit(record)
            await follower

    asyncio.run(follow_ledger())
