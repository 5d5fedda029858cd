"""Three of four validators restart after the last sector of each vote log was destroyed."""

import os
from contextlib import ExitStack

import pytest

from system_tests.support import Devnet

SECTOR_BYTES = 4096


@pytest.mark.parametrize("has_mark", [False, True])
def test_commits_resume_with_a_torn_sector_in_most_logs(new_devnet: Devnet, has_mark: bool) -> None:
    devnet, validators = new_devnet, range(3)
    for validator in validators:
        devnet.wait_until_voting(validator)
    entry = devnet.submit_record("LC-1", "issued")["entry"]
    paths = [devnet.stop_devnet_validator(validator) for validator in validators]
    with ExitStack() as stack:
        for validator, path in enumerate(paths):
            # Earlier releases never sync the mark, so a power loss can remove theirs.
            if not has_mark:
                (path / "vote-log/sync-mark").unlink()
            with max(path.glob("vote-log/*.log")).open("r+b") as file:
                file.seek(-SECTOR_BYTES, os.SEEK_END)
                file.write(b"\xa5" * SECTOR_BYTES)
            stack.enter_context(devnet.run_validator(validator))
        for validator in validators:
            devnet.wait_until_voting(validator)
        assert devnet.run_json_command("get", f"--position={entry['position']}")["entry"] == entry
        assert devnet.run_json_command("evidence", "list") == []
