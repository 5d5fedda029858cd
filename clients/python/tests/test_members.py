"""Request ids and records belong to members, whichever of their keys signs."""

import csv
import dataclasses
import io
import json
import re
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from kiravale import Client, ConflictError, EntryKind, Record, Signer, format_json


def test_a_retry_with_a_replacement_key_gets_the_original_certificate(
    devnet: Devnet, tmp_path: Path
) -> None:
    outbox = [Record(EntryKind.PAYMENT_RELEASE, "LC-outbox", b"%d" % it) for it in range(40)]
    with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "old.key")) as client:
        originals = [client.submit(record, TIMEOUT_S).entry for record in outbox[:20]]
    devnet.run_governance(0, "revoke-client", tmp_path / "old.key")
    with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "new.key")) as client:
        entries = [client.submit(record, TIMEOUT_S).entry for record in outbox]
        assert entries[:20] == originals
        with pytest.raises(ConflictError):
            client.submit(dataclasses.replace(outbox[0], payload=b"other"), TIMEOUT_S)
    with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "b.key", 1)) as client:
        assert client.submit(outbox[0], TIMEOUT_S).entry.position > entries[-1].position

    selector = ["--key", tmp_path / "new.key", "--request-id", outbox[0].request_id, "--json"]
    submit = ["submit", *selector, "--kind", "payment_release", "--trade-id", "LC-outbox"]
    for command in [[*submit, "--payload", "0"], ["get", *selector]]:
        assert json.loads(devnet.run_command(*command))["entry"]["position"] == entries[0].position
    with pytest.raises(subprocess.CalledProcessError):
        devnet.run_command(*submit, "--payload", "other")
    request = devnet.run_command("sign", *selector[:-1], *submit[-4:], "--payload", "0")
    curl = [*devnet.build_curl_command("/v1/requests", tmp_path / "new.key"), "--json", request]
    assert json.loads(subprocess.check_output(curl))["entry"]["position"] == entries[0].position


def verify_in_isolation(devnet: Devnet, directory: Path, text: str) -> str | None:
    """Returns the output of both verifiers, which get no other file than the genesis file."""
    (directory / "certificate.json").write_text(text)
    genesis_path = shutil.copy(devnet.genesis_path, directory)
    arguments = ["verify", str(directory / "certificate.json"), "--genesis", str(genesis_path)]
    first, second = (
        subprocess.run([*program, *arguments], capture_output=True, text=True, check=False)
        for program in ([str(EXECUTABLE)], [sys.executable, "-m", "kiravale"])
    )
    assert (first.returncode, first.stdout) == (second.returncode, second.stdout), second.stderr
    return first.stdout if first.returncode == 0 else None


def search_console(devnet: Devnet, record: Record, *options: str) -> list[dict[str, object]]:
    command, environment = [str(EXECUTABLE), "console", *options], devnet.build_environment()
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout
            match = re.search(r"(http://[\d.:]+).*(\w{64})", process.stdout.readline())
            assert match
            url = f"{match[1]}/api/search/request?text={record.request_id}"
            request = urllib.request.Request(url, headers={"Authorization": f"Bearer {match[2]}"})
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            with opener.open(request, timeout=TIMEOUT_S) as response:
                return list(json.load(response)["entries"])
        finally:
            process.terminate()


def test_every_output_names_a_removed_member_for_a_key_that_a_quorum_registered(
    tmp_path: Path,
) -> None:
    with Devnet(tmp_path, validator_count=5) as devnet:
        member, key_path = devnet.read_consortium().validators[1].member, tmp_path / "new.key"
        devnet.run_command("keygen", key_path)
        devnet.pass_proposal("register-client", key_path, "--member", member)
        with Client(devnet.read_consortium(), Signer.read_key_file(key_path)) as client:
            record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")
            position = client.submit(record, TIMEOUT_S).entry.position
        devnet.pass_proposal("propose", "remove-validator", member)
        wait_until(lambda: member not in devnet.run_governance(0, "list"))
        devnet.run_command(
            "submit", "--kind", "letter_of_credit", "--trade-id", "2", "--payload", ""
        )

        path = tmp_path / "file.json"
        text = devnet.run_command("get", "--position", position, "--certificate-output", path)
        assert f"member        {member}\n" in text
        assert verify_in_isolation(devnet, tmp_path, path.read_text()) == text
        assert member in devnet.run_command("timeline", "LC-1")
        rows = [
            *search_console(devnet, record),
            json.loads(devnet.run_command("timeline", "LC-1", "--json")),
            json.loads(devnet.run_command("export").splitlines()[position]),
            list(csv.DictReader(io.StringIO(devnet.run_command("export", "--format", "csv"))))[
                position
            ],
        ]
        command = [str(EXECUTABLE), "subscribe", "--kind", "payment_release"]
        with subprocess.Popen(
            command, env=devnet.build_environment(), stdout=subprocess.PIPE
        ) as process:
            assert process.stdout
            line = process.stdout.readline()
            process.terminate()
        assert [row["member"] for row in [*rows, json.loads(line)]] == [member] * 5

        with devnet.open_client() as client:
            certificate = client.get_entry(position)
            assert certificate
            python_text = format_json(client.attribute_certificate(certificate))
        command = devnet.build_curl_command(
            f"/v1/entries/{position}?version=2", devnet.get_key_path()
        )
        http_text = subprocess.check_output(command, text=True)
    for text in [python_text, http_text]:
        assert f"member        {member}\n" in (verify_in_isolation(devnet, tmp_path, text) or "")
    document = json.loads(path.read_text())
    proof = document["member_proof"]
    edits: list[dict[str, object]] = [
        {"member": "other"},
        {"member_proof": proof[:-1]},
        {"member_proof": [*proof[:-1], proof[-2]]},
        {"set_changes": []},
        {"version": 1},
    ]
    for edit in edits:
        assert verify_in_isolation(devnet, tmp_path, json.dumps(document | edit)) is None


def test_a_proposal_does_not_attribute_a_key_to_another_member(
    devnet: Devnet, tmp_path: Path
) -> None:
    owner, other = (it.member for it in devnet.read_consortium().validators[2:])
    devnet.run_command("keygen", path := tmp_path / "new.key")
    devnet.run_governance(2, "register-client", path, "--member", other)
    devnet.run_governance(2, "register-client", path)
    entries = []
    for signer in [Signer.read_key_file(path), devnet.register_key(tmp_path / "other.key", 3)]:
        with Client(devnet.read_consortium(), signer) as client:
            entries.append(
                client.submit(Record(EntryKind.PAYMENT_RELEASE, "3", b""), TIMEOUT_S).entry
            )
    with devnet.open_client() as client:
        updates = client.subscribe(entries[0].position, members=[other], timeout_s=TIMEOUT_S)
        assert next(entry for update in updates for entry in update.entries) == entries[1]
        assert client.find_member(entries[0].request.envelope.client) == owner
