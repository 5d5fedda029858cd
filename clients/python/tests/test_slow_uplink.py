"""Backlogs that take longer than every timeout to pass the client's own uplink."""

from pathlib import Path

import pytest

from devnet import Devnet
from gateway import Gateway

DOCUMENT_BYTES, DOCUMENT_COUNT = 200_000, 40


@pytest.mark.parametrize("trade_count", [1, DOCUMENT_COUNT])
def test_a_file_of_documents_is_not_uploaded_repeatedly(tmp_path: Path, trade_count: int) -> None:
    rows = (
        f"payment_release,LC-{index % trade_count},{index:0{DOCUMENT_BYTES}}\n"
        for index in range(DOCUMENT_COUNT)
    )
    (path := tmp_path / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    with Devnet(tmp_path) as devnet, Gateway(devnet, tmp_path) as gateway:
        gateway.uplink_bytes_s, gateway.round_trip_s = 250_000, 0.3
        command = ["submit", f"--file={path}", "--import-id=documents"]
        devnet.run_command(*command, "--genesis", gateway.genesis_path)
    assert gateway.uploaded_bytes < 1.5 * DOCUMENT_COUNT * DOCUMENT_BYTES
