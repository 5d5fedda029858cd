"""Both SDKs convict a validator of the same lies, before and after its flag is cleared."""

import json
import subprocess
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet, wait_until
from interceptor import Call, Interceptor
from kiravale import (
    CertifiedHead,
    Client,
    ClientConfig,
    Consortium,
    Entry,
    EntryKind,
    Evidence,
    Record,
    Signer,
)
from kiravale.crypto import build_statement
from kiravale.encoding import decode_binary, encode_binary
from kiravale.receipt import RECEIPT_TAG, MemberRequestQuery, Receipt, RequestQuery, SearchContent

#: The command's arguments, and the same read with the Python SDK.
Read = tuple[str, Callable[[Client, Entry], object]]

READ_OUTCOME: Read = (
    "get --request-id {entry.request.envelope.request_id}",
    lambda client, entry: client.get_outcome(entry.request.envelope.request_id),
)
READ_ENTRY: Read = (
    "get --position {entry.position}",
    lambda client, entry: client.get_entry(entry.position),
)
READ_STREAM: Read = ("export", lambda client, entry: next(client.follow(entry.position)))
READ_TIMELINE: Read = ("timeline LC-1", lambda client, _: client.get_timeline("LC-1").entries)


@pytest.mark.parametrize("sdk", ["rust", "python"])
@pytest.mark.parametrize(
    ("fault", "read"),
    [
        pytest.param("sends_false_replies", READ_OUTCOME, id="absence"),
        pytest.param("false_history", READ_ENTRY, id="edited-entry"),
        pytest.param("false_history", READ_STREAM, id="edited-range"),
        pytest.param("false_history", READ_TIMELINE, id="omission"),
    ],
)
def test_a_lie_to_a_new_client_is_flagged_before_and_after_a_clearance(
    tmp_path: Path, sdk: str, fault: str, read: Read
) -> None:
    with Devnet(tmp_path) as devnet:
        entry = submit_to_all_ledgers(devnet, Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x"))
        # Other validators get true answers, so their challenges convict nobody.
        false_history = {"start": 0, "readers": [devnet.read_signer().public_key.hex()]}
        faults: dict[str, object] = {fault: false_history if fault == "false_history" else True}
        found_evidence: list[Evidence] = []

        def read_and_count_convictions() -> int:
            arguments, read_with_python = read
            if sdk == "rust":
                devnet.run_command(*arguments.format(entry=entry).split())
            else:
                config = ClientConfig(on_evidence=found_evidence.append)
                with devnet.open_client(config=config) as client:
                    assert read_with_python(client, entry)
            return len(read_statuses(devnet)[1]["convictions"])

        devnet.inject_faults(0, faults)
        wait_until(lambda: read_and_count_convictions() >= 1)
        # Evidence against a flagged validator is not recorded, so this follows a clearance.
        wait_until(lambda: read_and_count_convictions() == 2)
        consortium = devnet.read_consortium()
        accused = {evidence.verify(consortium) for evidence in found_evidence}
        assert accused == ({consortium.validators[0].member} if sdk == "python" else set())


@pytest.mark.parametrize("sdk", ["rust", "python"])
def test_a_false_absence_of_the_record_of_another_key_is_flagged(tmp_path: Path, sdk: str) -> None:
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    with Devnet(tmp_path) as devnet:
        with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "a.key")) as client:
            client.submit(record, TIMEOUT_S)
        devnet.inject_faults(0, {"sends_false_replies": True})

        def read_and_check_conviction() -> bool:
            if sdk == "rust":
                devnet.run_command("get", "--request-id", record.request_id, "--linearizable")
            else:
                with devnet.open_client() as client:
                    client.get_latest_head(TIMEOUT_S)
                    assert client.get_outcome(record.request_id)
            return bool(json.loads(devnet.run_command("evidence", "list", "--json")))

        wait_until(read_and_check_conviction)


def deny_lookups(
    devnet: Devnet,
    proxy: Interceptor,
    record: Record,
    is_denied: Callable[[Any], bool],
    is_signed: bool = True,
) -> list[RequestQuery]:
    """Replaces validator 0's answers about `record` with false absences, and lists those."""
    ledger_id = devnet.read_consortium().ledger_id
    signer = Signer.read_key_file(devnet.directory / "validator-0/validator.key")
    denied_queries: list[RequestQuery] = []

    async def deny_lookup(call: Call, response: Any) -> None:
        is_lookup = call.method == "GetOutcome" and response.HasField("found")
        if is_lookup and call.validator_index == 0 and is_denied(query := call.requests[0]):
            denied_queries.append(RequestQuery(query.client, record.request_id))
            head = decode_binary(CertifiedHead, response.found.head)
            claim = MemberRequestQuery(query.member, record.request_id)
            search = SearchContent(claim, 0, head.header.entry_count, (), ())
            body = encode_binary(Receipt(query.recent_head, head, search))
            signature = await signer.sign_message(build_statement(RECEIPT_TAG, ledger_id, body))
            response.absent_at_head = encode_binary(head)
            response.receipt_signature = signature if is_signed else bytes(len(signature))

    proxy.alter_response = deny_lookup
    return denied_queries


def read_until_denied(
    proxy: Interceptor, record: Record, denied_queries: list[RequestQuery]
) -> None:
    """Looks `record` up with new clients, until one has had a denial and 5 s to report it."""

    def read_and_check_denial() -> bool:
        with proxy.open_client() as client:
            assert client.get_outcome(record.request_id)
            time.sleep(5 if denied_queries else 0)
        return bool(denied_queries)

    wait_until(read_and_check_denial)


