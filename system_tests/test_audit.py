"""The audit commands vouch only for entries that they have read, and accuse no honest validator."""

import json
import re
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from system_tests.faulty_api import ResponseEditor, edit_responses
from system_tests.support import TIMEOUT_S, Devnet, wait_until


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
