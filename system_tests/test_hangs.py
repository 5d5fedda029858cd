"""A validator whose standard error or disk blocks."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_monitoring import fetch_endpoint


def test_a_full_log_pipe_and_sighup_stop_neither_votes_nor_shutdown(new_devnet: Devnet) -> None:
    devnet = new_devnet
    command = [str(EXECUTABLE), "run", f"--data-directory={devnet.stop_devnet_validator(3)}"]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    try:
        assert process.stdout
        [address] = re.findall(r"serving metrics address=(\S+)", process.stdout.readline())
        writer = os.open(f"/proc/self/fd/{process.stdout.fileno()}", os.O_WRONLY | os.O_NONBLOCK)
        with suppress(BlockingIOError):
            while True:
                os.write(writer, b"\n")
        os.close(writer)

        def log_until_lines_are_dropped() -> bool:
            for _ in range(10_000):
                process.send_signal(signal.SIGHUP)
                os.sched_yield()
            metrics = devnet.run_script(f"curl -sS --noproxy '*' {address}/metrics")
            return bool(re.search("\nkiravale_log_dropped_lines_total [1-9]", metrics))

        wait_until(log_until_lines_are_dropped)
        with devnet.pause_validators(2):
            devnet.wait_until_voting(3)
        process.terminate()
        assert process.wait(TIMEOUT_S) == 0
    finally:
        process.kill()
        process.communicate()


def test_a_hung_disk_fails_both_probes_and_does_not_block_shutdown(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.inject_faults(0, disk={"fsync_delay": {"secs": 3600, "nanos": 0}})
    devnet.submit_record("LC-1", "x")
    wait_until(lambda: "#503" in fetch_endpoint(devnet, "/healthz"))
    assert "thread has made no progress" in fetch_endpoint(devnet, "/healthz")
    assert "a thread hangs" in fetch_endpoint(devnet, "/readyz")
    devnet.stop_devnet_validator(0)
    assert "did not stop within" in (devnet.path / "logs/validator-0.log").read_text()


def test_a_disk_that_hangs_during_recovery_fails_the_liveness_probe(new_devnet: Devnet) -> None:
    path = new_devnet.stop_devnet_validator(3)
    faults = {"disk": {"fsync_delay": {"secs": 3600, "nanos": 0}}}
    (path / "faults.json").write_text(json.dumps(faults))
    command = [str(EXECUTABLE), "run", f"--data-directory={path}"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            assert process.stderr
            [address] = re.findall(r"serving metrics address=(\S+)", process.stderr.readline())
            # This lasts for twice the longest permitted step.
            probe = f"curl -sS --noproxy '*' {address}/healthz"
            answers = new_devnet.run_script(f"for _ in {{1..20}}; do sleep 1; {probe}; done")
            assert "thread has made no progress" in answers
        finally:
            process.kill()
