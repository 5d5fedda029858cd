"""Request ids and records belong to members, whichever of their keys signs."""

import dataclasses
import json
import subprocess
from pathlib import Path

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import Client, ConflictError, EntryKind, Record, Signer


def register_key(devnet: Devnet, path: Path, member_index: int = 0) -> Signer:
    devnet.run_command("keygen", path)
    devnet.run_governance(member_index, "register-client", path)
    return Signer.read_key_file(path)


def test_a_retry_with_a_replacement_key_gets_the_original_certificate(
    devnet: Devnet, tmp_path: Path
) -> None:
    outbox = [Record(EntryKind.PAYMENT_RELEASE, "LC-outbox", b"%d" % it) for it in range(40)]
    with Client(devnet.read_consortium(), register_key(devnet, tmp_path / "old.key")) as client:
        originals = [client.submit(record, TIMEOUT_S).entry for record in outbox[:20]]
    devnet.run_governance(0, "revoke-client", tmp_path / "old.key")
    with Client(devnet.read_consortium(), register_key(devnet, tmp_path / "new.key")) as client:
        entries = [client.submit(record, TIMEOUT_S).entry for record in outbox]
        assert entries[:20] == originals
        with pytest.raises(ConflictError):
            client.submit(dataclasses.replace(outbox[0], payload=b"other"), TIMEOUT_S)
    with Client(devnet.read_consortium(), register_key(devnet, tmp_path / "b.key", 1)) as client:
        assert client.submit(outbox[0], TIMEOUT_S).entry.position > entries[-1].position

    selector = ["--key", tmp_path / "new.key", "--request-id", outbox[0].request_id, "--json"]
    submit = ["submit", *selector, "--kind", "payment_release", "--trade-id", "LC-outbox"]
    for command in [[*submit, "--payload", "0"], ["get", *selector]]:
        assert json.loads(devnet.run_command(*command))["entry"]["position"] == entries[0].position
    with pytest.raises(subprocess.CalledProcessError):
        devnet.run_command(*submit, "--payload", "other")
