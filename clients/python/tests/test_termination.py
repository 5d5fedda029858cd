"""Calls end with their outcome, within the client's limits, and release what they hold."""

import asyncio
import contextlib
import dataclasses
import multiprocessing
import pickle
import socket
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from interceptor import Call, Interceptor, ResetCallError
from kiravale import (
    AsyncClient,
    ClientConfig,
    ClosedError,
    CommitCertificate,
    ConflictError,
    Consortium,
    EntryKind,
    ExpiredError,
    FormatError,
    Record,
    Signer,
)
from kiravale.request import Request


def build_record(trade_id: str = "LC-1") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, trade_id, b"paid")


def open_client(devnet: Devnet, **options: Any) -> AsyncClient:
    return AsyncClient(devnet.read_consortium(), devnet.read_signer(), ClientConfig(**options))


def test_a_record_that_only_validators_find_malformed_fails_alone(devnet: Devnet) -> None:
    async def denormalize_trade_id(call: Call, message: Any) -> None:
        """As with a client whose Unicode tables are older than the validators'."""
        if call.method in {"Submit", "SubmitStream"} and b"LC-nfc" in message.request:
            request = Request.decode_bytes(message.request)
            envelope = dataclasses.replace(request.envelope, trade_id="e\u0301")
            signature = await devnet.read_signer().sign_message(envelope.get_signing_message())
            message.request = Request(envelope, signature, request.payload).encode_bytes()

    async def submit_records(proxy: Interceptor) -> None:
        client = proxy.open_async_client(ClientConfig(response_timeout_s=TIMEOUT_S))
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.submit(build_record())
            rejected = await client.start_submission(build_record("LC-nfc"))
            await client.submit(build_record())
            with pytest.raises(FormatError, match="trade_id"):
                await rejected

    with Interceptor(devnet) as proxy:
        proxy.alter_request = denormalize_trade_id
        asyncio.run(submit_records(proxy))
    assert len(proxy.list_calls("SubmitStream")) == 1


def test_a_cancelled_submission_counts_as_pending_until_its_outcome(devnet: Devnet) -> None:
    async def submit_records() -> None:
        async with open_client(devnet, max_pending_requests=1) as client:
            with devnet.pause_validators(0, 1, 2, 3):
                (await client.start_submission(build_record())).cancel()
                second = asyncio.create_task(client.start_submission(build_record()))
                assert await asyncio.wait([second], timeout=1) == (set(), {second})
            async with asyncio.timeout(TIMEOUT_S):
                await (await second)

    asyncio.run(submit_records())


@pytest.mark.parametrize("has_faulty_validator", [False, True])
def test_many_expired_requests_share_their_lookups_which_count_each_validator_once(
    devnet: Devnet, has_faulty_validator: bool
) -> None:
    records, denial_count = [build_record() for _ in range(500)], 0
    with devnet.open_client() as first_client:
        first_client.submit_many(records[::100], TIMEOUT_S)

    async def alter_response(call: Call, response: Any) -> None:
        """Validator 0 denies every id, and the others fail until it has done so twice."""
        nonlocal denial_count
        if (call.method, call.validator_index) == ("FindRequests", 0):
            response.expires_at_ms[:] = [0] * len(response.expires_at_ms)
            denial_count += 1
        elif call.method == "FindRequests" and denial_count < 2:
            raise ResetCallError

    async def submit_records(proxy: Interceptor) -> list[CommitCertificate | BaseException]:
        client = proxy.open_async_client(ClientConfig(request_lifetime_s=0))
        async with client, asyncio.timeout(TIMEOUT_S):
            with devnet.pause_validators(0, 1, 2, 3):
                futures = [await client.start_submission(record) for record in records]
            return await asyncio.gather(*futures, return_exceptions=True)

    with Interceptor(devnet) as proxy:
        # As in an outage, the requests expire unsent.
        proxy.withhold_calls(lambda call: call.method in {"Submit", "SubmitStream"})
        if has_faulty_validator:
            proxy.alter_response = alter_response
        outcome_types = list(map(type, asyncio.run(submit_records(proxy))))
    assert outcome_types == ([CommitCertificate] + [ExpiredError] * 99) * 5
    assert denial_count >= 2 if has_faulty_validator else len(proxy.calls) < 100


def test_close_ends_a_connection_that_is_being_opened(devnet: Devnet, tmp_path: Path) -> None:
    async def close_during_handshake(listener: socket.socket) -> None:
        client = AsyncClient(Consortium.read_files(tmp_path / "genesis.json"), devnet.read_signer())
        read = asyncio.create_task(client.get_head())
        with (await asyncio.to_thread(listener.accept))[0] as connection:
            await client.close()
            # It raises `BlockingIOError` if the connection is still open.
            while connection.recv(4096, socket.MSG_DONTWAIT):
                pass
        with pytest.raises(ClosedError):
            await read

    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = devnet.read_consortium().validators[0].api_address
        text = devnet.genesis_path.read_text().replace(
            address, "{}:{}".format(*listener.getsockname())
        )
        (tmp_path / "genesis.json").write_text(text)
        asyncio.run(close_during_handshake(listener))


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


def test_a_follower_outlasts_an_outage_of_its_signer(devnet: Devnet) -> None:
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
