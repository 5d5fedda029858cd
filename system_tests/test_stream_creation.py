"""K1046: only an update that expects version 0, or has `may_create`, creates a stream."""

import json
from typing import Any
from uuid import uuid4

from system_tests import test_released_bugs
from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.gateway import Gateway
from system_tests.support import SDK_PYTHON, Devnet, wait_until
from system_tests.test_http import call_operation, sign_request, write_curl_config
from system_tests.test_row_results import build_row, submit_rows
from system_tests.test_streams import REJECTED_CODE, SUBMIT

protocol_4_devnet = test_released_bugs.protocol_4_devnet
ABSENCE = "does not exist; check its name"
APPEND_AFTER_REJECTED_CREATION = """
import contextlib, os
from kiravale import *

consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
with Client(consortium, Signer.read_key_file(os.environ["KIRAVALE_KEY"])) as client:
    creation = [StreamUpdate("absent", may_create=True), StreamUpdate("@member-1/foreign", 0)]
    with contextlib.suppress(StreamRejectedError):
        client.submit(Record(EntryKind.PAYMENT_RELEASE, "T", b"x", streams=creation))
    assert client.get_stream("absent").version == 0
    with contextlib.suppress(FormatError):
        append = [StreamUpdate("absent")]
        client.submit(Record(EntryKind.PAYMENT_RELEASE, "T", b"x", streams=append))
"""


def get_version(devnet: Devnet, name: str) -> Any:
    return devnet.run_json_command("stream", name, "--last")["version"]


def create_title(devnet: Devnet) -> list[str]:
    """Creates `@member-0/BL-1`, and returns names that a user can mistake for it."""
    devnet.run_json_command(*SUBMIT, "--stream=@member-0/BL-1", "--expected-version=0")
    stream_id = devnet.run_json_command("stream", "@member-0/BL-1")["stream_id"]
    assert "is the id of a stream" in devnet.run_failing_command("stream", stream_id)
    return ["BL-1", "@member-0/BL-2", "@member-0/bl-1", stream_id]


def test_no_interface_transfers_a_mistyped_stream(devnet: Devnet) -> None:
    write_curl_config(devnet)
    with Gateway(devnet) as gateway:
        for name in create_title(devnet):
            options = (f"--stream={name}", "--writers=member-1")
            error = devnet.run_failing_command(*SUBMIT, *options, expected_code=REJECTED_CODE)
            assert ABSENCE in error
            request = sign_request(devnet, "--payload=x", *options)
            assert "stream_rejected" in call_operation(devnet, "Submit", "/v1/requests", request)
            _, [result] = submit_rows(devnet, [build_row("T", stream=name, writers="anyone")])
            assert ABSENCE in result["rejection"]
            updates = [{"name": name, "writers": "anyone"}, {"name": "log", "may_create": True}]
            assert ABSENCE in gateway.submit_record(name, 409, streams=updates)["message"]
    assert [get_version(devnet, it) for it in ["@member-0/BL-1", "BL-1", "log"]] == [1, 0, 0]


def test_may_create_creates_or_appends_in_every_interface(devnet: Devnet) -> None:
    write_curl_config(devnet)
    with Gateway(devnet) as gateway:
        for run in range(2):
            devnet.run_json_command(*SUBMIT, "--stream=command", "--may-create")
            request = sign_request(devnet, "--payload=x", "--stream=signed", "--may-create")
            assert "entry" in call_operation(devnet, "Submit", "/v1/requests", request)
            gateway.submit_record(f"run {run}", streams=[{"name": "gateway", "may_create": True}])
            rows = "kind,trade_id,payload,stream,May Create\npayment_release,T,x,csv,TRUE\n"
            devnet.run_script(f"echo '{rows}' | kiravale submit --file - --import-id run-{run}")
    assert [get_version(devnet, it) for it in ["command", "signed", "gateway", "csv"]] == [2] * 4
    options = ("--stream=new", "--may-create", "--stream=mistyped", "--may-create=false")
    devnet.run_failing_command(*SUBMIT, *options, expected_code=REJECTED_CODE)
    assert "one for each" in devnet.run_failing_command(*SUBMIT, *options[:3])

    proof = devnet.run_json_command("stream", "signed", "--proof-output=proof.json")
    assert proof["entries"][0]["entry"]["request"]["envelope"]["streams"][0]["may_create"]
    devnet.run_script(f"""
        jq 'del(.entries[].entry.request.envelope.streams[].may_create)' proof.json > edited.json
        for verifier in kiravale '{SDK_PYTHON} -m kiravale'; do
            $verifier verify proof.json
            if $verifier verify edited.json; then exit 1; fi
        done""")


