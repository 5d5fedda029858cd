"""Backups of a validator that has lost power."""

import re
import shutil

from system_tests.support import Devnet, wait_until

UNKNOWN_END_CODE = 6


def test_a_backup_after_a_power_loss_holds_the_unsynced_entries(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path, synced_ledger = devnet.get_data_directory(3), devnet.working_directory / "synced"
    backup = ["backup", f"--data-directory={path}"]

    def count_backup_entries(*options: str) -> int:
        output = devnet.run_command("kiravale", *backup, *options)
        match = re.search(r"holds (\d+) verified", output)
        assert match, output
        return int(match[1])

    def get_entry_count() -> int:
        return int(devnet.run_json_command("status", "--validator=3")[0]["status"]["entry_count"])

    with devnet.pause_validators(3):
        shutil.copytree(path / "ledger", synced_ledger)
    position = devnet.submit_record("LC-1", "x")["entry"]["position"]
    wait_until(lambda: get_entry_count() > position)
    devnet.stop_devnet_validator(3)
    assert count_backup_entries("--output=complete") > position

    # A power loss keeps the vote log, and reverts the ledger to its last write-back.
    shutil.rmtree(path / "ledger")
    synced_ledger.rename(path / "ledger")
    message = devnet.run_failing_command(*backup, "--output=backup", expected_code=UNKNOWN_END_CODE)
    assert "Start its validator" in message
    assert count_backup_entries("--output=prefix", "--accept-prefix") <= position
    with devnet.start_command("validator started", "run", f"--data-directory={path}"):
        assert count_backup_entries("--output=backup") > position
