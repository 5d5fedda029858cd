"""The SDK records its input exactly or refuses it, and accepts every honest response."""

import asyncio
import json
from typing import Any
from uuid import uuid4

import pytest

from devnet import REPOSITORY, TIMEOUT_S, Devnet
from interceptor import Call, Interceptor
from kiravale import (
    AsyncClient,
    ClientConfig,
    CommitCertificate,
    EntryKind,
    FormatError,
    Record,
    format_json,
    parse_json,
)

TRADE_IDS = json.loads((REPOSITORY / "test-vectors/trade-ids.json").read_text())


def test_a_trade_id_is_refused_or_found_by_the_same_text(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        for trade_id in [*TRADE_IDS["invalid"], "\ud800"]:
            with pytest.raises(FormatError):
                client.submit(Record(EntryKind.PAYMENT_RELEASE, trade_id, b"x"), TIMEOUT_S)
        for trade_id in TRADE_IDS["valid"]:
            certificate = client.submit(Record(EntryKind.PAYMENT_RELEASE, trade_id, b""), TIMEOUT_S)
            assert client.get_timeline(trade_id).entries[-1].entry == certificate.entry


def test_a_certificate_survives_a_json_reader_with_doubles(devnet: Devnet) -> None:
    with devnet.open_client(config=ClientConfig(request_lifetime_s=2**53)) as client:
        certificate = client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x"), TIMEOUT_S)
    rounded = json.loads(format_json(certificate), parse_int=lambda text: int(float(text)))
    assert parse_json(CommitCertificate, json.dumps(rounded)) == certificate


def test_a_first_page_that_ends_before_the_head_is_continued(devnet: Devnet) -> None:
    async def request_early_end(call: Call, query: Any) -> None:
        if call.method == "GetTimeline" and not query.HasField("end_position"):
            query.end_position = 1

    with Interceptor(devnet) as proxy, proxy.open_client() as client:
        proxy.alter_request, trade_id = request_early_end, uuid4().hex
        certificate = client.submit(Record(EntryKind.PAYMENT_RELEASE, trade_id, b"x"), TIMEOUT_S)
        assert [it.entry for it in client.get_timeline(trade_id).entries] == [certificate.entry]


def test_every_read_succeeds_while_the_ledger_grows(devnet: Devnet) -> None:
    async def write_records(client: AsyncClient) -> None:
        while True:
            await client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-load", b"x"))

    async def read_everything(client: AsyncClient) -> None:
        record = Record(EntryKind.PAYMENT_RELEASE, uuid4().hex, b"x")
        position = (await client.submit(record)).entry.position
        await client.get_latest_head()
        for start in [0, position, position + 1, 2**64 - 1]:
            timeline = await client.get_timeline(record.trade_id, start)
            assert len(timeline.entries) == (start <= position)
            await client.get_entry(start)
            for max_count in [0, 1, 100]:
                await client.read_range(start, max_count)
        assert await client.get_outcome(record.request_id)
        assert not await client.get_outcome(uuid4())
        updates = client.subscribe(position, members=["member-0"])
        await anext(updates)
        await updates.aclose()

    async def read_under_load() -> None:
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer()) as client:
            writers = [asyncio.create_task(write_records(client)) for _ in range(4)]
            for _ in range(20):
                await read_everything(client)
            assert all([writer.cancel() for writer in writers])

    asyncio.run(asyncio.wait_for(read_under_load(), TIMEOUT_S))
