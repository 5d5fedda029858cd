"""Records with conditions."""

import asyncio
import itertools
import pickle
import threading
import time
from collections.abc import Awaitable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any

import pytest

from devnet import REPOSITORY, Devnet
from kiravale import (
    AsyncClient,
    ClientConfig,
    ConflictError,
    Entry,
    EntryKind,
    Evidence,
    FormatError,
    PredecessorFailedError,
    Record,
    Signer,
    StreamRejectedError,
    StreamUpdate,
    VerificationError,
    read_json_file,
)
from kiravale.encoding import decode_binary, encode_binary


def build_record(*updates: StreamUpdate) -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-streams", b"paid", streams=updates)


def test_the_loser_of_a_race_holds_a_rejection_that_names_the_winner(devnet: Devnet) -> None:
    record, consortium = (
        build_record(StreamUpdate("payment", 0, "nobody")),
        devnet.read_consortium(),
    )
    with devnet.open_client("client-1") as winner, devnet.open_client("client-2") as loser:
        position = winner.submit(record).entry.position
        with pytest.raises(StreamRejectedError) as raised:
            loser.submit(record)
        error = pickle.loads(pickle.dumps(raised.value))
        with pytest.raises(StreamRejectedError):
            loser.get_outcome(record.request_id)
        (entry,) = loser.read_range(error.certificate.entry.position, 1).entries
    consortium.verify_certificate(error.certificate)
    assert error.rejection.last_position == position
    assert consortium.format_member(error.rejection.last_writer) == "member-1"
    assert (entry.request.envelope.kind, entry.request.payload) == (EntryKind.REJECTION, b"")


def test_pipelined_updates_have_a_proof(devnet: Devnet) -> None:
    name, writers = "@member-0/LC-1", ("member-0", "member-3")
    with devnet.open_client() as client:
        assert client.get_stream(name).version == 0
        records = [build_record(StreamUpdate(name, version, writers)) for version in range(300)]
        certificates = client.submit_many(records)
        status, proof = client.get_stream(name), client.prove_stream(name)
    assert (status.version, status.writers) == (300, writers)
    assert [it.entry for it in proof.entries] == [it.entry for it in certificates]
    assert proof.verify(devnet.read_consortium()).stream_id == status.stream_id
    with pytest.raises(VerificationError):
        replace(proof, entries=proof.entries[:1]).verify(devnet.read_consortium())


@pytest.mark.parametrize(
    ("fields", "error_type", "message"),
    [
        (("@nobody/a",), FormatError, "@MEMBER/NAME"),
        (("a ",), FormatError, "space"),
        (("a", -1), FormatError, "expected_version"),
        (("a", 0, ["member-9"]), FormatError, "member-9"),
        (("a", 0, []), FormatError, "1 to 16"),
        (("a", 0, "member-1"), TypeError, "writers"),
    ],
)
def test_an_invalid_update_is_refused(
    devnet: Devnet, fields: Any, error_type: type[Exception], message: str
) -> None:
    with devnet.open_client() as client, pytest.raises(error_type, match=message):
        client.submit(build_record(StreamUpdate(*fields)))


