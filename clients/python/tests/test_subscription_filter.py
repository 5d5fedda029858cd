"""The keys that a subscription by member sends to validators, which refuse a long filter."""

import json
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import Client, EntryKind, Record, Signer, _subscription
from kiravale._responses import EntryFilter


def test_the_filter_holds_only_authorized_keys_and_stays_within_its_limit(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    sent_keys, encode_message = [], EntryFilter.encode_message

    def record_filter(entry_filter: EntryFilter) -> Any:
        sent_keys.append(entry_filter.clients)
        return encode_message(entry_filter)

    monkeypatch.setattr(EntryFilter, "encode_message", record_filter)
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

        def check_subscription() -> None:
            with devnet.open_client() as client:
                updates = client.subscribe(0, members=[member.name], timeout_s=TIMEOUT_S)
                delivered = (entry for update in updates for entry in update.entries)
                assert [next(delivered) for _ in signers] == entries[1:]

        check_subscription()
        assert sent_keys[-1] == frozenset([*member.clients, *(it.public_key for it in signers)])
        monkeypatch.setattr(_subscription, "_MAX_FILTER_CLIENT_COUNT", 2)
        check_subscription()
        assert sent_keys.pop() is None
