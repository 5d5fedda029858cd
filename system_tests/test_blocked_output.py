"""A stop signal ends a command whose standard output is not read."""

import os
import select
import signal
import subprocess

import pytest

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until


@pytest.mark.parametrize(
    ("arguments", "signal_number"),
    [
        ("subscribe", signal.SIGTERM),
        ("export", signal.SIGINT),
        ("get --json --position {position}", signal.SIGTERM),
    ],
)
def test_a_signal_ends_a_blocked_write(devnet: Devnet, arguments: str, signal_number: int) -> None:
    position = devnet.submit_record("LC-1", "x" * 100_000)["entry"]["position"]
    command = [str(EXECUTABLE), *arguments.format(position=position).split()]
    read_end, write_end = os.pipe()
    with subprocess.Popen(command, env=devnet.environment, stdout=write_end) as process:
        try:
            wait_until(lambda: not select.select([], [write_end], [], 0)[1])
            process.send_signal(signal_number)
            assert process.wait(TIMEOUT_S) == -signal_number
        finally:
            os.close(read_end)
            os.close(write_end)