def test_only_version_0_or_may_create_creates_a_stream(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        with pytest.raises(StreamRejectedError, match="does not exist; check its name"):
            client.submit(build_record(StreamUpdate("K1046", writers=["member-1"])))
        for update in [StreamUpdate("K1046", may_create=True)] * 2 + [StreamUpdate("K1046")]:
            certificate = client.submit(build_record(update))
            [signed] = certificate.entry.request.envelope.streams
            assert signed.may_create == update.may_create
            assert decode_binary(type(certificate), encode_binary(certificate)) == certificate
        status = client.get_stream("K1046")
        assert status.version == 3
        with pytest.raises(FormatError, match="is the id of a stream"):
            client.get_stream(status.stream_id.hex())


def test_evidence_with_an_outcome_survives_its_binary_form() -> None:
    path = REPOSITORY / "test-vectors/valid/stream-evidence-omitted-record.json"
    evidence = read_json_file(Evidence, path)
    assert decode_binary(Evidence, encode_binary(evidence)) == evidence


def test_a_subscription_selects_the_streams_of_a_member(devnet: Devnet) -> None:
    holders = ["member-0", "member-1", "member-2", "member-0", "member-3"]
    entries = []
    for holder, next_holder in itertools.pairwise(holders):
        with devnet.open_client(holder.replace("member", "client")) as client:
            entries.append(
                client.submit(
                    build_record(StreamUpdate("title", None, [next_holder], may_create=True))
                ).entry
            )
            end = client.submit(build_record()).entry.position
    received: list[Entry] = []
    with devnet.open_client() as client:
        for update in client.subscribe(entries[0].position, stream_writer="member-2", timeout_s=30):
            received += update.entries
            if update.next_position > end:
                break
    assert received == entries[1:3]


def build_pipeline(name: str, length: int) -> list[Record]:
    """Each update names the previous one as `after`."""
    records = [build_record(StreamUpdate(name, 0))]
    for version in range(1, length):
        record = build_record(StreamUpdate(name, version))
        records.append(replace(record, after=records[-1].request_id))
    return records


def create_rival_streams(devnet: Devnet, *names: str) -> None:
    with devnet.open_client("client-1") as rival:
        rival.submit_many([build_record(StreamUpdate(name, 0, "anyone")) for name in names])


def test_updates_keep_the_order_of_their_calls_in_any_order_of_awaiting(devnet: Devnet) -> None:
    async def submit_updates() -> int:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            calls = [client.submit(record) for record in build_pipeline("calls", 20)]
            await asyncio.gather(*reversed(calls))
            return (await client.get_stream("calls")).version

    assert asyncio.run(submit_updates()) == 20


def test_appends_keep_the_order_of_their_batch(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        certificates = client.submit_many(
            build_record(StreamUpdate("appends", may_create=True)) for _ in range(200)
        )
    positions = [it.entry.position for it in certificates]
    assert positions == sorted(set(positions))


@pytest.mark.parametrize("method", ["submit", "start_submission", "submit_many"])
def test_reading_a_failure_admits_no_update_behind_it(devnet: Devnet, method: str) -> None:
    async def submit_updates() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:

            async def check_refusals() -> None:
                with pytest.raises(PredecessorFailedError):
                    await client.submit(second)
                with pytest.raises(FormatError, match="version_observed"):
                    await client.submit(replace(second, after=None))

            outcome: Awaitable[object]
            if method == "start_submission":
                outcome = await client.start_submission(first)
            else:
                outcome = (
                    client.submit(first) if method == "submit" else client.submit_many([first])
                )
            await check_refusals()
            with pytest.raises(StreamRejectedError):
                await outcome
            await check_refusals()
            assert (await client.get_stream(method)).version == 1
            await check_refusals()
            await client.submit(replace(second, after=None, version_observed=True))

    create_rival_streams(devnet, method)
    first, second = build_pipeline(method, 2)
    asyncio.run(submit_updates())


@pytest.mark.parametrize("is_sent", [False, True])
def test_no_update_passes_one_whose_batch_raised_another_error(
    devnet: Devnet, is_sent: bool
) -> None:
    name = f"sent-{is_sent}"
    create_rival_streams(devnet, name, f"{name}-other")
    failing = build_record(StreamUpdate(f"{name}-other" if is_sent else "invalid ", 0))
    padding = [build_record() for _ in range(0 if is_sent else 200)]
    with devnet.open_client() as client:
        with pytest.raises(StreamRejectedError if is_sent else FormatError):
            client.submit_many([failing, *padding, build_record(StreamUpdate(name, 0))])
        with pytest.raises(FormatError, match="version_observed"):
            client.submit(build_record(StreamUpdate(name, 1)))
        assert client.get_stream(name).version == 1


def test_after_covers_the_content_of_an_update_in_a_generator(devnet: Devnet) -> None:
    async def submit_updates() -> list[object]:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit_many([first, second])
            records = (it for it in [first, replace(second, payload=b"changed")])
            calls = client.submit_many(records), client.submit(third)
            return list(await asyncio.gather(*calls, return_exceptions=True))

    first, second, third = build_pipeline("generator", 3)
    assert list(map(type, asyncio.run(submit_updates()))) == [ConflictError, PredecessorFailedError]


def test_an_observed_version_passes_a_failure_but_not_in_its_batch(devnet: Devnet) -> None:
    rival, first, second = (build_record(StreamUpdate("batch", it)) for it in [0, 0, 1])
    conflict = replace(first, request_id=rival.request_id, payload=b"changed")
    second = replace(second, version_observed=True)
    with devnet.open_client() as client:
        client.submit(rival)
        with pytest.raises(ConflictError):
            client.submit_many(
                [build_record(), conflict, *(build_record() for _ in range(500)), second]
            )
        client.submit(build_record())
        with devnet.open_client() as reader:
            assert reader.get_stream("batch").version == 1
        with pytest.raises(StreamRejectedError):
            client.submit(first)
        client.submit(second)


def test_after_covers_the_content_of_an_update_that_its_batch_did_not_send(devnet: Devnet) -> None:
    first, second = build_pipeline("unsent", 2)
    padding = [build_record() for _ in range(200)]
    with devnet.open_client() as client:
        client.submit(first)
        with pytest.raises(FormatError):
            client.submit_many(
                [
                    build_record(StreamUpdate("invalid ", 0)),
                    *padding,
                    replace(first, payload=b"new"),
                ]
            )
        with pytest.raises(PredecessorFailedError):
            client.submit(second)
        assert client.get_stream("unsent").version == 1


@pytest.mark.parametrize("cause", ["unsent", "other type error", "own type error"])
def test_a_skipped_update_that_was_never_sent_is_no_source_of_a_version(
    devnet: Devnet, cause: str
) -> None:
    name = f"skipped {cause}"
    creation = build_record(StreamUpdate(name, 0, "anyone"))
    first, second = (build_record(StreamUpdate(name, it)) for it in [1, 2])
    text_payload: Any = "text"
    batch = {
        "unsent": [
            replace(build_record(), trade_id="invalid "),
            *(build_record() for _ in range(200)),
            first,
        ],
        "other type error": [replace(build_record(), payload=text_payload), first],
        "own type error": [replace(first, payload=text_payload)],
    }[cause]
    config = ClientConfig(is_ordered=True)
    with devnet.open_client(config=config) as client, devnet.open_client("client-1") as rival:
        client.submit(creation)
        rival.submit(build_record(StreamUpdate(name)))
        with pytest.raises((FormatError, TypeError)):
            client.submit_many(batch)
        while first.request_id not in client.get_failed_request_ids():
            time.sleep(0.01)
        client.skip_failed_records(client.get_failed_request_ids())
        with pytest.raises(FormatError, match="version_observed"):
            client.submit(second)


@pytest.mark.parametrize("has_streams", [False, True])
@pytest.mark.parametrize("route", ["separate", "shared stream", "last", "behind the last"])
def test_a_batch_of_waiting_records_does_not_block_their_predecessor(
    devnet: Devnet, route: str, has_streams: bool
) -> None:
    """K966."""

    async def submit_records() -> None:
        config = ClientConfig(max_pending_requests=8)
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer(), config) as client:
            calls = client.submit_many(records), client.submit_many(later_records)
            await asyncio.wait_for(asyncio.gather(*calls), 60)

    prefix = f"waiting {route} {has_streams}"
    source = build_record(
        StreamUpdate(f"{prefix} {0 if route == 'shared stream' else 'source'}", may_create=True)
    )
    updates = [
        [StreamUpdate(f"{prefix} {it}", may_create=True)] if has_streams else []
        for it in range(100)
    ]
    records = [replace(build_record(*it), after=source.request_id) for it in updates]
    later_records = [source]
    if route == "last":
        records.append(later_records.pop())
    elif route == "behind the last":
        records.append(build_record())
        later_records = [replace(source, after=records[-1].request_id)]
    asyncio.run(submit_records())


def test_a_large_batch_in_reverse_order_is_recorded(devnet: Devnet) -> None:
    with devnet.open_client(config=ClientConfig(max_pending_requests=64)) as client:
        client.submit_many(reversed(build_pipeline("reversed", 150)), timeout_s=120)


def test_an_append_does_not_pass_a_creation_with_a_wrong_type(devnet: Devnet) -> None:
    create_rival_streams(devnet, "wrong type")
    text_payload: Any = "text"
    with devnet.open_client() as client:
        with pytest.raises(TypeError):
            client.submit(
                replace(build_record(StreamUpdate("wrong type", 0)), payload=text_payload)
            )
        with pytest.raises(FormatError, match="version_observed"):
            client.submit(build_record(StreamUpdate("wrong type")))


def test_the_unsent_retry_of_a_recorded_update_blocks_no_append(devnet: Devnet) -> None:
    creation = build_record(StreamUpdate("unsent retry", 0))
    invalid = replace(build_record(), trade_id="invalid ")
    with devnet.open_client() as client:
        client.submit(creation)
        for _ in range(2):
            with pytest.raises(FormatError):
                client.submit_many([invalid, *(build_record() for _ in range(200)), creation])
            client.submit(build_record(StreamUpdate("unsent retry")))


def test_after_covers_the_content_of_a_record_without_streams(devnet: Devnet) -> None:
    source = build_record()
    with devnet.open_client() as client:
        client.submit(source)
        with pytest.raises(ConflictError):
            client.submit(replace(source, payload=b"changed"))
        with pytest.raises(PredecessorFailedError):
            client.submit(replace(build_record(StreamUpdate("plain", 0)), after=source.request_id))


def test_an_append_does_not_await_an_unrelated_batch(devnet: Devnet) -> None:
    async def submit_updates() -> None:
        config = ClientConfig(max_pending_requests=8)
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer(), config) as client:
            waiting_batch = asyncio.ensure_future(client.submit_many(waiting_records))
            batch = asyncio.ensure_future(client.submit_many(records))
            append = asyncio.ensure_future(client.submit(append_record))
            try:
                await batch
                await asyncio.wait_for(append, 60)
            finally:
                waiting_batch.cancel()

    source_id = build_record().request_id
    waiting_records = [
        replace(build_record(StreamUpdate(f"queued-{it}", 0)), after=source_id) for it in range(100)
    ]
    records = [build_record(StreamUpdate("unrelated", it)) for it in range(100)]
    append_record = replace(build_record(StreamUpdate("unrelated")), after=records[-1].request_id)
    asyncio.run(submit_updates())


