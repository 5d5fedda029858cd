"""Catch-up over a slow link, and within a small read budget."""

import json
from pathlib import Path

from system_tests.support import Devnet


def test_a_validator_catches_up_although_each_range_header_is_overdue(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3)
    # The entries of so short a range travel with its header, which then takes 4 s.
    for _ in range(400):
        devnet.submit_record("LC-1", "x" * 600)
    (path / "faults.json").write_text(json.dumps({"network": {"bandwidth_mbit_s": 0.9}}))
    with devnet.run_validator(3):
        devnet.wait_until_voting(3)


def test_a_validator_catches_up_although_each_chunk_is_overdue(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3)
    rows = (f"payment_release,LC-{index},{'x' * 20_000}\n" for index in range(450))
    (devnet.working_directory / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    devnet.run_command("kiravale", "submit", "--file=rows.csv", "--import-id=rows")
    # These put the large blocks beyond the live path, so that only catch-up downloads them.
    for _ in range(600):
        devnet.submit_record("LC-1", "x")
    (path / "faults.json").write_text(json.dumps({"network": {"bandwidth_mbit_s": 4}}))
    with devnet.start_command(r"(?s)\A.*session ended", "run", f"--data-directory={path}") as log:
        assert "dropped a catch-up source" not in log[0]


def test_a_replica_catches_up_within_a_small_read_budget(tmp_path: Path) -> None:
    devnet, row_count, payload_bytes = Devnet(tmp_path), 1200, 20_000
    rows = (f"payment_release,LC-{index},{'x' * payload_bytes}\n" for index in range(row_count))
    (tmp_path / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.run_command("kiravale", "submit", "--file=rows.csv", "--import-id=rows")
    for validator in range(4):
        with (devnet.get_data_directory(validator) / "config.toml").open("a") as config:
            config.write("\nread_key_mbit_s = 4\n")
    option, key_option = "--data-directory=replica", f"--key={devnet.path}/keys/auditor-0.key"
    devnet.run_command("kiravale", "init", option, "--replica=127.0.0.1:0", key_option)
    with (
        devnet.start_command("Press Ctrl-C", "devnet"),
        devnet.start_command(r"(?s)\A.*session ended.*byte_count=(\d+) ", "run", option) as log,
    ):
        assert "dropped a catch-up source" not in log[0]
        assert int(log[1]) > row_count * payload_bytes
