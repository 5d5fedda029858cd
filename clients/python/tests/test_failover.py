"""Exactly-once submission and reads while validators crash, stall or send wrong responses."""

import asyncio
import contextlib
import itertools
import json
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet, configure_uplinks
from interceptor import Call, Interceptor
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    Consortium,
    EntryKind,
    ExpiredError,
    PredecessorFailedError,
    Record,
    UnavailableError,
)

#: Edits a protobuf message, or returns bytes that replace it.
AlterResponse = Callable[[Any], bytes | None]


def build_records(count: int) -> list[Record]:
    return [
        Record(EntryKind.SHIPMENT_HANDOFF, "LC-1", b"MARK %d" % index) for index in range(count)
    ]


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_records_are_recorded_once_and_in_order_when_the_home_validator_fails(
    tmp_path: Path, signal_number: int
) -> None:
    records = build_records(3000)

    async def submit_and_follow(devnet: Devnet) -> None:
        config = ClientConfig(is_ordered=True, max_pending_requests=500)
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer(), config)
        async with client, asyncio.timeout(TIMEOUT_S):
            submission, entries = asyncio.create_task(client.submit_many(records)), []
            async for entry in client.follow(0):
                if entry.request.envelope.kind == EntryKind.SHIPMENT_HANDOFF:
                    entries.append(entry)
                    if len(entries) == 100:
                        devnet.send_signal(0, signal_number)
                    if len(entries) == len(records):
                        break
            assert [certificate.entry for certificate in await submission] == entries
            assert [entry.request.payload for entry in entries] == [it.payload for it in records]

    with Devnet(tmp_path) as devnet:
        asyncio.run(submit_and_follow(devnet))
        if signal_number == signal.SIGSTOP:
            devnet.send_signal(0, signal.SIGKILL)


def test_records_that_exceed_the_rate_of_one_lane_are_recorded_once(tmp_path: Path) -> None:
    """A lane takes about 0.5 MB/s, so most of the records wait for credit."""
    configure_uplinks(tmp_path, validator_count=4, uplink_mbit_s=20)
    records = [Record(EntryKind.SHIPMENT_HANDOFF, "LC-1", bytes(2000)) for _ in range(800)]
    with Devnet(tmp_path) as devnet, devnet.open_client() as client:
        entries = [it.entry for it in client.submit_many(records, TIMEOUT_S)]
        head = client.get_latest_head(TIMEOUT_S)
        assert head
        ledger = itertools.islice(client.follow(0, TIMEOUT_S), head.header.entry_count)
        recorded = [it for it in ledger if it.request.envelope.kind == EntryKind.SHIPMENT_HANDOFF]
    assert recorded == sorted(entries, key=lambda entry: entry.position)


def test_without_a_quorum_a_submission_times_out_and_a_retry_records_it_once(
    devnet: Devnet,
) -> None:
    (record,) = build_records(1)
    with devnet.open_client() as client:
        with devnet.pause_validators(2, 3), pytest.raises(TimeoutError):
            client.submit(record, timeout_s=3)
        certificate = client.submit(record, TIMEOUT_S)
        recorded = client.get_outcome(record.request_id)
        assert recorded and recorded.entry == certificate.entry


def test_an_expired_request_fails_with_its_successors(devnet: Devnet) -> None:
    async def submit_records(proxy: Interceptor) -> None:
        config = ClientConfig(is_ordered=True, request_lifetime_s=0)
        async with proxy.open_async_client(config) as client:
            first, second = [await client.start_submission(it) for it in build_records(2)]
            async with asyncio.timeout(TIMEOUT_S):
                errors = await asyncio.gather(first, second, return_exceptions=True)
        assert isinstance(errors[0], ExpiredError)
        assert isinstance(errors[1], ExpiredError | PredecessorFailedError)

    with Interceptor(devnet) as proxy:
        # All validators have this machine's clock, so each request arrives after its expires_at.
        proxy.alter_request = lambda *_: asyncio.sleep(0.1)
        asyncio.run(submit_records(proxy))


def alter_submit_response(alter: Callable[[Any], None]) -> AlterResponse:
    return lambda response: alter(response) if getattr(response, "tag", 0) else None


@contextlib.contextmanager
def alter_responses(devnet: Devnet, alter: AlterResponse) -> Iterator[Client]:
    """Yields a client whose responses from validator 0 pass `alter`, which must change one."""

    async def alter_response(call: Call, response: Any) -> bytes | None:
        return alter(response) if call.validator_index == 0 else None

    with Interceptor(devnet) as proxy, proxy.open_client() as client:
        proxy.alter_response = alter_response
        yield client
    assert proxy.altered_message_count


