"""The gateway with outages, unusual keys, large pages and third-party software."""

import json
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from system_tests.gateway import OPENAPI, Gateway, iter_events
from system_tests.support import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from system_tests.test_confidentiality import register_key
from system_tests.test_keys import MODULE_PATH, RECORD_OPTIONS, build_uri, token_directory
from system_tests.test_proxies import NGINX_CONFIG, run_proxy

__all__ = ["token_directory"]

RECORD = {"kind": "payment_release", "trade_id": "LC-1", "payload": "x"}
#: SoftHSM, with a delay of 1 s in `C_Sign`, which is item 44 of the function list.
SLOW_MODULE_SOURCE = """
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
typedef unsigned long ulong;
static void *functions[69];
static ulong (*sign_message)(ulong, void *, ulong, void *, void *);
static ulong sign_slowly(ulong session, void *data, ulong length, void *output, void *size) {
    if (output) sleep(1);
    return sign_message(session, data, length, output, size);
}
ulong C_GetFunctionList(void **list) {
    ulong (*get_list)(void **) = dlsym(dlopen("MODULE_PATH", RTLD_NOW), "C_GetFunctionList");
    get_list(list);
    *list = memcpy(functions, *list, sizeof functions);
    sign_message = functions[44];
    functions[44] = sign_slowly;
    return 0;
}
""".replace("MODULE_PATH", MODULE_PATH)


def test_an_error_event_repeats_the_id_from_which_to_resume(devnet: Devnet) -> None:
    with Gateway(devnet) as gateway:
        position = str(gateway.submit_record("K877")["position"])
        with gateway.open_call("/v1/events", last_event_id=position) as response:
            gateway.process.terminate()
            last_event = list(iter_events(response))[-1]
    assert last_event["event"] == "error"
    assert last_event.get("id") == position, f"the last event is {last_event}"


def test_an_outage_does_not_close_an_event_source(new_devnet: Devnet) -> None:
    """EventSource reconnects after no other status than 200."""

    def is_outage_reported() -> bool:
        with gateway.open_call("/readyz") as response:
            return response.status == 503 and b"yet" not in response.read()

    with new_devnet.pause_validators(2, 3), Gateway(new_devnet) as gateway:
        wait_until(is_outage_reported)
        with gateway.open_call("/v1/events") as response:
            assert response.status == 200, f"the status is {response.status}"


def test_signing_resumes_after_a_token_outage(devnet: Devnet, token_directory: Path) -> None:
    def submit_record() -> int:
        return gateway.call_route("/v1/records", RECORD, "POST", idempotency_key="K879")[0]

    with Gateway(devnet, f"--key={build_uri('token=Bank%200;object=payments')}") as gateway:
        gateway.submit_record("before the outage")
        moved_directory = token_directory.rename(token_directory.with_suffix(".moved"))
        try:
            assert submit_record() == 503
            wait_until(lambda: gateway.get_status("/readyz") == 503)
            assert "signer failed" in gateway.call_route("/readyz")[1]["message"]
        finally:
            moved_directory.rename(token_directory)
        statuses = []
        for _ in range(5):
            time.sleep(1)
            statuses.append(submit_record())
        assert 200 in statuses, f"the statuses are {statuses}"
        wait_until(lambda: gateway.get_status("/readyz") == 200)


def test_a_busy_token_does_not_fail_readiness(devnet: Devnet, token_directory: Path) -> None:
    """The records occupy the token for 25 s, which covers a probe's interval and its timeout."""
    (token_directory.parent / "slow.c").write_text(SLOW_MODULE_SOURCE)
    devnet.run_script("cc -shared -fPIC slow.c -o slow.so")
    uri = build_uri("token=Bank%200;object=payments").replace(MODULE_PATH, "./slow.so")
    with (
        Gateway(devnet, f"--key={uri}", f"--timeout-s={TIMEOUT_S}") as gateway,
        ThreadPoolExecutor(200) as pool,
    ):
        wait_until(lambda: gateway.get_status("/readyz") == 200)
        calls = [pool.submit(gateway.submit_record, f"busy/{it}") for it in range(200)]
        while not all(call.done() for call in calls):
            with gateway.open_call("/readyz") as response:
                assert b"signer" not in response.read()
            time.sleep(0.2)
        assert len({call.result()["position"] for call in calls}) == 200


