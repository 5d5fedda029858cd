"""`Record.after` orders the records of any number of clients."""

import asyncio
import dataclasses
import random
from uuid import UUID, uuid4

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import AsyncClient, ClientConfig, EntryKind, ExpiredError, FormatError, Record


def build_record(after: UUID | None = None) -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid", after=after)


@pytest.mark.parametrize(("row_count", "is_shuffled"), [(2000, False), (10, True)])
def test_two_replicas_of_an_outbox_keep_its_order(
    devnet: Devnet, row_count: int, is_shuffled: bool
) -> None:
    outbox = [build_record()]
    while len(outbox) < row_count:
        outbox.append(build_record(outbox[-1].request_id))

    async def run_replica(index: int) -> list[int]:
        rows = random.Random(index).sample(outbox, row_count) if is_shuffled else outbox
        config = ClientConfig(home_member=f"member-{index}")
        async with AsyncClient(devnet.read_consortium(), devnet.read_signer(), config) as client:
            certificates = dict(zip(rows, await client.submit_many(rows), strict=True))
        return [certificates[row].entry.position for row in outbox]

    async def run_replicas() -> list[list[int]]:
        return await asyncio.wait_for(asyncio.gather(*map(run_replica, range(2))), TIMEOUT_S)

    first, second = asyncio.run(run_replicas())
    assert first == second == sorted(set(first))


def test_a_record_without_its_predecessor_expires_and_blocks_no_other(devnet: Devnet) -> None:
    async def submit_records() -> None:
        config = ClientConfig(request_lifetime_s=8)
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer(), config)
        async with client, asyncio.timeout(TIMEOUT_S):
            outcome = await client.start_submission(build_record(uuid4()))
            await asyncio.sleep(2)
            await client.submit(first := build_record())
            await client.submit(build_record(first.request_id))
            assert not outcome.done()
            with pytest.raises(ExpiredError):
                await outcome

    asyncio.run(submit_records())


def test_an_after_that_cannot_take_effect_is_refused(devnet: Devnet) -> None:
    record, label = build_record(), UUID(bytes=b"0000labl\xff0000000")
    for is_ordered, after in [(True, uuid4()), (False, record.request_id), (False, label)]:
        client = devnet.open_client(config=ClientConfig(is_ordered=is_ordered))
        with client, pytest.raises(FormatError, match="invalid `after`"):
            client.submit(dataclasses.replace(record, after=after))