@pytest.mark.parametrize(
    "alter",
    [
        alter_submit_response(
            lambda it: setattr(it.committed, "position", it.committed.position + 1)
        ),
        alter_submit_response(
            lambda it: setattr(it.committed, "head", it.committed.head[:-1] + b"\xff")
        ),
        alter_submit_response(lambda it: setattr(it.committed, "request", b"\1")),
        alter_submit_response(lambda it: setattr(it.committed, "shared_hash_count", 65)),
        alter_submit_response(lambda it: setattr(it, "tag", it.tag ^ 1)),
        alter_submit_response(lambda it: setattr(it.rejected, "reason", 6)),
        alter_submit_response(lambda it: setattr(it.refused, "retry_after_ms", 2**32 - 1)),
        lambda it: it.SerializeToString()[:-1],
    ],
    ids=["position", "vote", "request", "path", "tag", "rejection", "refusal", "truncation"],
)
def test_wrong_submit_responses_cause_a_failover(devnet: Devnet, alter: AlterResponse) -> None:
    consortium, records = devnet.read_consortium(), build_records(10)
    with alter_responses(devnet, alter) as client:
        certificates = client.submit_many(records, TIMEOUT_S)
    for record, certificate in zip(records, certificates, strict=True):
        consortium.verify_certificate(certificate)
        assert certificate.entry.request.envelope.request_id == record.request_id


def withhold_credit(response: Any) -> None:
    if hasattr(response, "credit"):
        response.credit.limit_bytes, response.credit.is_congested = 0, True


def withhold_outcomes(response: Any) -> None:
    if hasattr(response, "credit"):
        response.credit.limit_bytes, response.tag = 1 << 30, 0
        response.ClearField("outcome")


@pytest.mark.parametrize("alter", [withhold_credit, withhold_outcomes])
def test_a_validator_that_answers_pings_and_holds_requests_is_left(
    devnet: Devnet, alter: AlterResponse
) -> None:
    """Hedges alone would take several times the timeout. Those that committed are looked up."""
    records = [Record(EntryKind.SHIPMENT_HANDOFF, "LC-1", bytes(20_000)) for _ in range(100)]
    with alter_responses(devnet, alter) as client:
        certificates = client.submit_many(records, TIMEOUT_S)
    recorded_ids = [it.entry.request.envelope.request_id for it in certificates]
    assert recorded_ids == [record.request_id for record in records]


@pytest.mark.parametrize(
    "alter",
    [lambda it: it.SerializeToString().replace(b"MARK", b"FAKE"), lambda _: b""],
    ids=["edit", "omission"],
)
def test_wrong_read_responses_cause_a_failover(devnet: Devnet, alter: AlterResponse) -> None:
    with devnet.open_client() as client:
        entry = client.submit(build_records(1)[0]).entry
    for index in range(1, 4):
        config = ClientConfig(home_member=devnet.read_consortium().validators[index].member)
        with devnet.open_client(config=config) as client:
            assert next(client.follow(entry.position, TIMEOUT_S)) == entry
    reads: list[Callable[[Client], object]] = [
        lambda client: getattr(client.get_entry(entry.position), "entry", None),
        lambda client: getattr(
            client.get_outcome(entry.request.envelope.request_id), "entry", None
        ),
        lambda client: client.read_range(entry.position, 1).entries[0],
        lambda client: next(client.follow(entry.position, TIMEOUT_S)),
    ]
    for read in reads:
        with alter_responses(devnet, alter) as client:
            assert read(client) == entry


def test_a_server_with_another_validators_key_is_refused(devnet: Devnet, tmp_path: Path) -> None:
    genesis = json.loads(devnet.genesis_path.read_text())
    validators = [member["validator"] for member in genesis["members"]]
    addresses = [validator["api_address"] for validator in validators]
    for validator, address in zip(validators, addresses[1:] + addresses[:1], strict=True):
        validator["api_address"] = address
    (tmp_path / "genesis.json").write_text(json.dumps(genesis))
    consortium = Consortium.read_files(tmp_path / "genesis.json")
    with (
        Client(consortium, devnet.read_signer()) as client,
        pytest.raises(UnavailableError, match="invalid peer certificate"),
    ):
        client.get_head()
