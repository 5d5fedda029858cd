"""A submission of `AsyncClient` starts at its call, whatever later happens to its coroutine."""

import asyncio
import contextlib
import gc
import inspect
import weakref
from collections.abc import Coroutine
from dataclasses import replace
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import AsyncClient, CommitCertificate, ConflictError, Record
from test_processes import build_record, build_signer

pytestmark = pytest.mark.parametrize("method", ["submit", "start_submission", "submit_many"])


def call_method(client: AsyncClient, method: str, record: object) -> Coroutine[Any, Any, Any]:
    call = getattr(client, method)([record] if method == "submit_many" else record)
    assert inspect.iscoroutine(call)
    return call


async def wait_for_certificate(result: Any) -> CommitCertificate:
    result = await result if asyncio.isfuture(result) else result
    (certificate,) = result if isinstance(result, list) else [result]
    assert isinstance(certificate, CommitCertificate)
    return certificate


async def wait_until_recorded(client: AsyncClient, record: Record) -> CommitCertificate:
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            if certificate := await client.get_outcome(record.request_id):
                return certificate
            await asyncio.sleep(0.05)


@pytest.mark.parametrize("signer_type", ["key_file", "callback"])
def test_a_record_commits_before_its_coroutine_runs(
    devnet: Devnet, method: str, signer_type: str
) -> None:
    """K1018 and K1039: no later call decides whether an earlier one starts."""

    async def submit_record() -> None:
        signer = build_signer(devnet, signer_type)
        async with AsyncClient(devnet.read_consortium(), signer) as client:
            with contextlib.closing(call_method(client, method, record)) as call:
                certificate = await wait_until_recorded(client, record)
                assert (await wait_for_certificate(await call)).entry == certificate.entry

    record = build_record()
    asyncio.run(submit_record())


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_retry_learns_the_outcome_of_a_task_that_was_cancelled_before_its_first_step(
    devnet: Devnet, method: str, is_wrapped: bool
) -> None:
    """K1039 and K1040: the record may commit, and does so once."""

    async def submit_record() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            with contextlib.closing(call_method(client, method, record)) as call:
                task = asyncio.create_task(asyncio.wait_for(call, 120) if is_wrapped else call)
                task.cancel()
                certificate = await asyncio.wait_for(client.submit(record), TIMEOUT_S)
                assert task.cancelled()
            timeline = await client.get_timeline(record.trade_id)
            assert [it.entry for it in timeline.entries] == [certificate.entry]

    record = replace(build_record(), trade_id=f"cancelled-{method}-{is_wrapped}")
    asyncio.run(submit_record())


def test_the_functions_of_asyncio_accept_a_call(devnet: Devnet, method: str) -> None:
    def start_call() -> Coroutine[Any, Any, Any]:
        return call_method(client, method, build_record())

    async def submit_records() -> set[int]:
        invalid_call = call_method(client, method, "no record")
        calls = [start_call(), invalid_call, start_call()]
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert isinstance(results.pop(1), TypeError)
        results += [await asyncio.create_task(start_call())]
        results += [await asyncio.wait_for(start_call(), TIMEOUT_S)]
        results += [await it for it in asyncio.as_completed([start_call(), start_call()])]
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(start_call()) for _ in range(2)]
        results += [it.result() for it in tasks]
        call = await asyncio.to_thread(start_call)
        future = asyncio.run_coroutine_threadsafe(call, asyncio.get_running_loop())
        results += [await asyncio.wrap_future(future)]
        return {(await wait_for_certificate(it)).entry.position for it in results}

    client = AsyncClient(devnet.read_consortium(), devnet.read_signer())
    assert len(asyncio.run(submit_records())) == 9


@pytest.mark.parametrize("outcome", ["certificate", "conflict", "type_error"])
def test_a_finished_call_does_not_keep_its_client(
    devnet: Devnet, method: str, outcome: str
) -> None:
    """K1019. A task that failed would hold the client in the traceback of its exception."""

    async def submit_record() -> None:
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer())
        await client.submit(record)
        reference, call = weakref.ref(client), call_method(client, method, arguments[outcome])
        if outcome == "certificate":
            await wait_for_certificate(await (task := asyncio.create_task(call)))
            assert task.done()
        else:
            with contextlib.suppress(ConflictError, TypeError):
                await wait_for_certificate(await call)
                pytest.fail(f"the call has no {outcome}")
        del client
        # The loop holds the future that has woken this task until the end of this step.
        await asyncio.sleep(0)
        assert reference() is None

    record = build_record()
    arguments = {"certificate": record, "conflict": replace(record, payload=b"x"), "type_error": 1}
    gc.disable()
    try:
        asyncio.run(submit_record())
    finally:
        gc.enable()