def test_a_record_for_a_member_without_a_key_can_be_repeated(devnet: Devnet) -> None:
    """A member lacks a key between the replacement of its governance key and its registration."""
    with Gateway(devnet, register_key(devnet, 0)) as gateway:
        assert (
            gateway.submit_record("early", 503, recipients=["member-2"])["error"] == "unavailable"
        )
        gateway.submit_record("early", 400, recipients=["stranger"])
        register_key(devnet, 2)
        body = RECORD | {"recipients": ["member-2"]}
        wait_until(
            lambda: (
                gateway.call_route("/v1/records", body, "POST", idempotency_key="early")[0] == 200
            )
        )


def test_the_unit_does_not_repeat_a_rejected_pin(devnet: Devnet, token_directory: Path) -> None:
    (token_directory.parent / "wrong-pin.txt").write_text("wrong")
    key = build_uri("token=Bank%200;object=payments", "pin-source=file:wrong-pin.txt")
    # It creates the token file.
    Gateway(devnet)
    command = [str(EXECUTABLE), "gateway", "--token-file=gateway-tokens", f"--key={key}"]
    result = subprocess.run(
        command,
        cwd=devnet.working_directory,
        env=devnet.environment,
        capture_output=True,
        timeout=TIMEOUT_S,
    )
    assert b"PIN" in result.stderr
    unit = (REPOSITORY / "deploy/kiravale-gateway.service").read_text()
    final_statuses = " ".join(re.findall("RestartPreventExitStatus=(.*)", unit)).split()
    assert str(result.returncode) in final_statuses, "systemd restarts the gateway"


def test_a_revoked_key_is_not_reported_as_an_outage(devnet: Devnet) -> None:
    devnet.run_json_command("keygen", "revoked.key")
    governance = ("governance", f"--key={devnet.get_governance_key(0)}")
    devnet.run_json_command(*governance, "register-client", "revoked.key")
    with Gateway(devnet, "--key=revoked.key") as gateway:
        gateway.submit_record("before the revocation")
        devnet.run_json_command(*governance, "revoke-client", "revoked.key")
        for index in range(2):
            status, body = gateway.call_route(
                "/v1/records", RECORD, "POST", idempotency_key=f"L2/{index}"
            )
        wait_until(lambda: gateway.get_status("/readyz") == 503)
        readiness = gateway.call_route("/readyz")[1]
        assert gateway.call_route("/v1/trades/LC-1")[1]["error"] == "key_refused"
    assert (status, body["error"]) == (503, "key_refused")
    assert readiness["error"] == "key_refused" and "no quorum" not in readiness["message"]


def test_nginx_reaches_a_gateway_with_tls_as_the_manual_says(devnet: Devnet) -> None:
    devnet.run_script("openssl req -x509 -newkey ed25519 -noenc -keyout k -out c -subj /CN=gateway")
    manual = (REPOSITORY / "docs/gateway.md").read_text()
    # Without a setting, nginx before 1.23.4 offers at most TLS 1.2.
    settings = [*re.findall("proxy_ssl_protocols [^;]*;", manual), "proxy_ssl_protocols TLSv1.2;"]
    with Gateway(devnet, "--tls-certificate=c", "--tls-key=k") as gateway:
        location = f"location / {{ proxy_pass https://127.0.0.1:{gateway.port}; {settings[0]} }}"
        with run_proxy(devnet, NGINX_CONFIG, upstream=location, server_group="") as proxy:
            assert proxy.get_status("/healthz") == 200, "nginx cannot reach the gateway"


