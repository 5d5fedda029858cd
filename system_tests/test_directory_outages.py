"""State directories that disappear and return, on more than f of four validators."""

import os
import re
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

import pytest

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until

OUTAGE_MESSAGE = 'see "A missing directory" in docs/runbooks.md'
VALIDATORS = (0, 1, 2, 3)
AFFECTED = (2, 3)


@pytest.fixture
def devnet(new_devnet: Devnet) -> Devnet:
    for validator in VALIDATORS:
        new_devnet.wait_until_voting(validator)
    return new_devnet


def read_files(path: Path) -> dict[Path, bytes | None]:
    return {
        entry.relative_to(path): entry.read_bytes() if entry.is_file() else None
        for entry in path.rglob("*")
    }


def get_side_path(devnet: Devnet, name: str, validator: int) -> Path:
    return devnet.working_directory / f"{name}-{validator}"


def create_substitute(devnet: Devnet, validator: int, name: str, content: str) -> None:
    path = get_side_path(devnet, "substitute", validator)
    if content == "empty":
        path.mkdir()
    elif content != "absent":
        with devnet.pause_validators(validator):
            shutil.copytree(devnet.get_data_directory(validator) / name, path)


def exchange_directory(devnet: Devnet, validator: int, name: str, old: str, new: str) -> None:
    """Moves the state directory `name` to the side path `old`, and the side path `new` to it."""
    path = devnet.get_data_directory(validator) / name
    old_path, new_path = (get_side_path(devnet, side, validator) for side in (old, new))
    for source, destination in ((path, old_path), (new_path, path)):
        if source.exists():
            source.rename(destination)


@contextmanager
def expect_outage(devnet: Devnet, *validators: int) -> Iterator[None]:
    """Waits, on exit, until two recoveries of each validator have failed."""
    yield
    paths = [devnet.path / f"logs/validator-{validator}.log" for validator in validators]
    wait_until(
        lambda: all(path.read_text().replace("\\", "").count(OUTAGE_MESSAGE) >= 2 for path in paths)
    )


def check_recovery(devnet: Devnet, entry: dict[str, object]) -> None:
    """Asserts that all validators vote and hold `entry`, and that none has voted twice."""
    for validator in VALIDATORS:
        devnet.wait_until_voting(validator)
        options = [f"--position={entry['position']}", f"--validator={validator}"]
        assert devnet.run_json_command("get", *options)["entry"] == entry
    assert devnet.run_json_command("evidence", "list") == []


@pytest.mark.parametrize(
    ("name", "content", "validators"),
    [
        ("vote-log", "absent", AFFECTED),
        ("vote-log", "empty", VALIDATORS),
        ("vote-log", "older copy", AFFECTED),
        ("vote-log", "current copy", AFFECTED),
        ("ledger", "empty", VALIDATORS),
        ("ledger", "older copy", AFFECTED),
        ("ledger/segments", "absent", VALIDATORS),
        ("", "empty", AFFECTED),
        ("", "older copy", VALIDATORS),
    ],
)
def test_commits_resume_after_an_outage_and_its_substitute_is_unchanged(
    devnet: Devnet, name: str, content: str, validators: tuple[int, ...]
) -> None:
    entry = devnet.submit_record("LC-1", "issued")["entry"]
    for validator in validators:
        create_substitute(devnet, validator, name, content)
    if content == "older copy":
        entry = devnet.submit_record("LC-1", "amended")["entry"]
    paths = [get_side_path(devnet, "substitute", validator) for validator in validators]
    expected_files = [path.exists() and read_files(path) for path in paths]
    with expect_outage(devnet, *validators):
        for validator in validators:
            exchange_directory(devnet, validator, name, "original", "substitute")
    for validator in validators:
        exchange_directory(devnet, validator, name, "substitute", "original")
    check_recovery(devnet, entry)
    assert [path.exists() and read_files(path) for path in paths] == expected_files
    for validator in validators:
        assert "is lost" not in (devnet.path / f"logs/validator-{validator}.log").read_text()
        assert not (devnet.get_data_directory(validator) / "damage.json").exists()


