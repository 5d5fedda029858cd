"""An open bug. Only `pytest.fail` counts as the expected failure."""

import subprocess
from pathlib import Path

import pytest

from system_tests.support import TIMEOUT_S, Devnet

NAMESPACE_COMMAND = ("unshare", "--map-root-user", "--mount")
ROW_COUNT, PAYLOAD_BYTES = 400, 200_000
# Less than four copies of the rows.
VOLUME_SIZE = "256m"


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="storage has no quota")
def test_one_client_key_cannot_fill_the_disks(tmp_path: Path) -> None:
    if subprocess.call([*NAMESPACE_COMMAND, "true"]) != 0:
        pytest.skip("this host does not allow a mount namespace")
    devnet = Devnet(tmp_path)
    rows = (f"payment_release,LC-{index},{'x' * PAYLOAD_BYTES}\n" for index in range(ROW_COUNT))
    (tmp_path / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    other_record = ["--kind=letter_of_credit", "--trade-id=LC-1", "--payload=x"]
    other_record.append(f"--key={devnet.path}/keys/client-1.key")

    def run_submission(*options: str) -> int:
        command = ["kiravale", "submit", "--timeout-s=10", *options]
        return subprocess.call(command, cwd=tmp_path, env=devnet.environment, timeout=TIMEOUT_S)

    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        devnet.run_command("kiravale", "submit", *other_record)
    script = f"""
        cp -a {devnet.path} copy
        mount -t tmpfs -o size={VOLUME_SIZE} volume {devnet.path}
        cp -aT copy {devnet.path}
        exec "$@"
    """
    prefix = (*NAMESPACE_COMMAND, "bash", "-euc", script, "bash")
    with devnet.start_command("Press Ctrl-C", "devnet", prefix=prefix):
        assert run_submission("--file=rows.csv", "--import-id=rows") != 0
        if run_submission(*other_record) != 0:
            pytest.fail("another member's record does not commit after one key's file")
