"""An audit fails, and keeps the evidence, after a signed false head."""

import base64
import re
import subprocess

import pytest
from nacl.signing import SigningKey

from system_tests.faulty_api import edit_responses
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until

TREE_ROOT_OFFSET, SET_HASH_OFFSET = 96, 128
#: A `ReadRange` message with only `recent_head`. `GetLatestHead` has the field tag 0x0a.
HEAD_QUERY = re.compile(rb"\0\0\0\0\x22[^\x0a]\x20(.{32})", re.DOTALL)


@pytest.mark.parametrize("offset", [TREE_ROOT_OFFSET, SET_HASH_OFFSET])
@pytest.mark.parametrize("command", ["follow", "compare"])
def test_a_false_head_fails_the_audit(devnet: Devnet, command: str, offset: int) -> None:
    devnet.wait_until_voting(0)
    certificate = devnet.submit_record("LC-1", "x")
    ledger_id = bytes.fromhex(certificate["entry"]["request"]["envelope"]["ledger_id"])
    set_hash = bytes.fromhex(certificate["head"]["header"]["validator_set_hash"])
    key_lines = (devnet.get_data_directory(0) / "validator.key").read_text().splitlines()
    key = SigningKey(base64.b64decode(key_lines[1])[16:48])
    directory = devnet.working_directory / f"evidence-{command}-{offset}"

    def sign_receipt(recent_head: bytes, head: bytes) -> bytes:
        prefix = b"\x18kiravale/read-receipt/v1" + ledger_id + recent_head
        return key.sign(prefix + b"\1" + head + b"\0").signature

    def forge_head(request_bytes: bytes, data: bytes) -> bytes:
        pattern = rb"(..).{%d}%s" % (SET_HASH_OFFSET, re.escape(set_hash))
        if not (match := re.search(pattern, data, re.DOTALL)):
            return data
        low_bits, high_bits = match[1]
        head = data[match.end(1) :][: low_bits - 128 + 128 * high_bits]
        forged = head[:offset] + bytes(32) + head[offset + 32 :]
        # It is a query's response only if no later call has the same `recent_head`.
        for query in HEAD_QUERY.finditer(request_bytes):
            signature = sign_receipt(query[1], head)
            if signature in data and query[1] not in request_bytes[query.end() :]:
                return data.replace(head, forged).replace(signature, sign_receipt(query[1], forged))
        return data

    with edit_responses(devnet, {0: forge_head}) as genesis:
        options = [genesis, "--no-submit", f"--evidence-directory={directory}"]
        with subprocess.Popen(
            [str(EXECUTABLE), "audit", command, *options],
            cwd=devnet.working_directory,
            env=devnet.environment,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        ) as process:
            if command == "follow":
                try:
                    assert process.stdout
                    assert any(line.startswith(b"verified") for line in process.stdout)
                    wait_until(directory.exists)
                finally:
                    process.terminate()
            error = process.communicate(timeout=TIMEOUT_S)[1]
    assert process.returncode == 1
    assert b"validators [0] signed false responses" in error
    assert list(directory.glob("validator-0-*.json"))
