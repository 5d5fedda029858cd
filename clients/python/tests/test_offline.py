"""Signing and reading without a running cluster."""

import shutil
import subprocess
from pathlib import Path

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from kiravale import Client, CommitCertificate, Consortium, EntryKind, Record, Signer, parse_json


def test_an_archive_or_a_backup_alone_gives_records_certificates_and_timelines(
    tmp_path: Path,
) -> None:
    records = [Record(EntryKind.PAYMENT_RELEASE, f"LC-{it % 2}", b"pay %d" % it) for it in range(9)]
    with Devnet(tmp_path, validator_count=5) as devnet:
        consortium = Consortium.read_files(shutil.copy(devnet.genesis_path, tmp_path))
        member = consortium.validators[1].member
        with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "a.key", 1)) as client:
            entries = [client.submit(record, TIMEOUT_S).entry for record in records]
        other_key = devnet.register_key(tmp_path / "b.key", 1).public_key.hex()
        devnet.pass_proposal("propose", "remove-validator", member)
        wait_until(lambda: member not in devnet.run_governance(0, "list"))
        with devnet.open_client() as client:
            last_entry = client.submit(records[0], TIMEOUT_S).entry
        devnet.run_command("export", "--output", tmp_path / "all.archive")
        positions = ["--start-position", entries[2].position, "--end-position", entries[6].position]
        devnet.run_command("export", "--output", tmp_path / "part.archive", *positions)
        devnet.run_command(
            "backup",
            "--data-directory",
            devnet.directory / "validator-0",
            "--output",
            tmp_path / "backup",
        )
    shutil.rmtree(devnet.directory)

    def read_certificates(arguments: str) -> list[CommitCertificate]:
        command = [str(EXECUTABLE), *arguments.split(), "--genesis", "genesis.json", "--json"]
        output = subprocess.check_output(command, cwd=tmp_path, text=True)
        texts = output.splitlines() if arguments.startswith("timeline") else [output]
        certificates = [parse_json(CommitCertificate, text) for text in texts]
        for certificate in certificates:
            consortium.verify_certificate(certificate)
        return certificates

    for source in ["all.archive", "backup"]:
        for arguments, expected in [
            ("timeline LC-1", entries[1::2]),
            (f"get --position {entries[4].position}", entries[4:5]),
            (f"get --request-id {records[8].request_id}", entries[8:]),
            (f"get --request-id {records[0].request_id} --client {other_key}", entries[:1]),
        ]:
            found = read_certificates(f"{arguments} --from {source}")
            assert [(it.entry, it.member) for it in found] == [(it, member) for it in expected]
    assert read_certificates("timeline LC-0 --from all.archive")[-1].entry == last_entry
    found = read_certificates("timeline LC-1 --from part.archive")
    assert [(it.entry, it.member) for it in found] == [(entries[3], None), (entries[5], None)]

    archive = (tmp_path / "all.archive").read_bytes()
    (tmp_path / "edited.archive").write_bytes(archive.replace(b"LC-1", b"LC-2", 1))
    for arguments in [
        "timeline LC-1 --from edited.archive",
        "get --position 0 --from part.archive",
        f"get --request-id {records[0].request_id} --from all.archive",
    ]:
        with pytest.raises(subprocess.CalledProcessError, match="status 1"):
            read_certificates(arguments)


def test_entries_that_are_signed_while_no_validator_runs_are_recorded_once(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        member = devnet.read_consortium().validators[1].member
    keys = [tmp_path / "governance.key", tmp_path / "client.key"]
    files = [tmp_path / "replacement.json", tmp_path / "registration.json"]
    for key_path in keys:
        devnet.run_command("keygen", key_path)
    devnet.run_governance(1, "replace-key", keys[0], "--signed-output", files[0])
    registration = ["register-client", keys[1], "--member", member, "--signed-output", files[1]]
    devnet.run_command("governance", "--key", keys[0], *registration)
    with Devnet(tmp_path) as devnet:
        for path in files:
            first, retry = (devnet.run_command("governance", "submit", path) for _ in range(2))
            assert first == retry
            assert "Proposal" not in first
        with Client(devnet.read_consortium(), Signer.read_key_file(keys[1])) as client:
            certificate = client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b""), TIMEOUT_S)
            assert client.attribute_certificate(certificate).member == member
