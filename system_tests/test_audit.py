"""The audit commands vouch only for entries that they have read, and accuse no honest validator."""

import json
import re
import shutil
import socket
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from system_tests.faulty_api import ResponseEditor, edit_responses
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until


def test_no_command_vouches_for_a_position_beyond_the_ledger(devnet: Devnet) -> None:
    devnet.submit_record("LC-1", "x")
    error = devnet.run_failing_command("audit", "compare", "--start-position=1000000")
    assert "--start-position is 1000000, expected at most" in error
    output = devnet.run_command("kiravale", "timeline", "LC-1", "--start-position=1000000")
    assert int(output.split()[-1]) <= devnet.submit_record("LC-1", "x")["entry"]["position"]


def test_compare_reads_a_validator_whose_head_query_failed(devnet: Devnet) -> None:
    position = devnet.submit_record("LC-1", "x")["entry"]["position"]
    for validator in range(4):
        devnet.wait_until_voting(validator)
    failures = iter([b"", b""])
    with edit_responses(devnet, {1: lambda _, data: next(failures, data)}) as genesis:
        output = devnet.run_command("kiravale", "audit", "compare", "--validator=1", genesis)
    match = re.search(r"validator 1: certified history.* position (\d+)", output)
    assert match, output
    assert int(match[1]) > position


