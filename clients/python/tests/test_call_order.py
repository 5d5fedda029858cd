"""In ordered mode, a call fixes the order of all its records, whenever it is awaited."""

import asyncio
import dataclasses
import random
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import AsyncClient, ClientConfig, FormatError, PredecessorFailedError, Record
from test_processes import build_record, build_signer

pytestmark = [
    pytest.mark.parametrize("signer_type", ["key_file", "callback"]),
    pytest.mark.parametrize("max_pending_requests", [5, 4096]),
]


@pytest.fixture
def client(devnet: Devnet, signer_type: str, max_pending_requests: int) -> AsyncClient:
    config = ClientConfig(is_ordered=True, max_pending_requests=max_pending_requests)
    return AsyncClient(devnet.read_consortium(), build_signer(devnet, signer_type), config)


def build_records(count: int) -> list[Record]:
    return [build_record() for _ in range(count)]


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_calls_that_are_awaited_in_any_order_keep_theirs(
    client: AsyncClient, is_concurrent: bool
) -> None:
    calls: list[Any] = []
    for count in [2, 0, 150, 1, 65]:
        calls += [client.submit_many(build_records(count)), client.submit(build_record())]
        calls += [client.start_submission(build_record())]
    positions: dict[int, list[int]] = {}

    async def await_call(index: int) -> None:
        result = await calls[index]
        result = await result if asyncio.isfuture(result) else result
        positions[index] = [it.entry.position for it in (result if index % 3 == 0 else [result])]

    async def await_calls() -> None:
        steps = map(await_call, random.Random(471).sample(range(len(calls)), len(calls)))
        for step in [asyncio.gather(*steps)] if is_concurrent else steps:
            await step

    asyncio.run(asyncio.wait_for(await_calls(), TIMEOUT_S))
    flat_positions = [it for index in range(len(calls)) for it in positions[index]]
    assert flat_positions == sorted(flat_positions)


@pytest.mark.parametrize("invalid_index", [1, 99])
def test_no_call_passes_an_invalid_record_of_an_earlier_batch(
    client: AsyncClient, invalid_index: int
) -> None:
    records = build_records(101)
    records[invalid_index] = dataclasses.replace(records[invalid_index], trade_id="")

    async def submit_records() -> list[type]:
        calls = [client.submit_many(records[:-1]), client.submit(records[-1])]
        return list(map(type, await asyncio.gather(*calls, return_exceptions=True)))

    assert asyncio.run(asyncio.wait_for(submit_records(), TIMEOUT_S)) == [
        FormatError,
        PredecessorFailedError,
    ]
    assert client.get_failed_request_ids() == [it.request_id for it in records[invalid_index:]]


def test_a_call_that_is_cancelled_behind_a_batch_fails_only_later_records(
    devnet: Devnet, client: AsyncClient, max_pending_requests: int
) -> None:
    records = build_records(max_pending_requests + 100)

    async def submit_records() -> None:
        with devnet.pause_validators(0, 1, 2, 3):
            batch = client.submit_many(records[:-2])
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(client.submit(records[-2]), 0.1)
            last = client.submit(records[-1])
        assert len(await batch) == len(records) - 2
        with pytest.raises(PredecessorFailedError):
            await last

    asyncio.run(asyncio.wait_for(submit_records(), TIMEOUT_S))
    assert client.get_failed_request_ids() == [it.request_id for it in records[-2:]]
