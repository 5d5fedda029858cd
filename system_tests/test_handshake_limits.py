"""The rate of TLS handshakes, on both ports of a validator."""

import contextlib
import json
import socket
import ssl
import time

import pytest

from system_tests.support import TIMEOUT_S, Devnet

HANDSHAKE_COUNT, CONCURRENT_COUNT = 1000, 50
# An address has a burst of 500 handshakes, and then 100 per second.
MIN_DURATION_S = 4.9
HANDSHAKE_RECORD_TYPE = b"\x16"


@pytest.mark.parametrize(
    ("field", "protocol"),
    [("api_address", "h2"), ("peer_address", "kiravale-sets"), ("peer_address", None)],
)
def test_the_handshakes_of_a_caller_without_a_key_are_limited(
    devnet: Devnet, field: str, protocol: str | None
) -> None:
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    host, port = genesis["members"][0]["validator"][field].split(":")
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols([protocol] if protocol else [])
    output = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output).do_handshake()
    client_hello, start = output.read(), time.monotonic()
    for _ in range(HANDSHAKE_COUNT // CONCURRENT_COUNT):
        with contextlib.ExitStack() as stack:
            connections = [
                stack.enter_context(socket.create_connection((host, int(port)), TIMEOUT_S))
                for _ in range(CONCURRENT_COUNT)
            ]
            for connection in connections:
                connection.sendall(client_hello)
            assert all(connection.recv(1) == HANDSHAKE_RECORD_TYPE for connection in connections)
    assert time.monotonic() - start > MIN_DURATION_S
    assert devnet.run_json_command("status", "--validator=0")[0]["status"]["phase"] == "voting"
