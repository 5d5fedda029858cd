"""Which keys open a record: docs/confidentiality.md, and the runbook for a stolen key."""

import json
import re
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from typing import Any
from uuid import uuid4

import pytest

from system_tests.faulty_api import ResponseEditor, delay_requests, edit_responses
from system_tests.gateway import OPENAPI, Gateway
from system_tests.support import REPOSITORY, TIMEOUT_S, Devnet, pause_processes, wait_until
from system_tests.test_confidentiality import SUBMIT, export_rows, get_position, register_key

PIN = "83915274"
URI = f"pkcs11:token=bank?module-path=absent.so&pin-value={PIN}"


@pytest.fixture(scope="module")
def member_keys(devnet: Devnet) -> list[str]:
    return [register_key(devnet, member) for member in range(3)]


def read_state(devnet: Devnet, position: int, key: str, *options: str) -> Any:
    return devnet.run_json_command("get", f"--position={position}", key, *options)["encryption"]


def pass_action(devnet: Devnet, *action: str) -> None:
    keys = [f"--key={devnet.get_governance_key(member)}" for member in range(3)]
    proposal = devnet.run_json_command("governance", keys[0], *action)["proposal"]
    for key in keys[1:]:
        devnet.run_json_command("governance", key, "approve", proposal)


def register_auditor_key(devnet: Devnet, name: str) -> None:
    path = f"{uuid4()}.pem"
    devnet.run_json_command("keygen", "--encryption", path)
    pass_action(devnet, "register-encryption-key", path, f"--auditor={name}")


def test_a_gateway_with_a_key_needs_recipients_or_a_plain_record(
    devnet: Devnet, member_keys: list[str]
) -> None:
    row_count = len(export_rows(devnet))
    cases: list[dict[str, Any]] = [
        {},
        {"is_plain": False},
        {"streams": [{"name": "forgotten"}]},
        {"recipients": []},
        {"recipients": [], "is_plain": True},
        {"recipients": ["member-1"], "is_plain": True},
    ]
    with Gateway(devnet, member_keys[0]) as gateway:
        for fields in cases:
            assert "`recipients`" in gateway.submit_record("refused", 400, **fields)["message"]
        gateway.submit_record("public", is_plain=True)
        gateway.submit_record("own", recipients=["member-0"])
        gateway.submit_record("shared", recipients="member-1")
    rows = export_rows(devnet, member_keys[1])[row_count:]
    assert [row.get("encryption") or "plain" for row in rows] == ["plain", "encrypted", "decrypted"]


def test_the_specification_gives_recipients_no_default_of_an_empty_list() -> None:
    """OpenAPI Generator initializes an optional `type: array` as one, but not a `oneOf`."""
    schema = OPENAPI["components"]["schemas"]["NewRecord"]["properties"]["recipients"]
    assert "type" not in schema and schema["oneOf"][0]["minItems"] == 1


