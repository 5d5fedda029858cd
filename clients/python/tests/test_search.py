"""Timelines and subscriptions, from honest validators and from one that lies."""

import itertools
import json
from collections.abc import Callable, Iterator
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest

from devnet import TIMEOUT_S, Devnet, wait_until
from interceptor import Call, Interceptor
from kiravale import (
    CertifiedHead,
    Client,
    ClientConfig,
    Entry,
    EntryKind,
    Evidence,
    Record,
    Signer,
    format_json,
)
from kiravale.crypto import build_statement
from kiravale.encoding import decode_binary, encode_binary
from kiravale.receipt import RECEIPT_TAG, Receipt, SearchContent


def submit_records(client: Client, records: list[Record]) -> list[Entry]:
    entries = [certificate.entry for certificate in client.submit_many(records, TIMEOUT_S)]
    return sorted(entries, key=lambda entry: entry.position)


def test_a_timeline_of_several_pages_holds_exactly_the_entries_of_its_trade(devnet: Devnet) -> None:
    trade_id = uuid4().hex
    records = [
        Record(EntryKind.SHIPMENT_HANDOFF, name, bytes(200_000 if index < 8 else index))
        for index in range(300)
        for name in [trade_id, trade_id + "x"]
    ]
    with devnet.open_client() as client:
        entries = [
            it for it in submit_records(client, records) if it.request.envelope.trade_id == trade_id
        ]
        client.get_latest_head(TIMEOUT_S)
        timeline = client.get_timeline(trade_id)
        assert [certificate.entry for certificate in timeline.entries] == entries
        devnet.read_consortium().verify_certificate(timeline.entries[-1])
        assert len(client.get_timeline(trade_id, entries[-2].position).entries) == 2
        assert client.get_timeline(trade_id, timeline.end).entries == ()
        assert client.get_timeline("no such trade").entries == ()


def test_a_subscription_filters_by_kind_and_by_member_with_later_keys(
    devnet: Devnet, tmp_path: Path
) -> None:
    def submit_each_kind(signer: Signer) -> Entry:
        with Client(devnet.read_consortium(), signer) as client:
            entries = submit_records(
                client, [Record(EntryKind(it), "LC-1", b"x") for it in (1, 2, 3)]
            )
        return next(it for it in entries if it.request.envelope.kind == EntryKind.PAYMENT_RELEASE)

    member, key_path = devnet.read_consortium().validators[2].member, tmp_path / "new.key"
    with devnet.open_client("auditor-0") as auditor:
        expected = [submit_each_kind(devnet.read_signer("client-2"))]

        def subscribe() -> Iterator[Entry]:
            updates = auditor.subscribe(
                expected[0].position, [EntryKind.PAYMENT_RELEASE], [member], TIMEOUT_S
            )
            return (entry for update in updates for entry in update.entries)

        entries = subscribe()
        assert next(entries) == expected[0]
        submit_each_kind(devnet.read_signer("client-1"))
        devnet.run_command("keygen", key_path)
        devnet.run_governance(2, "register-client", key_path)
        expected += [submit_each_kind(Signer.read_key_file(key_path))]
        assert next(entries) == expected[1]
        assert list(itertools.islice(subscribe(), 2)) == expected
        with pytest.raises(ValueError, match="no member has the name"):
            next(auditor.subscribe(0, members=["Nobody"]))


def test_a_subscription_between_two_times_ends(devnet: Devnet) -> None:
    with devnet.open_client("client-0") as client:
        entries = [client.submit(Record(EntryKind(1), "LC-1", b"x")).entry for _ in range(5)]
        epoch = datetime.fromtimestamp(0, UTC)
        times = [epoch + timedelta(milliseconds=it.timestamp) for it in entries]
        updates = client.subscribe(0, [EntryKind(1)], (), TIMEOUT_S, since=times[1], until=times[4])
        assert [entry for update in updates for entry in update.entries] == entries[1:4]
        assert next(updates, None) is None
        with pytest.raises(ValueError, match="expected a datetime with a time zone"):
            client.subscribe(0, since=epoch.replace(tzinfo=None))


def edit_entries(devnet: Devnet, _: Interceptor) -> None:
    devnet.inject_faults(0, {"false_history": {"start": 0}})


def omit_entries(devnet: Devnet, proxy: Interceptor) -> None:
    """Replaces the timelines of validator 0 by empty ones under its signature."""
    ledger_id = devnet.read_consortium().ledger_id
    signer = Signer.read_key_file(devnet.directory / "validator-0/validator.key")

    async def empty_timeline(call: Call, response: Any) -> None:
        if (call.method, call.validator_index) == ("GetTimeline", 0):
            (query,) = call.requests
            del response.positions[:], response.entries[:]
            search = SearchContent(
                query.trade_id, query.start_position, response.end_position, (), ()
            )
            receipt = Receipt(
                query.recent_head, decode_binary(CertifiedHead, response.head), search
            )
            statement = build_statement(RECEIPT_TAG, ledger_id, encode_binary(receipt))
            response.receipt_signature = await signer.sign_message(statement)

    proxy.alter_response = empty_timeline


@pytest.mark.parametrize("falsify_timelines", [edit_entries, omit_entries])
def test_a_false_timeline_is_corrected_and_its_signer_is_convicted(
    tmp_path: Path,
    falsify_timelines: Callable[[Devnet, Interceptor], None],
) -> None:
    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy:
        with devnet.open_client() as client:
            entries = submit_records(
                client, [Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"x") for _ in range(3)]
            )
        falsify_timelines(devnet, proxy)
        found_evidence: list[Evidence] = []

        def read_timeline() -> bool:
            with proxy.open_client(ClientConfig(on_evidence=found_evidence.append)) as client:
                client.get_latest_head(TIMEOUT_S)
                assert [it.entry for it in client.get_timeline("LC-1").entries] == entries
            return bool(found_evidence)

        wait_until(read_timeline)
        consortium = devnet.read_consortium()
        assert found_evidence[0].verify(consortium) == consortium.validators[0].member
        (tmp_path / "evidence.json").write_text(format_json(found_evidence[0]))
        assert "valid evidence" in devnet.run_command("verify", tmp_path / "evidence.json")
        wait_until(lambda: bool(json.loads(devnet.run_command("evidence", "list", "--json"))))