def test_an_append_does_not_pass_an_unsent_retry_with_changed_content(devnet: Devnet) -> None:
    creation = build_record(StreamUpdate("changed retry", 0))
    invalid, changed = replace(build_record(), trade_id="invalid "), replace(creation, payload=b"")
    with devnet.open_client() as client:
        client.submit(creation)
        with pytest.raises(FormatError):
            client.submit_many([invalid, *(build_record() for _ in range(200)), changed])
        with pytest.raises(PredecessorFailedError):
            client.submit(
                replace(build_record(StreamUpdate("changed retry")), after=creation.request_id)
            )
        with pytest.raises(FormatError, match="version_observed"):
            client.submit(build_record(StreamUpdate("changed retry")))


@pytest.mark.parametrize("method", ["submit", "start_submission", "submit_many"])
def test_after_covers_the_content_of_a_call_whose_coroutine_has_not_run(
    devnet: Devnet, method: str
) -> None:
    """K997."""

    async def submit_records() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(source)
            call = getattr(client, method)([changed] if method == "submit_many" else changed)
            with pytest.raises(PredecessorFailedError):
                await client.submit(update)
            with pytest.raises(ConflictError):
                await (await call)

    source = build_record()
    changed = replace(source, payload=b"changed")
    update = replace(build_record(StreamUpdate(f"lazy {method}", 0)), after=source.request_id)
    asyncio.run(submit_records())


