"""Starts that a quorum needs. Only `pytest.fail` counts as an expected failure."""

import json
import re
import socket
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path
from queue import SimpleQueue

import pytest

from system_tests.support import Devnet, wait_until

# Emulated links lack the round trips of TCP's handshake and slow start, so theirs is longer (K309).
EMULATED_ROUND_TRIP_MS = 1200
RECOVERY_LIMIT_S = 5


def forward_with_delay(
    source: socket.socket, destination: socket.socket, round_trip_s: float
) -> None:
    segments: SimpleQueue[tuple[float, bytes]] = SimpleQueue()

    def receive_segments() -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                segments.put((time.monotonic(), data))
        segments.put((0, b""))

    threading.Thread(target=receive_segments, daemon=True).start()
    with suppress(OSError):
        destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (segment := segments.get())[1]:
            time.sleep(max(segment[0] + round_trip_s / 2 - time.monotonic(), 0))
            destination.sendall(segment[1])
        destination.shutdown(socket.SHUT_RDWR)


def relay_connection(
    downstream: socket.socket, target: tuple[str, int], round_trip_s: float
) -> None:
    time.sleep(round_trip_s)  # TCP's handshake.
    with suppress(OSError), downstream, socket.create_connection(target) as upstream:
        arguments = (upstream, downstream, round_trip_s)
        threading.Thread(target=forward_with_delay, args=arguments, daemon=True).start()
        forward_with_delay(downstream, upstream, round_trip_s)


def run_proxy(listener: socket.socket, round_trip_s: float) -> None:
    target = ("127.0.0.2", listener.getsockname()[1])
    with suppress(OSError):
        while True:
            arguments = (listener.accept()[0], target, round_trip_s)
            threading.Thread(target=relay_connection, args=arguments, daemon=True).start()


def move_behind_proxies(
    devnet: Devnet, stack: ExitStack, validator: int, round_trip_s: float
) -> None:
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    for service in ["peer", "api"]:
        host, port = genesis["members"][validator]["validator"][f"{service}_address"].split(":")
        with (devnet.get_data_directory(validator) / "config.toml").open("a") as config:
            config.write(f'\n{service}_listen_address = "127.0.0.2:{port}"\n')
        listener = stack.enter_context(socket.create_server((host, int(port))))
        stack.callback(listener.shutdown, socket.SHUT_RDWR)
        threading.Thread(target=run_proxy, args=(listener, round_trip_s), daemon=True).start()


def check_first_commit(devnet: Devnet) -> None:
    start = time.monotonic()
    devnet.submit_record("LC-1", "x")
    if (duration_s := time.monotonic() - start) > RECOVERY_LIMIT_S:
        pytest.fail(f"the first commit follows the start by {duration_s:.1f} s")


@pytest.mark.parametrize(
    "round_trip_s",
    [
        0.45,
        pytest.param(
            0.8,
            marks=pytest.mark.xfail(
                raises=pytest.fail.Exception, strict=True, reason="it needs 7.5 to 9 round trips"
            ),
        ),
    ],
)
def test_commits_resume_within_5_s_of_the_start_of_a_distant_validator(
    tmp_path: Path, round_trip_s: float
) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.stop_devnet_validator(3)
        key_path = devnet.get_data_directory(0) / "next-validator.key"
        keys = devnet.run_json_command("keygen", str(key_path))
        name = json.loads((devnet.path / "genesis.json").read_text())["members"][0]["name"]
        options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
        devnet.pass_proposal(f"propose rotate-validator-key '{name}' {options}", [0, 1, 2])
        wait_until(lambda: devnet.run_json_command("governance", "list")["set_number"])
        devnet.submit_record("LC-1", "x")
    with ExitStack() as stack:
        for validator in range(4):
            move_behind_proxies(devnet, stack, validator, round_trip_s)
        for validator in range(2):
            stack.enter_context(devnet.run_validator(validator))
        stack.enter_context(devnet.run_validator(3))
        check_first_commit(devnet)


def test_a_distant_validator_downloads_250_blocks_within_5_s(tmp_path: Path) -> None:
    """K345, with a delay of 150 ms in each direction."""
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.stop_devnet_validator(3)
        height = max(devnet.submit_record("LC-1", "x")["entry"]["height"] for _ in range(250))
    with ExitStack() as stack:
        for validator in range(4):
            move_behind_proxies(devnet, stack, validator, 0.3)
        for validator in range(3):
            stack.enter_context(devnet.run_validator(validator))
        devnet.submit_record("LC-1", "x")
        address = stack.enter_context(devnet.run_validator(3))[1]
        start = time.monotonic()

        def read_height() -> int:
            text = devnet.run_command("curl", "--silent", "--noproxy", "*", f"{address}/metrics")
            return max(map(int, re.findall(r"(?m)^kiravale_height (\d+)", text)), default=0)

        wait_until(lambda: read_height() >= height)
        assert time.monotonic() - start <= RECOVERY_LIMIT_S


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="it needs 5 round trips")
def test_commits_resume_within_5_s_of_a_restart_beside_a_hung_validator(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.stop_devnet_validator(3)
        for _ in range(10):
            devnet.submit_record("LC-1", "x" * 100_000)
    links = {peer: {"delay_ms": EMULATED_ROUND_TRIP_MS / 2} for peer in range(4)}
    for validator in range(4):
        path = devnet.get_data_directory(validator) / "faults.json"
        path.write_text(json.dumps({"network": {"links": links}}))
    with ExitStack() as stack:
        for validator in range(3):
            stack.enter_context(devnet.run_validator(validator))
        devnet.submit_record("LC-1", "x")
        stack.enter_context(devnet.pause_validators(2))
        stack.enter_context(devnet.run_validator(3))
        check_first_commit(devnet)