@pytest.mark.parametrize("start_count", [1, 2])
@pytest.mark.parametrize("content", ["absent", "older copy"])
@pytest.mark.parametrize("name", ["vote-log", "ledger"])
def test_validators_that_start_during_an_outage_return_to_their_directories(
    devnet: Devnet, name: str, content: str, start_count: int
) -> None:
    for validator in AFFECTED:
        create_substitute(devnet, validator, name, content)
    # Both validators vote for this record, so their peers can show that the copies are old.
    with devnet.pause_validators(1):
        entry = devnet.submit_record("LC-1", "issued")["entry"]
    with ExitStack() as stack:
        for validator in AFFECTED:
            devnet.stop_devnet_validator(validator)
            exchange_directory(devnet, validator, name, "original", "substitute")
        phase, count = ("rejoining", 2) if name == "vote-log" else ("voting", 4)
        script = "kiravale status --json || true"
        for _ in range(start_count):
            stack.close()
            for validator in AFFECTED:
                stack.enter_context(devnet.run_validator(validator))
            wait_until(lambda: devnet.run_script(script).count(f'"{phase}"') == count)
        for validator in AFFECTED:
            exchange_directory(devnet, validator, name, "substitute", "original")
        check_recovery(devnet, entry)


def test_substitute_of_an_earlier_outage_is_not_taken_for_the_original(devnet: Devnet) -> None:
    entry = devnet.submit_record("LC-1", "issued")["entry"]
    devnet.stop_devnet_validator(3)
    exchange_directory(devnet, 3, "vote-log", "original", "substitute")
    with devnet.run_validator(3):
        devnet.wait_until_voting(3)
    exchange_directory(devnet, 3, "vote-log", "substitute", "original")
    expected_files = read_files(get_side_path(devnet, "substitute", 3))
    with devnet.run_validator(3) as match:
        devnet.wait_until_voting(3)
        exchange_directory(devnet, 3, "vote-log", "original", "substitute")
        script = f"curl -sS http://{match[1]}/metrics | grep '^kiravale_failed_recoveries '"
        wait_until(lambda: float(devnet.run_script(script).split()[1]) >= 2)
        exchange_directory(devnet, 3, "vote-log", "substitute", "original")
        check_recovery(devnet, entry)
    assert read_files(get_side_path(devnet, "substitute", 3)) == expected_files


def test_log_that_returns_after_a_rejoin_is_discarded(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3) / "vote-log"
    outdated_logs = {log.with_suffix(".damaged"): log.read_bytes() for log in path.glob("*.log")}
    exchange_directory(devnet, 3, "vote-log", "original", "substitute")
    with devnet.run_validator(3):
        devnet.wait_until_voting(3)
        with devnet.pause_validators(1):
            entry = devnet.submit_record("LC-1", "needs the vote of validator 3")["entry"]
        exchange_directory(devnet, 3, "vote-log", "substitute", "original")
        check_recovery(devnet, entry)
    assert {log: log.read_bytes() for log in path.glob("*.damaged")} == outdated_logs


def test_logs_that_return_to_over_f_validators_after_their_rejoins_keep_the_later_votes(
    devnet: Devnet,
) -> None:
    with ExitStack() as stack:
        for outage_number in [1, 2]:
            for validator in AFFECTED:
                devnet.stop_devnet_validator(validator)
                exchange_directory(devnet, validator, "vote-log", "original", "substitute")
                stack.enter_context(devnet.run_validator(validator))
                devnet.require_vote(validator)
                if outage_number == 2:
                    mark_path = get_side_path(devnet, "original", validator) / "sync-mark"
                    mark_path.write_bytes(b"\xa5" * 20)
            entry = devnet.submit_record("LC-1", "issued")["entry"]
            with devnet.pause_validators(*AFFECTED):
                for validator in AFFECTED:
                    exchange_directory(devnet, validator, "vote-log", "substitute", "original")
            check_recovery(devnet, entry)
            for validator in AFFECTED:
                substitute_path = get_side_path(devnet, "substitute", validator)
                wait_until(partial(has_no_log_file, substitute_path))
                devnet.require_vote(validator)


def has_no_log_file(path: Path) -> bool:
    return not list(path.glob("*.log"))