def test_after_names_the_last_of_several_calls_that_have_not_run(devnet: Devnet) -> None:
    async def submit_records() -> list[object]:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(source)
            retry, changed = client.submit(source), client.submit(replace(source, payload=b""))
            calls = [retry, client.submit(update)]
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
            changed.close()
            return list(outcomes)

    source = build_record()
    update = replace(build_record(StreamUpdate("several calls", 0)), after=source.request_id)
    assert isinstance(asyncio.run(submit_records())[1], PredecessorFailedError)


def test_an_earlier_task_does_not_hide_the_last_call_of_its_id(devnet: Devnet) -> None:
    """K1035."""

    async def submit_records() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(source)
            retry = asyncio.create_task(client.submit(source))
            with pytest.raises(ConflictError):
                await client.submit(replace(source, payload=b"changed"))
            await retry
            with pytest.raises(PredecessorFailedError):
                await client.submit(update)

    source = build_record()
    update = replace(build_record(StreamUpdate("earlier task", 0)), after=source.request_id)
    asyncio.run(submit_records())


def test_a_gathered_update_follows_the_outcome_of_the_call_that_it_names(devnet: Devnet) -> None:
    """K1036."""

    async def submit_records() -> list[type]:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(replace(notice, payload=b"other"))
            calls = asyncio.gather(*map(client.submit, records), return_exceptions=True)
            return list(map(type, await asyncio.wait_for(calls, 120)))

    notice, rejected = build_record(), build_record(StreamUpdate("gathered", 7))
    records = [notice, replace(rejected, version_observed=True)]
    for index, source in enumerate([notice, rejected]):
        invoice = replace(build_record(), after=source.request_id)
        update = build_record(StreamUpdate(f"gathered {index}", 0))
        records += [invoice, replace(update, after=invoice.request_id)]
    outcomes = [it.__name__ for it in asyncio.run(submit_records())[2:]]
    assert outcomes == ["CommitCertificate"] * 2 + ["PredecessorFailedError"] * 2


