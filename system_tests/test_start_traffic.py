"""An open bug (K9). Only `pytest.fail` counts as the expected failure."""

import asyncio
import json
import socket
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import cache
from pathlib import Path

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_set_changes import get_first_address

VALIDATOR_COUNT = 31
# The lower index dials, so all links of the last validator pass through its peer address.
LAST_VALIDATOR = VALIDATOR_COUNT - 1
# Three TLS handshakes, path probes and certificates.
MAX_FIXED_BYTES_PER_PEER = 40_000
GAP_BYTES = 100_000
# That of Ethernet. On loopback the probes of larger datagrams would arrive, and inflate the count.
MAX_DATAGRAM_BYTES = 1472
PROXY_HOST, TARGET_HOST = "127.0.0.1", "127.0.0.2"

Address = tuple[str, int]


class CountingProxy:
    """Forwards TCP and UDP to the same port of TARGET_HOST, and counts those bytes."""

    def __init__(self, port: int) -> None:
        self.address, self.target = (PROXY_HOST, port), (TARGET_HOST, port)
        self.inbound_byte_count = 0

    async def forward_stream(
        self, source: asyncio.StreamReader, destination: asyncio.StreamWriter, is_inbound: bool
    ) -> None:
        with suppress(OSError), closing(destination):
            while data := await source.read(1 << 16):
                self.inbound_byte_count += len(data) if is_inbound else 0
                destination.write(data)
                await destination.drain()

    async def relay_connection(
        self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with suppress(OSError), closing(writer):
            target_reader, target_writer = await asyncio.open_connection(
                *self.target, local_addr=(TARGET_HOST, 0)
            )
            await asyncio.gather(
                self.forward_stream(reader, target_writer, is_inbound=True),
                self.forward_stream(target_reader, writer, is_inbound=False),
            )

    async def start_relays(self, stack: ExitStack) -> None:
        loop = asyncio.get_running_loop()
        stack.callback((await asyncio.start_server(self.relay_connection, *self.address)).close)

        def open_socket(
            address: Address, handle: Callable[[bytes, Address], object]
        ) -> socket.socket:
            opened = stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
            opened.bind(address)
            loop.add_reader(opened, lambda: handle(*opened.recvfrom(1 << 16)))
            stack.callback(loop.remove_reader, opened)
            return opened

        @cache
        def get_upstream(sender: Address) -> socket.socket:
            return open_socket((TARGET_HOST, 0), lambda data, _: downstream.sendto(data, sender))

        def forward_datagram(data: bytes, sender: Address) -> None:
            if len(data) <= MAX_DATAGRAM_BYTES:
                self.inbound_byte_count += get_upstream(sender).sendto(data, self.target)

        downstream = open_socket(self.address, forward_datagram)


def wait_until_started(devnet: Devnet) -> None:
    """Waits until the last validator has closed its gap, and has heard from each peer."""
    unheard_peers = set(range(LAST_VALIDATOR))

    def is_started() -> bool:
        output = devnet.run_script(f"kiravale status --validator {LAST_VALIDATOR} --json || true")
        if not (status := json.loads(output)[0].get("status")):
            return False
        peers = enumerate(status["peers"])
        unheard_peers.difference_update(index for index, peer in peers if peer["round_trip_ms"])
        return not unheard_peers and status["ledger_bytes"] > GAP_BYTES

    wait_until(is_started)


async def count_start_bytes(devnet: Devnet, proxy: CountingProxy) -> int:
    def run_last_validator() -> int:
        with devnet.run_validator(LAST_VALIDATOR):
            wait_until_started(devnet)
            return proxy.inbound_byte_count

    with ExitStack() as stack:
        await proxy.start_relays(stack)
        return await asyncio.to_thread(run_last_validator)


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a start has a fixed cost")
def test_a_start_among_31_validators_receives_at_most_twice_its_gap(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", f"--validators={VALIDATOR_COUNT}"):
        path = devnet.stop_devnet_validator(LAST_VALIDATOR)
        devnet.submit_record("LC-1", "x" * GAP_BYTES)
        port = int(get_first_address(devnet, LAST_VALIDATOR, "peer_address").split(":")[1])
        with (path / "config.toml").open("a") as config:
            config.write(f'\npeer_listen_address = "{TARGET_HOST}:{port}"\n')
        byte_count = asyncio.run(count_start_bytes(devnet, CountingProxy(port)))
    assert GAP_BYTES < byte_count < 2 * GAP_BYTES + VALIDATOR_COUNT * MAX_FIXED_BYTES_PER_PEER
    if byte_count > 2 * GAP_BYTES:
        pytest.fail(f"it received {byte_count} bytes for a gap of {GAP_BYTES}")
