"""A client whose clock is wrong. libfaketime shifts it by the value of `FAKETIME`."""

import subprocess
import sys

from devnet import TIMEOUT_S, Devnet

PROLOGUE = """
import os, pytest
from kiravale import *

consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
client = Client(consortium, Signer.read_key_file(os.environ["KIRAVALE_KEY"]))
"""


def run_with_clock_offset(devnet: Devnet, offset_s: int, source: str) -> None:
    options = ["-m", "--exclude-monotonic", "-f", f"{offset_s:+}"]
    subprocess.check_call(
        ["faketime", *options, sys.executable, "-c", PROLOGUE + source],
        env=devnet.build_environment() | {"FAKETIME_NO_CACHE": "1"},
        timeout=TIMEOUT_S,
    )


def test_a_slow_clock_is_named(devnet: Devnet) -> None:
    source = """
with pytest.raises(ExpiredError, match="this machine's clock"):
    client.submit(Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"x"))
"""
    run_with_clock_offset(devnet, -400, source)


def test_a_client_works_again_once_its_clock_is_corrected(devnet: Devnet) -> None:
    source = """
with pytest.raises(UnauthorizedError, match="clock"):
    client.get_latest_head()
os.environ["FAKETIME"] = "+0"
assert client.submit(Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"x"), timeout_s=60)
assert client.get_latest_head()
"""
    run_with_clock_offset(devnet, 86_400, source)
