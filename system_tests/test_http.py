"""The examples in docs/http.md, and the responses against docs/openapi.yaml."""

import json
import os
import re
import ssl
import struct
from typing import Any
from uuid import UUID, uuid4

import jsonschema
import openapi_spec_validator
import pytest
import yaml

from system_tests.examples import read_examples
from system_tests.support import REPOSITORY, Devnet, wait_until

OPENAPI = yaml.safe_load((REPOSITORY / "docs/openapi.yaml").read_text())
OPERATIONS = [item for methods in OPENAPI["paths"].values() for item in methods.values()]
CURL = ("curl", "-sS", "-K", "validator.curlrc")
MAX_CONCURRENT_STREAMS_SETTING = 3
CURL_PIN_MISMATCH_CODE = 90


def write_curl_config(devnet: Devnet, options: str = "") -> None:
    devnet.run_script(f"kiravale token {options} --validator 0 --curl-config > validator.curlrc")


def call_operation(devnet: Devnet, operation_id: str, path: str, body: Any = None) -> Any:
    """Returns the response's body, which must match the schema for its status code."""
    body_options = [] if body is None else ["--json", json.dumps(body)]
    options = [*body_options, "--write-out", "\n%{http_code}", f"https://validator{path}"]
    text, status_code = devnet.run_command(*CURL, *options).rsplit("\n", 1)
    [responses] = [item["responses"] for item in OPERATIONS if item["operationId"] == operation_id]
    response = responses.get(status_code, responses["default"])
    if "$ref" in response:
        response = OPENAPI["components"]["responses"][response["$ref"].rsplit("/", 1)[1]]
    schema = response["content"]["application/json"]["schema"]
    jsonschema.validate(json.loads(text), schema | {"components": OPENAPI["components"]})
    return json.loads(text)


def sign_request(devnet: Devnet, *options: str) -> Any:
    command = ["kiravale", "sign", "--kind=payment_release", "--trade-id=LC-9", *options]
    return json.loads(devnet.run_command(*command))


def test_documented_examples_work(devnet: Devnet) -> None:
    scripts = read_examples("http.md")
    curl_output, _, openssl_output = map(devnet.run_script, scripts)
    assert "| MT700 issued" in curl_output
    assert '"trade_id": "LC-7"' in curl_output
    assert json.loads(openssl_output)["phase"] == "voting"


def test_curl_config_refuses_another_validator(devnet: Devnet) -> None:
    write_curl_config(devnet)
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    address = genesis["members"][1]["validator"]["api_address"]
    devnet.run_script(f"sed -i '/^connect-to/s/::[^\"]*/::{address}/' validator.curlrc")
    devnet.run_command(*CURL, "https://validator/v1/status", expected_code=CURL_PIN_MISMATCH_CODE)


def test_openapi_document_is_valid() -> None:
    openapi_spec_validator.validate(OPENAPI)


def test_every_rpc_has_an_operation() -> None:
    text = "".join(path.read_text() for path in (REPOSITORY / "proto").rglob("*.proto"))
    # Only validators call ExchangeCatchUp.
    rpc_names = set(re.findall(r"rpc (\w+)\(", text)) - {"ExchangeCatchUp"}
    assert {operation["operationId"] for operation in OPERATIONS} == rpc_names


def test_every_path_refuses_a_revoked_key(devnet: Devnet) -> None:
    def get_status_code(path: str) -> str:
        options = ["--output", os.devnull, "--write-out", "%{http_code}"]
        return devnet.run_command(*CURL, *options, f"https://validator{re.sub('[{}]', '', path)}")

    with devnet.register_temporary_client() as key_path:
        write_curl_config(devnet, f"--key {key_path}")
        wait_until(lambda: get_status_code("/v1/status") == "200")
    wait_until(lambda: get_status_code("/v1/status") == "401")
    assert {get_status_code(path) for path in OPENAPI["paths"]} == {"401"}