@pytest.mark.parametrize(
    ("stop_signal", "replaces_secret"),
    [(signal.SIGTERM, False), (signal.SIGKILL, False), (signal.SIGTERM, True)],
)
def test_over_f_validators_that_restart_with_their_returned_logs_vote(
    devnet: Devnet, stop_signal: signal.Signals, replaces_secret: bool
) -> None:
    for validator in AFFECTED:
        devnet.require_vote(validator)
    with ExitStack() as stack:
        processes = []
        for validator in AFFECTED:
            devnet.stop_devnet_validator(validator)
            exchange_directory(devnet, validator, "vote-log", "original", "substitute")
            option = f"--data-directory={devnet.get_data_directory(validator)}"
            processes.append(stack.enter_context(subprocess.Popen([EXECUTABLE, "run", option])))
            stack.callback(processes[-1].kill)
            devnet.require_vote(validator)
        entry = devnet.submit_record("LC-1", "issued")["entry"]
        for process in processes:
            process.send_signal(stop_signal)
            process.wait(TIMEOUT_S)
    with ExitStack() as stack:
        for validator in AFFECTED:
            if replaces_secret:
                option = f"--data-directory={devnet.get_data_directory(validator)}"
                devnet.run_command("kiravale", "replace-storage-secret", option)
            exchange_directory(devnet, validator, "vote-log", "substitute", "original")
            stack.enter_context(devnet.run_validator(validator))

        def read_final_phases() -> str | None:
            output = devnet.run_script("kiravale status --json || true")
            return output if len(re.findall('"voting"|"rejoining"', output)) == 4 else None

        assert '"rejoining"' not in wait_until(read_final_phases)
        check_recovery(devnet, entry)
        for validator in AFFECTED:
            devnet.require_vote(validator)
            assert not (devnet.get_data_directory(validator) / "vote-log-links").exists()


def read_phases(devnet: Devnet, validator_count: int) -> list[str]:
    """Waits until `validator_count` validators vote or rejoin, and returns their phases."""

    def read_final_phases() -> list[str] | None:
        output = devnet.run_script("kiravale status --json || true")
        phases = re.findall('"(voting|rejoining)"', output)
        return phases if len(phases) == validator_count else None

    return wait_until(read_final_phases)


def test_quorum_never_resumes_from_the_substitutes_of_an_earlier_outage(devnet: Devnet) -> None:
    quorum = (1, 2, 3)

    def exchange_directories(validator: int, old: str, new: str) -> None:
        for name in ["vote-log", "ledger"]:
            exchange_directory(devnet, validator, name, f"{old}-{name}", f"{new}-{name}")

    with ExitStack() as stack:
        for validator in quorum:
            devnet.require_vote(validator)
        for validator in quorum:
            devnet.stop_devnet_validator(validator)
            exchange_directories(validator, "original", "substitute")
            stack.enter_context(devnet.run_validator(validator))
            devnet.require_vote(validator)
    with ExitStack() as stack:
        for validator in quorum:
            exchange_directories(validator, "substitute", "original")
            stack.enter_context(devnet.run_validator(validator))
        assert read_phases(devnet, 4) == ["voting"] * 4
        entry = devnet.submit_record("LC-1", "missing from the substitutes")["entry"]
    with ExitStack() as stack:
        # Validator 0 would show the others their later votes.
        with devnet.pause_validators(0):
            for validator in quorum:
                exchange_directories(validator, "original", "substitute")
                stack.enter_context(devnet.run_validator(validator))
            assert read_phases(devnet, 3) == ["rejoining"] * 3
        with devnet.pause_validators(*quorum):
            for validator in quorum:
                exchange_directories(validator, "substitute", "original")
        check_recovery(devnet, entry)