def test_an_update_does_not_overtake_a_call_that_another_thread_awaits(devnet: Devnet) -> None:
    """K1041."""

    class SlowRecords(list[Record]):
        def __iter__(self) -> Iterator[Record]:
            if threading.current_thread() is not threading.main_thread():
                is_starting.set()
                # The call of the update must wait for this one, and so end only after the timeout.
                has_update.wait(10)
            return super().__iter__()

    async def submit_records() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(source)
            batch = client.submit_many(SlowRecords([replace(source, payload=b"changed")]))
            with ThreadPoolExecutor() as pool:
                revision = pool.submit(asyncio.run, batch)
                revision.add_done_callback(lambda _: is_starting.set())
                assert is_starting.wait(120)
                call = client.submit(update)
                has_update.set()
                assert isinstance(revision.exception(), ConflictError)
                with pytest.raises(PredecessorFailedError):
                    await call

    source, is_starting, has_update = build_record(), threading.Event(), threading.Event()
    update = replace(build_record(StreamUpdate("two threads", 0)), after=source.request_id)
    asyncio.run(submit_records())


def test_gathered_updates_do_not_take_the_capacity_of_their_documents(devnet: Devnet) -> None:
    """K1044. The first `after` is missing, so every call must fail."""

    async def submit_records() -> list[object]:
        config = ClientConfig(max_pending_requests=4, request_lifetime_s=3)
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer(), config) as client:
            calls = asyncio.gather(*map(client.submit, records), return_exceptions=True)
            return list(await asyncio.wait_for(calls, 120))

    document, records = build_record(), list[Record]()
    for index in range(3):
        document = replace(build_record(), after=document.request_id)
        update = build_record(StreamUpdate(f"waiting share {index}", 0))
        records += [document, replace(update, after=document.request_id)]
    assert all(isinstance(it, Exception) for it in asyncio.run(submit_records()))


def test_an_earlier_unawaited_call_does_not_hide_the_last_call_of_its_id(devnet: Devnet) -> None:
    """K1014."""

    async def submit_records() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            await client.submit(source)
            retry = client.submit(source)
            with pytest.raises(ConflictError):
                await client.submit_many(iter([replace(source, payload=b"changed")]))
            with pytest.raises(PredecessorFailedError):
                await client.submit(update)
            await retry

    source = build_record()
    update = replace(build_record(StreamUpdate("hidden", 0)), after=source.request_id)
    asyncio.run(submit_records())


def test_a_stalled_batch_with_an_after_does_not_queue_all_its_records(devnet: Devnet) -> None:
    """K998. About 64 of them precede the independent record."""

    async def sign_message(message: bytes) -> bytes:
        if b"LC-streams" in message:
            await is_resumed.wait()
        return await signer.sign_message(message)

    async def submit_records() -> None:
        slow_signer, config = (
            Signer(signer.public_key, sign_message),
            ClientConfig(max_pending_requests=8),
        )
        async with AsyncClient(devnet.read_consortium(), slow_signer, config) as client:
            await client.submit(source)
            batch = asyncio.ensure_future(client.submit_many(records))
            await asyncio.sleep(2)
            independent = client.submit(build_record(StreamUpdate("independent", may_create=True)))
            await asyncio.sleep(0.5)
            is_resumed.set()
            position = (await independent).entry.position
            assert sum(it.entry.position < position for it in await batch) < 300

    signer, is_resumed = devnet.read_signer(), asyncio.Event()
    source = replace(build_record(), trade_id="source")
    records = [replace(build_record(), after=source.request_id)]
    records += [build_record() for _ in range(400)]
    asyncio.run(submit_records())