def test_a_relayed_request_of_a_revoked_key_keeps_its_certificate(new_devnet: Devnet) -> None:
    def submit_request(request: Any) -> Any:
        return call_operation(new_devnet, "Submit", "/v1/requests", request)

    write_curl_config(new_devnet)
    with new_devnet.register_temporary_client() as key_path:
        options = [f"--key={key_path}", f"--request-id={uuid4()}"]
        recorded, other = (sign_request(new_devnet, *options, f"--payload={it}") for it in "ab")
        entry = wait_until(lambda: submit_request(recorded).get("entry"))
    assert "unauthorized" in str(wait_until(lambda: submit_request(other).get("rejected")))
    assert submit_request(recorded).get("entry") == entry
    assert "rejected" in submit_request(other | {"signature": recorded["signature"]})


def test_responses_match_the_openapi_document(devnet: Devnet) -> None:
    write_curl_config(devnet)
    devnet.run_script(
        "kiravale submit --file - --import-id a"
        " <<< $'kind,trade_id,payload\\npayment_release,LC-9,x'"
    )
    request = sign_request(devnet, "--payload=paid")
    client, request_id = request["envelope"]["client"], request["envelope"]["request_id"]
    conflicting = sign_request(devnet, "--payload=other", f"--request-id={request_id}")
    forged = request | {"signature": "00" * 64}
    position = call_operation(devnet, "Submit", "/v1/requests", request)["entry"]["position"]
    evidence = devnet.sign_evidence(3)
    lookup = {"request_ids": [request_id, str(uuid4())], "end_position": position + 1}
    cases: list[tuple[str, str, Any, str]] = [
        ("Submit", "/v1/requests", conflicting, "conflict"),
        ("Submit", "/v1/requests", forged, "rejected"),
        ("Submit", "/v1/requests", {}, "error"),
        ("GetOutcome", f"/v1/requests/{client}/{request_id}", None, "entry"),
        ("FindRequests", "/v1/lookups", lookup, "expires_at"),
        ("GetEntry", f"/v1/entries/{position}", None, "entry"),
        ("GetEntry", f"/v1/entries/{position}?version=2", None, "member"),
        ("GetMemberProof", f"/v1/member-proofs/{client}", None, "member"),
        ("GetEntry", "/v1/entries/1000000", None, "absent_at_head"),
        ("ReadRange", "/v1/entries?start_position=0&max_count=100", None, "entries"),
        ("GetTimeline", "/v1/timeline?trade_id=LC-9", None, "entries"),
        ("GetTimeline", "/v1/timeline?governance=true", None, "entries"),
        ("GetTimeline", "/v1/timeline", None, "error"),
        ("SignCheckpoint", "/v1/checkpoints/1/signature", None, "signature"),
        ("SignCheckpoint", "/v1/checkpoints/0/signature", None, "error"),
        ("GetLatestHead", "/v1/latest-head", None, "head"),
        ("GetRegistry", "/v1/registry?clients_of=member-0", None, "clients"),
        ("GetSetChanges", "/v1/validator-sets", None, "changes"),
        ("SubmitEvidence", "/v1/evidence", evidence | {"accused": "00" * 32}, "error"),
        ("SubmitEvidence", "/v1/evidence", evidence, "standing"),
        ("GetStatus", "/v1/status", None, "peers"),
    ]
    for operation_id, path, body, expected_key in cases:
        assert expected_key in call_operation(devnet, operation_id, path, body), path
    outcomes = call_operation(devnet, "SubmitStream", "/v1/batches", [request, conflicting, forged])
    assert [next(iter(outcome)) for outcome in outcomes] == ["committed", "conflict", "rejected"]


@pytest.mark.parametrize("scheme", ["bearer", "BEARER  "])
def test_the_authorization_scheme_has_any_case(devnet: Devnet, scheme: str) -> None:
    write_curl_config(devnet)
    devnet.run_script(f"sed -i 's/Bearer/{scheme}/' validator.curlrc")
    assert "phase" in call_operation(devnet, "GetStatus", "/v1/status")


