"""docs/confidentiality.md, through the command."""

import base64
import json
import subprocess
import threading
import time
from pathlib import Path
from typing import Any
from uuid import UUID, uuid4

import pytest

from system_tests import reference_decryption
from system_tests.examples import read_examples
from system_tests.faulty_api import ResponseEditor, edit_responses
from system_tests.gateway import Gateway
from system_tests.support import SDK_PYTHON, TIMEOUT_S, Devnet

SENDER_KEYS = ("--encryption-key=member-0.pem", "--encryption-key=member-0-next.pem")
READER_KEY = "--encryption-key=member-1.pem"
ENCRYPTION = ("--recipients=member-1,auditor-0", *SENDER_KEYS)
SUBMIT = ("submit", "--kind=payment_release", "--trade-id=LC-9")
PLAINTEXT = "EUR 250000 to Acme"


@pytest.fixture(scope="module")
def guide(devnet: Devnet) -> Devnet:
    """The devnet after the guide, which registers keys for members 0 to 2 and the auditor."""
    devnet.run_script("\n".join(read_examples("confidentiality.md")))
    return devnet


def get_position(certificate: Any) -> str:
    return f"--position={certificate['entry']['position']}"


def get_payload(certificate: Any) -> bytes:
    return base64.b64decode(certificate["entry"]["request"]["payload_base64"])


def read_json(devnet: Devnet, name: str) -> Any:
    return json.loads((devnet.working_directory / name).read_text())


def export_rows(devnet: Devnet, *options: str) -> list[Any]:
    return list(map(json.loads, devnet.run_command("kiravale", "export", *options).splitlines()))


def register_key(devnet: Devnet, member: int) -> str:
    """Returns the option for a new key from OpenSSL."""
    path = f"{uuid4()}.pem"
    devnet.run_command("openssl", "genpkey", "-algorithm", "X25519", "-out", path)
    key = f"--key={devnet.get_governance_key(member)}"
    devnet.run_json_command("governance", key, "register-encryption-key", path)
    return f"--encryption-key={path}"


def test_only_the_parties_and_the_auditor_read_a_record(guide: Devnet) -> None:
    for holder in ["member-0", "member-1", "auditor"]:
        record = guide.run_json_command("verify", "payment.json", f"--encryption-key={holder}.pem")
        assert (record["encryption"], record["plaintext"]) == ("decrypted", PLAINTEXT)
    command = ("verify", "payment.json", "--encryption-key=member-2.pem")
    record = guide.run_json_command(*command)
    assert record["encryption"] == "encrypted" and "plaintext_base64" not in record
    assert "none of the" in guide.run_failing_command(*command, "--payload-output=rival.txt")
    assert not (guide.working_directory / "rival.txt").exists()
    assert "encrypted     for 3" in guide.run_command("kiravale", "get", get_position(record))
    for name in ["payment.txt", "disclosed.txt"]:
        path = guide.working_directory / name
        assert (path.read_text(), path.stat().st_mode & 0o777) == (PLAINTEXT, 0o600)
    contents = [path.read_bytes() for path in guide.path.rglob("*") if path.is_file()]
    assert sum(get_payload(record) in content for content in contents) >= 4
    assert not any(PLAINTEXT.encode() in content for content in contents)
    timeline = guide.run_command("kiravale", "timeline", "LC-7", READER_KEY)
    assert timeline.count(PLAINTEXT) == 1, "the guide's retry has recorded nothing"


