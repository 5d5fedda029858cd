"""docs/streams.md, and streams through files, exports and HTTP."""

import json
from uuid import uuid4

from system_tests.examples import read_examples
from system_tests.support import Devnet
from system_tests.test_http import call_operation, sign_request, write_curl_config

REJECTED_CODE = 5
SUBMIT = ("submit", "--kind=payment_release", "--trade-id=LC-9", "--payload=paid")


def test_the_guide_runs(devnet: Devnet) -> None:
    output = devnet.run_script("\n".join(read_examples("streams.md")))
    assert "kind          rejection" in output
    assert "version       3\nwriters       nobody" in output
    credit = devnet.run_json_command("stream", "@member-0/LC-7")
    assert (credit["version"], len(credit["entries"])) == (3, 3)
    assert credit["writers"] == ["member-0", "member-1"]


def test_a_retry_and_a_look_up_return_the_rejection(devnet: Devnet) -> None:
    option = f"--request-id={uuid4()}"
    submit = (*SUBMIT, option, "--stream=retry", "--expected-version=1")
    entry = devnet.run_json_command(*submit, expected_code=REJECTED_CODE)["entry"]
    devnet.run_json_command(*SUBMIT, "--stream=retry", "--expected-version=0")
    devnet.run_script("kiravale export --output a.archive; kiravale audit verify a.archive")
    for command in [submit, ("get", option), ("get", option, "--from=a.archive")]:
        assert devnet.run_json_command(*command, expected_code=REJECTED_CODE)["entry"] == entry
    assert "needs a new id" in devnet.run_failing_command(*SUBMIT, option)
    rows = list(map(json.loads, devnet.run_command("kiravale", "export").splitlines()))
    stream = devnet.run_json_command("stream", "retry", "--last")
    record = rows[stream["entries"][0]["entry"]["position"]]
    assert (rows[entry["position"]]["kind"], record["streams"]) == (
        "rejection",
        f"{stream['stream_id']}:1",
    )


def test_a_rejected_row_blocks_only_its_trade_in_either_format(devnet: Devnet) -> None:
    devnet.run_json_command(*SUBMIT, "--stream=taken", "--expected-version=0")
    updates = [
        ("A", "taken", 0),
        ("A", "blocked", 0),
        *((f"B-{it % 2}", "free", it) for it in range(6)),
    ]
    rows = [
        {
            "kind": "payment_release",
            "trade_id": trade_id,
            "payload": "x",
            "stream": name,
            "expected_version": version,
        }
        for trade_id, name, version in updates
    ]
    lines = [",".join(rows[0]), *(",".join(map(str, row.values())) for row in rows)]
    (devnet.working_directory / "rows.csv").write_text("\n".join(lines))
    (devnet.working_directory / "rows.jsonl").write_text("\n".join(map(json.dumps, rows)))
    for name, new_count in [("rows.csv", 6), ("rows.jsonl", 0)]:
        options = (f"--file={name}", "--import-id=a", f"--results-output={name}.results")
        summary = devnet.run_json_command("submit", *options, expected_code=REJECTED_CODE)
        assert summary == {
            "row_count": 8,
            "new_count": new_count,
            "existing_count": 6 - new_count,
            "rejected_count": 2,
        }
        text = (devnet.working_directory / f"{name}.results").read_text()
        assert (text.count('"position":null'), text.count("rejection_position")) == (2, 1)
    assert devnet.run_json_command("stream", "blocked")["version"] == 0
    (devnet.working_directory / "bad.csv").write_text(f"{lines[0]},writers\n{lines[1]},member-9")
    assert "line 2: writer" in devnet.run_failing_command(
        "submit", "--file=bad.csv", "--import-id=b"
    )


def test_http_responses_match_the_openapi_document(devnet: Devnet) -> None:
    write_curl_config(devnet)
    options = ("--payload=x", "--stream=http", "--expected-version=0", "--writers=member-1")
    requests = [sign_request(devnet, *options) for _ in range(2)]
    record, response = (call_operation(devnet, "Submit", "/v1/requests", it) for it in requests)
    rejection = response["stream_rejected"]["entry"]
    assert (
        rejection["request"]["rejection"]["cause"]["last_position"] == record["entry"]["position"]
    )
    path = "/v1/requests/{client}/{request_id}".format_map(requests[1]["envelope"])
    assert call_operation(devnet, "GetOutcome", path)["stream_rejected"]["entry"] == rejection
    stream_id = devnet.run_json_command("stream", "http")["stream_id"]
    page = call_operation(devnet, "GetStream", f"/v1/streams/{stream_id}?max_count=9")
    assert [it["entry"] for it in page["entries"]] == [record["entry"]]
    assert "rejected" in call_operation(
        devnet, "Submit", "/v1/requests", record["entry"]["request"]
    )