@pytest.mark.parametrize("protocol", ["--http1.1", "--http2"])
@pytest.mark.parametrize("size", ["1025K", "8M", "40M"])
def test_an_oversized_body_gets_its_status(devnet: Devnet, protocol: str, size: str) -> None:
    write_curl_config(devnet)
    devnet.run_command("truncate", "--size", size, "large.json")
    options = [protocol, "--data-binary", "@large.json", "--write-out", "%{http_code}"]
    output = devnet.run_command(*CURL, *options, "https://validator/v1/requests")
    assert output == '{"error":"the body exceeds the length limit of 1048576 bytes"}413'


def test_a_new_connection_allows_the_100_calls_that_clients_assume(devnet: Devnet) -> None:
    context = ssl.create_default_context()
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    with context.wrap_socket(devnet.connect_to_api(0)) as stream, stream.makefile("rb") as frames:
        stream.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n")
        settings = dict(struct.iter_unpack(">HI", frames.read(int.from_bytes(frames.read(9)[:3]))))
    assert settings[MAX_CONCURRENT_STREAMS_SETTING] >= 100


def sign_unchecked_request(devnet: Devnet, **fields: object) -> Any:
    """Signs an envelope with `fields` as docs/formats.md specifies, without the SDKs' checks."""
    request = sign_request(devnet, "--payload=x")
    envelope = request["envelope"] | fields
    trade_id = envelope["trade_id"].encode()
    message = (
        b"\x13kiravale/request/v1\1"
        + bytes.fromhex(envelope["ledger_id"] + envelope["client"])
        + struct.pack("<16sQBI", UUID(envelope["request_id"]).bytes, envelope["expires_at"], 3, 1)
        + bytes.fromhex(envelope["payload_digest"])
        + bytes([0, len(trade_id), *trade_id])
    )
    signature = devnet.sign_message(devnet.path / "keys/client-0.key", message)
    return request | {"envelope": envelope, "signature": signature}


@pytest.mark.parametrize("trade_id", ["", "LC-9 ", "LC\u00a09", "LC-9\u200b"], ids=ascii)
def test_a_validator_rejects_an_ambiguous_trade_id(devnet: Devnet, trade_id: str) -> None:
    write_curl_config(devnet)
    request = sign_unchecked_request(devnet, trade_id=trade_id)
    outcome = call_operation(devnet, "Submit", "/v1/requests", request)
    assert outcome["rejected"]["message"].startswith("trade_id ")


@pytest.mark.parametrize("expires_at", [2**53 - 1, 2**53 + 1, 2**63 - 1, 2**64 - 2, 2**64 - 1])
def test_a_certificate_survives_a_json_reader_with_doubles(devnet: Devnet, expires_at: int) -> None:
    write_curl_config(devnet)
    request = sign_unchecked_request(devnet, expires_at=expires_at)
    verify_after_rounding(devnet, call_operation(devnet, "Submit", "/v1/requests", request))


def test_evidence_survives_a_json_reader_with_doubles(devnet: Devnet) -> None:
    write_curl_config(devnet)
    evidence = devnet.sign_evidence(2, round_number=2**63 - 1)
    call_operation(devnet, "SubmitEvidence", "/v1/evidence", evidence)

    def find_conviction() -> Any:
        convictions = devnet.run_json_command("evidence", "list")
        return next((it for it in convictions if evidence["accused"] in str(it)), None)

    position = str(wait_until(find_conviction)["position"])
    command = f"kiravale evidence get --position {position} --output evidence.json >&2"
    verify_after_rounding(devnet, json.loads(devnet.run_script(f"{command}; cat evidence.json")))


def verify_after_rounding(devnet: Devnet, document: Any) -> None:
    """Since version 1.7, jq rounds only the numbers that it computes with."""
    (devnet.working_directory / "exact.json").write_text(json.dumps(document))
    devnet.run_script("jq '(.. | numbers) += 0' exact.json > rounded.json")
    devnet.run_command("kiravale", "verify", "rounded.json")
