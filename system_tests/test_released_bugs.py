"""Bugs that need a ledger or a validator of an earlier release."""

import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests import test_released_upgrade
from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.faulty_api import delay_requests
from system_tests.gateway import Gateway
from system_tests.support import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from system_tests.test_confidentiality import SUBMIT, export_rows, register_key
from system_tests.test_encryption_keys import read_state
from system_tests.test_upgrade import SIGNALING_WRAPPER

released_executable = test_released_upgrade.released_executable


@pytest.fixture
def protocol_4_devnet(tmp_path: Path) -> Iterator[Devnet]:
    """Release 0.4.0 has written the ledger. The validators and commands are of this build."""
    devnet = Devnet(tmp_path)
    fixture = REPOSITORY / "crates/cli/tests/fixtures/0.4.0.tar.gz"
    devnet.run_script(f"tar -xpf {fixture} --no-same-owner cluster; mv cluster {devnet.path}")
    with devnet.start_command("Press Ctrl-C", "devnet"):
        assert devnet.run_json_command("governance", "list")["protocol"]["active"] == 4
        yield devnet


def run_command_unchecked(devnet: Devnet, *arguments: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [EXECUTABLE, *arguments],
        cwd=devnet.working_directory,
        env=devnet.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


@mark_open_bug("K864")
def test_a_new_governance_key_ends_the_thiefs_encryption_key_under_protocol_4(
    protocol_4_devnet: Devnet,
) -> None:
    devnet = protocol_4_devnet
    sender_key, thief_key = register_key(devnet, 0), register_key(devnet, 1)
    devnet.run_json_command("keygen", "next.key")
    governance_key = f"--key={devnet.get_governance_key(1)}"
    devnet.run_json_command("governance", governance_key, "replace-key", "next.key")

    options = ("--payload=confidential", "--recipients=member-1", sender_key)
    result = run_command_unchecked(devnet, *SUBMIT, *options)
    require_promise(
        "decrypted" not in [it.get("encryption") for it in export_rows(devnet, thief_key)],
        "the thief's encryption key decrypts a record that was submitted after `replace-key`",
    )
    assert "no registered encryption key" in result.stderr, result


@mark_open_bug("K924")
def test_a_copy_that_arrives_after_a_replacement_is_not_recorded_under_protocol_4(
    protocol_4_devnet: Devnet,
) -> None:
    devnet, is_open = protocol_4_devnet, threading.Event()
    sender_key, old_key = register_key(devnet, 0), register_key(devnet, 1)
    is_open.set()
    with (
        delay_requests(devnet, is_open) as genesis,
        Gateway(devnet, sender_key, genesis, f"--timeout-s={TIMEOUT_S}") as gateway,
        ThreadPoolExecutor() as pool,
    ):
        gateway.submit_record("earlier", recipients=["member-1"])
        is_open.clear()
        call = pool.submit(gateway.submit_record, "delayed", recipients=["member-1"])
        try:
            register_key(devnet, 1)
        finally:
            is_open.set()
        position = call.result()["position"]
    require_promise(
        read_state(devnet, position, old_key) != "decrypted",
        "the replaced key decrypts a record that was committed after its replacement",
    )


def test_a_signal_does_not_end_release_0_5_0_while_it_executes_the_activated_binary(
    tmp_path: Path, released_executable: Path
) -> None:
    devnet, wrapper_path = Devnet(tmp_path, released_executable), tmp_path / "wrapper"
    wrapper_path.write_text(SIGNALING_WRAPPER.format(python=sys.executable, binary=EXECUTABLE))
    wrapper_path.chmod(0o755)
    (tmp_path / "signal").write_text(str(signal.SIGHUP.value))
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.submit_record("LC-1", "x")
    with ExitStack() as stack:
        options = [f"--data-directory={devnet.get_data_directory(it)}" for it in range(4)]
        processes = []
        for option in options:
            command = [str(released_executable), "run", option]
            processes.append(stack.enter_context(subprocess.Popen(command)))
            stack.callback(processes[-1].kill)
        devnet.wait_until_voting(0)
        devnet.pass_proposal("propose activate-protocol 6", [0, 1, 2])
        for option in options:
            devnet.run_command("kiravale", "upgrade", "stage", str(wrapper_path), option)

        def has_left_release(process: subprocess.Popen[bytes]) -> bool:
            command = Path(f"/proc/{process.pid}/cmdline").read_text()
            return command.startswith(str(EXECUTABLE)) or process.poll() is not None

        # The first validator to leave may be the only one that has learned the activating seal.
        process = wait_until(lambda: next(filter(has_left_release, processes), None))
        assert process.returncode is None, "SIGHUP has ended the validator"


def test_a_second_upgrade_keeps_the_vote_log_that_release_0_5_0_has_created(
    tmp_path: Path, released_executable: Path
) -> None:
    released, devnet = Devnet(tmp_path, released_executable), Devnet(tmp_path)
    with released.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        released.require_vote(3)
    log_path = devnet.get_data_directory(3) / "vote-log"
    for release in [devnet, released, devnet]:
        if release is released:
            log_path.rename(tmp_path / "lost-log")
        assert not list(log_path.glob("*.damaged"))
        with ExitStack() as stack:
            for validator in range(4):
                stack.enter_context(release.run_validator(validator))
            release.require_vote(3)
    assert not list(log_path.glob("*.damaged")), "the current vote log was set aside"
