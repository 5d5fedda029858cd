"""The keys that a subscription by member sends to validators, which refuse a long filter."""

import json
from pathlib import Path

from devnet import TIMEOUT_S, Devnet
from interceptor import Interceptor
from kiravale import Client, EntryKind, Record, Signer


def test_the_filter_holds_only_authorized_keys(tmp_path: Path) -> None:
    with Devnet(tmp_path, validator_count=5) as devnet:
        member = devnet.read_consortium().genesis.members[1]
        withdrawn_path, approved_path = tmp_path / "withdrawn.key", tmp_path / "approved.key"
        for path in [withdrawn_path, approved_path]:
            devnet.run_command("keygen", path)
        arguments = ["register-client", "--member", member.name]
        outcome = json.loads(devnet.run_governance(3, *arguments, withdrawn_path, "--json"))
        devnet.run_governance(3, "withdraw", outcome["proposal"])
        devnet.pass_proposal(*arguments, approved_path)
        signers = [Signer.read_key_file(approved_path), devnet.register_key(tmp_path / "a.key", 1)]
        entries = []
        for signer in [devnet.read_signer(), *signers]:
            with Client(devnet.read_consortium(), signer) as client:
                record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
                entries.append(client.submit(record, TIMEOUT_S).entry)

        with Interceptor(devnet) as proxy, proxy.open_client() as client:
            updates = client.subscribe(0, members=[member.name], timeout_s=TIMEOUT_S)
            delivered = (entry for update in updates for entry in update.entries)
            assert [next(delivered) for _ in signers] == entries[1:]
    expected_keys = sorted([*member.clients, *(it.public_key for it in signers)])
    assert proxy.list_calls("Follow")[-1].requests[0].filter.clients == b"".join(expected_keys)