@pytest.mark.parametrize("keeps_files", [False, True])
def test_validators_use_and_return_to_the_volume_to_which_a_directory_was_moved(
    devnet: Devnet, keeps_files: bool
) -> None:
    name = "vote-log"
    for validator in AFFECTED:
        devnet.require_vote(validator)
    with ExitStack() as stack:
        for validator in AFFECTED:
            path = devnet.stop_devnet_validator(validator) / name
            shutil.copytree(path, get_side_path(devnet, "volume", validator))
            if not keeps_files:
                devnet.run_script(f"find {path} -mindepth 1 -delete")
            exchange_directory(devnet, validator, name, "mount-point", "volume")
        for validator in AFFECTED:
            stack.enter_context(devnet.run_validator(validator))
        assert read_phases(devnet, 4) == ["voting"] * 4
        with devnet.pause_validators(1):
            entry = devnet.submit_record("LC-1", "needs the votes of both")["entry"]
    with ExitStack() as stack:
        for validator in AFFECTED:
            exchange_directory(devnet, validator, name, "volume", "mount-point")
            # A real volume is another file system, whose files have no links here.
            devnet.run_script(f"rm -rf {devnet.get_data_directory(validator)}/vote-log-links")
            stack.enter_context(devnet.run_validator(validator))
        assert read_phases(devnet, 4).count("rejoining") == 2
        with devnet.pause_validators(*AFFECTED):
            for validator in AFFECTED:
                exchange_directory(devnet, validator, name, "mount-point", "volume")
        check_recovery(devnet, entry)
        for validator in AFFECTED:
            devnet.require_vote(validator)


def is_adopted_at_exchange(devnet: Devnet, name: str, old: str, new: str) -> bool:
    """Runs validator 3, exchanges its directory `name`, and returns whether it adopts `new`."""
    log_path = devnet.working_directory / "validator.log"
    log_path.write_text("")
    with devnet.run_validator(3, ("bash", "-c", 'exec "$0" "$@" 2> >(tee -a validator.log)')):
        devnet.require_vote(3)
        with devnet.pause_validators(3):
            exchange_directory(devnet, 3, name, old, new)
        pattern = "recovering from directories|resumes when it is back"
        match = wait_until(lambda: re.search(pattern, log_path.read_text()))
        if is_adopted := match[0] == "recovering from directories":
            devnet.require_vote(3)
        return is_adopted


@mark_open_bug("K1015")
def test_validator_returns_to_the_volume_to_which_its_ledger_was_moved(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3) / "ledger"
    shutil.copytree(path, get_side_path(devnet, "volume", 3))
    devnet.run_script(f"find {path} -mindepth 1 -delete")
    exchange_directory(devnet, 3, "ledger", "mount-point", "volume")
    with devnet.run_validator(3):
        devnet.require_vote(3)
    exchange_directory(devnet, 3, "ledger", "volume", "mount-point")
    is_adopted = is_adopted_at_exchange(devnet, "ledger", "mount-point", "volume")
    require_promise(is_adopted, "the validator waits for the mount point")


@pytest.mark.parametrize("has_new_disk", [False, pytest.param(True, marks=mark_open_bug("K1031"))])
def test_validator_never_leaves_its_emptied_volume_for_the_mount_point(
    devnet: Devnet, has_new_disk: bool
) -> None:
    devnet.require_vote(3)
    path = devnet.stop_devnet_validator(3)
    exchange_directory(devnet, 3, "vote-log", "volume", "mount-point")
    assert is_adopted_at_exchange(devnet, "vote-log", "mount-point", "volume")
    if has_new_disk:
        exchange_directory(devnet, 3, "vote-log", "failed-volume", "absent")
    else:
        # A restore deletes an empty directory, unless it is the root of a volume.
        (path / "vote-log/lost+found").mkdir()
        devnet.run_script(
            f"""kiravale backup --data-directory {path} --output backup
            kiravale restore --data-directory {path} --backup backup"""
        )
    is_adopted = is_adopted_at_exchange(devnet, "vote-log", "volume", "mount-point")
    require_promise(not is_adopted, "the validator has moved its log to the mount point")