def test_a_second_implementation_passes_rfc_9180_and_decrypts_a_record(guide: Devnet) -> None:
    key = bytes.fromhex("8057991eef8f1f1af18f4a9491d16a1ce333f695d4db8e38da75975c4478e0fb")
    sealed = bytes.fromhex(
        "1afa08d3dec047a643885163f1180476fa7ddb54c6a8029ea33f95796bf2ac4a"
        "1c5250d8034ec2b784ba2cfd69dbdb8af406cfe3ff938e131f0def8c8b60b4db21993c62ce81883d2dd1b51a28"
    )
    message = reference_decryption.open_base(key, sealed, b"Ode on a Grecian Urn", b"Count-0")
    assert message == b"Beauty is truth, truth beauty"

    sender = (f"--key={guide.path}/keys/client-2.key", "--encryption-key=member-2.pem")
    record = guide.run_json_command(*SUBMIT, *sender, "--recipients=member-1", "--payload=paid")
    envelope = record["entry"]["request"]["envelope"]
    context = bytes.fromhex(envelope["ledger_id"]) + b"\2\0" + UUID(envelope["request_id"]).bytes
    pem_lines = (guide.working_directory / "member-1.pem").read_text().splitlines()
    key = base64.b64decode(pem_lines[1])[-32:]
    assert reference_decryption.decrypt_payload(key, context, get_payload(record)) == b"paid"

    salt = bytes.fromhex((guide.working_directory / "scan.pdf.salt").read_text())
    content = (guide.working_directory / "scan.pdf").read_bytes()
    digest = reference_decryption.compute_hash("kiravale/attachment/v1", salt + content)
    assert get_payload(read_json(guide, "scan.json")) == b"KVATTCH\1" + digest


def test_nothing_is_sent_unless_it_can_be_encrypted(guide: Devnet, tmp_path: Path) -> None:
    row_count = len(export_rows(guide))
    row = {"kind": "payment_release", "trade_id": "T", "payload": "x"}
    (path := tmp_path / "rows.jsonl").write_text(json.dumps(row))
    import_command = ("submit", f"--file={path}", "--import-id=refused")
    for options, code, message in [
        (("--recipients=member-1,member-3", *SENDER_KEYS), 1, '"member-3" has no registered'),
        (("--recipients=Member-1", *SENDER_KEYS), 1, "not the name of a member"),
        (("--recipients=member-1", SENDER_KEYS[0]), 1, "lack the registered key"),
        (("--recipients=a", f"--encryption-key={guide.path}/keys/client-0.key"), 1, "X25519"),
        (("--recipients=", *SENDER_KEYS), 2, "expected names"),
        (("--recipients=member-1",), 2, "--encryption-key"),
        (SENDER_KEYS, 1, "--recipients"),
    ]:
        for command in [(*SUBMIT, "--payload=x"), import_command]:
            assert message in guide.run_failing_command(*command, *options, expected_code=code)
    first_row = json.dumps(row | {"recipients": ["member-1"]})
    changes: list[dict[str, Any]] = [{}, *({"recipients": it} for it in [None, "", "member-3"])]
    for change in [*changes, {"recipients": [], "payload": "x" * 262_144}]:
        path.write_text(f"{first_row}\n{json.dumps(row | change)}")
        assert "was not submitted" in guide.run_failing_command(*import_command, *SENDER_KEYS)
        assert "need --encryption-key" in guide.run_failing_command(*import_command)
    assert len(export_rows(guide)) == row_count