def read_statuses(devnet: Devnet) -> list[Any]:
    return [it["status"] for it in json.loads(devnet.run_command("status", "--json"))]


def submit_to_all_ledgers(devnet: Devnet, record: Record) -> Entry:
    """Waits for every validator, because a lagging one would confirm a false absence."""
    with devnet.open_client() as client:
        entry = client.submit(record, TIMEOUT_S).entry
    wait_until(lambda: all(it["entry_count"] > entry.position for it in read_statuses(devnet)))
    return entry


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="evidence needs a signature")
def test_a_lie_without_a_valid_receipt_is_flagged(tmp_path: Path) -> None:
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy:
        submit_to_all_ledgers(devnet, record)
        denied_queries = deny_lookups(devnet, proxy, record, lambda _: True, is_signed=False)
        read_until_denied(proxy, record, denied_queries)
        if not read_statuses(devnet)[1]["convictions"]:
            pytest.fail("the lie without a valid receipt is not flagged")


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="the reader dates a receipt")
def test_a_lie_only_to_reads_that_are_dated_before_a_clearance_is_flagged(tmp_path: Path) -> None:
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    recent_heads: list[bytes] = []

    def has_date_of_new_client(query: Any) -> bool:
        recent_heads.append(query.recent_head)
        return recent_heads[-1] == recent_heads[0]

    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy:
        submit_to_all_ledgers(devnet, record)
        denied_queries = deny_lookups(devnet, proxy, record, has_date_of_new_client)
        read_until_denied(proxy, record, denied_queries)
        wait_until(lambda: all(it["convictions"] for it in read_statuses(devnet)))
        wait_until(
            lambda: (
                not any(peer["is_flagged"] for it in read_statuses(devnet) for peer in it["peers"])
            )
        )
        denied_queries.clear()
        read_until_denied(proxy, record, denied_queries)
        if len(read_statuses(devnet)[1]["convictions"]) == 1:
            pytest.fail("the lie after the clearance is not flagged")


def test_a_denial_only_under_another_key_becomes_evidence(tmp_path: Path) -> None:
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy:
        with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "a.key")) as client:
            client.submit(record, TIMEOUT_S)
        reader_key = devnet.read_signer().public_key
        denials = deny_lookups(devnet, proxy, record, lambda query: query.client == reader_key)
        # A reader prefers the validators that have answered first, which need not include the liar.
        proxy.reset_calls(
            lambda call: call.method == "GetOutcome" and call.validator_index > 0 and not denials
        )
        found_evidence: list[Evidence] = []
        with proxy.open_client(ClientConfig(on_evidence=found_evidence.append)) as client:
            client.get_latest_head(TIMEOUT_S)
            client.get_outcome(record.request_id)
        assert found_evidence


K132 = pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="K132")


@pytest.mark.parametrize(
    ("has_lagging_validator", "allow_stale"),
    [(False, False), (True, False), (False, True), pytest.param(True, True, marks=K132)],
)
def test_a_denial_by_a_validator_that_withholds_the_readers_member_is_evidence(
    tmp_path: Path, has_lagging_validator: bool, allow_stale: bool
) -> None:
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy:
        signer = devnet.register_key(tmp_path / "reader.key")
        submit_to_all_ledgers(devnet, record)
        devnet.inject_faults(0, {"sends_false_replies": True})

        async def withhold_member_proof(call: Call, response: Any) -> None:
            if call.method == "GetMemberProof" and call.validator_index <= int(is_lagging()):
                response.Clear()

        def is_lagging() -> bool:
            """Before a linearizable read, validator 1 lacks the key, and the later ones fail."""
            return (
                has_lagging_validator and not proxy.list_calls("GetLatestHead") and not has_denial()
            )

        def is_reset(call: Call) -> bool:
            if call.method == "GetMemberProof":
                return call.validator_index > 1 and is_lagging()
            return call.method == "GetOutcome" and call.validator_index > 0 and not has_denial()

        def has_denial() -> bool:
            responses = (it for call in proxy.list_calls("GetOutcome") for it in call.responses)
            return any(response.HasField("absent_at_head") for response in responses)

        def is_fault_active() -> bool:
            command = f"kiravale get --request-id {record.request_id} --validator 0"
            return subprocess.call(command.split(), env=devnet.build_environment()) != 0

        wait_until(is_fault_active)
        proxy.alter_response = withhold_member_proof
        proxy.reset_calls(is_reset)
        found_evidence: list[Evidence] = []
        config = ClientConfig(
            home_member="member-0",
            allow_stale=allow_stale,
            response_timeout_s=TIMEOUT_S,
            on_evidence=found_evidence.append,
        )
        with Client(Consortium.read_files(proxy.genesis_path), signer, config) as client:
            assert client.get_outcome(record.request_id, timeout_s=TIMEOUT_S)
            assert has_denial()
            lookups = (it for it in proxy.list_calls("GetOutcome") if it.validator_index == 0)
            if not found_evidence and not any(call.requests[0].member for call in lookups):
                pytest.fail("the look-up names no member, so its denial is no evidence")
            wait_until(lambda: bool(found_evidence))
        assert {it.verify(devnet.read_consortium()) for it in found_evidence} == {"member-0"}