@mark_open_bug("K938")
def test_over_f_validators_whose_mount_points_are_on_another_file_system_vote_after_a_restart(
    devnet: Devnet,
) -> None:
    def start_validators(stack: ExitStack, old: str, new: str) -> None:
        for validator in AFFECTED:
            exchange_directory(devnet, validator, "vote-log", old, new)
            stack.enter_context(devnet.run_validator(validator))

    device = devnet.path.stat().st_dev
    parent = next(path for path in ["/dev/shm", "/var/tmp"] if os.stat(path).st_dev != device)
    with tempfile.TemporaryDirectory(dir=parent) as mount_points:
        with ExitStack() as stack:
            for validator in AFFECTED:
                devnet.require_vote(validator)
                devnet.stop_devnet_validator(validator)
                substitute_path = get_side_path(devnet, "substitute", validator)
                substitute_path.symlink_to(tempfile.mkdtemp(dir=mount_points))
                exchange_directory(devnet, validator, "vote-log", "original", "substitute")
                stack.enter_context(devnet.run_validator(validator))
                devnet.require_vote(validator)
            entry = devnet.submit_record("LC-1", "issued")["entry"]
        with ExitStack() as stack:
            start_validators(stack, "substitute", "original")
            phases = read_phases(devnet, 4)
        if "rejoining" in phases:
            # The runbook's remedy must work while the bug is open.
            with ExitStack() as stack:
                start_validators(stack, "original", "substitute")
                assert read_phases(devnet, 4) == ["voting"] * 4
                with devnet.pause_validators(*AFFECTED):
                    for validator in AFFECTED:
                        exchange_directory(devnet, validator, "vote-log", "substitute", "original")
                check_recovery(devnet, entry)
        require_promise("rejoining" not in phases, "over f validators wait for a Rejoin")


def test_ledger_that_returns_after_a_run_without_it_has_an_unknown_end(devnet: Devnet) -> None:
    verify = ("audit", "verify", str(devnet.get_data_directory(3)))
    # This waits until a quorum has confirmed the head, so that the stop closes the ledger.
    devnet.run_command("kiravale", *verify)
    devnet.stop_devnet_validator(3)
    exchange_directory(devnet, 3, "ledger", "original", "substitute")
    with devnet.run_validator(3):
        devnet.wait_until_voting(3)
    exchange_directory(devnet, 3, "ledger", "substitute", "original")
    assert "another ledger directory" in devnet.run_failing_command(*verify, expected_code=6)
    option = f"--data-directory={devnet.get_data_directory(3)}"
    with devnet.pause_validators(0, 1, 2), devnet.start_command("validator started", "run", option):
        pass
    assert "no quorum has confirmed" in devnet.run_failing_command(*verify, expected_code=6)
    with devnet.run_validator(3):
        devnet.wait_until_voting(3)
        devnet.run_command("kiravale", *verify)


def test_log_that_is_deleted_and_copied_back_is_accepted_only_with_its_last_vote(
    devnet: Devnet,
) -> None:
    path = devnet.get_data_directory(3) / "vote-log"
    create_substitute(devnet, 3, "vote-log", "older copy")
    with devnet.pause_validators(1):
        entry = devnet.submit_record("LC-1", "needs the vote of validator 3")["entry"]
    with expect_outage(devnet, 3), devnet.pause_validators(3):
        shutil.copytree(path, get_side_path(devnet, "original", 3))
        shutil.rmtree(path)
        get_side_path(devnet, "substitute", 3).rename(path)
    exchange_directory(devnet, 3, "vote-log", "substitute", "original")
    check_recovery(devnet, entry)
    assert "is lost" not in (devnet.path / "logs/validator-3.log").read_text()


def test_validator_whose_log_is_gone_rejoins_at_its_restart(devnet: Devnet) -> None:
    entry = devnet.submit_record("LC-1", "issued")["entry"]
    with expect_outage(devnet, 3):
        exchange_directory(devnet, 3, "vote-log", "original", "substitute")
    assert "vote-log" not in os.listdir(devnet.stop_devnet_validator(3))
    with devnet.run_validator(3):
        check_recovery(devnet, entry)
        with devnet.pause_validators(1):
            devnet.submit_record("LC-1", "needs the vote of validator 3")


def test_segments_that_are_deleted_before_their_first_sync_are_recorded(devnet: Devnet) -> None:
    entry, path = devnet.submit_record("LC-1", "issued")["entry"], devnet.get_data_directory(3)
    with devnet.pause_validators(3):
        shutil.rmtree(path / "ledger/segments")
    history_path = path / "damage.json"
    wait_until(lambda: history_path.exists() and "segments" in history_path.read_text())
    check_recovery(devnet, entry)
