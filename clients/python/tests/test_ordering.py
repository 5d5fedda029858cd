"""Ordered mode: one seeded set of call sequences, for both SDKs and `submit --file`."""

import asyncio
import dataclasses
import itertools
import json
import random
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from uuid import UUID, uuid4

import pytest

from devnet import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from interceptor import (
    Call,
    DropMessageError,
    Interceptor,
)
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
from kiravale.encoding import ByteReader
from kiravale.request import Entry, compute_link, read_submission

RUST_DRIVER = REPOSITORY / "target/debug/examples/ordered_calls"
FAULTS = ["invalid_signature", "signer_error", "expiry"]
#: It distinguishes the competing submitter's copy of a record from that of the client under test.
COMPETITOR_LIFETIME_S = 7200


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
    #: Another client submits these new ids during the calls, in this order.
    competing_ids: list[str]
    #: Whether another task reads each outcome of sequential calls before the next call begins.
    has_consumer_task: bool = False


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
        competing_ids=generator.sample(new_ids, len(new_ids) // 3) if seed >= 12 else [],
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


def start_consumer(future: asyncio.Future[CommitCertificate]) -> asyncio.Task[CommitCertificate]:
    return asyncio.create_task(asyncio.wait_for(future, TIMEOUT_S))


def assert_payloads(devnet: Devnet, scenario: Scenario, rounds: list[list[str]]) -> None:
    """Checks the payload of every id, and that exactly the calls with another had a conflict.

    The first call of an id decides its payload, unless it fails: then the next one is its retry.
    Each of `rounds` has `recorded`, `conflict`, `failed` or `abandoned` for each call that it made.
    """
    with devnet.open_client() as client:
        timeline = client.get_timeline(scenario.trade_id, timeout_s=TIMEOUT_S)
    requests = [certificate.entry.request for certificate in timeline.entries]
    payloads = {str(it.envelope.request_id): it.payload.decode() for it in requests}
    assert rounds[-1] == [
        "recorded" if payload == payloads[it] else "conflict" for it, payload in scenario.calls
    ]
    unfailed_calls = itertools.takewhile(lambda it: it[0] not in scenario.faults, scenario.calls)
    expected = dict.fromkeys([*scenario.recorded_ids, *(it for it, _ in unfailed_calls)], "paid")
    # The competitor may precede any call.
    expected |= {it: "paid" for it in scenario.competing_ids if payloads[it] == "paid"}
    failed_calls = set()
    for outcomes in rounds:
        for (request_id, payload), outcome in zip(scenario.calls, outcomes, strict=False):
            if outcome == "failed":
                failed_calls.add((request_id, payload))
            # A request that was sent before its call failed can still be recorded.
            elif outcome == "conflict" and (request_id, payloads[request_id]) in failed_calls:
                expected.setdefault(request_id, payloads[request_id])
            else:
                expected.setdefault(request_id, payload)
    assert payloads == expected


def describe_outcome(outcome: CommitCertificate | BaseException) -> str:
    if isinstance(outcome, CommitCertificate):
        return "recorded"
    return "conflict" if isinstance(outcome, ConflictError) else "failed"


def run_python_sdk(devnet: Devnet, scenario: Scenario) -> None:
    """Repeats all calls until each has a certificate or a conflict."""
    records = [build_record(scenario.trade_id, *call) for call in scenario.calls]
    config = ClientConfig(
        is_ordered=True,
        max_pending_requests=scenario.max_pending_requests,
        request_lifetime_s=scenario.request_lifetime_s,
    )

    async def submit_once(client: AsyncClient) -> list[str]:
        if scenario.is_concurrent:
            outcomes = await asyncio.gather(*map(client.submit, records), return_exceptions=True)
            return list(map(describe_outcome, outcomes))
        futures = []
        try:
            for record in records:
                futures.append(await client.start_submission(record))
                if scenario.has_consumer_task:
                    futures[-1] = start_consumer(futures[-1])
                    await asyncio.wait(futures)
        except SignerError:
            for future in futures:
                future.cancel()
            return ["abandoned"] * len(futures) + ["failed"]
        return list(map(describe_outcome, await asyncio.gather(*futures, return_exceptions=True)))

    async def submit_until_recorded() -> list[list[str]]:
        client = open_faulty_client(devnet, scenario.faults, config)
        async with client, asyncio.timeout(TIMEOUT_S):
            rounds = [await submit_once(client)]
            while "failed" in rounds[-1]:
                rounds.append(await submit_once(client))
            return rounds

    assert_payloads(devnet, scenario, asyncio.run(submit_until_recorded()))


def run_rust_sdk(devnet: Devnet, scenario: Scenario) -> None:
    data, environment = json.dumps(dataclasses.asdict(scenario)), devnet.build_environment()
    output = subprocess.check_output(
        [RUST_DRIVER], input=data, env=environment, text=True, timeout=TIMEOUT_S
    )
    assert_payloads(devnet, scenario, json.loads(output))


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


def assert_enforced_order(entries: list[Entry], competing_ids: list[str]) -> None:
    """Checks that no validator could have changed the order of `entries`, which is that of calls.

    Each earlier entry is in an earlier block, or the chain of `after` fields requires it.
    """
    envelopes = [entry.request.envelope for entry in entries]
    linked_envelopes = {compute_link(it.request_id, it.after): it for it in envelopes}
    for index, (entry, envelope) in enumerate(zip(entries, envelopes, strict=True)):
        if envelope.expires_at - entry.timestamp > 1000 * COMPETITOR_LIFETIME_S // 2:
            assert str(envelope.request_id) in competing_ids
            continue
        required_ids, after = set(), envelope.after
        while after in linked_envelopes:
            required_ids.add(linked_envelopes[after].request_id)
            after = linked_envelopes[after].after
        for earlier in entries[:index]:
            is_required = earlier.request.envelope.request_id in {after, *required_ids}
            assert earlier.position < entry.position
            assert is_required or earlier.height < entry.height


@pytest.mark.parametrize("seed", range(24))
@pytest.mark.parametrize("run_scenario", [run_python_sdk, run_rust_sdk, run_file_command])
def test_new_records_are_recorded_in_the_order_of_their_first_calls(
    devnet: Devnet, run_scenario: Callable[[Devnet, Scenario], None], seed: int
) -> None:
    scenario = build_scenario(seed)
    config = ClientConfig(is_ordered=seed % 4 < 2, request_lifetime_s=COMPETITOR_LIFETIME_S)

    def submit_competing_records() -> None:
        with devnet.open_client(config=config) as competitor:
            for request_id in scenario.competing_ids:
                competitor.submit(build_record(scenario.trade_id, request_id), TIMEOUT_S)

    with devnet.open_client() as client, ThreadPoolExecutor() as executor:
        records = [build_record(scenario.trade_id, it) for it in scenario.recorded_ids]
        client.submit_many(records, TIMEOUT_S)
        competition = executor.submit(submit_competing_records)
        run_scenario(devnet, scenario)
        competition.result()
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(scenario.trade_id, timeout_s=TIMEOUT_S)
    entries = [it.entry for it in timeline.entries[len(records) :]]
    entries_by_id = {str(it.request.envelope.request_id): it for it in entries}
    expected_ids = dict.fromkeys(it for it, _ in scenario.calls if it not in scenario.recorded_ids)
    assert len(entries) == len(expected_ids)
    assert_enforced_order([entries_by_id[it] for it in expected_ids], scenario.competing_ids)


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
    devnet.run_command(
        "submit", "--file", tmp_path / "rows.csv", "--import-id", trade_id, "--timeout-s", TIMEOUT_S
    )
    with devnet.open_client() as client:
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(trade_id, timeout_s=TIMEOUT_S)
    first, second, third = (certificate.entry for certificate in timeline.entries)
    assert [it.request.payload for it in [first, second, third]] == [b"a", b"c", b"d"]
    # The first row of a trade has no predecessor, so its id alone orders the second.
    assert [it.request.envelope.after for it in [first, second]] == [None, explicit_id]
    assert_enforced_order([first, second, third], [])


@pytest.mark.parametrize("is_other_ordered", [False, True])
def test_a_backlog_keeps_its_order_if_another_client_records_one_of_its_ids(
    devnet: Devnet, is_other_ordered: bool
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(40)]
    withheld_ids, last_requests = [it.request_id.bytes for it in records], set[bytes]()

    async def withhold_request(call: Call, message: Any) -> None:
        """As a faulty validator can."""
        if call.method in {"Submit", "SubmitStream"} and message.request:
            request_id = read_submission(ByteReader(message.request)).envelope.request_id
            while len(withheld_ids) > 1:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
            if request_id == records[-1].request_id:
                last_requests.add(message.request)
            if request_id.bytes in withheld_ids:
                raise DropMessageError

    async def submit_records(proxy: Interceptor) -> list[int]:
        client = proxy.open_async_client(ClientConfig(is_ordered=True))
        other = open_faulty_client(devnet, {}, ClientConfig(is_ordered=is_other_ordered))
        async with client, other, asyncio.timeout(TIMEOUT_S):
            futures = [await client.start_submission(record) for record in records]
            await other.submit_many(records[1:3])
            # All but the first record reach the ledger, and those with recorded ids are answered.
            del withheld_ids[1:]
            await asyncio.to_thread(wait_until, lambda: len(last_requests) > 1)
            await other.submit(build_record("LC-1", str(uuid4())))
            withheld_ids.clear()
            return [(await future).entry.position for future in futures]

    with Interceptor(devnet) as proxy:
        proxy.alter_request = withhold_request
        positions = asyncio.run(submit_records(proxy))
    del positions[1:3]
    assert positions == sorted(positions)


def test_recorded_ids_in_a_backlog_cost_few_further_signatures(devnet: Devnet) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(400)]
    signer, messages = devnet.read_signer(), []

    async def sign_message(message: bytes) -> bytes:
        messages.append(message)
        return await signer.sign_message(message)

    async def submit_records() -> list[int]:
        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            return [it.entry.position for it in await client.submit_many(records)]

    with devnet.open_client() as other:
        other.submit_many(records[1::2], TIMEOUT_S)
    positions = asyncio.run(submit_records())[::2]
    assert positions == sorted(positions) and len(messages) < 3 * len(records)


