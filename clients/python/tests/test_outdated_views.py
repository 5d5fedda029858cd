"""Calls of a client that lacks the current validator set, and to validators that lack an entry."""

import json
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from interceptor import Call, Interceptor
from kiravale import Client, Consortium, Evidence, read_json_file
from test_reads import build_record, copy_genesis, rotate_key, wait_for_set


@pytest.mark.parametrize("is_linearizable", [False, True])
def test_lagging_validators_hide_no_member(tmp_path: Path, is_linearizable: bool) -> None:
    called_indexes = set[int]()

    async def deny_first_proof(call: Call, response: Any) -> None:
        if call.method == "GetMemberProof" and call.validator_index not in called_indexes:
            called_indexes.add(call.validator_index)
            response.Clear()

    with Devnet(tmp_path) as devnet, Interceptor(devnet) as proxy, proxy.open_client() as client:
        signer = devnet.register_key(tmp_path / "new.key")
        client.get_latest_head(TIMEOUT_S)
        proxy.alter_response = deny_first_proof
        if is_linearizable:
            assert client.find_member(signer.public_key) == "member-0"
            return
        options = ["--kind=payment_release", "--trade-id=LC-1", "--payload=paid", "--json"]
        output = devnet.run_command("submit", "--key", tmp_path / "new.key", *options)
        client.get_latest_head(TIMEOUT_S)
        certificate = client.get_entry(json.loads(output)["entry"]["position"])
        assert certificate
        with proxy.open_client() as new_client:
            assert new_client.attribute_certificate(certificate).member == "member-0"


def test_evidence_and_the_console_learn_a_set_in_which_all_keys_are_new(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        with devnet.open_client() as client:
            client.submit(build_record(), TIMEOUT_S)
        devnet.inject_faults(0, {"false_history": {"start": 0}})
        wait_until(lambda: bool(json.loads(devnet.run_command("evidence", "list", "--json"))))
        devnet.inject_faults(0, {})
        position = json.loads(devnet.run_command("evidence", "list", "--json"))[0]["position"]
        path = tmp_path / "evidence.json"
        for index in range(4):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
        devnet.run_command("evidence", "get", "--position", position, "--output", path)
        paths = [copy_genesis(devnet.genesis_path, tmp_path / str(it)) for it in range(4)]
        devnet.run_command("evidence", "submit", path, "--genesis", paths[0])
        devnet.run_command("evidence", "submit", path, "--genesis", paths[1], "--validator=1")
        with Client(Consortium.read_files(paths[2]), devnet.read_signer()) as client:
            assert not client.submit_evidence(read_json_file(Evidence, path))
        wait_for_console_status(devnet, paths[3])


def test_a_submission_learns_rotated_keys(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        for index in range(4):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
        consortium = Consortium.read_files(copy_genesis(devnet.genesis_path, tmp_path / "client"))
        with Client(consortium, devnet.read_signer()) as client:
            client.submit(build_record(), TIMEOUT_S)
    assert len(consortium.committees) == 5


def wait_for_console_status(devnet: Devnet, genesis_path: Path) -> None:
    command = [str(EXECUTABLE), "console", "--genesis", str(genesis_path)]
    environment = devnet.build_environment()
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as console:
        try:
            assert console.stdout
            url, token = console.stdout.readline().split()[1].split("#")
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            opener.addheaders = [("Authorization", f"Bearer {token}")]

            def has_status() -> bool:
                with opener.open(f"{url}api/overview") as response:
                    return bool(json.load(response)["status"])

            wait_until(has_status)
        finally:
            console.kill()
