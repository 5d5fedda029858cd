"""`submit --file` reads its file again after it has checked the rows."""

import subprocess
import sys
from pathlib import Path
from uuid import uuid4

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from gateway import Gateway


@pytest.mark.parametrize(
    ("old", "new"),
    [("480000\n", "48"), ("LC-1", "LC-2"), ("payment_release", "letter_of_credit")],
    ids=ascii,
)
def test_a_row_that_changes_after_the_check_is_not_recorded(
    devnet: Devnet, tmp_path: Path, old: str, new: str
) -> None:
    request_id, path = uuid4(), tmp_path / "rows.csv"
    text = f"request_id,kind,trade_id,payload\n{request_id},payment_release,LC-1,USD 480000\n"
    path.write_text(text)
    with Gateway(devnet, tmp_path) as gateway:
        gateway.refused_connection_count = sys.maxsize
        command = [str(EXECUTABLE), "submit", f"--file={path}", f"--timeout-s={TIMEOUT_S}"]
        environment = devnet.build_environment() | {"KIRAVALE_GENESIS": str(gateway.genesis_path)}
        with subprocess.Popen(command, env=environment, stderr=subprocess.PIPE) as process:
            wait_until(lambda: gateway.connection_count > 0)
            path.write_text(text.replace(old, new))
            gateway.refused_connection_count = 0
            assert b"the file changed" in process.communicate()[1]
    with devnet.open_client() as client:
        client.get_latest_head(TIMEOUT_S)
        assert client.get_outcome(request_id, None, TIMEOUT_S) is None