def test_retries_and_reruns_outlast_replaced_keys(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key, reader_key, _ = (register_key(devnet, member) for member in range(3))
    record = (*SUBMIT, f"--request-id={uuid4()}", "--stream=once", "--expected-version=0")
    rejected = (*SUBMIT, f"--request-id={uuid4()}", "--stream=once", "--expected-version=0")
    content = ("--payload=paid", "--recipients=member-1")
    lines = ["kind,trade_id,payload,stream,expected_version,recipients"]
    lines += [f"payment_release,S,secret {it},title,{it}," for it in range(20)]
    lines += [f'payment_release,T-{it % 3},"secret\n{it % 7}",,,member-2' for it in range(40)]
    (path := devnet.working_directory / "rows.csv").write_text("\n".join(lines))
    import_command = ("submit", f"--file={path}", "--import-id=january")

    def submit_all(new_count: int, *keys: str) -> list[Any]:
        results = devnet.working_directory / f"{uuid4()}.jsonl"
        options = (content[1], f"--results-output={results}", *keys)
        assert devnet.run_json_command(*import_command, *options)["new_count"] == new_count
        rows = map(json.loads, results.read_text().splitlines())
        return [
            devnet.run_json_command(*record, *content, *keys)["entry"],
            devnet.run_json_command(*rejected, *content, *keys, expected_code=5)["entry"],
            {row["line"]: row["position"] for row in rows},
        ]

    outcomes = submit_all(60, sender_key)
    assert submit_all(0, sender_key) == outcomes
    next_sender_key, next_reader_key = register_key(devnet, 0), register_key(devnet, 1)
    path.write_text("\n".join(lines), newline="\r\n")
    with devnet.register_temporary_client() as client_key:
        assert submit_all(0, next_sender_key, sender_key, f"--key={client_key}") == outcomes

    row_count, keys = len(export_rows(devnet)), (sender_key, next_sender_key)
    for options in [
        ("--payload=owed", content[1], *keys),
        (content[0], "--recipients=member-2", *keys),
        (*content, next_sender_key),
        content[:1],
    ]:
        assert "already recorded" in devnet.run_failing_command(*record, *options)
    for options in [("--recipients=member-2", *keys), (content[1], next_sender_key)]:
        assert "nothing" in devnet.run_failing_command(*import_command, *options)
    path.write_text("\n".join(lines).replace("secret 7", "secret 8"))
    assert "other rows" in devnet.run_failing_command(*import_command, content[1], *keys)
    rows = export_rows(devnet, next_reader_key, reader_key)
    assert len(rows) == row_count
    expected = [*(f"secret {it}" for it in range(20)), "paid"]
    assert [row["payload"] for row in rows if row["encryption"] == "decrypted"] == expected

    position = get_position(devnet.run_json_command(*SUBMIT, *content, next_sender_key))
    for key, state in [(reader_key, "encrypted"), (next_reader_key, "decrypted")]:
        assert devnet.run_json_command("get", position, key)["encryption"] == state


def test_no_public_field_of_an_import_depends_on_its_plaintext(guide: Devnet) -> None:
    envelopes = []
    for member in [1, 2]:
        text = f"kind,trade_id,payload\npayment_release,guess,EUR {member}"
        (guide.working_directory / "guess.csv").write_text(text)
        keys = (
            f"--key={guide.path}/keys/client-{member}.key",
            f"--encryption-key=member-{member}.pem",
        )
        options = ("--file=guess.csv", "--import-id=guess", "--recipients=member-0")
        guide.run_json_command("submit", *options, *keys)
        for row in export_rows(guide)[-2:]:
            assert row["encryption"] == "encrypted"
            entry = guide.run_json_command("get", f"--position={row['position']}")["entry"]
            masked_fields = dict.fromkeys(["client", "expires_at", "payload_digest"])
            envelopes.append(entry["request"]["envelope"] | masked_fields)
    assert envelopes[:2] == envelopes[2:]


def test_a_faulty_validator_cannot_substitute_a_key(guide: Devnet) -> None:
    keys = guide.run_json_command("governance", "list")["encryption_keys"]
    true_key, false_key = (bytes.fromhex(it["encryption_key"]) for it in keys[1:3])
    has_substituted = threading.Event()

    def substitute_key(_: bytes, response: bytes) -> bytes:
        if true_key in response:
            has_substituted.set()
        return response.replace(true_key, false_key)

    def delay_true_key(_: bytes, response: bytes) -> bytes:
        """Otherwise the sender could finish before any false response."""
        if true_key in response:
            has_substituted.wait(TIMEOUT_S)
            time.sleep(0.1)
        return response

    def read_as_rival(*faulty_validators: int) -> Any:
        has_substituted.clear()
        editors: dict[int, ResponseEditor] = {
            it: substitute_key if it in faulty_validators else delay_true_key for it in range(4)
        }
        with edit_responses(guide, editors) as genesis:
            record = guide.run_json_command(*SUBMIT, "--payload=x", *ENCRYPTION, genesis)
        assert has_substituted.is_set()
        command = ("get", get_position(record), "--encryption-key=member-2.pem")
        return guide.run_json_command(*command)["encryption"]

    assert [read_as_rival(validator) for validator in range(4)] == ["encrypted"] * 4
    assert read_as_rival(0, 1, 2) == "decrypted", "above f validators, the substitution works"


def test_no_faulty_payload_stops_a_reader(guide: Devnet, tmp_path: Path) -> None:
    submit = (
        "submit",
        "--kind=payment_release",
        "--trade-id=faulty",
        "--stream=faulty",
        "--may-create",
    )
    copy = get_payload(guide.run_json_command(*SUBMIT, f"--payload={PLAINTEXT}", *ENCRYPTION))
    start = len(export_rows(guide))
    for payload in [copy, copy[:-1], b"KVCRYPT\1 is our product"]:
        (tmp_path / "payload").write_bytes(payload)
        guide.run_json_command(*submit, f"--payload-file={tmp_path}/payload")
    with guide.register_temporary_client() as client_key:
        last = guide.run_json_command(*submit, "--payload=last", *ENCRYPTION, f"--key={client_key}")
    subscribe = ("subscribe", f"--start-position={start}", "--kind=payment_release", READER_KEY)
    with guide.start_command(r'(?s).*"last"[^\n]*\n', *subscribe) as match:
        outputs = [match[0]]
    guide.run_command("kiravale", "export", "--output=faulty.archive")
    for source in [(), ("--from=faulty.archive",)]:
        timeline = ("timeline", "faulty", "--json", READER_KEY, *source)
        outputs.append(guide.run_command("kiravale", *timeline))
    listings = [list(map(json.loads, output.splitlines())) for output in outputs]
    listings.append(export_rows(guide, *subscribe[1:]))
    for command in [("stream", "faulty", "--proof-output=proof.json"), ("verify", "proof.json")]:
        listings.append(guide.run_json_command(*command, READER_KEY)["entries"])
    for records in listings:
        states = [record.get("encryption", "") for record in records]
        assert states == ["undecryptable", "undecryptable", "", "decrypted"]
    text = guide.run_command("kiravale", "get", f"--position={start}", READER_KEY)
    assert "does not decrypt" in text
    guide.run_command("kiravale", "disclose", get_position(last), READER_KEY, "--output=last.json")
    assert guide.run_json_command("verify", "last.json")["plaintext"] == "last"


def test_a_disclosure_opens_only_its_own_certified_record(guide: Devnet, tmp_path: Path) -> None:
    disclosure = read_json(guide, "disclosure.json")
    other = guide.run_json_command(*SUBMIT, f"--payload={PLAINTEXT}", *ENCRYPTION)
    moved = read_json(guide, "payment.json")
    moved["entry"]["position"] -= 1
    changes: list[tuple[dict[str, Any], str]] = [
        ({"certificate": other}, "not the key that the record commits to"),
        ({"content_key": "00" * 32}, "not the key that the record commits to"),
        ({"certificate": read_json(guide, "scan.json")}, "not encrypted"),
        ({"certificate": moved}, "Merkle proof"),
        ({"version": 2}, "version 1"),
    ]
    for change, message in changes:
        (path := tmp_path / "disclosure.json").write_text(json.dumps(disclosure | change))
        assert message in guide.run_failing_command("verify", str(path))


def test_an_attachment_needs_its_document_and_salt(guide: Devnet) -> None:
    guide.run_script("echo invoice > a.txt; cp a.txt b.txt")
    submit = (*SUBMIT, "--attachment=a.txt", f"--request-id={uuid4()}")
    record = guide.run_json_command(*submit, "--certificate-output=a.json")
    assert guide.run_json_command(*submit)["entry"] == record["entry"]
    options = ("--attachment=b.txt", "--certificate-output=b.json", *ENCRYPTION)
    guide.run_json_command(*SUBMIT, *options)
    guide.run_json_command("verify", "b.json", "--attachment=b.txt", READER_KEY)
    guide.run_json_command("verify", "a.json", "--attachment=b.txt", "--salt-file=a.txt.salt")
    row_count = len(export_rows(guide))
    for command, message in [
        ("verify a.json --attachment=b.txt", "is not the record's attachment"),
        ("verify a.json --attachment=scan.pdf --salt-file=a.txt.salt", "is not the record's"),
        ("verify a.json --attachment=a.txt --salt-file=missing", "missing"),
        ("verify b.json --attachment=b.txt", "is encrypted"),
        ("verify disclosure.json --attachment=a.txt", "has no attachment"),
        (f"{' '.join(SUBMIT)} --attachment=a.txt --salt-file=missing/salt", "stored salt"),
        (f"{' '.join(SUBMIT)} --attachment=a.txt --salt-file=b.txt", "64 hexadecimal digits"),
    ]:
        assert message in guide.run_failing_command(*command.split())
    assert len(export_rows(guide)) == row_count


def test_gateways_encrypt_retry_and_decrypt(guide: Devnet) -> None:
    recipients = ["member-1"]
    with Gateway(guide, *SENDER_KEYS) as sender, Gateway(guide, *SENDER_KEYS) as replica:
        position = sender.submit_record("secret", recipients=recipients)["position"]
        assert replica.submit_record("secret", recipients=recipients)["position"] == position
        replica.submit_record("secret", 409, recipients=["member-2"])
        sender.submit_record("refused", 503, recipients=["member-3"])
        for names in [["stranger"], None, ""]:
            sender.submit_record("refused", 400, recipients=names)
    with Gateway(guide, READER_KEY) as reader, Gateway(guide) as rival:
        record = reader.read_route(f"/v1/records/{position}")
        assert (record["encryption"], record["payload"]) == ("decrypted", "secret")
        record = rival.read_route(f"/v1/records/{position}")
        assert record["encryption"] == "encrypted" and "payload" not in record
        rival.submit_record("refused", 400, recipients=recipients)
    assert len(export_rows(guide)) == position + 1


def test_both_verifiers_treat_confidential_records_alike(guide: Devnet, tmp_path: Path) -> None:
    copy = get_payload(guide.run_json_command(*SUBMIT, "--payload=x", *ENCRYPTION))
    (tmp_path / "copy").write_bytes(copy)
    for name, payload_options in {
        "copy": (f"--payload-file={tmp_path}/copy",),
        "long": (f"--payload={'x' * 300}", *ENCRYPTION),
        "attachment": ("--attachment=scan.pdf", *ENCRYPTION),
    }.items():
        output = f"--certificate-output=alike-{name}.json"
        guide.run_json_command(*SUBMIT, "--stream=alike", "--may-create", output, *payload_options)
    guide.run_script("""
        kiravale stream alike --proof-output alike-proof.json
        jq '.content_key = "00" * 32' disclosure.json > alike-key.json
        jq '.version = 2' disclosure.json > alike-version.json
        install -m 644 member-1.pem alike-readable.pem
        printf '\\xef\\xbb\\xbfsecret\\r\\n' > alike-password
        openssl pkcs8 -topk8 -in member-1.pem -out alike.pem -passout file:alike-password
        echo secret > alike-plain-password
        openssl pkcs8 -topk8 -in member-1.pem -out alike-plain.pem -passout pass:secret""")
    names = ["copy", "long", "attachment", "proof", "key", "version"]
    documents = [
        "payment.json",
        "disclosure.json",
        "scan.json",
        *(f"alike-{it}.json" for it in names),
    ]
    keys = ["--encryption-key=member-2.pem", "--encryption-key=alike.pem"]
    plain_key = "--encryption-key=alike-plain.pem"
    output_path = tmp_path / "output"

    def run_verifier(*command: str | Path) -> tuple[int, str, Any]:
        password_path = "alike-plain-password" if plain_key in command else "alike-password"
        environment = guide.environment | {"KIRAVALE_KEY_PASSWORD_FILE": password_path}
        process = subprocess.run(
            command,
            cwd=guide.working_directory,
            env=environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert "Traceback" not in process.stderr, process.stderr
        output = output_path.exists() and (output_path.read_bytes(), output_path.stat().st_mode)
        output_path.unlink(missing_ok=True)
        return process.returncode, process.stdout, output

    statuses = set()
    for document in documents:
        for options in [
            [],
            keys,
            [keys[0], "--json"],
            [keys[0], plain_key],
            ["--encryption-key=alike-readable.pem"],
            [*keys, "--json"],
            [f"--payload-output={output_path}"],
            [*keys, f"--payload-output={output_path}"],
            [*keys, "--attachment=scan.pdf"],
            [*keys, "--attachment=payment.txt", "--salt-file=scan.pdf.salt"],
            ["--compact", f"--certificate-output={output_path}"],
        ]:
            arguments = ["verify", document, *options]
            expected = run_verifier("kiravale", *arguments)
            assert run_verifier(SDK_PYTHON, "-m", "kiravale", *arguments) == expected, arguments
            statuses.add(expected[0])
    assert statuses == {0, 1}
