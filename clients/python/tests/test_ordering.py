"""Ordered mode: one seeded set of call sequences, for both SDKs and `submit --file`."""

import asyncio
import contextlib
import dataclasses
import itertools
import json
import random
import subprocess
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from uuid import UUID, uuid4

import pytest

from devnet import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet
from kiravale import (
    AsyncClient,
    ClientConfig,
    CommitCertificate,
    ConflictError,
    EntryKind,
    PredecessorFailedError,
    Record,
    Signer,
    SignerError,
)
from kiravale._submitter import OutcomeHandler, Submitter
from kiravale.request import Request

RUST_DRIVER = REPOSITORY / "target/debug/examples/ordered_calls"
FAULTS = ["invalid_signature", "signer_error", "expiry"]


@dataclass
class Scenario:
    trade_id: str
    #: The request id and the payload of each call.
    calls: list[tuple[str, str]]
    #: Another client records these ids first, with the payload "paid".
    recorded_ids: list[str]
    #: What happens to the first signature of an id.
    faults: dict[str, str]
    #: Whether all calls start together, or each when the previous one has been queued.
    is_concurrent: bool
    max_pending_requests: int
    request_lifetime_s: int


def build_scenario(seed: int) -> Scenario:
    generator, fault = random.Random(seed), FAULTS[seed % 3]
    calls: list[tuple[str, str]] = []
    new_ids = [str(uuid4()) for _ in range(generator.choice([6, 40]))]
    recorded_ids = []
    for request_id in new_ids:
        calls.append((request_id, "paid"))
        for _ in range(generator.randint(1, 2)):
            recorded_ids.append(str(uuid4()))
            repeated_ids = [request_id, generator.choice(calls)[0], *recorded_ids[-1:] * 2]
            calls.append((generator.choice(repeated_ids), generator.choice(["paid", "other"])))
    return Scenario(
        trade_id=uuid4().hex,
        calls=calls,
        recorded_ids=recorded_ids,
        faults=dict.fromkeys(generator.sample(new_ids[1:-1], 1 if fault == "expiry" else 3), fault),
        is_concurrent=seed % 2 == 0,
        max_pending_requests=3 if seed // 6 % 2 else 4096,
        request_lifetime_s=3 if fault == "expiry" else 300,
    )


def build_record(trade_id: str, request_id: str, payload: str = "paid") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, trade_id, payload.encode(), UUID(request_id))


def open_faulty_client(devnet: Devnet, faults: dict[str, str], config: ClientConfig) -> AsyncClient:
    signer, faults = devnet.read_signer(), dict(faults)

    async def sign_message(message: bytes) -> bytes:
        # In an envelope the id follows the client's key.
        signed_id = next((it for it in faults if signer.public_key + UUID(it).bytes in message), "")
        match faults.pop(signed_id, None):
            case "signer_error":
                raise OSError("injected")
            case "invalid_signature":
                message = b""
            case "expiry":
                await asyncio.sleep(config.request_lifetime_s)
        return await signer.sign_message(message)

    return AsyncClient(devnet.read_consortium(), Signer(signer.public_key, sign_message), config)


def run_python_sdk(devnet: Devnet, scenario: Scenario) -> None:
    """Repeats all calls until each has a certificate or a conflict."""
    records = [build_record(scenario.trade_id, *call) for call in scenario.calls]
    config = ClientConfig(
        is_ordered=True,
        max_pending_requests=scenario.max_pending_requests,
        request_lifetime_s=scenario.request_lifetime_s,
    )

    async def submit_once(client: AsyncClient) -> list[CommitCertificate | BaseException]:
        if scenario.is_concurrent:
            return await asyncio.gather(*map(client.submit, records), return_exceptions=True)
        futures = []
        try:
            for record in records:
                futures.append(await client.start_submission(record))
        except SignerError as error:
            for future in futures:
                future.cancel()
            return [error]
        return await asyncio.gather(*futures, return_exceptions=True)

    async def submit_until_recorded() -> list[bool]:
        client = open_faulty_client(devnet, scenario.faults, config)
        async with client, asyncio.timeout(TIMEOUT_S):
            while True:
                outcomes = await submit_once(client)
                if all(isinstance(it, CommitCertificate | ConflictError) for it in outcomes):
                    return [isinstance(it, ConflictError) for it in outcomes]

    assert asyncio.run(submit_until_recorded()) == [it == "other" for _, it in scenario.calls]


