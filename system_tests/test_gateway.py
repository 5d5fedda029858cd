"""What docs/gateway.md promises."""

import base64
import hashlib
import json
import socket
import ssl
import struct
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import islice
from typing import Any
from urllib.parse import quote
from uuid import UUID, uuid4

import openapi_spec_validator
import pytest
import yaml

from system_tests.examples import read_examples
from system_tests.gateway import (
    OPENAPI,
    READ_ONLY_TOKEN,
    TOKEN,
    Gateway,
    find_free_port,
    is_listening,
    iter_events,
)
from system_tests.support import TIMEOUT_S, Devnet, wait_until

RECORD = {"kind": "payment_release", "trade_id": "LC-1", "payload": "paid"}


@pytest.fixture(scope="module")
def gateway(devnet: Devnet) -> Iterator[Gateway]:
    with Gateway(devnet) as gateway:
        yield gateway


def verify_certificate(devnet: Devnet, response: Any, expected_code: int = 0) -> str:
    """Verifies it from the genesis file alone."""
    (devnet.working_directory / "response.json").write_text(json.dumps(response["certificate"]))
    command = ("kiravale", "verify", "response.json", "--validator-sets=absent.json")
    return devnet.run_command(*command, expected_code=expected_code)


def test_documented_example_works(devnet: Devnet) -> None:
    [script] = read_examples("gateway.md")
    script = script.replace("8080", str(find_free_port()))
    output = devnet.run_script(f"trap 'kill $! 2>/dev/null || true' EXIT\n{script}")
    assert "| MT700 issued" in output
    assert '"payload":"MT700 issued"' in output


def test_served_openapi_file_and_metrics_are_valid(gateway: Gateway) -> None:
    openapi_spec_validator.validate(OPENAPI)
    with gateway.open_call("/openapi.yaml", authorization="") as response:
        assert yaml.safe_load(response) == OPENAPI
    with gateway.open_call("/metrics") as response:
        subprocess.run(["promtool", "check", "metrics"], input=response.read(), check=True)


def test_a_key_has_one_outcome_on_every_replica(devnet: Devnet, gateway: Gateway) -> None:
    key = "Zahlung für 7/1"
    assert gateway.call_route(f"/v1/records?idempotency_key={quote(key)}")[0] == 404
    position = gateway.submit_record(key)["position"]
    with devnet.register_temporary_client() as path, Gateway(devnet, f"--key={path}") as replica:
        assert replica.submit_record(key)["position"] == position
        own_outcome = replica.submit_record("signed by a registered key")
        replica.kill_process()
        replica.start_process()
        assert replica.submit_record(key, after="never recorded")["position"] == position
        conflict = replica.submit_record(key, 409, payload="other")
        found = replica.read_route(f"/v1/records?idempotency_key={quote(key)}")
    assert (conflict["error"], conflict["position"]) == ("conflict", position)
    assert found["position"] == position
    assert f"| {key}" in verify_certificate(devnet, conflict)
    assert "member-0" in verify_certificate(devnet, own_outcome)


def test_request_id_follows_the_documented_derivation(gateway: Gateway) -> None:
    tag, key, uetr = b"kiravale/idempotency-key/v1", b"outbox/1", str(uuid4())
    digest = bytearray(hashlib.sha256(tag + b"\0" + struct.pack("<I", len(key)) + key).digest())
    digest[6], digest[8] = digest[6] & 0x0F | 0x80, digest[8] & 0x3F | 0x80
    assert gateway.submit_record(key.decode())["request_id"] == str(UUID(bytes=bytes(digest[:16])))
    assert gateway.submit_record(uetr)["request_id"] == uetr


def test_after_orders_records_across_replicas(devnet: Devnet, gateway: Gateway) -> None:
    with Gateway(devnet, "--validator=1") as replica, ThreadPoolExecutor() as pool:
        second = pool.submit(replica.submit_record, "second", after="first")
        wait_until(lambda: replica.get_usage("pending_records"))
        replica.submit_record("unrelated")
        assert not second.done()
        assert gateway.submit_record("first")["position"] < second.result()["position"]


