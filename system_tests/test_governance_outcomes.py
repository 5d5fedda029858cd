"""What `kiravale governance` signs and reports, despite a thief, a faulty validator or a loss."""

import json
from http.client import HTTPConnection
from typing import Any

from system_tests.faulty_api import ResponseEditor, edit_responses
from system_tests.support import TIMEOUT_S, Devnet


def generate_key(devnet: Devnet, path: str) -> str:
    return str(devnet.run_json_command("keygen", path)["public_key"])


def read_members(devnet: Devnet) -> Any:
    return devnet.run_json_command("governance", "list")["members"]


def build_command(devnet: Devnet, member: int, *arguments: str) -> list[str]:
    return ["governance", "--key", devnet.get_governance_key(member), *arguments]


def test_a_quorum_replaces_a_key_whose_thief_copies_the_proof(new_devnet: Devnet) -> None:
    devnet = new_devnet
    public_key, member = generate_key(devnet, "new.key"), read_members(devnet)[3]["name"]

    def build_arguments(*options: str) -> list[str]:
        arguments = ["prove-key", "new.key", "--member", member, *options]
        proof = json.loads(devnet.run_command("kiravale", *arguments))["proof"]
        return [public_key, "--proof", proof, "--member", member]

    error = devnet.run_failing_command(*build_command(devnet, 0, "replace-key", *build_arguments()))
    assert "--role governance" in error
    arguments = build_arguments("--role", "governance")
    outcome = devnet.run_json_command(*build_command(devnet, 0, "replace-key", *arguments))
    assert outcome["key"]["proof"] in arguments
    error = devnet.run_failing_command(*build_command(devnet, 3, "register-client", *arguments))
    assert "proof of possession" in error
    for approver in [1, 2]:
        devnet.run_json_command(*build_command(devnet, approver, "approve", outcome["proposal"]))
    assert read_members(devnet)[3]["governance_key"] == public_key


def test_a_false_registry_changes_neither_a_signature_nor_the_list(devnet: Devnet) -> None:
    members = read_members(devnet)
    own_key, other_key = (bytes.fromhex(members[index]["governance_key"]) for index in [0, 3])

    def swap_keys(_: bytes, data: bytes) -> bytes:
        if own_key not in data or other_key not in data:
            return data
        return other_key.join(part.replace(other_key, own_key) for part in data.split(own_key))

    generate_key(devnet, "system.key")
    with edit_responses(devnet, {0: swap_keys}) as genesis:
        command = build_command(devnet, 0, genesis)
        outcome = devnet.run_json_command(*command, "register-client", "system.key")
        assert (outcome["member"], outcome["proposal"]) == (members[0]["name"], None)
        assert devnet.run_json_command(*command, "list")["members"] == members


def test_a_key_replacement_whose_reply_is_lost_has_an_unknown_outcome(devnet: Devnet) -> None:
    public_key = generate_key(devnet, "replacement.key")
    set_hash = devnet.submit_record("LC-1", "x")["head"]["header"]["validator_set_hash"]

    def drop_certificate(request_bytes: bytes, data: bytes) -> bytes:
        is_submitted = bytes.fromhex(public_key) in request_bytes
        return b"" if is_submitted and bytes.fromhex(set_hash) in data else data

    with edit_responses(devnet, dict.fromkeys(range(4), drop_certificate)) as genesis:
        command = build_command(devnet, 2, genesis, "replace-key", "replacement.key")
        assert "the outcome is unknown" in devnet.run_failing_command(*command)
    assert read_members(devnet)[2]["governance_key"] == public_key


def test_a_client_key_submits_its_own_revocation(devnet: Devnet) -> None:
    key_path = str(devnet.path / "keys/client-1.key")
    arguments = ["revoke-client", key_path, "--signed-output", "revocation.json"]
    devnet.run_json_command(*build_command(devnet, 1, *arguments))
    outcome = devnet.run_json_command("governance", "--key", key_path, "submit", "revocation.json")
    assert outcome == devnet.run_json_command("governance", "submit", "revocation.json")


def test_a_resubmitted_address_change_reports_its_original_effect(new_devnet: Devnet) -> None:
    devnet = new_devnet
    validator = json.loads((devnet.path / "genesis.json").read_text())["members"][3]["validator"]
    addresses = {"executed.json": validator["api_address"], "proposed.json": "127.0.0.1:1"}
    command = build_command(devnet, 3, "change-addresses")
    command += ["--peer-address", validator["peer_address"]]
    for path, address in addresses.items():
        devnet.run_json_command(*command, "--api-address", address, "--signed-output", path)

    def submit_files() -> list[Any]:
        return [devnet.run_json_command("governance", "submit", it)["proposal"] for it in addresses]

    proposals = submit_files()
    assert proposals[0] is None
    devnet.run_json_command(*build_command(devnet, 3, "withdraw", proposals[1]))
    assert submit_files() == proposals


