"""Submissions and reads against real validators."""

import asyncio
import dataclasses
import itertools
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from uuid import uuid4

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from devnet import TIMEOUT_S, Devnet
from interceptor import Interceptor
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    ClosedError,
    ConflictError,
    EntryKind,
    FormatError,
    Record,
    Signer,
    SignerError,
    UnauthorizedError,
    UnavailableError,
    format_json,
)


def build_record(payload: bytes = b"paid") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-é", payload)


def test_a_certificate_verifies_in_both_implementations(devnet: Devnet, tmp_path: Path) -> None:
    with devnet.open_client() as client:
        certificate = client.submit(build_record(bytes(range(256)) * 1024))
    devnet.read_consortium().verify_certificate(certificate)
    (tmp_path / "certificate.json").write_text(format_json(certificate))
    assert "LC-é" in devnet.run_command("verify", tmp_path / "certificate.json")


def test_a_retry_returns_the_original_entry_and_other_content_conflicts(devnet: Devnet) -> None:
    record, other_member = build_record(), devnet.read_consortium().validators[2].member
    with devnet.open_client() as client:
        entry = client.submit(record).entry
    with devnet.open_client(config=ClientConfig(home_member=other_member)) as client:
        assert client.submit(record).entry == entry
        with pytest.raises(ConflictError) as conflict:
            client.submit(dataclasses.replace(record, payload=b"other"))
        assert conflict.value.certificate.entry == entry


def test_reads_return_what_was_submitted(devnet: Devnet) -> None:
    records = [build_record(b"%d" % index * 300) for index in range(5000)]
    with devnet.open_client() as client, devnet.open_client("auditor-0") as auditor:
        entries = [certificate.entry for certificate in client.submit_many(records, TIMEOUT_S)]
        assert [entry.request.payload for entry in entries] == [it.payload for it in records]
        entries.sort(key=lambda entry: entry.position)
        first, last = entries[0], entries[-1]
        followed = itertools.islice(
            auditor.follow(first.position, TIMEOUT_S), last.position - first.position + 1
        )
        assert [it for it in followed if it.request.envelope.kind < EntryKind.HANDOVER] == entries
        assert auditor.read_range(first.position, 3).entries[0] == first
        certificate = auditor.get_entry(last.position)
        assert certificate and certificate.entry == last
        envelope = last.request.envelope
        certificate = auditor.get_outcome(envelope.request_id, envelope.client)
        assert certificate and certificate.entry == last
        assert client.get_outcome(uuid4()) is None
        assert auditor.get_entry(10**12) is None
        assert auditor.read_range(10**12, 1).entries == ()
        head = client.get_head()
        assert head and head.header.entry_count > last.position
        assert len(auditor.get_status().peers) == 4


def test_threads_share_one_client(devnet: Devnet) -> None:
    with devnet.open_client() as client, ThreadPoolExecutor(8) as pool:
        certificates = list(pool.map(client.submit, [build_record() for _ in range(40)]))
    assert len({certificate.entry.position for certificate in certificates}) == 40
    with pytest.raises(ClosedError):
        client.submit(build_record())