def run_rust_sdk(devnet: Devnet, scenario: Scenario) -> None:
    data, environment = json.dumps(dataclasses.asdict(scenario)), devnet.build_environment()
    output = subprocess.check_output(
        [RUST_DRIVER], input=data, env=environment, text=True, timeout=TIMEOUT_S
    )
    assert json.loads(output) == [payload == "other" for _, payload in scenario.calls]


def run_file_command(devnet: Devnet, scenario: Scenario) -> None:
    """A file has only the first call of each id, and its signatures cannot fail."""
    payloads: dict[str, str] = {}
    for request_id, payload in scenario.calls:
        payloads.setdefault(request_id, payload)
    rows = [f"payment_release,{scenario.trade_id},{it},{payloads[it]}" for it in payloads]
    result = subprocess.run(
        [str(EXECUTABLE), "submit", "--file", "-", f"--timeout-s={TIMEOUT_S}"],
        input="\n".join(["kind,trade_id,request_id,payload", *rows]),
        env=devnet.build_environment(),
        capture_output=True,
        text=True,
    )
    conflict_count = list(payloads.values()).count("other")
    assert result.returncode == min(conflict_count, 1)
    assert not conflict_count or f"bad rows: {conflict_count}\n" in result.stderr


@pytest.mark.parametrize("seed", range(12))
@pytest.mark.parametrize("run_scenario", [run_python_sdk, run_rust_sdk, run_file_command])
def test_new_records_are_recorded_in_the_order_of_their_first_calls(
    devnet: Devnet, run_scenario: Callable[[Devnet, Scenario], None], seed: int
) -> None:
    scenario = build_scenario(seed)
    with devnet.open_client() as client:
        records = [build_record(scenario.trade_id, it) for it in scenario.recorded_ids]
        client.submit_many(records, TIMEOUT_S)
        run_scenario(devnet, scenario)
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(scenario.trade_id, timeout_s=TIMEOUT_S)
    entries = [it.entry for it in timeline.entries[len(records) :]]
    expected_ids = dict.fromkeys(it for it, _ in scenario.calls if it not in scenario.recorded_ids)
    assert [str(it.request.envelope.request_id) for it in entries] == list(expected_ids)
    # A record that does not name its predecessor is sent only after that one's certificate.
    for first, second in itertools.pairwise(entries):
        is_linked = second.request.envelope.after == first.request.envelope.request_id
        assert is_linked or first.height < second.height


def test_submit_many_records_nothing_after_its_first_failure(devnet: Devnet) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(12)]

    async def submit_twice() -> list[int]:
        config = ClientConfig(is_ordered=True, max_pending_requests=4)
        faults = {str(records[1].request_id): "invalid_signature"}
        async with open_faulty_client(devnet, faults, config) as client, asyncio.timeout(TIMEOUT_S):
            with pytest.raises(SignerError):
                await client.submit_many(records)
            return [it.entry.position for it in await client.submit_many(records)]

    positions = asyncio.run(submit_twice())
    assert positions == sorted(positions)


def test_a_record_that_is_being_signed_fails_with_its_predecessor(devnet: Devnet) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(3)]
    signer, has_failed = devnet.read_signer(), asyncio.Event()

    async def sign_message(message: bytes) -> bytes:
        if records[2].request_id.bytes in message:
            await has_failed.wait()
        is_invalid = records[1].request_id.bytes in message and not has_failed.is_set()
        return await signer.sign_message(b"" if is_invalid else message)

    async def submit_records() -> None:
        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.submit(records[0])
            failing = await client.start_submission(records[1])
            successor = asyncio.create_task(client.submit(records[2]))
            with pytest.raises(SignerError):
                await failing
            has_failed.set()
            with pytest.raises(PredecessorFailedError):
                await successor
            first, second = await client.submit_many(records[1:])
            assert first.entry.position < second.entry.position

    asyncio.run(submit_records())


