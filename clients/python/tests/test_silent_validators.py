"""Reads while some validators, or some of their calls, are slow or silent."""

import asyncio
import json
import socket
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from interceptor import Call, Interceptor
from kiravale import Client, ClientConfig, Consortium
from test_reads import build_record, rotate_key, wait_for_set


@pytest.fixture(scope="module")
def ledger(devnet: Devnet) -> Devnet:
    with devnet.open_client() as client:
        client.submit(build_record(), TIMEOUT_S)
    return devnet


@pytest.mark.parametrize("silent_index", range(4))
def test_a_client_waits_only_once_for_a_silent_validator(ledger: Devnet, silent_index: int) -> None:
    """No hedge starts in time, and `timeout_s` is below the 20 s after which a call fails."""
    config = ClientConfig(response_timeout_s=2 * TIMEOUT_S)
    with Interceptor(ledger) as proxy, proxy.open_client(config) as client:
        proxy.withhold_calls(lambda call: call.validator_index == silent_index)
        assert client.get_latest_head(timeout_s=15)
        assert client.get_entry(1 << 40, timeout_s=15) is None
        assert client.get_latest_head(timeout_s=15)


@pytest.mark.parametrize("fast_index", [1, 2, 3])
def test_a_read_asks_the_fastest_validators_of_the_previous_quorum(
    ledger: Devnet, fast_index: int
) -> None:
    async def delay_response(call: Call, _: Any) -> None:
        await asyncio.sleep(0 if call.validator_index in {0, fast_index} else 2)

    config = ClientConfig(response_timeout_s=2 * TIMEOUT_S)
    with Interceptor(ledger) as proxy, proxy.open_client(config) as client:
        proxy.alter_response = delay_response
        client.get_latest_head(TIMEOUT_S)
        assert client.get_entry(1 << 40, TIMEOUT_S) is None
    assert {call.validator_index for call in proxy.list_calls("GetEntry")} == {0, fast_index}


def test_unanswered_lookups_do_not_block_other_reads(ledger: Devnet) -> None:
    async def read_entry(proxy: Interceptor) -> None:
        async with proxy.open_async_client() as client, asyncio.TaskGroup() as group:
            request_id = build_record().request_id
            reads = [group.create_task(client.get_outcome(request_id)) for _ in range(200)]
            assert await asyncio.wait_for(group.create_task(client.get_entry(0)), 5)
            for read in reads:
                read.cancel()

    with Interceptor(ledger) as proxy:
        proxy.withhold_calls(lambda call: call.method == "GetOutcome")
        asyncio.run(read_entry(proxy))


def test_a_follower_learns_new_addresses_from_its_stream(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy, socket.socket() as reservation:
        # A follower of a busy ledger makes no head query, which would reveal the set too.
        proxy.withhold_calls(lambda call: call.method == "ReadRange")
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        consortium = Consortium.read_files(proxy.genesis_path)
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        peer_address = json.loads(devnet.genesis_path.read_text())["members"][3]["validator"][
            "peer_address"
        ]
        devnet.run_governance(
            3, "change-addresses", "--api-address", address, "--peer-address", peer_address
        )
        wait_for_set(devnet, 1)
        with Client(consortium, devnet.read_signer()) as client:
            next(it for it in client.follow(0, TIMEOUT_S) if it.request.envelope.trade_id)
    assert consortium.validators[3].api_address == address


def test_a_set_change_ends_the_wait_for_silent_validators(tmp_path: Path) -> None:
    """The timeout is below the 20 s after which a silent call fails."""

    def is_silent(call: Call) -> bool:
        first_calls = {it.validator_index: it for it in reversed(proxy.list_calls("GetLatestHead"))}
        return call.validator_index > 0 and call is first_calls.get(call.validator_index)

    config = ClientConfig(response_timeout_s=2 * TIMEOUT_S)
    with (
        Devnet(tmp_path) as devnet,
        Interceptor(devnet) as proxy,
        proxy.open_client(config) as client,
    ):
        rotate_key(devnet, 3)
        wait_for_set(devnet, 1)
        proxy.withhold_calls(is_silent)
        assert client.get_latest_head(timeout_s=15)