def test_invalid_records_and_keys_are_errors(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        for record in [
            build_record(bytes((256 << 10) + 1)),
            Record(EntryKind.PAYMENT_RELEASE, "x" * 129, b""),
            Record(EntryKind.SEAL, "", b""),
        ]:
            with pytest.raises(FormatError):
                client.submit(record)
    with devnet.open_client("auditor-0") as auditor, pytest.raises(UnauthorizedError):
        auditor.submit(build_record())
    key = Ed25519PrivateKey.generate()
    with Client(
        devnet.read_consortium(), Signer(key.public_key().public_bytes_raw(), key.sign)
    ) as stranger:
        calls: list[Callable[[], object]] = [
            stranger.get_head,
            lambda: stranger.submit(build_record()),
            lambda: next(stranger.follow(0)),
        ]
        for call in calls:
            with pytest.raises(UnauthorizedError):
                call()
    wrong_signer = Signer(devnet.read_signer().public_key, key.sign)
    with Client(devnet.read_consortium(), wrong_signer) as client, pytest.raises(SignerError):
        client.submit(build_record())


def test_an_asynchronous_callback_signs_with_the_openssl_command(
    devnet: Devnet, tmp_path: Path
) -> None:
    def sign_with_openssl(message: bytes) -> bytes:
        path = tmp_path / uuid4().hex
        path.write_bytes(message)
        command = ["openssl", "pkeyutl", "-sign", "-rawin", "-in", str(path)]
        return subprocess.check_output([*command, "-inkey", devnet.get_key_path()])

    async def submit_record() -> None:
        public_key, consortium = devnet.read_signer().public_key, devnet.read_consortium()
        signer = Signer(public_key, lambda message: asyncio.to_thread(sign_with_openssl, message))
        async with AsyncClient(consortium, signer) as client, asyncio.timeout(TIMEOUT_S):
            consortium.verify_certificate(await client.submit(build_record()))

    asyncio.run(submit_record())


def test_key_files_from_openssl_have_the_same_public_key_in_both_implementations(
    devnet: Devnet, tmp_path: Path
) -> None:
    def generate_key(name: str, *options: str) -> Path:
        subprocess.check_call(["openssl", "genpkey", "-out", tmp_path / name, *options])
        return tmp_path / name

    for path in [
        generate_key("a", "-algorithm", "ed25519"),
        generate_key("b", "-algorithm", "ed25519", "-text"),
    ]:
        der = subprocess.check_output(
            ["openssl", "pkey", "-in", path, "-pubout", "-outform", "DER"]
        )
        assert Signer.read_key_file(path).public_key == der[-32:]
        assert der[-32:].hex() in devnet.run_command("keygen", "--show", path)
    encrypted = generate_key("c", "-algorithm", "ed25519", "-aes256", "-pass", "pass:secret")
    assert len(Signer.read_key_file(encrypted, b"secret").public_key) == 32
    for path in [encrypted, generate_key("d", "-algorithm", "x25519"), devnet.genesis_path]:
        with pytest.raises(FormatError):
            Signer.read_key_file(path)


def test_a_repeated_batch_gets_no_separate_credit_for_each_record(devnet: Devnet) -> None:
    records = [Record(EntryKind.PAYMENT_RELEASE, "LC-repeated", b"paid") for _ in range(50)]
    with devnet.open_client() as client:
        client.submit_many(records, TIMEOUT_S)
    # The lifetime changes every signature, and the timeout prevents pings.
    config = ClientConfig(request_lifetime_s=600, response_timeout_s=TIMEOUT_S)
    with Interceptor(devnet) as proxy, proxy.open_client(config) as client:
        for record in records:
            client.submit(record, TIMEOUT_S)
    tags = [it.tag for call in proxy.list_calls("SubmitStream") for it in call.responses]
    assert tags.count(0) < len(records) <= len(tags)


def test_an_auditor_finds_a_request_id_of_any_member(devnet: Devnet) -> None:
    with devnet.open_client("client-1") as client, devnet.open_client("auditor-0") as auditor:
        entry = client.submit(record := build_record(), TIMEOUT_S).entry
        certificate = auditor.get_outcome(record.request_id)
        assert certificate and certificate.entry == entry
        with devnet.open_client("client-2") as other:
            other.submit(record, TIMEOUT_S)
        with pytest.raises(ValueError, match=f"positions .{entry.position}, "):
            auditor.get_outcome(record.request_id)


def test_an_absence_needs_a_quorum_unless_it_may_be_stale(devnet: Devnet) -> None:
    config = ClientConfig(read_retry_period_s=0)
    reads: list[Callable[[Client], object]] = [
        lambda client: client.get_outcome(uuid4()),
        lambda client: client.get_entry(1 << 40),
        lambda client: client.get_timeline("no such trade").entries,
    ]
    with Interceptor(devnet) as proxy:
        proxy.reset_calls(lambda call: call.validator_index >= 2)
        for read in reads:
            with proxy.open_client(config) as client, pytest.raises(UnavailableError):
                read(client)
            with proxy.open_client(dataclasses.replace(config, allow_stale=True)) as client:
                assert not read(client)