def test_the_loser_of_a_race_gets_a_certified_rejection(devnet: Devnet, gateway: Gateway) -> None:
    name = "@member-0/payment 881"
    assert gateway.read_route(f"/v1/streams/{quote(name)}")["version"] == 0
    creation = {"name": name, "expected_version": 0, "writers": ["member-0", "member-1"]}
    release = {"name": name, "expected_version": 1, "writers": "nobody"}
    gateway.submit_record("due", streams=[creation])
    with Gateway(devnet, f"--key={devnet.path}/keys/client-1.key") as rival:
        winner = rival.submit_record("release", streams=[release], version_observed=True)
    loser = gateway.submit_record("release", 409, streams=[release], version_observed=True)
    assert (winner["streams"][0]["version"], loser["error"]) == (2, "stream_rejected")
    assert loser["rejection"]["last_position"] == winner["position"]
    assert loser["rejection"]["last_writer"] == "member-1"
    assert "by member-1" in verify_certificate(devnet, loser, expected_code=5)
    retry = gateway.submit_record("release", 409, streams=[release], version_observed=True)
    assert retry["position"] == loser["position"]
    assert gateway.call_route("/v1/records?idempotency_key=release")[0] == 409
    assert gateway.read_route(f"/v1/records/{loser['position']}")["kind"] == "rejection"
    stream = gateway.read_route(f"/v1/streams/{quote(name, safe='')}")
    assert (stream["version"], stream["writers"], stream["has_more"]) == (2, "nobody", False)
    assert [record["member"] for record in stream["records"]] == ["member-0", "member-1"]

    later = gateway.submit_record("after the rejection")
    for query, expected in [("", later), ("all_entries=true", loser)]:
        path, last_id = f"/v1/events?{query}", str(winner["position"])
        with gateway.open_call(path, last_event_id=last_id) as response:
            event = next(it for it in iter_events(response) if "data" in it)
            assert event["id"] == str(expected["position"])


@pytest.mark.parametrize("payload", [b"", b"\xff", b"a\0b", b"\1" * (256 << 10)], ids=len)
def test_a_payload_is_returned_unchanged(gateway: Gateway, payload: bytes) -> None:
    encoded = base64.b64encode(payload).decode()
    position = gateway.submit_record(str(uuid4()), payload=None, payload_base64=encoded)["position"]
    record = gateway.read_route(f"/v1/records/{position}?certificate=none")
    assert "certificate" not in record
    if b"\0" in payload or b"\xff" in payload:
        assert record["payload_base64"] == encoded
    else:
        assert record["payload"] == payload.decode()
        retry = gateway.submit_record(record["request_id"], payload=record["payload"])
        assert retry["position"] == position


def test_pages_of_a_trade_and_of_a_stream_hold_every_record(gateway: Gateway) -> None:
    def submit_record(index: int) -> Any:
        update, payload = {"name": "long", "may_create": True}, "x" * 10_000
        key = f"long/{index}"
        return gateway.submit_record(key, trade_id="LC/long", payload=payload, streams=[update])

    with ThreadPoolExecutor(32) as pool:
        expected = sorted(outcome["position"] for outcome in pool.map(submit_record, range(300)))
    path = "/v1/trades/LC/long?certificate=compact"
    pages = [gateway.read_route(path)]
    while pages[-1]["has_more"]:
        pages.append(gateway.read_route(f"{path}&start_position={pages[-1]['next_position']}"))
    assert len(pages) > 1
    assert [record["position"] for page in pages for record in page["records"]] == expected

    pages = [gateway.read_route("/v1/streams/long")]
    while pages[0]["has_more"]:
        position = pages[0]["records"][0]["position"]
        pages.insert(0, gateway.read_route(f"/v1/streams/long?before_position={position}"))
    assert len(pages) > 1
    assert [record["position"] for page in pages for record in page["records"]] == expected
    [last] = gateway.read_route("/v1/streams/long?last=true")["records"]
    assert last["position"] == expected[-1]


def test_events_are_filtered_and_resumed_and_have_heartbeats(gateway: Gateway) -> None:
    payload = "a\n\nid: 9\rdata: b"
    start = gateway.submit_record("event 0", kind="shipment_handoff")["position"]
    path = "/v1/events?start_position=0&kind=shipment_handoff&member=member-0&member=member-2"
    with gateway.open_call(path, last_event_id=str(start)) as response:
        assert response.headers.get_content_type() == "text/event-stream"
        outcome = gateway.submit_record("event 1", kind="shipment_handoff", payload=payload)
        skipped_position = gateway.submit_record("event 2")["position"]
        blocks, expected_id = iter_events(response), outcome["position"]
        for event in islice(blocks, 20):
            if "data" in event:
                break
            assert start <= int(event["id"]) < expected_id
        heartbeat = next(it for it in islice(blocks, 20) if it["id"] != event["id"])
    assert event["id"] == str(outcome["position"])
    assert json.loads(event["data"])["payload"] == payload
    assert heartbeat.keys() == {"", "id"}
    assert int(heartbeat["id"]) >= skipped_position