def test_the_client_guards_an_earlier_protocol_and_retries_outlast_the_activation(
    protocol_4_devnet: Devnet,
) -> None:
    devnet = protocol_4_devnet
    write_curl_config(devnet)
    for name in create_title(devnet):
        assert ABSENCE in devnet.run_failing_command(*SUBMIT, f"--stream={name}")
        process, _ = submit_rows(devnet, [build_row("T", stream=name)])
        assert (process.returncode, ABSENCE in process.stderr) == (1, True)
    devnet.run_json_command(*SUBMIT, "--stream=@member-0/BL-1")
    assert [get_version(devnet, it) for it in ["@member-0/BL-1", "BL-1"]] == [2, 0]
    early = sign_request(devnet, "--payload=x", "--stream=early", "--may-create")
    response = call_operation(devnet, "Submit", "/v1/requests", early)
    assert "needs protocol 6" in response["rejected"]["message"]

    # `sign` gives the requests of release 0.5.0: one creates its stream, and one is rejected.
    updates = [(f"--stream={it}", f"--request-id={uuid4()}") for it in ["old", "@member-1/old"]]
    requests = [sign_request(devnet, "--payload=paid", *it) for it in updates]
    record, rejection = (call_operation(devnet, "Submit", "/v1/requests", it) for it in requests)
    originals = [(record["entry"], 0), (rejection["stream_rejected"]["entry"], REJECTED_CODE)]

    def import_rows(may_create: bool) -> Any:
        row = {"kind": "payment_release", "payload": "x", "stream": "rows"}
        rows = [row | {"trade_id": f"T-{index}"} for index in range(50)]
        first_row = json.dumps(rows[0] | {"may_create": may_create})
        text = "\n".join([first_row, *map(json.dumps, rows[1:])])
        (devnet.working_directory / "rows.jsonl").write_text(text)
        return devnet.run_json_command("submit", "--file=rows.jsonl", "--import-id=a")["new_count"]

    def check_retries() -> None:
        for options in [(), ("--may-create",)]:
            assert import_rows(may_create=bool(options)) == 0
            for update, (entry, code) in zip(updates, originals, strict=True):
                retry = devnet.run_json_command(*SUBMIT, *update, *options, expected_code=code)
                assert retry["entry"] == entry

    assert import_rows(may_create=True) == 50
    check_retries()
    devnet.pass_proposal("propose activate-protocol 6", [0, 1, 2])
    wait_until(lambda: devnet.run_json_command("governance", "list")["protocol"]["active"] == 6)
    check_retries()
    devnet.run_failing_command(*SUBMIT, "--stream=BL-1", expected_code=REJECTED_CODE)
    assert [get_version(devnet, it) for it in ["old", "rows", "BL-1"]] == [1, 50, 0]


@mark_open_bug("K1103")
def test_no_append_creates_a_stream_after_a_rejected_creation(protocol_4_devnet: Devnet) -> None:
    protocol_4_devnet.run_command(SDK_PYTHON, "-c", APPEND_AFTER_REJECTED_CREATION)
    require_promise(get_version(protocol_4_devnet, "absent") == 0, "the append created the stream")