def test_a_signer_error_for_a_new_link_fails_only_that_record_and_later_ones(
    devnet: Devnet,
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(4)]
    signer, messages = devnet.read_signer(), []

    async def sign_message(message: bytes) -> bytes:
        if signer.public_key + records[2].request_id.bytes in message:
            messages.append(message)
            if len(messages) == 2:
                raise OSError("injected")
        return await signer.sign_message(message)

    async def submit_records() -> None:
        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            with devnet.pause_validators(0, 1, 2, 3):
                futures = [await client.start_submission(record) for record in records]
            outcomes = await asyncio.gather(*futures, return_exceptions=True)
            expected_types = [CommitCertificate] * 2 + [SignerError, PredecessorFailedError]
            assert list(map(type, outcomes)) == expected_types
            third, fourth = await client.submit_many(records[2:])
            assert third.entry.position < fourth.entry.position

    with devnet.open_client() as other:
        other.submit(records[1], TIMEOUT_S)
    asyncio.run(submit_records())


def test_a_repeated_id_does_not_end_a_failure_that_the_caller_has_not_received(
    devnet: Devnet,
) -> None:
    first, second, third = (build_record("LC-1", str(uuid4())) for _ in range(3))

    async def submit_records() -> list[type]:
        faults = {str(first.request_id): "signer_error"}
        async with open_faulty_client(devnet, faults, ClientConfig(is_ordered=True)) as client:
            calls = map(client.submit, [first, second, first, third])
            return list(map(type, await asyncio.gather(*calls, return_exceptions=True)))

    assert asyncio.run(submit_records()) == [SignerError, PredecessorFailedError] * 2


