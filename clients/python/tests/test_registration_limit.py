"""`replace-key` before and after a thief has exhausted the member's registrations."""

import asyncio
import base64
import json
import subprocess
from hashlib import sha256
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from devnet import Devnet, wait_until
from kiravale import EntryKind, Signer, format_json
from kiravale.crypto import build_key_consent
from kiravale.encoding import encode_binary
from kiravale.request import Envelope, generate_request_id

REGISTRATION_LIMIT = 10_000
#: A block evaluates this many governance entries of one signer.
BATCH_SIZE = 32


async def sign_registrations(signer: Signer, ledger_id: bytes, member: str, count: int) -> bytes:
    """Returns a body for `/v1/batches`."""
    requests = []
    for _ in range(count):
        key = Ed25519PrivateKey.generate()
        proof = key.sign(build_key_consent(ledger_id, member))
        payload = b"\1\0\0" + encode_binary(member) + key.public_key().public_bytes_raw() + proof
        envelope = Envelope(
            ledger_id=ledger_id,
            client=signer.public_key,
            request_id=generate_request_id(),
            expires_at=2**64 - 1,
            after=None,
            kind=EntryKind.GOVERNANCE,
            trade_id="",
            payload_length=len(payload),
            payload_digest=sha256(payload).digest(),
        )
        signature = await signer.sign_message(envelope.get_signing_message())
        requests.append(
            {
                "envelope": json.loads(format_json(envelope)),
                "signature": signature.hex(),
                "payload_base64": base64.b64encode(payload).decode(),
            }
        )
    return json.dumps(requests).encode()


@pytest.mark.parametrize("has_genesis_key", [False, True])
def test_a_member_replaces_its_key_below_and_at_the_limit(
    tmp_path: Path, *, has_genesis_key: bool
) -> None:
    with Devnet(tmp_path) as devnet:
        ledger_id = devnet.read_consortium().ledger_id
        paths = [devnet.get_key_path("governance-0"), *(tmp_path / f"{it}.key" for it in "123")]

        def replace_key(index: int, *, is_offline: bool = False) -> None:
            devnet.run_command("keygen", paths[index])
            arguments = ["--key", paths[index - 1], "replace-key", paths[index], "--json"]
            if is_offline:
                arguments += ["--member", "member-0"]
                devnet.run_command("governance", *arguments, "--signed-output", tmp_path / "entry")
                arguments = ["submit", tmp_path / "entry", "--json"]
                # The outcome below is that of a resubmission.
                devnet.run_command("governance", *arguments)
            outcome = json.loads(devnet.run_command("governance", *arguments))
            options = ["--member", "member-0", "--role", "governance"]
            key = json.loads(devnet.run_command("prove-key", paths[index], *options))
            members = json.loads(devnet.run_command("governance", "list", "--json"))["members"]
            assert members[0]["governance_key"] == key["public_key"]
            assert (outcome["key"], outcome["proposal"]) == (key, None)

        command = devnet.build_curl_command("/v1/batches", devnet.get_key_path())

        def submit_batch(body: bytes) -> None:
            def is_committed() -> bool:
                result = subprocess.run(
                    [*command, "--json", "@-"], input=body, capture_output=True, check=False
                )
                return not result.returncode and all(
                    "committed" in it for it in json.loads(result.stdout)
                )

            wait_until(is_committed)

        key_index = 0 if has_genesis_key else 1
        if not has_genesis_key:
            replace_key(1)
        signer = Signer.read_key_file(paths[key_index])
        for start in range(key_index, REGISTRATION_LIMIT, BATCH_SIZE):
            count = min(BATCH_SIZE, REGISTRATION_LIMIT - start)
            submit_batch(asyncio.run(sign_registrations(signer, ledger_id, "member-0", count)))
        replace_key(key_index + 1, is_offline=has_genesis_key)
        replace_key(key_index + 2, is_offline=not has_genesis_key)
