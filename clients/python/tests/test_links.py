"""Connections that are full, and a small read budget."""

import asyncio
import re
from pathlib import Path

from devnet import TIMEOUT_S, Devnet
from kiravale import AsyncClient, EntryKind, Record

DOCUMENT_BYTES = 200_000


def build_record(payload: bytes = b"paid") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", payload)


def test_more_subscriptions_than_one_connection_carries_all_deliver(devnet: Devnet) -> None:
    async def read_first_entries() -> None:
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer())
        async with client, asyncio.timeout(TIMEOUT_S):
            entry = (await client.submit(build_record())).entry
            followers = [client.follow(entry.position) for _ in range(150)]
            assert await asyncio.gather(*(anext(it) for it in followers)) == [entry] * 150
            await client.submit(build_record())
            await asyncio.gather(*(follower.aclose() for follower in followers))

    asyncio.run(read_first_entries())


def test_the_lookup_of_a_file_may_outlast_the_timeout_while_it_progresses(tmp_path: Path) -> None:
    """Each response takes 1.7 s of the read budget, and all take at least 17 s."""
    with Devnet(tmp_path) as devnet:
        config_paths = list(devnet.directory.glob("validator-*/config.toml"))
    for path in config_paths:
        text = re.sub(r"(?m)^read_key_mbit_s.*", "", path.read_text())
        path.write_text("read_key_mbit_s = 20\n" + text)
    rows = (f"payment_release,LC-{index},{'x' * DOCUMENT_BYTES}\n" for index in range(450))
    (tmp_path / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    with Devnet(tmp_path) as devnet:
        command = ["submit", f"--file={tmp_path}/rows.csv", "--import-id=documents"]
        devnet.run_command(*command, "--timeout-s", TIMEOUT_S)
        assert "0 new, 450 already recorded" in devnet.run_command(*command, "--timeout-s", 12)
