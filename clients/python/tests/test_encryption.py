"""docs/confidentiality.md, through the SDK."""

import asyncio
import json
import signal
from collections.abc import Iterator
from dataclasses import replace
from uuid import uuid4

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    ConflictError,
    DecryptionError,
    EncryptionError,
    EncryptionKey,
    EntryKind,
    FormatError,
    Record,
    StreamRejectedError,
    StreamUpdate,
)


@pytest.fixture
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with Devnet(tmp_path_factory.mktemp("encryption")) as devnet:
        yield devnet


def register_key(devnet: Devnet, member_index: int) -> EncryptionKey:
    path = devnet.directory.parent / f"{uuid4()}.pem"
    devnet.run_command("keygen", "--encryption", path)
    devnet.run_governance(member_index, "register-encryption-key", path)
    return EncryptionKey.read_key_file(path)


def open_client(devnet: Devnet, member_index: int, *keys: EncryptionKey) -> Client:
    return devnet.open_client(f"client-{member_index}", ClientConfig(encryption_keys=keys))


def build_record(payload: bytes = b"EUR 100", *streams: StreamUpdate) -> Record:
    kind = EntryKind.PAYMENT_RELEASE
    return Record(kind, "LC-1", payload, streams=streams, recipients=["member-1"])


def test_a_running_sender_follows_new_and_replaced_keys(ledger: Devnet) -> None:
    with open_client(ledger, 0, register_key(ledger, 0)) as sender:
        with pytest.raises(EncryptionError, match=r"member-1.* no registered"):
            sender.submit(build_record())
        first_key = register_key(ledger, 1)
        old_entry = sender.submit(build_record(b"old")).entry
        next_key = register_key(ledger, 1)
        new_entry = sender.submit(build_record(b"new")).entry
        own_entry = sender.submit(replace(build_record(), recipients=[])).entry
        plain_entry = sender.submit(
            replace(build_record(b"plain"), recipients=None, is_plain=True)
        ).entry
        assert sender.decrypt_payload(own_entry) == b"EUR 100"
    with open_client(ledger, 1, next_key, first_key) as reader:
        plaintexts = map(reader.decrypt_payload, [old_entry, new_entry, plain_entry])
        assert list(plaintexts) == [b"old", b"new", b"plain"]
    for entry, keys in [(new_entry, [first_key]), (own_entry, [next_key]), (old_entry, [])]:
        with open_client(ledger, 1, *keys) as reader, pytest.raises(DecryptionError):
            reader.decrypt_payload(entry)


def test_ordered_records_are_encrypted_again_while_they_wait(ledger: Devnet) -> None:
    """A quota of 0 keeps the records pending until the key is replaced."""
    config = ClientConfig(is_ordered=True, encryption_keys=[register_key(ledger, 0)])
    register_key(ledger, 1)
    records = [build_record(b"%d" % it, StreamUpdate("title", it)) for it in range(30)]
    records[1::3] = [replace(it, recipients=[]) for it in records[1::3]]

    def set_quota(size_mb: int) -> None:
        options = [f"--capacity-mb={size_mb}", f"--refill-mb-per-day={size_mb}", "--json"]
        proposal = json.loads(ledger.run_governance(0, "propose", "set-quota", *options))
        for member_index in [1, 2]:
            ledger.run_governance(member_index, "approve", proposal["proposal"])

    async def submit_records() -> EncryptionKey:
        async with AsyncClient(ledger.read_consortium(), ledger.read_signer(), config) as client:
            submissions = [await client.start_submission(it) for it in records]
            next_key = await asyncio.to_thread(register_key, ledger, 1)
            await asyncio.to_thread(set_quota, 50_000)
            await asyncio.wait_for(asyncio.gather(*submissions), TIMEOUT_S)
            return next_key

    set_quota(0)
    with open_client(ledger, 1, asyncio.run(submit_records())) as reader:
        entries = [it.entry for it in reader.get_timeline("LC-1").entries]
        assert len(entries) == len(records)
        for entry, record in zip(entries, records, strict=True):
            assert not record.recipients or reader.decrypt_payload(entry) == record.payload


def test_a_wrong_argument_sends_nothing(ledger: Devnet) -> None:
    with pytest.raises(FormatError, match="expected X25519"):
        EncryptionKey.read_key_file(ledger.get_key_path())
    with pytest.raises(FormatError, match=r"^path is a PKCS#11 URI, expected a key file$"):
        EncryptionKey.read_key_file("pkcs11:token=bank?pin-value=1234")
    with open_client(ledger, 0, register_key(ledger, 0)) as sender:
        for record in [
            replace(build_record(), recipients=None),
            replace(build_record(), is_plain=True),
        ]:
            with pytest.raises(EncryptionError, match="`is_plain`"):
                sender.submit(record)
    with open_client(ledger, 0) as sender:
        with pytest.raises(EncryptionError, match="has no encryption key"):
            sender.submit(build_record())
        with pytest.raises(TypeError, match="recipients"):
            sender.submit(replace(build_record(), recipients=""))
        assert sender.get_timeline("LC-1").entries == ()


@pytest.mark.parametrize("is_ordered", [False, True])
def test_concurrent_retries_get_one_outcome(ledger: Devnet, is_ordered: bool) -> None:
    key, reader_key = register_key(ledger, 0), register_key(ledger, 1)
    config = ClientConfig(is_ordered=is_ordered, encryption_keys=[key])
    signers = [ledger.read_signer(), ledger.register_key(ledger.directory / "second.key")]
    updates = [build_record(b"%d" % it, StreamUpdate("title", it)) for it in range(100)]
    records = updates + [build_record(b"%d" % it) for it in range(400)]
    rejected = build_record(b"late", StreamUpdate("title", 0))

    async def submit_records() -> None:
        first, second = (AsyncClient(ledger.read_consortium(), it, config) for it in signers)
        async with first, second, asyncio.timeout(TIMEOUT_S):
            await second.submit_many(records[:50])
            clients = [first, first, second]
            results = await asyncio.gather(*(it.submit_many(records) for it in clients))
            assert len({tuple(it.entry.position for it in result) for result in results}) == 1
            for record in [replace(records[-1], payload=b"x"), replace(records[-1], recipients=[])]:
                with pytest.raises(ConflictError):
                    await first.submit(record)
            for client in clients:
                with pytest.raises(StreamRejectedError):
                    await client.submit(rejected)
            with pytest.raises(StreamRejectedError, match="content was not compared"):
                await first.submit(replace(rejected, payload=b"soon"))

    asyncio.run(submit_records())
    with open_client(ledger, 1, reader_key) as reader:
        entries = reader.get_timeline("LC-1").entries
        plaintexts = [reader.decrypt_payload(it.entry) for it in entries]
    assert sorted(plaintexts) == sorted(it.payload for it in records)


def test_a_submission_outlasts_an_outage_of_the_registry(ledger: Devnet) -> None:
    config = ClientConfig(read_retry_period_s=0, encryption_keys=[register_key(ledger, 0)])
    register_key(ledger, 1)

    async def submit_record() -> None:
        async with AsyncClient(ledger.read_consortium(), ledger.read_signer(), config) as client:
            ledger.send_signal(0, signal.SIGKILL)
            with ledger.pause_validators(1):
                submission = asyncio.create_task(client.submit(build_record()))
                await asyncio.wait([submission], timeout=20)
            certificate = await asyncio.wait_for(submission, TIMEOUT_S)
            assert await client.decrypt_payload(certificate.entry) == b"EUR 100"

    asyncio.run(submit_record())