def test_no_record_passes_one_whose_payload_has_the_wrong_type(devnet: Devnet) -> None:
    async def submit_records() -> list[type]:
        invalid = Record(EntryKind.PAYMENT_RELEASE, "LC-1", "text")  # type: ignore[arg-type]
        records = [invalid, Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")]
        async with open_faulty_client(devnet, {}, ClientConfig(is_ordered=True)) as client:
            outcomes = await asyncio.gather(*map(client.submit, records), return_exceptions=True)
        return list(map(type, outcomes))

    assert asyncio.run(submit_records()) == [TypeError, PredecessorFailedError]


@pytest.mark.parametrize("max_pending_requests", [1, 4096])
def test_a_batch_that_raises_a_conflict_does_not_end_the_failure_of_a_later_record(
    devnet: Devnet, max_pending_requests: int
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(10)]

    async def submit_records() -> None:
        config = ClientConfig(is_ordered=True, max_pending_requests=max_pending_requests)
        client = open_faulty_client(
            devnet, {str(records[8].request_id): "invalid_signature"}, config
        )
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.submit(dataclasses.replace(records[0], payload=b"other"))
            with pytest.raises(ConflictError):
                await client.submit_many(records[:9])
            with pytest.raises(PredecessorFailedError):
                await client.submit(records[9])
            assert client.get_failed_request_ids()[-2:] == [it.request_id for it in records[8:]]

    asyncio.run(submit_records())


def test_a_batch_that_times_out_is_resumed_in_order(devnet: Devnet) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(300)]
    with devnet.open_client(config=ClientConfig(is_ordered=True, max_pending_requests=1)) as client:
        with devnet.pause_validators(0, 1, 2, 3), pytest.raises(TimeoutError):
            client.submit_many(records, timeout_s=0)
        assert client.get_failed_request_ids() == [it.request_id for it in records[1:]]
        positions = [it.entry.position for it in client.submit_many(records, TIMEOUT_S)]
    assert positions == sorted(positions)