def test_every_permitted_event_stream_delivers(devnet: Devnet) -> None:
    with Gateway(devnet) as gateway:
        path = f"/v1/events?start_position={gateway.submit_record('before')['position'] + 1}"
        with ExitStack() as stack:
            responses = [stack.enter_context(gateway.open_call(path)) for _ in range(256)]
            assert gateway.call_route(path)[0] == 429
            with gateway.open_call(path, accept="text/event-stream") as response:
                [error] = iter_events(response)
                assert (response.status, json.loads(error["data"])["error"]) == (200, "overloaded")
            position = gateway.submit_record("to all")["position"]
            for response in responses:
                event = next(it for it in iter_events(response) if "data" in it)
                assert event["id"] == str(position)
        wait_until(lambda: gateway.get_usage("event_streams") == 0)


def test_calls_need_a_token_that_permits_them(gateway: Gateway) -> None:
    for path in OPENAPI["paths"].keys() - {"/healthz", "/readyz"}:
        assert gateway.call_route(path, authorization="Bearer 0123456789abcdef")[0] == 401
    assert gateway.get_status("/healthz") == 200
    wait_until(lambda: gateway.get_status("/readyz") == 200)
    read_only = {"authorization": f"Bearer {READ_ONLY_TOKEN}", "idempotency_key": "forbidden"}
    assert gateway.call_route("/v1/records", RECORD, "POST", **read_only)[0] == 403
    assert gateway.call_route("/v1/records?idempotency_key=forbidden", **read_only)[0] == 404
    assert gateway.call_route("/v1/records", bytes(20 << 20), "POST", authorization="")[0] == 401


def test_bad_input_gets_an_error_that_names_its_cause(gateway: Gateway) -> None:
    for body, expected_status, cause in [
        (b"", 400, "JSON object"),
        (b"[]", 400, "JSON object"),
        (b"\xff", 400, "UTF-8"),
        (b'{"payload":' + b"[" * 1_000_000, 400, "EOF"),
        (RECORD | {"tradeId": "a"}, 400, "tradeId"),
        (RECORD | {"request_id": str(uuid4())}, 400, "Idempotency-Key"),
        (RECORD | {"kind": "governance"}, 400, "kind"),
        (RECORD | {"trade_id": " a"}, 400, "trade_id"),
        (RECORD | {"after": "bad"}, 400, "after"),
        (RECORD | {"after": ""}, 400, "after"),
        (RECORD | {"payload_base64": "eA=="}, 400, "only one"),
        (RECORD | {"streams": [{"name": "a", "writers": ["stranger"]}]}, 400, "stranger"),
        (RECORD | {"payload": "x" * (256 << 10) + "x"}, 400, "262144"),
        (bytes(20 << 20), 413, "2097152"),
    ]:
        status, error = gateway.call_route("/v1/records", body, "POST", idempotency_key="bad")
        assert (status, cause in error["message"]) == (expected_status, True), error
    assert "Idempotency-Key" in gateway.call_route("/v1/records", RECORD, "POST")[1]["message"]
    assert gateway.call_route("/v1/events", last_event_id="-1")[0] == 400
    assert gateway.call_route("/v1/records/0", method="DELETE")[0] == 405
    for path, expected_status, cause in [
        ("/v1/records/first", 400, "first"),
        (f"/v1/records/{2**64 - 1}", 404, "no entry"),
        ("/v1/records/0?certificates=none", 400, "certificates"),
        ("/v1/trades/%20a", 400, "trade_id"),
        ("/v1/streams/@stranger/a", 400, "stranger"),
        ("/v1/streams/a?before_position=0", 400, "not a record"),
        ("/v1/events?member=stranger", 400, "stranger"),
        ("/v1/events?members=member-0", 400, "members"),
        ("/v1/entries/0", 404, "openapi"),
    ]:
        status, error = gateway.call_route(path)
        assert (status, cause in error["message"]) == (expected_status, True), error
    gateway.submit_record("bad", streams=[{"name": "a", "expected_version": 0}])
    assert gateway.get_usage("pending_bytes") == 0


