"""What a sender of an encrypted payload learns if that is not recorded."""

from typing import Any
from uuid import uuid4

from system_tests.gateway import Gateway
from system_tests.support import Devnet, wait_until
from system_tests.test_confidentiality import SUBMIT, get_payload, register_key
from system_tests.test_http import call_operation, sign_request, write_curl_config
from system_tests.test_row_results import build_row, submit_rows


def test_a_rejected_id_states_that_its_content_was_not_compared(new_devnet: Devnet) -> None:
    """K680 and K950."""
    devnet = new_devnet
    sender_key, _, _ = (register_key(devnet, member) for member in range(3))
    note, request_id = "its content was not compared", str(uuid4())
    update = {
        "payload": "first",
        "recipients": ["member-1"],
        "streams": [{"name": "once", "expected_version": 0}],
    }
    changes: list[dict[str, Any]] = [{}, {"payload": "other"}, {"recipients": ["member-2"]}, {}]
    with Gateway(devnet, sender_key) as gateway:
        winner = gateway.submit_record("winner", 200, **update)
        responses = [gateway.submit_record(request_id, 409, **update | it) for it in changes]
        longer = gateway.submit_record(request_id, 409, **update | {"payload": "a longer one"})
    assert {(it["error"], it["position"]) for it in responses} == {
        ("stream_rejected", longer["position"])
    }
    assert all(note in it["message"] for it in responses)
    assert longer["error"] == "conflict_with_rejection"
    entry = devnet.run_json_command("get", f"--position={winner['position']}")["entry"]
    assert entry["request"]["envelope"]["expires_at"] - entry["timestamp"] < 360_000

    row = build_row("LC-9", "paid", stream="once", expected_version=0)
    options = (sender_key, "--recipients=member-1")
    base = ("submit", "--kind=payment_release", "--trade-id=LC-9", "--stream=once", *options)
    submit = (*base, "--expected-version=0", f"--request-id={row['request_id']}")
    for payload in ["paid", "owed"]:
        assert note in devnet.run_failing_command(*submit, f"--payload={payload}", expected_code=5)
        _, [result] = submit_rows(devnet, [row | {"payload": payload}], *options)
        assert note in result["rejection"]


def test_the_refusal_of_a_payload_for_a_retired_key_names_that(new_devnet: Devnet) -> None:
    """K1049."""
    devnet = new_devnet
    sender_key, _ = register_key(devnet, 0), register_key(devnet, 1)
    record = devnet.run_json_command(*SUBMIT, "--payload=x", "--recipients=member-1", sender_key)
    (devnet.working_directory / "ciphertext").write_bytes(get_payload(record))
    register_key(devnet, 1)
    write_curl_config(devnet)

    def read_refusal() -> Any:
        request = sign_request(devnet, "--payload-file=ciphertext")
        return call_operation(devnet, "Submit", "/v1/requests", request).get("refused")

    assert wait_until(read_refusal)["reason"] == "retired_encryption_key"
    submit = (*SUBMIT, "--payload-file=ciphertext", "--timeout-s=3")
    wait_until(lambda: "a key that was replaced" in devnet.run_failing_command(*submit))