def test_compare_does_not_accuse_a_validator_that_rotates_its_key(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.submit_record("LC-1", "marker")
    for validator in range(4):
        devnet.wait_until_voting(validator)
    history_path = devnet.working_directory / "validator-sets.json"
    held_responses, is_rotated = threading.Semaphore(0), threading.Event()

    def hold_range(validator: int, data: bytes) -> bytes:
        """Validator 2 fails after the rotation, so that the retry reveals the new set. Only then
        does the response of validator 3 arrive, with a receipt of its old key."""
        if b"marker" not in data or is_rotated.is_set():
            return data
        held_responses.release()
        assert is_rotated.wait(TIMEOUT_S)
        return data if validator == 3 and wait_until(history_path.exists) else b""

    key_path = devnet.get_data_directory(3) / "next-validator.key"
    keys = devnet.run_json_command("keygen", str(key_path))
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    editors: dict[int, ResponseEditor] = {
        2: lambda _, data: hold_range(2, data),
        3: lambda _, data: hold_range(3, data),
    }
    with edit_responses(devnet, editors) as genesis, ThreadPoolExecutor() as pool:
        comparison = pool.submit(devnet.run_script, f"kiravale audit compare {genesis} || true")
        assert all(held_responses.acquire(timeout=TIMEOUT_S) for _ in editors)
        devnet.pass_proposal(f"propose rotate-validator-key member-3 {options}", [0, 1, 2])
        wait_until(lambda: devnet.run_json_command("governance", "list")["set_number"] == 1)
        is_rotated.set()
    assert "validator 3: " in comparison.result()
    assert "DIFFERS" not in comparison.result()


def test_follow_fails_if_the_ledger_has_lost_verified_entries(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    start_arguments = ["Press Ctrl-C", "devnet", "--validators=4"]
    with devnet.start_command(*start_arguments):
        devnet.submit_record("LC-1", "x")
    shutil.copytree(devnet.path, tmp_path / "snapshot")
    with devnet.start_command(*start_arguments):
        for _ in range(30):
            devnet.submit_record("LC-1", "x")
        devnet.run_command("kiravale", "audit", "follow", "--once")
    state = json.loads((tmp_path / "audit-state.json").read_text())
    shutil.rmtree(devnet.path)
    (tmp_path / "snapshot").rename(devnet.path)
    with devnet.start_command(*start_arguments):
        for options in [["--once"], []]:
            result = devnet.run_process(("kiravale", "audit", "follow", *options), expected_code=1)
            assert f"but this audit verified {state['next_position']}" in result.stderr
            assert not result.stdout
    assert json.loads((tmp_path / "audit-state.json").read_text()) == state


def test_an_interrupted_single_audit_fails(devnet: Devnet) -> None:
    devnet.submit_record("LC-1", "marker")
    is_following = threading.Event()

    def drop_range(_: bytes, data: bytes) -> bytes:
        if b"marker" not in data:
            return data
        is_following.set()
        return b""

    with edit_responses(devnet, dict.fromkeys(range(4), drop_range)) as genesis:
        command = [str(EXECUTABLE), "audit", "follow", "--once", genesis]
        with subprocess.Popen(
            command, cwd=devnet.working_directory, env=devnet.environment, stderr=subprocess.PIPE
        ) as process:
            assert is_following.wait(TIMEOUT_S)
            process.terminate()
            assert b"interrupted by SIGTERM" in process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1


def test_a_single_audit_repeats_a_failed_cross_check_or_names_the_validator(
    new_devnet: Devnet,
) -> None:
    devnet = new_devnet
    devnet.wait_until_voting(3)
    key_path = devnet.environment["KIRAVALE_KEY"]
    reader = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    devnet.inject_faults(3, false_history={"start": 0, "readers": [reader]})
    options = ["audit", "follow", "--once", "--validator=0", "--no-submit"]
    with edit_responses(devnet, {3: lambda *_: b""}) as genesis:
        result = devnet.run_process(("kiravale", *options, genesis, "--timeout-s=15"), 7)
    assert "validator 3 was not cross-checked" in result.stderr
    assert re.fullmatch(r"(verified \d+ entries, root \w+\n)+", result.stdout)
    failures = iter([b""] * 20)
    with edit_responses(devnet, {3: lambda _, data: next(failures, data)}) as genesis:
        error = devnet.run_failing_command(*options, genesis, f"--timeout-s={TIMEOUT_S}")
    assert "validators [3] signed false responses" in error


def test_a_single_audit_follows_a_member_whose_index_shifts(tmp_path: Path) -> None:
    """Member 3 lies, but is unreachable until the audit has learned that its index is 2."""
    devnet, is_cross_checking = Devnet(tmp_path), threading.Event()
    history_path = tmp_path / "validator-sets.json"

    def drop_before_removal(_: bytes, data: bytes) -> bytes:
        return data if history_path.exists() else b""

    def detect_cross_check(request_bytes: bytes, data: bytes) -> bytes:
        # Only a cross-check sends a `ReadRange` with `max_count` 16.
        if b"\x10\x10\x1a\x20" in request_bytes:
            is_cross_checking.set()
        return data

    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=5"):
        devnet.wait_until_voting(3)
        key_path = devnet.environment["KIRAVALE_KEY"]
        reader = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
        devnet.inject_faults(3, false_history={"start": 0, "readers": [reader]})
        options = ["audit", "follow", "--once", "--no-submit", f"--timeout-s={2 * TIMEOUT_S}"]
        with (
            edit_responses(devnet, {0: detect_cross_check, 3: drop_before_removal}) as genesis,
            ThreadPoolExecutor() as pool,
        ):
            audit = pool.submit(devnet.run_failing_command, *options, genesis)
            assert is_cross_checking.wait(TIMEOUT_S)
            devnet.pass_proposal("propose remove-validator member-1", [0, 2, 3, 4])
            assert "validators [2] signed false responses" in audit.result()


def test_follow_keeps_cross_checking_a_reachable_minority(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.submit_record("LC-1", "x")
    devnet.run_command("kiravale", "audit", "follow", "--once")
    full_checks: set[bytes] = set()

    def record_cross_check(request_bytes: bytes, data: bytes) -> bytes:
        # Only at the default interval does a cross-check send a `ReadRange` with `max_count` 16.
        if earlier_bytes := request_bytes.rpartition(b"\x10\x10\x1a\x20")[0]:
            full_checks.add(earlier_bytes)
        return data

    with (
        edit_responses(devnet, {0: record_cross_check}) as genesis,
        devnet.pause_validators(1, 2, 3),
        devnet.start_command("", "audit", "follow", "--validator=0", genesis),
    ):
        wait_until(lambda: len(full_checks) >= 2)


def test_compare_refuses_an_index_that_a_removal_has_ended(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=5"):
        devnet.pass_proposal("propose remove-validator member-2", [0, 1, 3, 4])
        wait_until(lambda: devnet.run_json_command("governance", "list")["set_number"] == 1)
        devnet.wait_until_voting(3)
        options = ["--validator=4", "--validator-sets=outdated.json"]
        assert "expected 0 to 3" in devnet.run_failing_command("audit", "compare", *options)


def test_verify_names_the_position_of_an_edited_field_in_an_archive(devnet: Devnet) -> None:
    positions = [devnet.submit_record(f"LC-7{it}", "x")["entry"]["position"] for it in range(3)]
    devnet.run_command("kiravale", "export", "--output=edited.archive")
    path = devnet.working_directory / "edited.archive"
    path.write_bytes(path.read_bytes().replace(b"LC-71", b"LC-99"))
    assert f"position {positions[1]}: " in devnet.run_failing_command("audit", "verify", str(path))


def test_verify_names_the_position_of_an_edited_height_or_timestamp(devnet: Devnet) -> None:
    entries = [devnet.submit_record("LC-8", "x")["entry"] for _ in range(3)]
    devnet.run_command("kiravale", "export", "--output=times.archive")
    path, position = devnet.working_directory / "times.archive", entries[1]["position"]
    content, height = path.read_bytes(), entries[1]["height"]
    timestamp = entries[1]["timestamp"]
    offset = content.rindex(struct.pack("<QQ", height, timestamp))
    for fields, expected in [((0, timestamp), position - 1), ((height, 2 * timestamp), position)]:
        path.write_bytes(content[:offset] + struct.pack("<QQ", *fields) + content[offset + 16 :])
        error = devnet.run_failing_command("audit", "verify", str(path))
        assert f"position {expected} or {expected + 1}: " in error


def test_a_partial_archive_does_not_deny_a_record_of_an_unknown_member(devnet: Devnet) -> None:
    with devnet.register_temporary_client() as key_path:
        public_key = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    entry = devnet.submit_record("LC-1", "x")["entry"]
    devnet.run_script(f"kiravale export --start-position {entry['position']} --output part.archive")
    options = ["--request-id", entry["request"]["envelope"]["request_id"], "--client", public_key]
    error = devnet.run_failing_command("get", "--from=part.archive", *options)
    assert f"the id is at the positions [{entry['position']}]" in error


def test_a_lagging_replica_does_not_change_a_checkpoint_proof(new_devnet: Devnet) -> None:
    devnet, is_disconnected = new_devnet, threading.Event()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    key_path = str(devnet.path / "keys/auditor-0.key")
    public_key = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    replica = f"--replica {address} --replica-key {public_key}"

    def extend_ledger(entry_count: int) -> None:
        while devnet.submit_record("LC-1", "x")["entry"]["position"] + 1 < entry_count:
            pass

    def drop_if_disconnected(_: bytes, data: bytes) -> bytes:
        return b"" if is_disconnected.is_set() else data

    def is_replica_current() -> bool:
        (report,) = json.loads(devnet.run_script(f"kiravale status {replica} --json || true"))
        status = report.get("status")
        return bool(status and status["phase"] == "replica" and status["entry_count"] >= 9)

    # The replica's head ends inside the subtree of positions 8 to 15, which both proofs hold.
    extend_ledger(9)
    devnet.run_script("kiravale checkpoint get --size 3 > old.note")
    with edit_responses(devnet, dict.fromkeys(range(4), drop_if_disconnected)) as genesis:
        directory = "--data-directory=replica"
        devnet.run_script(
            f"kiravale init {directory} {genesis} --replica {address} --key {key_path}"
        )
        with devnet.start_command("", "run", directory):
            wait_until(is_replica_current)
            is_disconnected.set()
            extend_ledger(17)
            devnet.run_script("kiravale checkpoint get > new.note")
            for claim in ["--position 0", "--extends old.note"]:
                command = f"kiravale checkpoint prove new.note {claim}"
                assert devnet.run_script(f"{command} {replica}") == devnet.run_script(command)
