"""Load through the Python SDK: `python_load.py GENESIS MEMBER KEY...`.

It prints events until stdin closes.
"""

import asyncio
import itertools
import json
import random
import sys
import time
import uuid
from collections.abc import Awaitable, Coroutine

from kiravale import (
    AsyncClient,
    ClientConfig,
    CommitCertificate,
    Consortium,
    EntryKind,
    Record,
    Signer,
)

DRAIN_TIMEOUT_S = 30
is_running, recent_ids = True, [uuid.uuid4()]
tasks: set[asyncio.Task[None]] = set()


def record_event(operation: str, start: float, **fields: object) -> None:
    print(
        json.dumps(
            {
                "type": "sdk",
                "sdk": "python",
                "operation": operation,
                "start": start,
                "time": time.time(),
                **fields,
            }
        )
    )


def spawn_task(coroutine: Coroutine[None, None, None]) -> None:
    tasks.add(task := asyncio.create_task(coroutine))
    task.add_done_callback(tasks.discard)


async def record_outcome(
    outcome: Awaitable[CommitCertificate], start: float, **fields: object
) -> None:
    fields["outcome"] = "pending"
    try:
        fields |= {"position": (await outcome).entry.position, "outcome": "committed"}
    except Exception as error:
        fields |= {"outcome": type(error).__name__.removesuffix("Error"), "message": str(error)}
    finally:
        record_event("submit", start, **fields)


async def write_records(client: AsyncClient, signer: Signer, name: str) -> None:
    for sequence in itertools.takewhile(lambda _: is_running, itertools.count()):
        record = Record(
            EntryKind(random.randint(1, 3)),
            f"SDK-{random.randrange(50)}",
            f"{name} {sequence}".encode(),
        )
        fields = {
            "writer": name,
            "sequence": sequence,
            "client": signer.public_key.hex(),
            "request_id": str(record.request_id),
        }
        start = time.time()
        spawn_task(record_outcome(await client.start_submission(record), start, **fields))
        if name == "plain":
            recent_ids.append(record.request_id)
        await asyncio.sleep(random.choice([0, 0.02, 0.2]))


async def read_linearizably(client: AsyncClient, author: bytes) -> None:
    while is_running:
        start, request_id, trade_id = (
            time.time(),
            random.choice(recent_ids[-6:]),
            f"SDK-{random.randrange(50)}",
        )
        try:
            head = await client.get_latest_head()
            count = head.header.entry_count if head else 0
            record_event("latest_head", start, entry_count=count)
            found = await client.get_outcome(request_id, author)
            position = found and found.entry.position
            record_event(
                "lookup",
                start,
                client=author.hex(),
                request_id=str(request_id),
                position=position,
                min_count=count,
            )
            first = max(0, count - 1000)
            timeline = await client.get_timeline(trade_id, first)
            positions = [it.entry.position for it in timeline.entries]
            record_event(
                "timeline",
                start,
                trade_id=trade_id,
                first=first,
                end=timeline.end,
                positions=positions,
                min_count=count,
            )
            head = await client.get_head()
            record_event(
                "head", start, entry_count=head.header.entry_count if head else 0, min_count=count
            )
        except Exception as error:
            record_event("read_error", start, error=type(error).__name__, message=str(error))
        await asyncio.sleep(0.3)


async def read_subscription(client: AsyncClient, member: str) -> None:
    first, start = 0, time.time()
    try:
        async for update in client.subscribe(
            0, kinds=[EntryKind.PAYMENT_RELEASE], members=[member]
        ):
            positions = [entry.position for entry in update.entries]
            record_event(
                "stream",
                start,
                kind="payment_release",
                member=member,
                first=first,
                end=update.next_position,
                positions=positions,
            )
            first = update.next_position
    except Exception as error:
        record_event("stream_error", start, message=repr(error))


async def main() -> None:
    global is_running
    consortium, signers = (
        Consortium.read_files(sys.argv[1]),
        [Signer.read_key_file(path) for path in sys.argv[3:]],
    )
    configs = {
        "plain": ClientConfig(),
        "ordered": ClientConfig(is_ordered=True),
        "short": ClientConfig(request_lifetime_s=1),
        "ordered short": ClientConfig(is_ordered=True, request_lifetime_s=3),
    }
    for signer, (name, config) in zip(itertools.cycle(signers), configs.items()):
        spawn_task(write_records(AsyncClient(consortium, signer, config), signer, name))
    spawn_task(read_linearizably(AsyncClient(consortium, signers[-1]), signers[0].public_key))
    subscription = asyncio.create_task(
        read_subscription(AsyncClient(consortium, signers[1]), sys.argv[2])
    )
    await asyncio.to_thread(sys.stdin.read)
    is_running = False
    await asyncio.sleep(2)
    if tasks:
        await asyncio.wait(tasks, timeout=DRAIN_TIMEOUT_S)
    subscription.cancel()


if __name__ == "__main__":
    asyncio.run(main())