def test_no_later_or_pending_record_uses_a_replaced_key(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key, old_key = register_key(devnet, 0), register_key(devnet, 1)
    names = ["member-1"]
    with Gateway(devnet, sender_key, "--timeout-s=120") as gateway, ThreadPoolExecutor() as pool:
        position = gateway.submit_record("original", recipients=names)["position"]
        pending = pool.submit(gateway.submit_record, "pending", recipients=names, after="later")
        wait_until(lambda: gateway.get_usage("pending_records") or None)
        # This record is encrypted after the pending one.
        gateway.submit_record("earlier", recipients=names)
        new_key = register_key(devnet, 1)
        outcomes = [gateway.submit_record("later", recipients=names), pending.result()]
        assert gateway.submit_record("original", recipients=names)["position"] == position
    for outcome in outcomes:
        states = [read_state(devnet, outcome["position"], key) for key in [old_key, new_key]]
        assert states == ["encrypted", "decrypted"]


def test_a_retry_outlasts_a_removed_recipient_and_a_pending_record_stops(
    new_devnet: Devnet,
) -> None:
    devnet = new_devnet
    key = register_key(devnet, 0)
    register_auditor_key(devnet, "auditor-0")
    options = ("--recipients=auditor-0", key)
    record = (*SUBMIT, f"--request-id={uuid4()}", *options)
    entry = devnet.run_json_command(*record, "--payload=paid")["entry"]
    row = {"kind": "payment_release", "trade_id": "T", "payload": "x"}
    rows = [json.dumps(row | {"request_id": str(uuid4())}) for _ in range(3)]
    (path := devnet.working_directory / "rows.jsonl").write_text("\n".join(rows[:2]))
    import_command = ("submit", f"--file={path}", *options)
    assert devnet.run_json_command(*import_command)["new_count"] == 2
    after = str(uuid4())
    with Gateway(devnet, key, "--timeout-s=5") as gateway:
        gateway.submit_record("pending", 504, recipients=["auditor-0"], after=after)
        pass_action(devnet, "propose", "remove-auditor", "auditor-0")
        devnet.run_json_command(*SUBMIT, "--payload=x", f"--request-id={after}")

        assert devnet.run_json_command(*record, "--payload=paid")["entry"] == entry
        assert "already recorded" in devnet.run_failing_command(*record, "--payload=owed")
        assert devnet.run_json_command(*import_command)["existing_count"] == 2
        path.write_text("\n".join(rows))
        for command in [import_command, (*SUBMIT, "--payload=new", *options)]:
            assert "not the name of a member" in devnet.run_failing_command(*command)
        assert gateway.get_usage("pending_records") == 1
        assert "pending" not in [row["payload"] for row in export_rows(devnet, key)]
        gateway.kill_process()
        gateway.start_process()


def test_the_runbook_ends_the_access_of_a_governance_key_thief(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key, thief_key = register_key(devnet, 0), register_key(devnet, 1)
    runbook = (REPOSITORY / "docs/governance.md").read_text().split("Runbook: a stolen key")[-1]
    row = next(line for line in runbook.splitlines() if line.startswith("| Governance |"))
    assert "`register-encryption-key" in row
    devnet.run_json_command("keygen", "next.key")
    devnet.run_json_command("keygen", "--encryption", "next.pem")
    command = ("governance", f"--key={devnet.get_governance_key(1)}", "replace-key", "next.key")
    assert "`register-encryption-key`" in devnet.run_command("kiravale", *command)
    devnet.run_json_command("governance", "--key=next.key", "register-encryption-key", "next.pem")
    record = devnet.run_json_command(*SUBMIT, "--payload=x", "--recipients=member-1", sender_key)
    position = record["entry"]["position"]
    states = [read_state(devnet, position, it) for it in [thief_key, "--encryption-key=next.pem"]]
    assert states == ["encrypted", "decrypted"]


def test_senders_ignore_registration_counts(devnet: Devnet, member_keys: list[str]) -> None:
    """Validators at different heads report different counts while a member registers clients."""
    members = devnet.run_json_command("governance", "list")["members"]
    governance_key, edited_validators = bytes.fromhex(members[3]["governance_key"]), set()

    def build_editor(validator: int) -> ResponseEditor:
        def set_count(_: bytes, response: bytes) -> bytes:
            if governance_key not in response:
                return response
            edited_validators.add(validator)
            # The status and the suspension precede it.
            offset = response.index(governance_key) + len(governance_key) + 2
            return response[:offset] + bytes([validator]) + response[offset + 1 :]

        return set_count

    with edit_responses(devnet, {it: build_editor(it) for it in range(4)}) as genesis:
        options = ("--payload=x", "--recipients=member-1", member_keys[0], genesis)
        devnet.run_json_command(*SUBMIT, *options)
    assert len(edited_validators) >= 2


def test_an_archive_without_a_registration_blames_no_sender(
    devnet: Devnet, member_keys: list[str]
) -> None:
    with devnet.register_temporary_client() as client_key:
        options = ("--payload=x", "--recipients=member-1", member_keys[0], f"--key={client_key}")
        position = devnet.run_json_command(*SUBMIT, *options)["entry"]["position"]
    devnet.run_command("kiravale", "export", f"--start-position={position}", "--output=a.archive")
    states = [read_state(devnet, position, key, "--from=a.archive") for key in member_keys[1:]]
    assert states == ["unattributed", "encrypted"]


def test_the_senders_name_is_ambiguous_if_an_auditor_has_it(new_devnet: Devnet) -> None:
    devnet = new_devnet
    key, reader_key = register_key(devnet, 0), register_key(devnet, 1)
    public_key = devnet.run_json_command("keygen", "a.key")["public_key"]
    descriptor = f'[[auditors]]\nname = "member-0"\npublic_key = "{public_key}"'
    (devnet.working_directory / "a.toml").write_text(descriptor)
    pass_action(devnet, "propose", "add-auditor", "a.toml")
    register_auditor_key(devnet, "member-0")
    command = (*SUBMIT, "--payload=x", key, "--recipients=member-1")
    assert "both a member and" in devnet.run_failing_command(*command, "--recipients=member-0")
    position = get_position(devnet.run_json_command(*command))
    assert devnet.run_json_command("get", position, reader_key)["plaintext"] == "x"


def test_a_copy_that_arrives_after_a_replacement_is_not_recorded(new_devnet: Devnet) -> None:
    devnet, is_open = new_devnet, threading.Event()
    sender_key, old_key = register_key(devnet, 0), register_key(devnet, 1)
    is_open.set()
    with (
        delay_requests(devnet, is_open) as genesis,
        Gateway(devnet, sender_key, genesis, f"--timeout-s={TIMEOUT_S}") as gateway,
        ThreadPoolExecutor() as pool,
    ):
        gateway.submit_record("earlier", recipients=["member-1"])
        is_open.clear()
        call = pool.submit(gateway.submit_record, "delayed", recipients=["member-1"])
        try:
            new_key = register_key(devnet, 1)
        finally:
            is_open.set()
        position = call.result()["position"]
    states = [read_state(devnet, position, key) for key in [old_key, new_key]]
    assert states == ["encrypted", "decrypted"]


def test_a_new_governance_key_ends_the_thiefs_encryption_key(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key, thief_key = register_key(devnet, 0), register_key(devnet, 1)
    devnet.run_json_command("keygen", "next.key")
    devnet.run_json_command("keygen", "--encryption", "next.pem")
    governance_key, names = f"--key={devnet.get_governance_key(1)}", ["member-1"]
    with Gateway(devnet, sender_key, "--timeout-s=120") as gateway, ThreadPoolExecutor() as pool:
        pending = pool.submit(gateway.submit_record, "pending", recipients=names, after="later")
        wait_until(lambda: gateway.get_usage("pending_records") or None)
        gateway.submit_record("earlier", recipients=names)
        devnet.run_json_command("governance", governance_key, "replace-key", "next.key")
        gateway.submit_record("later", is_plain=True)
        refusal = gateway.submit_record("refused", 503, recipients=names)
        assert "no registered encryption key" in refusal["message"]
        devnet.run_json_command(
            "governance", "--key=next.key", "register-encryption-key", "next.pem"
        )
        position = pending.result()["position"]
    states = [read_state(devnet, position, it) for it in [thief_key, "--encryption-key=next.pem"]]
    assert states == ["encrypted", "decrypted"]


def test_one_validator_cannot_end_the_wait_for_senders(new_devnet: Devnet) -> None:
    devnet = new_devnet
    register_auditor_key(devnet, "auditor-0")
    devnet.run_json_command("keygen", "--encryption", "next.pem")
    keys = [f"--key={devnet.get_governance_key(member)}" for member in range(3)]
    action = ("register-encryption-key", "next.pem", "--auditor=auditor-0")
    proposals = [devnet.run_json_command("governance", key, *action) for key in keys[:2]]
    devnet.run_json_command("governance", keys[1], "approve", proposals[0]["proposal"])
    executed, open_position = [struct.pack("<Q", it["position"]) for it in proposals]
    edit_counts = []

    def replace_position(_: bytes, response: bytes) -> bytes:
        """The equal proposal that stays open gets the position, and so the id, of the other."""
        pattern = re.escape(open_position) + rb"(?=.{6}auditor-0)"
        response, count = re.subn(pattern, lambda _: executed, response, flags=re.DOTALL)
        edit_counts.append(count)
        return response

    def delay_response(_: bytes, response: bytes) -> bytes:
        time.sleep(0.2)
        return response

    editors: dict[int, ResponseEditor] = {
        it: replace_position if it == 2 else delay_response for it in range(4)
    }
    with edit_responses(devnet, editors) as genesis:
        command = ("kiravale", "governance", keys[2], genesis, "approve", proposals[0]["proposal"])
        assert "Waiting" in devnet.run_process(command, 0).stderr
    assert any(edit_counts)


def test_no_error_prints_the_pin_of_a_misplaced_uri(devnet: Devnet) -> None:
    governance = f"governance --key={devnet.get_governance_key(0)}"
    for command, code in [
        (f"get --position=0 --encryption-key={URI}", 2),
        (f"init --data-directory=unused --key={URI}", 2),
        (f"verify {URI}", 2),
        (f"get --position={URI}", 2),
        (f"status {URI}", 2),
        (f"{governance} submit {URI}", 2),
        (f"{governance} register-encryption-key {URI}", 1),
    ]:
        message = devnet.run_failing_command(*command.split(), expected_code=code)
        assert "PKCS#11 URI" in message and PIN not in message
    assert PIN not in devnet.run_script(f"KIRAVALE_KEY='{URI}' kiravale get --help")


def test_a_stopped_record_does_not_delay_another_certificate(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key = register_key(devnet, 0)
    register_auditor_key(devnet, "auditor-0")
    record = {"kind": "payment_release", "trade_id": "LC-1", "recipients": ["auditor-0"]}

    def submit_record(key: str, after: str) -> int:
        body = record | {"payload": key, "after": after}
        return gateway.call_route("/v1/records", body, "POST", idempotency_key=key)[0]

    with (
        ThreadPoolExecutor() as pool,
        Gateway(devnet, sender_key) as replica,
        Gateway(devnet, sender_key, f"--timeout-s={TIMEOUT_S}") as gateway,
    ):
        try:
            for count, key in enumerate(["waiting", "recorded"], 1):
                call = pool.submit(submit_record, key, f"before {key}")
                wait_until(lambda: gateway.get_usage("pending_records") == count)  # noqa: B023
                time.sleep(1)
            with pause_processes(gateway.process.pid):
                replica.submit_record("before recorded", is_plain=True)
                replica.submit_record("recorded", recipients=["auditor-0"], after="before recorded")
                pass_action(devnet, "propose", "remove-auditor", "auditor-0")
            assert wait([call], 10).done, "the recorded request has no answer"
            assert call.result() == 200
        finally:
            gateway.kill_process()
            gateway.start_process()
