"""`validator-sets.json` grows with every change, beyond the limit of other files."""

import shutil
from pathlib import Path

from devnet import Devnet
from kiravale import Consortium
from kiravale.encoding import MAX_FILE_BYTES


def test_both_sdks_read_a_history_above_the_limit_of_other_files(
    devnet: Devnet, tmp_path: Path
) -> None:
    genesis_path = shutil.copy(devnet.genesis_path, tmp_path)
    text = '{"version": 1, "changes": []}' + " " * MAX_FILE_BYTES
    (tmp_path / "validator-sets.json").write_text(text)
    assert len(Consortium.read_files(genesis_path).committees) == 1
    assert devnet.run_command("status", "--genesis", genesis_path)