def test_a_rejected_file_is_never_recorded_although_it_becomes_valid(devnet: Devnet) -> None:
    public_key = generate_key(devnet, "late.key")
    arguments = ["revoke-client", public_key, "--signed-output", "early.json"]
    devnet.run_json_command(*build_command(devnet, 0, *arguments))
    assert "was rejected" in devnet.run_failing_command("governance", "submit", "early.json")
    devnet.run_json_command(*build_command(devnet, 0, "register-client", "late.key"))
    assert "was rejected" in devnet.run_failing_command("governance", "submit", "early.json")
    registry = devnet.run_json_command("governance", "list", "--clients", "member-0")
    assert public_key in registry["clients"]


def test_a_governance_key_gets_no_absence_of_its_members_record(devnet: Devnet) -> None:
    request_id = devnet.submit_record("LC-1", "x")["entry"]["request"]["envelope"]["request_id"]
    options = [f"--key={devnet.get_governance_key(0)}", f"--request-id={request_id}"]
    assert "needs --client" in devnet.run_failing_command("get", *options, "--validator=0")


def test_an_addition_from_a_public_key_needs_its_proof(devnet: Devnet) -> None:
    public_key = generate_key(devnet, "joining.key")
    generate_key(devnet, "joining-validator.key")
    devnet.run_script(
        f"kiravale describe member Joining --governance-key {public_key} "
        "--validator-key joining-validator.key "
        "--peer-address 127.0.0.1:1 --api-address 127.0.0.1:2 > joining.toml"
    )
    command = build_command(devnet, 0, "propose", "add-validator", "joining.toml")
    assert "prove-key --role governance" in devnet.run_failing_command(*command)
    arguments = ["prove-key", "joining.key", "--member", "Joining", "--role", "governance"]
    proof = json.loads(devnet.run_command("kiravale", *arguments))["proof"]
    proposal = devnet.run_json_command(*command, "--proof", proof)["proposal"]
    devnet.run_json_command(*build_command(devnet, 0, "withdraw", proposal))


def test_an_offline_replacement_has_a_governance_proof(new_devnet: Devnet) -> None:
    devnet = new_devnet
    generate_key(devnet, "signer.key")
    devnet.run_json_command(*build_command(devnet, 1, "replace-key", "signer.key"))
    for member in ["member-2", "member-1"]:
        generate_key(devnet, f"{member}.key")
        arguments = [f"{member}.key", "--member", member]
        options = ["--key=signer.key", f"--signed-output={member}.json"]
        devnet.run_json_command("governance", *options, "replace-key", *arguments)
        outcome = devnet.run_json_command("governance", "submit", f"{member}.json")
        expected = devnet.run_command("kiravale", "prove-key", *arguments, "--role", "governance")
        assert outcome["key"] == json.loads(expected)
        assert outcome == devnet.run_json_command("governance", "submit", f"{member}.json")


def test_a_false_registry_hides_no_record_from_the_console(devnet: Devnet) -> None:
    entry = devnet.submit_record("LC-1", "x")["entry"]
    envelope = entry["request"]["envelope"]

    def hide_client(_: bytes, data: bytes) -> bytes:
        key = bytes.fromhex(envelope["client"])
        return data.replace(key, bytes(32)) if b"member-3" in data else data

    with (
        edit_responses(devnet, {0: hide_client}) as genesis,
        devnet.start_command(r"http://(\S+)/#(\w+)\n", "console", genesis) as match,
    ):
        connection = HTTPConnection(match[1], timeout=TIMEOUT_S)
        path = f"/api/search/request?text={envelope['request_id']}"
        connection.request("GET", path, headers={"Authorization": f"Bearer {match[2]}"})
        body = connection.getresponse().read().decode()
        connection.close()
    assert "LC-1" in body


def test_list_needs_no_two_equal_lists_of_proposals(devnet: Devnet) -> None:
    ids = []
    for name in ["stable", "transient"]:
        generate_key(devnet, f"{name}.key")
        devnet.run_script(f"kiravale describe auditor {name} --key {name}.key > {name}.toml")
        command = build_command(devnet, 3, "propose", "add-auditor", f"{name}.toml")
        ids.append(devnet.run_json_command(*command)["proposal"])

    def build_editor(validator: int) -> ResponseEditor:
        """As if each validator answered between other changes of the second proposal."""
        return lambda _, data: data.replace(b"transient", b"version-%d" % validator)

    with edit_responses(devnet, {it: build_editor(it) for it in range(4)}) as genesis:
        proposals = devnet.run_json_command("governance", "list", genesis)["proposals"]
    assert [proposal["id"] for proposal in proposals] == ids[:1]
