"""Catch-up on a link on which a response takes longer than the delay of its repetition."""

import json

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
