"""A rejection never looks like a record, or like an absent request."""

import json
import subprocess
from uuid import uuid4

import pytest

from system_tests.expected_failures import mark_open_bug, require_promise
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


@mark_open_bug("L26")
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
    require_promise(process.returncode == REJECTED_CODE, f"exit status {process.returncode}")


@mark_open_bug("K842")
def test_an_auditor_finds_the_record_and_the_rejection_of_one_id(devnet: Devnet) -> None:
    option = f"--request-id={uuid4()}"
    winner = devnet.run_json_command(*SUBMIT, option, f"--key={devnet.path}/keys/client-1.key")
    positions = [winner["entry"]["position"], submit_rejected_update(devnet, option)]
    key_option = f"--key={devnet.path}/keys/auditor-0.key"
    process = run_process(devnet, "kiravale", "get", option, key_option)
    require_promise(f"positions {positions}" in process.stderr, f"{process}")


@mark_open_bug("K843")
def test_the_gateway_tells_a_conflict_with_a_rejection_from_one_with_a_record(
    devnet: Devnet,
) -> None:
    streams = [{"name": "K843", "expected_version": 7}]
    with Gateway(devnet) as gateway:
        rejection = gateway.submit_record("K843", 409, streams=streams, version_observed=True)
        assert rejection["error"] == "stream_rejected"
        conflict = gateway.submit_record("K843", 409, payload="other")
    assert conflict["position"] == rejection["position"]
    require_promise(conflict["error"] == "conflict_with_rejection", f"{conflict['error']=}")
    assert "already recorded" not in conflict["message"]


@mark_open_bug("K850")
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
    require_promise(response["expires_at"] != [None] or is_excluded, f"{response=}")
