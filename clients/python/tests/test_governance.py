"""A client follows the changes of the validator set and of the registered keys."""

import asyncio
import re
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from devnet import TIMEOUT_S, Devnet
from kiravale import (
    Client,
    ClientConfig,
    Consortium,
    EntryKind,
    Record,
    Signer,
    UnauthorizedError,
    UnknownValidatorSetError,
    format_json,
)


def build_record() -> Record:
    return Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"issued")


def test_a_client_continues_after_the_removal_of_its_home_validator(tmp_path: Path) -> None:
    with Devnet(tmp_path, validator_count=5) as devnet:
        consortium, genesis = devnet.read_consortium(), devnet.read_consortium().genesis
        removed_member = consortium.validators[1].member
        with Client(
            consortium, devnet.read_signer(), ClientConfig(home_member=removed_member)
        ) as client:
            certificates = [client.submit(build_record(), TIMEOUT_S)]
            output = devnet.run_governance(0, "propose", "remove-validator", removed_member)
            (proposal_id,) = set(re.findall(r"\b[0-9a-f]{64}\b", output))
            for member_index in [2, 3, 4]:
                devnet.run_governance(member_index, "approve", proposal_id)
            while len(consortium.committees) == 1:
                assert len(certificates) < 10_000, "the validator set does not change"
                certificates.append(client.submit(build_record(), TIMEOUT_S))
            certificates.append(client.submit(build_record(), TIMEOUT_S))
        assert removed_member not in [validator.member for validator in consortium.validators]

        with Client(Consortium(genesis), devnet.read_signer()) as client:
            head = client.get_latest_head(TIMEOUT_S)
            assert head and head.header.entry_count > certificates[-1].entry.position
            entries = (it for it in client.follow(0, TIMEOUT_S) if it.request.envelope.kind < 128)
            assert [next(entries) for _ in certificates] == [it.entry for it in certificates]
        devnet.run_command("export", "--output", tmp_path / "ledger.archive")

        with pytest.raises(UnknownValidatorSetError):
            Consortium(genesis).verify_certificate(certificates[-1])
        history_path = tmp_path / "history.json"
        history_path.write_text(format_json(consortium.get_history()))
        for certificate in [certificates[0], certificates[-1]]:
            Consortium.read_files(devnet.genesis_path, history_path).verify_certificate(certificate)
            (tmp_path / "certificate.json").write_text(format_json(certificate))
            devnet.run_command(
                "verify", tmp_path / "certificate.json", "--validator-sets", history_path
            )
        # An archive holds the set changes, so it needs only the genesis file.
        (tmp_path / "genesis.json").write_text(format_json(genesis))
        devnet.run_command(
            "audit", "verify", tmp_path / "ledger.archive", "--genesis", tmp_path / "genesis.json"
        )


def test_an_outside_key_submits_from_its_registration_until_its_revocation(
    devnet: Devnet, tmp_path: Path
) -> None:
    key, public_key_path = Ed25519PrivateKey.generate(), tmp_path / "public.pem"
    public_key_path.write_bytes(
        key.public_key().public_bytes(Encoding.PEM, PublicFormat.SubjectPublicKeyInfo)
    )
    consortium = devnet.read_consortium()
    signer, member = (
        Signer(key.public_key().public_bytes_raw(), key.sign),
        consortium.validators[0].member,
    )
    proof = asyncio.run(signer.prove_possession(consortium.ledger_id, member))
    devnet.run_governance(0, "register-client", public_key_path, "--proof", proof.hex())
    with Client(consortium, signer) as client:
        client.submit(build_record(), TIMEOUT_S)
        devnet.run_governance(0, "revoke-client", signer.public_key.hex())
        with pytest.raises(UnauthorizedError):
            client.submit(build_record(), TIMEOUT_S)


def test_a_governance_proof_equals_that_of_the_command(devnet: Devnet) -> None:
    ledger_id = devnet.read_consortium().ledger_id
    proof = asyncio.run(devnet.read_signer().prove_possession(ledger_id, "Bank 1", "governance"))
    options = ["--member", "Bank 1", "--role", "governance"]
    assert proof.hex() in devnet.run_command("prove-key", devnet.get_key_path(), *options)
