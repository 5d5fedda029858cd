"""Open bugs. Only `pytest.fail` counts as the expected failure, so a failed step fails the test."""

import re
import shutil

import pytest

from system_tests.support import Devnet, wait_until


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="reads need no quorum")
def test_a_partitioned_validator_refuses_a_revoked_key(new_devnet: Devnet) -> None:
    devnet = new_devnet

    def is_in_bft_mode() -> bool:
        return "bft" in str(devnet.run_json_command("status", "--validator=0")[0]["status"]["mode"])

    def read_status_code(validator: int) -> str:
        return devnet.run_script(
            f"kiravale token --key {key_path} --validator {validator} --curl-config > curlrc;"
            " curl -sS -K curlrc -o entry.json -w '%{http_code}' https://validator/v1/entries/0"
        )

    with devnet.register_temporary_client() as key_path:
        wait_until(lambda: read_status_code(3) == "200" and not is_in_bft_mode())
        for validator, peers in enumerate([[3], [3], [3], [0, 1, 2]]):
            links = {peer: {"is_blocked": True} for peer in peers}
            devnet.inject_faults(validator, network={"links": links})
        devnet.submit_record("LC-1", "x")
        wait_until(is_in_bft_mode)
    wait_until(lambda: read_status_code(0) == "401")
    if read_status_code(3) == "200":
        pytest.fail("the partitioned validator serves entry 0 to the revoked key")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="no vote log is replayed")
def test_a_backup_after_a_power_loss_holds_the_unsynced_entries(new_devnet: Devnet) -> None:
    devnet = new_devnet

    def count_backup_entries(name: str) -> int:
        options = [f"--data-directory={snapshot}", f"--output={name}"]
        output = devnet.run_command("kiravale", "backup", *options)
        match = re.search(r"holds (\d+) verified", output)
        assert match, output
        return int(match[1])

    def get_entry_count() -> int:
        return int(devnet.run_json_command("status", "--validator=3")[0]["status"]["entry_count"])

    source = devnet.get_data_directory(3)
    snapshot, synced_ledger = (devnet.working_directory / it for it in ["snapshot", "synced"])
    with devnet.pause_validators(3):
        shutil.copytree(source / "ledger", synced_ledger)
    position = devnet.submit_record("LC-1", "x")["entry"]["position"]
    wait_until(lambda: get_entry_count() > position)
    shutil.copytree(devnet.stop_devnet_validator(3), snapshot)
    assert count_backup_entries("complete") > position

    # A power loss keeps the vote log, and reverts the ledger to its last write-back.
    shutil.rmtree(snapshot / "ledger")
    synced_ledger.rename(snapshot / "ledger")
    if count_backup_entries("after-power-loss") <= position:
        pytest.fail(f"the backup omits the certified entry at position {position}")
