"""A member stops at its storage quota, and the others continue (K15)."""

import subprocess
from pathlib import Path

import pytest

from system_tests.support import TIMEOUT_S, Devnet

NAMESPACE_COMMAND = ("unshare", "--map-root-user", "--mount")
ROW_COUNT, PAYLOAD_BYTES = 400, 200_000
# Less than four copies of the rows.
VOLUME_SIZE = "256m"


def test_one_client_key_cannot_fill_the_disks(tmp_path: Path) -> None:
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
        devnet.pass_proposal("propose set-quota --capacity-mb 4 --refill-mb-per-day 1", [0, 1, 2])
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


def test_an_exhausted_quota_is_named_spares_retries_and_can_be_raised(new_devnet: Devnet) -> None:
    devnet, record = new_devnet, ["submit", "--kind=payment_release", "--trade-id=LC-1"]
    member = devnet.run_json_command("status")[0]["member"]
    action = f"propose set-quota --member '{member}' --refill-mb-per-day 0 --capacity-mb"
    first = [*record, "--payload=x", "--request-id=eb6305c9-1f7f-49de-aed0-16487c27b42d"]
    position = devnet.run_json_command(*first)["entry"]["position"]
    devnet.pass_proposal(f"{action} 1", [0, 1, 2])
    for _ in range(10):
        devnet.submit_record("LC-1", "x" * 100_000)
    error = devnet.run_failing_command(*record, "--payload=x", "--timeout-s=4")
    assert "QuotaExhausted" in error
    assert devnet.run_json_command(*first)["entry"]["position"] == position
    devnet.pass_proposal(f"{action} 2", [0, 1, 2])
    devnet.submit_record("LC-1", "x")