@pytest.mark.parametrize("is_batch_repeated", [False, True])
def test_a_cancelled_call_fails_later_records_until_it_is_repeated(
    devnet: Devnet, is_batch_repeated: bool
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(3)]

    async def submit_records() -> list[int]:
        config = ClientConfig(is_ordered=True, max_pending_requests=1)
        async with open_faulty_client(devnet, {}, config) as client, asyncio.timeout(TIMEOUT_S):
            first = await client.start_submission(records[0])
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0):
                    await client.submit(records[1])
            await first
            if not is_batch_repeated:
                with pytest.raises(PredecessorFailedError):
                    await client.submit(records[2])
            return [it.entry.position for it in await client.submit_many(records)]

    positions = asyncio.run(submit_records())
    assert positions == sorted(positions)


def test_a_row_never_depends_on_an_id_of_another_trade_or_submitter(
    devnet: Devnet, tmp_path: Path
) -> None:
    """Another system may record an explicit id after the look-up, with its own `after`."""
    trade_id, explicit_id = uuid4().hex, uuid4()
    rows = [f"{trade_id},{explicit_id},a", f"LC-1,{uuid4()},b", f"{trade_id},,c", f"{trade_id},,d"]
    text = "".join(f"payment_release,{row}\n" for row in rows)
    (tmp_path / "rows.csv").write_text("kind,trade_id,request_id,payload\n" + text)
    devnet.run_command("submit", "--file", tmp_path / "rows.csv", "--timeout-s", TIMEOUT_S)
    with devnet.open_client() as client:
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(trade_id, timeout_s=TIMEOUT_S)
    first, second, third = (certificate.entry for certificate in timeline.entries)
    assert [it.request.payload for it in [first, second, third]] == [b"a", b"c", b"d"]
    label = first.request.envelope.after
    assert second.request.envelope.after == label and first.height < second.height


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="`after` holds only one id")
def test_a_backlog_keeps_its_order_if_another_client_records_one_of_its_ids(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(40)]
    queue_request, is_queued = Submitter.queue_request, asyncio.Event()

    def drop_first_record(submitter: Submitter, request: Request, handler: OutcomeHandler) -> int:
        """As a faulty validator can. It returns the sequence number of no request."""
        if request.envelope.request_id == records[0].request_id:
            return 0
        if request.envelope.request_id == records[2].request_id:
            is_queued.set()
        return queue_request(submitter, request, handler)

    async def is_third_record_certified() -> bool:
        client = open_faulty_client(devnet, {}, ClientConfig(is_ordered=True))
        async with client, open_faulty_client(devnet, {}, ClientConfig()) as other:
            futures = [await client.start_submission(record) for record in records]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUT_S):
                    await is_queued.wait()
                    await other.submit(records[1])
                    await futures[2]
            for future in futures:
                future.cancel()
            return not futures[2].cancelled()

    monkeypatch.setattr(Submitter, "queue_request", drop_first_record)
    assert not asyncio.run(is_third_record_certified())


def test_no_record_passes_one_whose_payload_has_the_wrong_type(devnet: Devnet) -> None:
    async def submit_records() -> list[type]:
        invalid = Record(EntryKind.PAYMENT_RELEASE, "LC-1", "text")  # type: ignore[arg-type]
        records = [invalid, Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")]
        async with open_faulty_client(devnet, {}, ClientConfig(is_ordered=True)) as client:
            outcomes = await asyncio.gather(*map(client.submit, records), return_exceptions=True)
        return list(map(type, outcomes))

    assert asyncio.run(submit_records()) == [TypeError, PredecessorFailedError]
