"""A rejection never looks like a record, or like an absent request."""

import json
import subprocess
from uuid import uuid4

import pytest

from system_tests.gateway import Gateway
from system_tests.support import EXECUTABLE, SDK_PYTHON, TIMEOUT_S, Devnet
from system_tests.test_http import OPENAPI, call_operation, write_curl_config
from system_tests.test_streams import REJECTED_CODE, SUBMIT


def run_process(devnet: Devnet, *command: str) -> subprocess.CompletedProcess[str]:
    """Accepts any exit status."""
    return subprocess.run(
        command,
        cwd=devnet.working_directory,
        env=devnet.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


def submit_rejected_update(devnet: Devnet, *options: str) -> int:
    """Returns the position of the rejection."""
    command = (*SUBMIT, f"--stream={uuid4()}", "--expected-version=7", *options)
    return int(devnet.run_json_command(*command, expected_code=REJECTED_CODE)["entry"]["position"])


@pytest.mark.parametrize(
    "verifier", [[str(EXECUTABLE)], [SDK_PYTHON, "-m", "kiravale"]], ids=["rust", "python"]
)
def test_a_verifier_prints_a_rejection_and_exits_with_5(
    devnet: Devnet, verifier: list[str]
) -> None:
    name = f"{uuid4()}.json"
    submit_rejected_update(devnet, f"--certificate-output={name}")
    process = run_process(devnet, *verifier, "verify", name, f"--certificate-output=copy-{name}")
    assert "kind          rejection" in process.stdout
    assert (devnet.working_directory / f"copy-{name}").exists()
    assert process.returncode == REJECTED_CODE


def test_an_auditor_finds_the_record_and_the_rejection_of_one_id(devnet: Devnet) -> None:
    option = f"--request-id={uuid4()}"
    winner = devnet.run_json_command(*SUBMIT, option, f"--key={devnet.path}/keys/client-1.key")
    positions = [winner["entry"]["position"], submit_rejected_update(devnet, option)]
    key_option = f"--key={devnet.path}/keys/auditor-0.key"
    process = run_process(devnet, "kiravale", "get", option, key_option)
    assert f"positions {positions}" in process.stderr, process


@pytest.mark.parametrize("key_name", ["auditor-0", "governance-0"])
def test_get_with_another_key_than_a_clients_prints_a_rejection(
    devnet: Devnet, key_name: str
) -> None:
    option = f"--request-id={uuid4()}"
    position = submit_rejected_update(devnet, option)
    command = ("get", option, f"--key={devnet.path}/keys/{key_name}.key")
    certificate = devnet.run_json_command(*command, expected_code=REJECTED_CODE)
    assert certificate["entry"]["position"] == position


def test_get_by_position_prints_a_rejection_and_fails(devnet: Devnet) -> None:
    position = submit_rejected_update(devnet)
    command = ("get", f"--position={position}")
    certificate = devnet.run_json_command(*command, expected_code=REJECTED_CODE)
    assert certificate["entry"]["position"] == position


def test_the_gateway_tells_a_conflict_with_a_rejection_from_one_with_a_record(
    devnet: Devnet,
) -> None:
    streams = [{"name": "K843", "expected_version": 7}]
    with Gateway(devnet) as gateway:
        rejection = gateway.submit_record("K843", 409, streams=streams, version_observed=True)
        assert rejection["error"] == "stream_rejected"
        conflict = gateway.submit_record("K843", 409, payload="other")
    assert conflict["position"] == rejection["position"]
    assert conflict["error"] == "conflict_with_rejection"
    assert "already recorded" not in conflict["message"]


def test_a_lookup_over_http_finds_a_rejection_or_its_specification_excludes_it(
    devnet: Devnet,
) -> None:
    request_id = str(uuid4())
    submit_rejected_update(devnet, f"--request-id={request_id}")
    end_position = devnet.submit_record("K850", "x")["entry"]["position"]
    write_curl_config(devnet)
    body = {"request_ids": [request_id], "end_position": end_position}
    response = call_operation(devnet, "FindRequests", "/v1/lookups", body)
    is_excluded = "reject" in json.dumps(OPENAPI["paths"]["/v1/lookups"])
    assert response["expires_at"] != [None] or is_excluded
