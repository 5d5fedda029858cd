"""The iterators of `subscribe` and `follow` continue after every exception, and lose no entry."""

import asyncio
import contextlib
import itertools
import random
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import pytest

from devnet import TIMEOUT_S, Devnet, wait_until
from interceptor import Interceptor
from kiravale import (
    AsyncClient,
    ClientConfig,
    ClosedError,
    Entry,
    EntryKind,
    Record,
    SubscriptionUpdate,
    UnavailableError,
)

RECORD_COUNT = 100


def build_record() -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")


def list_positions(items: Iterable[Entry | SubscriptionUpdate]) -> list[int]:
    return [
        entry.position for it in items for entry in ([it] if isinstance(it, Entry) else it.entries)
    ]


@pytest.mark.parametrize("method", ["subscribe", "follow"])
def test_a_blocking_iterator_continues_after_timeouts(devnet: Devnet, method: str) -> None:
    with devnet.open_client() as client, ThreadPoolExecutor(1) as pool:
        start = client.submit(build_record(), TIMEOUT_S).entry.position + 10
        iterator, positions = getattr(client, method)(start, timeout_s=0.001), list[int]()
        with pytest.raises(TimeoutError):
            next(iterator)
        pool.map(client.submit, [build_record() for _ in range(RECORD_COUNT + 10)])
        while len(positions) < RECORD_COUNT:
            with contextlib.suppress(TimeoutError):
                positions += list_positions([next(iterator)])
    assert positions == list(range(start, start + len(positions)))


@pytest.mark.parametrize("method", ["subscribe", "follow"])
def test_an_asynchronous_iterator_continues_after_cancellations(
    devnet: Devnet, method: str
) -> None:
    generator = random.Random(348)

    async def submit_records(client: AsyncClient) -> None:
        for _ in range(RECORD_COUNT + 10):
            await client.submit(build_record())

    async def read_entries() -> None:
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer())
        async with client, asyncio.timeout(TIMEOUT_S), asyncio.TaskGroup() as group:
            start = (await client.submit(build_record())).entry.position + 10
            iterator, positions = getattr(client, method)(start), list[int]()
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(anext(iterator), 0.1)
            group.create_task(submit_records(client))
            while len(positions) < RECORD_COUNT:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(generator.uniform(0, 0.003)):
                        positions += list_positions([await anext(iterator)])
        assert positions == list(range(start, start + len(positions)))

    asyncio.run(read_entries())


def test_threads_that_share_an_iterator_get_each_entry_once(devnet: Devnet) -> None:
    with ThreadPoolExecutor(8) as pool, devnet.open_client() as client:
        start = client.submit(build_record(), TIMEOUT_S).entry.position
        entries = pool.map(next, itertools.repeat(client.follow(start, TIMEOUT_S), RECORD_COUNT))
        for _ in range(RECORD_COUNT):
            client.submit(build_record(), TIMEOUT_S)
        assert sorted(list_positions(entries)) == list(range(start, start + RECORD_COUNT))


def test_an_iterator_continues_after_an_error(devnet: Devnet) -> None:
    config = ClientConfig(read_retry_period_s=0)
    with Interceptor(devnet) as proxy, proxy.open_client(config) as client:
        entry = client.submit(build_record(), TIMEOUT_S).entry
        updates = client.subscribe(entry.position, members=["member-0"], timeout_s=TIMEOUT_S)
        proxy.reset_calls(lambda _: True)
        with pytest.raises(UnavailableError):
            next(updates)
        proxy.reset_calls(lambda _: False)
        assert next(updates).entries[0] == entry


def test_only_its_own_close_ends_an_iterator(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        entries = client.follow(0)
    for _ in range(2):
        with pytest.raises(ClosedError):
            next(entries)
    entries.close()
    assert list(entries) == []


def test_a_waiting_iterator_logs_an_outage(
    devnet: Devnet, caplog: pytest.LogCaptureFixture
) -> None:
    config = ClientConfig(read_retry_period_s=0)
    with (
        ThreadPoolExecutor() as pool,
        Interceptor(devnet) as proxy,
        proxy.open_client(config) as client,
    ):
        proxy.reset_calls(lambda _: True)
        pool.submit(next, client.follow(0))
        wait_until(lambda: "no quorum of validators has answered" in caplog.text)


def test_closing_an_iterator_ends_its_waiting_call(devnet: Devnet) -> None:
    with ThreadPoolExecutor() as pool, devnet.open_client() as client:
        entries = client.follow(1 << 40)
        read = pool.submit(lambda: list(entries))
        client.submit(build_record(), TIMEOUT_S)
        entries.close()
        assert read.result(TIMEOUT_S) == []