def test_the_specification_nests_no_alternative_in_a_nullable_one() -> None:
    """The Java client of OpenAPI Generator then refuses null."""
    schemas = OPENAPI["components"]["schemas"]
    alternatives = schemas["StreamPage"]["properties"]["writers"].get("oneOf", [])
    targets = [schemas[it["$ref"].split("/")[-1]] for it in alternatives if "$ref" in it]
    is_nested = {"type": "null"} in alternatives and any("oneOf" in it for it in targets)
    assert not is_nested, f"StreamPage.writers is one of {alternatives}"


def test_the_limit_of_a_page_counts_certificates(devnet: Devnet) -> None:
    rows = "kind,trade_id,payload\n" + "payment_release,K902,x\n" * 1000
    (devnet.working_directory / "rows.csv").write_text(rows)
    devnet.run_json_command("submit", "--file=rows.csv", "--import-id=K902")
    with Gateway(devnet) as gateway:
        with gateway.open_call("/v1/trades/K902") as response:
            assert response.status == 200
            byte_count = len(response.read())
        pages = [gateway.read_route("/v1/trades/K902")]
        while pages[-1]["has_more"]:
            start = pages[-1]["next_position"]
            pages.append(gateway.read_route(f"/v1/trades/K902?start_position={start}"))
    positions = [record["position"] for page in pages for record in page["records"]]
    assert positions == sorted(set(positions)) and len(positions) == 1000
    assert byte_count < 3 << 19, f"the page has {byte_count} bytes"


def test_the_limit_of_a_page_of_a_stream_counts_escape_sequences(devnet: Devnet) -> None:
    fields: Any = {"payload": "\1" * 100_000, "streams": [{"name": "escaped", "may_create": True}]}
    with Gateway(devnet) as gateway:
        expected = [gateway.submit_record(f"escaped/{it}", **fields)["position"] for it in range(5)]
        pages = [gateway.read_route("/v1/streams/escaped")]
        while pages[0]["has_more"]:
            position = pages[0]["records"][0]["position"]
            pages.insert(0, gateway.read_route(f"/v1/streams/escaped?before_position={position}"))
    assert [len(page["records"]) for page in pages] == [1, 2, 2]
    assert [record["position"] for page in pages for record in page["records"]] == expected


def test_a_gateway_with_a_governance_key_denies_no_record(devnet: Devnet) -> None:
    with Gateway(devnet) as gateway:
        position = gateway.submit_record("K907")["position"]
    with Gateway(devnet, f"--key={devnet.get_governance_key(0)}") as gateway:
        assert gateway.read_route("/v1/records?idempotency_key=K907")["position"] == position
        assert gateway.call_route("/v1/records?idempotency_key=absent")[0] == 404
    with Gateway(devnet, f"--key={devnet.path}/keys/auditor-0.key") as gateway:
        assert gateway.call_route("/v1/records?idempotency_key=K907")[0] == 403


def test_an_event_has_no_unicode_line_separator(devnet: Devnet) -> None:
    options = (*RECORD_OPTIONS[:2], "--payload=a\u2028b\x85c")
    position = devnet.run_json_command("submit", *options)["entry"]["position"]
    path = f"/v1/events?start_position={position}"
    with Gateway(devnet) as gateway, gateway.open_call(path) as response:
        data = next(it["data"] for it in iter_events(response) if "data" in it)
    assert json.loads(data)["position"] == position
    assert len(data.splitlines()) == 1, f"the event's data is {data!r}"
    rows = devnet.run_command("kiravale", "export", "--format=jsonl")
    assert "a\u2028b\x85c" in [json.loads(row)["payload"] for row in rows.splitlines()]


def test_a_timeout_names_an_exhausted_quota(new_devnet: Devnet) -> None:
    quota = "--refill-mb-per-day 0 --capacity-mb 0"
    new_devnet.pass_proposal(f"propose set-quota --member member-3 {quota}", [0, 1, 2])
    with Gateway(
        new_devnet, f"--key={new_devnet.path}/keys/client-3.key", "--timeout-s=3"
    ) as gateway:
        wait_until(lambda: "QuotaExhausted" in gateway.submit_record("L33", 504)["message"])