def test_a_truncated_upload_is_not_reported_as_an_invalid_record(gateway: Gateway) -> None:
    headers = f"authorization: Bearer {TOKEN}\r\nidempotency-key: cut\r\ncontent-length: 99"
    with socket.create_connection(("127.0.0.1", gateway.port), TIMEOUT_S) as connection:
        connection.sendall(f"POST /v1/records HTTP/1.1\r\n{headers}\r\n\r\n{{".encode())
        connection.shutdown(socket.SHUT_WR)
        assert connection.recv(12) == b"HTTP/1.1 408"


def test_a_burst_of_small_frames_does_not_close_an_http2_connection(gateway: Gateway) -> None:
    data_type, headers_type, settings_type, goaway_type = 0, 1, 4, 7
    end_stream, end_headers, status_200 = 1, 4, 0x88

    def encode_frame(frame_type: int, flags: int, stream_id: int, content: bytes) -> bytes:
        return struct.pack(">IBBI", len(content), frame_type, flags, stream_id)[1:] + content

    frames = [b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n", encode_frame(settings_type, 0, 0, b"")]
    stream_ids, body = range(1, 2 * 16_384, 2), json.dumps(RECORD | {"trade_id": "burst"}).encode()
    for stream_id in stream_ids:
        fields = {":method": "POST", ":scheme": "http", ":authority": "a", ":path": "/v1/records"}
        fields |= {"authorization": f"Bearer {TOKEN}", "idempotency-key": f"burst {stream_id}"}
        block = "".join(f"\0{len(name):c}{name}{len(it):c}{it}" for name, it in fields.items())
        frames.append(encode_frame(headers_type, end_headers, stream_id, block.encode()))
    frames += [encode_frame(data_type, 0, it, body[:1]) for it in stream_ids]
    frames += [encode_frame(data_type, end_stream, it, body[1:]) for it in stream_ids]
    with socket.create_connection(("127.0.0.1", gateway.port), TIMEOUT_S) as connection:
        connection.sendall(b"".join(frames))
        reader, response_count = connection.makefile("rb"), 0
        while response_count < len(stream_ids):
            header = reader.read(9)
            content = reader.read(int.from_bytes(header[:3]))
            assert header[3] != goaway_type, content
            if header[3] == headers_type:
                assert content[0] == status_200
                response_count += 1
        reader.close()


def test_a_connection_without_a_token_is_closed(gateway: Gateway) -> None:
    with ExitStack() as stack:
        connections = []
        for data in [b"", b"GET / HT", b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"]:
            connections.append(socket.create_connection(("127.0.0.1", gateway.port), 60))
            stack.enter_context(connections[-1]).sendall(data)
        for connection in connections:
            while connection.recv(1024):
                pass


def test_tls_serves_both_protocols_and_unsafe_settings_are_refused(devnet: Devnet) -> None:
    devnet.run_script(
        "openssl req -x509 -newkey rsa:2048 -noenc -keyout tls.key -out tls.pem -subj /CN=gateway"
        " -addext subjectAltName=IP:127.0.0.1; openssl rand -hex 16 > open; chmod 644 open"
    )
    with Gateway(devnet, "--tls-certificate=tls.pem", "--tls-key=tls.key") as gateway:
        certificate_path = devnet.working_directory / "tls.pem"
        gateway.tls_context = ssl.create_default_context(cafile=certificate_path)
        gateway.submit_record("over TLS")
        url = f"https://127.0.0.1:{gateway.port}/healthz"
        assert devnet.run_script(f"curl --cacert tls.pem -w %{{http_version}} {url}") == "ok\n2"
    for options, cause in [
        (["--token-file=gateway-tokens", "--listen-address=0.0.0.0:0"], "--tls-certificate"),
        (["--token-file=open"], "chmod 600"),
        (["--token-file=/dev/null"], "at least one token"),
        (["--token-file=open", "--tls-certificate=tls.key", "--tls-key=tls.key"], "certificate"),
    ]:
        assert cause in devnet.run_failing_command("gateway", *options)


def test_overload_gets_429_and_a_stop_answers_the_open_calls(devnet: Devnet) -> None:
    options = ["--max-pending-records=3", f"--timeout-s={TIMEOUT_S}"]
    with (
        Gateway(devnet, *options) as gateway,
        ThreadPoolExecutor(3) as pool,
        gateway.open_call("/v1/events?member=member-3") as events,
    ):
        with devnet.pause_validators(2, 3):
            calls = [pool.submit(gateway.submit_record, f"open {index}") for index in range(3)]
            wait_until(lambda: gateway.get_usage("pending_records") == 3)
            assert gateway.submit_record("beyond the limit", 429)["error"] == "overloaded"
            gateway.process.terminate()
            assert list(iter_events(events))[-1]["event"] == "error"
            wait_until(lambda: not is_listening(gateway.port))
        assert len({call.result()["position"] for call in calls}) == 3
        assert gateway.process.wait(TIMEOUT_S) == 0


def test_an_update_fails_behind_a_rejection_that_no_caller_received(new_devnet: Devnet) -> None:
    first, second = ({"name": "title", "expected_version": version} for version in (0, 1))
    with Gateway(new_devnet) as rival:
        rival.submit_record("rival", streams=[first])
    with Gateway(new_devnet, "--timeout-s=8") as gateway:
        with new_devnet.pause_validators(2, 3):
            gateway.submit_record("first", 504, streams=[first])
        wait_until(lambda: gateway.get_usage("pending_records") == 0)
        with Gateway(new_devnet) as other:
            for replica in [gateway, other]:
                refusal = replica.submit_record("next", 400, streams=[second])
                assert "version_observed" in refusal["message"]
                failure = replica.submit_record("next", 424, streams=[second], after="first")
                assert failure["error"] == "predecessor_failed"
        assert gateway.read_route("/v1/streams/title")["version"] == 1


def test_null_removes_no_condition_of_a_stream(gateway: Gateway) -> None:
    for name in ["expected_version", "writers"]:
        update = {"name": "nullable", name: None}
        assert name in gateway.submit_record("nullable", 400, streams=[update])["message"]
        gateway.submit_record("nullable", 400, stream="nullable", **{name: None})
    gateway.submit_record("nullable", 400, streams=None)
    gateway.submit_record("nullable", 400, stream=None)
    # An outbox sends this `after` for the first row of a trade.
    gateway.submit_record(
        "nullable", streams=[{"name": "nullable", "may_create": True}], after=None
    )


def test_an_update_waits_only_for_the_record_that_its_after_names(devnet: Devnet) -> None:
    first, second, third = ({"name": "reversed", "expected_version": it} for it in range(3))
    with Gateway(devnet) as gateway, ThreadPoolExecutor() as executor:
        gateway.submit_record("issued", 400, streams=[first | {"writers": ["misspelled"]}])
        successor = executor.submit(
            gateway.submit_record, "amended", streams=[second], after="issued"
        )
        wait_until(lambda: gateway.get_usage("pending_records") == 1)
        gateway.submit_record("issued", streams=[first])
        assert successor.result()["streams"][0]["version"] == 2
        gateway.submit_record("amended", 409, streams=[second], after="issued", payload="changed")
        gateway.submit_record("paid", streams=[third], after="amended")


def test_a_read_only_client_key_gets_status_403(new_devnet: Devnet) -> None:
    new_devnet.run_command("kiravale", "keygen", "reader.key")
    governance = ("governance", f"--key={new_devnet.get_governance_key(0)}")
    new_devnet.run_json_command(*governance, "register-client", "reader.key", "--read-only")
    with Gateway(new_devnet, "--key=reader.key") as gateway:
        assert gateway.submit_record("refused", 403)["error"] == "forbidden"


def test_an_outage_shows_and_loses_no_record(new_devnet: Devnet) -> None:
    with Gateway(new_devnet, "--timeout-s=3") as gateway:
        wait_until(lambda: gateway.get_status("/readyz") == 200)
        with gateway.open_call("/v1/events") as events, new_devnet.pause_validators(2, 3):
            assert gateway.submit_record("delayed", 504)["error"] == "timeout"
            assert gateway.call_route("/v1/records?idempotency_key=delayed")[0] in (503, 504)
            assert "no quorum" in list(iter_events(events))[-1]["data"]
            assert (gateway.get_status("/readyz"), gateway.get_status("/healthz")) == (503, 200)
            assert gateway.get_usage("pending_records") == 1
        wait_until(lambda: gateway.get_status("/readyz") == 200)
        wait_until(lambda: gateway.get_usage("pending_records") == 0)
    with Gateway(new_devnet) as replica:
        [record] = replica.read_route("/v1/trades/LC-1")["records"]
        assert replica.submit_record("delayed")["position"] == record["position"]
