"""Signed lies to readers become evidence in the ledger."""

import json
import socket
from typing import Any

from system_tests.support import SDK_PYTHON, Devnet, wait_until


def wait_for_evidence(devnet: Devnet) -> Any:
    """Returns the offline verdict on the only evidence entry."""
    (conviction,) = wait_until(lambda: devnet.run_json_command("evidence", "list"))
    devnet.run_script(f"kiravale evidence get --position {conviction['position']} --output e.json")
    verdict = devnet.run_json_command("verify", "e.json")
    output = devnet.run_command(SDK_PYTHON, "-m", "kiravale", "verify", "e.json", "--json")
    assert json.loads(output) == verdict
    return verdict


def test_a_replica_that_signs_a_false_history_is_flagged(new_devnet: Devnet) -> None:
    devnet = new_devnet
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    key_path = str(devnet.path / "keys/auditor-0.key")
    public_key = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    replica = f"--replica {address} --replica-key {public_key}"
    entry = devnet.submit_record("LC-1", "x")["entry"]
    devnet.run_script(
        f"kiravale init --data-directory=replica --replica {address} --key {key_path}"
    )
    faults = {"false_history": {"start": 0}}
    (devnet.working_directory / "replica/faults.json").write_text(json.dumps(faults))

    def is_replica_current() -> bool:
        (report,) = json.loads(devnet.run_script(f"kiravale status {replica} --json || true"))
        status = report.get("status") or {}
        return bool(status.get("phase") == "replica" and status["entry_count"] > entry["position"])

    with devnet.start_command("", "run", "--data-directory=replica"):
        wait_until(is_replica_current)
        output = devnet.run_script(f"kiravale get --position {entry['position']} {replica} --json")
    assert json.loads(output)["entry"] == entry
    expected = {"auditor": "auditor-0", "accused": public_key, "offense": "false_response"}
    assert wait_for_evidence(devnet) == expected
    assert "flagged already" in devnet.run_script("kiravale evidence submit e.json")


def test_a_denial_of_the_record_of_another_key_is_flagged(new_devnet: Devnet) -> None:
    """A quorum has registered the record's signer, so its member proof has several entries."""
    devnet = new_devnet
    devnet.run_script("kiravale keygen second.key")
    devnet.pass_proposal("register-client second.key --member member-0", [1, 2, 3])
    record = ["--kind=payment_release", "--trade-id=LC-1", "--payload=x", "--key=second.key"]
    entry = devnet.run_json_command("submit", *record)["entry"]
    devnet.wait_until_voting(0)
    devnet.inject_faults(0, sends_false_replies=True)

    def is_flagged_after_lookup() -> bool:
        request_id = entry["request"]["envelope"]["request_id"]
        assert devnet.run_json_command("get", f"--request-id={request_id}")["entry"] == entry
        return bool(devnet.run_json_command("evidence", "list"))

    wait_until(is_flagged_after_lookup)
    assert wait_for_evidence(devnet)["member"] == "member-0"
    offense = json.loads((devnet.working_directory / "e.json").read_text())["offense"]
    assert len(offense["false_absence"]["member_proof"]) == 3
