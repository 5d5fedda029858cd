"""Catch-up under load, on a link with little spare capacity."""

import itertools
import json
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from system_tests.support import Devnet, wait_until

WRITER_COUNT = 16
FILES_PER_S = 4
ROWS_PER_FILE = 70
PAYLOAD_BYTES = 2000
# The load is 5 Mbit/s. The remainder of the link carries the gap in about 4 s.
LINK_MBIT_S = 15
OUTAGE_S = 6
RECOVERY_LIMIT_S = 60


@contextmanager
def run_load(devnet: Devnet) -> Iterator[None]:
    start, stop_event = time.monotonic(), threading.Event()

    def submit_files(writer_index: int) -> None:
        for index in itertools.count(writer_index, WRITER_COUNT):
            if stop_event.wait(max(start + index / FILES_PER_S - time.monotonic(), 0)):
                return
            trade_ids = (f"LC-{index}-{row}" for row in range(ROWS_PER_FILE))
            rows = (f"payment_release,{it},{'x' * PAYLOAD_BYTES}\n" for it in trade_ids)
            path = devnet.working_directory / f"{index}.csv"
            path.write_text("kind,trade_id,payload\n" + "".join(rows))
            devnet.run_command("kiravale", "submit", f"--file={path}", f"--import-id={index}")

    with ThreadPoolExecutor(WRITER_COUNT) as executor:
        results = executor.map(submit_files, range(WRITER_COUNT))
        try:
            yield
        finally:
            stop_event.set()
        list(results)


def test_optimistic_mode_returns_on_a_link_with_three_times_the_load(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3)
    (path / "faults.json").write_text(json.dumps({"network": {"bandwidth_mbit_s": LINK_MBIT_S}}))

    def get_mode() -> str:
        return str(devnet.run_json_command("status", "--validator=0")[0]["status"]["mode"])

    with run_load(devnet):
        wait_until(lambda: get_mode() == "bft")
        time.sleep(OUTAGE_S)
        with devnet.run_validator(3):
            deadline = time.monotonic() + RECOVERY_LIMIT_S
            while get_mode() == "bft":
                if time.monotonic() > deadline:
                    pytest.fail(f"BFT mode lasts over {RECOVERY_LIMIT_S} s after the restart")
                time.sleep(0.5)