@pytest.mark.parametrize("is_batch", [False, True])
def test_no_record_passes_one_that_fails_after_its_call_is_cancelled(
    devnet: Devnet, is_batch: bool
) -> None:
    first, second = (build_record("LC-1", str(uuid4())) for _ in range(2))
    config = ClientConfig(is_ordered=True, request_lifetime_s=1)
    with Interceptor(devnet) as proxy, proxy.open_client(config) as client:
        proxy.withhold_calls(lambda call: call.method in {"Submit", "SubmitStream"})
        with pytest.raises(TimeoutError):
            client.submit_many([first], 0) if is_batch else client.submit(first, 0)
        wait_until(lambda: client.get_failed_request_ids() == [first.request_id])
        with pytest.raises(PredecessorFailedError):
            client.submit(second, TIMEOUT_S)


def test_the_error_that_gather_raises_does_not_end_an_earlier_failure(devnet: Devnet) -> None:
    first, second = (build_record("LC-1", str(uuid4())) for _ in range(2))

    async def submit_records() -> list[int]:
        faults = {
            str(first.request_id): "invalid_signature",
            str(second.request_id): "signer_error",
        }
        client = open_faulty_client(devnet, faults, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.get_head()
            with pytest.raises(SignerError):
                await asyncio.gather(client.submit(first), client.submit(second))
            await asyncio.to_thread(wait_until, lambda: len(client.get_failed_request_ids()) == 2)
            with pytest.raises(PredecessorFailedError):
                await client.submit(second)
            return [it.entry.position for it in await client.submit_many([first, second])]

    positions = asyncio.run(submit_records())
    assert positions == sorted(positions)


@pytest.mark.parametrize("reader", ["await", "wait_for", "gather", "shield", "task", "consumer"])
def test_only_a_skip_omits_a_record_however_its_failure_is_received(
    devnet: Devnet, reader: str
) -> None:
    first, second = (build_record("LC-1", str(uuid4())) for _ in range(2))

    async def submit_record(client: AsyncClient, record: Record) -> CommitCertificate:
        if reader == "task":
            return await asyncio.create_task(client.submit(record))
        future = await client.start_submission(record)
        match reader:
            case "wait_for":
                return await asyncio.wait_for(future, TIMEOUT_S)
            case "gather":
                return (await asyncio.gather(future))[0]
            case "shield":
                return await asyncio.shield(future)
            case "consumer":
                return await start_consumer(future)
        return await future

    async def submit_records() -> None:
        faults = {str(first.request_id): "invalid_signature"}
        async with open_faulty_client(devnet, faults, ClientConfig(is_ordered=True)) as client:
            with pytest.raises(SignerError):
                await submit_record(client, first)
            with pytest.raises(PredecessorFailedError, match="skip_failed_records"):
                await submit_record(client, second)
            assert client.get_failed_request_ids() == [first.request_id, second.request_id]
            client.skip_failed_records(first.request_id)
            certificate = await submit_record(client, second)
            assert certificate.entry.request.envelope.request_id == second.request_id

    asyncio.run(submit_records())


@pytest.mark.parametrize("has_callback", [False, True])
def test_a_producer_continues_only_after_all_of_its_failed_records_are_repeated(
    devnet: Devnet, has_callback: bool
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(5)]

    async def submit_records() -> list[int]:
        faults, certified_indexes = {str(records[1].request_id): "invalid_signature"}, []
        async with open_faulty_client(devnet, faults, ClientConfig(is_ordered=True)) as client:
            errors = asyncio.Queue[BaseException | None]()
            for index in [0, 1, 2, 2, 0, 1, 3, 2, 3, 4]:
                future = await client.start_submission(records[index])
                future = future if has_callback else start_consumer(future)
                future.add_done_callback(lambda it: errors.put_nowait(it.exception()))
                if not await errors.get():
                    certified_indexes.append(index)
        return certified_indexes

    assert asyncio.run(submit_records()) == [0, 0, 1, 2, 3, 4]


@pytest.mark.parametrize("run_scenario", [run_python_sdk, run_rust_sdk])
def test_a_failure_that_only_a_consumer_task_has_received_stops_the_producer(
    devnet: Devnet, run_scenario: Callable[[Devnet, Scenario], None]
) -> None:
    request_ids = [str(uuid4()) for _ in range(2)]
    scenario = dataclasses.replace(
        build_scenario(5),
        calls=[(it, "paid") for it in request_ids],
        recorded_ids=[],
        faults={request_ids[0]: "expiry"},
        has_consumer_task=True,
    )
    run_scenario(devnet, scenario)
    with devnet.open_client() as client:
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(scenario.trade_id, timeout_s=TIMEOUT_S)
    assert [str(it.entry.request.envelope.request_id) for it in timeline.entries] == request_ids


def test_a_producer_need_not_repeat_a_failed_call_for_a_recorded_id(devnet: Devnet) -> None:
    recorded, first, second = (build_record("LC-1", str(uuid4())) for _ in range(3))

    async def submit_records() -> list[CommitCertificate]:
        faults = {str(first.request_id): "invalid_signature"}
        client = open_faulty_client(devnet, faults, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.submit(recorded)
            futures = [await client.start_submission(it) for it in [first, recorded, second]]
            await asyncio.gather(*map(start_consumer, futures), return_exceptions=True)
            return [await client.submit(it) for it in [first, second]]

    positions = [it.entry.position for it in asyncio.run(submit_records())]
    assert positions == sorted(positions)


async def start_in_new_task(
    client: AsyncClient, record: Record
) -> asyncio.Future[CommitCertificate]:
    """Runs the call as `asyncio.wait_for` does in Python 3.11."""
    return await asyncio.create_task(client.start_submission(record))


@pytest.mark.parametrize(("has_call_task", "retry_count"), [(False, 1), (False, 2), (True, 0)])
def test_the_producer_is_refused_until_a_retry_of_the_consumer_succeeds(
    devnet: Devnet, has_call_task: bool, retry_count: int
) -> None:
    first, second = (build_record("LC-1", str(uuid4())) for _ in range(2))
    start_submission = start_in_new_task if has_call_task else AsyncClient.start_submission
    signer, is_repaired = devnet.read_signer(), asyncio.Event()

    async def sign_message(message: bytes) -> bytes:
        is_invalid = first.request_id.bytes in message and not is_repaired.is_set()
        return await signer.sign_message(b"" if is_invalid else message)

    async def submit_records() -> None:
        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            await client.get_head()
            with pytest.raises(SignerError):
                await start_consumer(await start_submission(client, first))
            for _ in range(retry_count):
                with pytest.raises(SignerError):
                    await asyncio.create_task(client.submit(first))
            with pytest.raises(PredecessorFailedError, match="skip_failed_records"):
                await start_consumer(await start_submission(client, second))
            is_repaired.set()
            await asyncio.create_task(client.submit(first))
            await (await start_submission(client, second))

    asyncio.run(submit_records())


@pytest.mark.parametrize("refused_index", [1, 2])
@pytest.mark.parametrize("is_first_call_cancelled", [False, True])
def test_a_cancelled_call_lets_no_record_pass_the_refused_records_of_a_producer(
    devnet: Devnet, refused_index: int, is_first_call_cancelled: bool
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(4)]

    async def submit_records() -> None:
        signer, signing_started = devnet.read_signer(), asyncio.Event()
        first_signature = asyncio.Future[bytes]()

        async def sign_message(message: bytes) -> bytes:
            if signing_started.is_set():
                return await signer.sign_message(message)
            signing_started.set()
            return await first_signature

        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            first_call = asyncio.create_task(client.submit(records[0]))
            await signing_started.wait()
            consumer = start_consumer(await client.start_submission(records[0]))
            with pytest.raises(TimeoutError):
                async with asyncio.timeout(0):
                    await client.start_submission(records[1])
            if is_first_call_cancelled:
                first_call.cancel()
            else:
                first_signature.set_exception(OSError("the signer is unavailable"))
            await asyncio.gather(first_call, consumer, return_exceptions=True)
            await client.start_submission(records[refused_index])
            await asyncio.create_task(client.submit(records[0]))
            submission = await client.start_submission(records[3])
            with pytest.raises(PredecessorFailedError):
                await submission

    asyncio.run(submit_records())


@pytest.mark.parametrize("has_call_task", [False, True])
def test_a_producer_is_refused_after_a_timeout_of_start_submission_until_it_skips(
    devnet: Devnet, has_call_task: bool
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(3)]
    start_submission = start_in_new_task if has_call_task else AsyncClient.start_submission

    async def submit_records() -> None:
        signer, call_timeout = devnet.read_signer(), asyncio.timeout(None)

        async def sign_message(message: bytes) -> bytes:
            if records[0].request_id.bytes in message:
                call_timeout.reschedule(0)
                await asyncio.Event().wait()
            return await signer.sign_message(message)

        arguments = devnet.read_consortium(), Signer(signer.public_key, sign_message)
        client = AsyncClient(*arguments, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            with pytest.raises(TimeoutError):
                async with call_timeout:
                    await start_submission(client, records[0])
            with pytest.raises(PredecessorFailedError, match="skip_failed_records"):
                await (await start_submission(client, records[1]))
            assert client.get_failed_request_ids() == [it.request_id for it in records[:2]]
            client.skip_failed_records(client.get_failed_request_ids())
            certificate = await start_consumer(await start_submission(client, records[2]))
            assert certificate.entry.request.envelope.request_id == records[2].request_id

    asyncio.run(submit_records())


def test_a_spawned_call_does_not_pass_a_failed_one_whose_task_is_unread(devnet: Devnet) -> None:
    first, second = (build_record("LC-1", str(uuid4())) for _ in range(2))

    async def submit_records() -> list[CommitCertificate]:
        faults = {str(first.request_id): "signer_error"}
        client = open_faulty_client(devnet, faults, ClientConfig(is_ordered=True))
        async with client, asyncio.timeout(TIMEOUT_S):
            tasks = []
            for record in [first, second]:
                tasks.append(asyncio.create_task(client.submit(record)))
                await asyncio.wait(tasks)
            await asyncio.gather(*tasks, return_exceptions=True)
            return await client.submit_many([first, second])

    positions = [it.entry.position for it in asyncio.run(submit_records())]
    assert positions == sorted(positions)


@pytest.mark.parametrize("reachable_count", [1, 2])
def test_a_recorded_id_needs_no_quorum_of_reachable_validators(
    devnet: Devnet, reachable_count: int
) -> None:
    records = [build_record("LC-1", str(uuid4())) for _ in range(4)]
    config = ClientConfig(is_ordered=True, read_retry_period_s=2 * TIMEOUT_S)
    with Interceptor(devnet) as proxy, proxy.open_client(config) as client:
        proxy.reset_calls(lambda call: call.validator_index >= reachable_count)
        client.submit(records[1], TIMEOUT_S)
        first, _, third, fourth = client.submit_many(records, TIMEOUT_S)
    assert first.entry.position < third.entry.position < fourth.entry.position
