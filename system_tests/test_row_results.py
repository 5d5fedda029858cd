"""The result of each row of `submit --file`, against the ledger."""

import hashlib
import json
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from uuid import UUID, uuid4

import pytest

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.gateway import find_free_port
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_confidentiality import register_key
from system_tests.test_encryption_keys import pass_action, register_auditor_key
from system_tests.test_keys import PIN, build_uri

Row = dict[str, Any]


def build_row(trade_id: str, payload: str = "x", **fields: Any) -> Row:
    row = {"kind": "payment_release", "trade_id": trade_id, "payload": payload}
    return row | {"request_id": str(uuid4())} | fields


def write_rows(devnet: Devnet, rows: list[Row]) -> Path:
    path = devnet.working_directory / f"{uuid4()}.jsonl"
    path.write_text("\n".join(map(json.dumps, rows)))
    return path


def submit_rows(
    devnet: Devnet, rows: list[Row], *options: str
) -> tuple[subprocess.CompletedProcess[str], list[Row]]:
    """Returns the process, with any exit status, and its results in the order of `rows`."""
    path = write_rows(devnet, rows)
    results_path = path.with_suffix(".results")
    process = subprocess.run(
        [EXECUTABLE, "submit", f"--file={path}", f"--results-output={results_path}", *options],
        cwd=devnet.working_directory,
        env=devnet.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )
    lines = results_path.read_text().splitlines() if results_path.exists() else []
    return process, sorted(map(json.loads, lines), key=lambda it: int(it["line"]))


def read_positions(devnet: Devnet) -> dict[str, int]:
    """Returns the position of each record by its request id, after a further commit."""
    devnet.submit_record("LC-probe", "x")
    entries = map(json.loads, devnet.run_command("kiravale", "export").splitlines())
    return {it["request_id"]: it["position"] for it in entries if it["kind"] != "rejection"}


def convert_line_ends(rows: list[Row]) -> list[Row]:
    return [row | {"payload": row["payload"].replace("\n", "\r\n")} for row in rows]


def build_updates(name: str, count: int) -> list[Row]:
    return [build_row(name, "a\nb", stream=name, expected_version=it) for it in range(count)]


def test_rows_behind_a_converted_stream_row_have_true_results(devnet: Devnet) -> None:
    trades = [build_updates(f"K839-{index}", 2) for index in range(10)]
    assert submit_rows(devnet, [row for it in trades for row in it])[0].returncode == 0
    trades = [[it[0], *convert_line_ends(it[1:]), build_row(it[0]["trade_id"])] for it in trades]
    rows = [row for it in trades for row in it]
    process, results = submit_rows(devnet, rows)
    positions = read_positions(devnet)
    assert len(results) == len(rows), process
    assert [it["position"] for it in results] == [positions.get(it["request_id"]) for it in rows]


def test_an_import_with_streams_is_finished_from_a_crlf_copy(devnet: Devnet) -> None:
    rows = build_updates("K844", 20)
    assert submit_rows(devnet, rows[:10])[0].returncode == 0
    process, _ = submit_rows(devnet, convert_line_ends(rows))
    assert process.returncode == 0, process.stderr
    assert devnet.run_json_command("stream", "K844", "--last")["version"] == len(rows)


def test_a_conflict_with_a_rejection_does_not_end_the_file(devnet: Devnet) -> None:
    rejected = build_row("K845", stream="K845", expected_version=7)
    assert submit_rows(devnet, [rejected])[0].returncode == 5
    others = [build_row(f"K845-{index}") for index in range(900)]
    conflicting = build_row("K845", request_id=rejected["request_id"])
    process, _ = submit_rows(devnet, [conflicting, build_row("K845"), *others])
    assert process.returncode == 1
    positions = read_positions(devnet)
    assert all(row["request_id"] in positions for row in others)
    assert "900 of 902 rows are certified" in process.stderr
    assert "line 1: request id was rejected" in process.stderr and "line 2:" in process.stderr


def test_each_row_behind_a_conflicting_stream_row_has_a_true_result(devnet: Devnet) -> None:
    original = build_row("K846", "USD 100", stream="K846", may_create=True)
    assert submit_rows(devnet, [original])[0].returncode == 0
    rows = [original | {"payload": "USD 100.00"}, build_row("K846")]
    process, results = submit_rows(devnet, rows)
    assert process.returncode == 1
    position = read_positions(devnet).get(rows[1]["request_id"])
    assert [it["position"] for it in results] == [None, position]
    assert results[0]["conflict_position"] == read_positions(devnet)[original["request_id"]]
    assert position is not None or "line 2" in process.stderr


def test_an_outcome_does_not_depend_on_the_distance_between_rows(devnet: Devnet) -> None:
    outcomes = []
    for distance in [0, 2000]:
        name = f"K847-{distance}"
        rows = [
            build_row(name, stream=name, expected_version=0),
            *(build_row(f"K847-other-{index}") for index in range(distance)),
            build_row(f"{name}-rival", stream=name, expected_version=0),
            build_row(name, stream=name, expected_version=1),
        ]
        process, results = submit_rows(devnet, rows)
        assert process.returncode == 5, process
        outcomes.append([results[index]["position"] is not None for index in [0, -2, -1]])
    assert outcomes[0] == outcomes[1]


def test_an_after_that_names_a_rejected_row_fails_only_its_row(devnet: Devnet) -> None:
    rejected = build_row("K848", stream="K848", expected_version=7)
    successors = [build_row(f"K848-{it}", after=rejected["request_id"]) for it in range(300)]
    indirect = build_row("K848-indirect", after=successors[0]["request_id"])
    rows = [rejected, *successors, indirect, build_row("K848-other")]
    process, results = submit_rows(devnet, rows, "--timeout-s=20")
    assert process.returncode == 5, process.stderr
    assert [it["position"] is None for it in results] == [True] * (len(rows) - 1) + [False]


def test_rows_that_release_0_3_0_imported_are_not_recorded_again(devnet: Devnet) -> None:
    # That release derived the id from the kind, the trade id, the payload and a repetition count.
    row = build_row("L1", request_id=str(derive_id("row-id", b"\3\2L1x" + bytes(8))))
    assert submit_rows(devnet, [row])[0].returncode == 0
    del row["request_id"]
    submit_rows(devnet, [row], "--import-id=L1")
    count = devnet.run_command("kiravale", "export").count('"trade_id":"L1"')
    assert count == 1


def derive_id(domain: str, content: bytes) -> UUID:
    digest = bytearray(hashlib.sha256(f"kiravale/{domain}/v1\0".encode() + content).digest()[:16])
    digest[6], digest[8] = digest[6] & 0x0F | 0x80, digest[8] & 0x3F | 0x80
    return UUID(bytes=bytes(digest))


def test_a_converted_copy_of_an_interrupted_earlier_import_is_refused(devnet: Devnet) -> None:
    request_id = str(derive_id("row-id", b"\3\4L1-2a\r\nb" + bytes(8)))
    recorded = build_row("L1-2", "a\r\nb", request_id=request_id)
    assert submit_rows(devnet, [recorded])[0].returncode == 0
    rows = [build_row("L1-2", it, request_id=None) for it in ["c", "a\nb"]]
    process, _ = submit_rows(devnet, rows, "--import-id=L1-2")
    assert process.returncode == 1
    assert (
        f"line 2: the row is identical to the record with request_id {request_id}" in process.stderr
    )
    rows[1]["request_id"] = request_id
    process, results = submit_rows(devnet, rows, "--import-id=L1-2")
    assert [it["is_new"] for it in results] == [True, False], process
    assert devnet.run_command("kiravale", "export").count('"trade_id":"L1-2"') == 2


def test_a_converted_copy_of_a_rejected_row_has_its_rejection(devnet: Devnet) -> None:
    rows = [build_row("rejected", "a\nb", stream="rejected", expected_version=7)]
    outcomes = [submit_rows(devnet, it) for it in [convert_line_ends(rows), rows]]
    assert [process.returncode for process, _ in outcomes] == [5, 5]
    assert outcomes[0][1] == outcomes[1][1]
    assert submit_rows(devnet, [rows[0] | {"payload": "a\nc"}])[0].returncode == 1


def test_a_file_names_a_member_that_its_host_does_not_know_yet(new_devnet: Devnet) -> None:
    devnet, port = new_devnet, find_free_port()
    devnet.run_script(f"""
        mkdir host; cp $KIRAVALE_GENESIS host; kiravale keygen v.key; kiravale keygen g.key
        kiravale describe member new --validator-key v.key --governance-key g.key \\
            --peer-address 127.0.0.1:{port} --api-address 127.0.0.1:{port + 1} > new.toml
        kiravale init --join --data-directory new --key v.key""")
    with devnet.start_command(".", "run", "--data-directory=new"):
        devnet.pass_proposal("propose add-validator new.toml", [0, 1, 2])
        wait_until(lambda: '"new"' in devnet.run_script("kiravale status --json || true"))
        rows = [build_row("K849", stream="K849", may_create=True, writers=["member-0", "new"])]
        process, _ = submit_rows(devnet, rows, "--genesis=host/genesis.json")
    assert process.returncode == 0, process.stderr


def test_an_after_chain_across_the_trades_of_a_large_file_is_recorded(devnet: Devnet) -> None:
    rows = [build_row(f"K854-{index}") for index in range(2000)]
    for index in range(1000):
        rows.append(build_row(f"K854-chain-{index}", after=rows[-1]["request_id"]))
    started_at = time.monotonic()
    process, results = submit_rows(devnet, rows)
    # At one row per resend timer, the chain takes 500 s.
    assert time.monotonic() - started_at < 25
    assert process.returncode == 0, process.stderr
    positions = [it["position"] for it in results[1999:]]
    assert positions == sorted(positions)


def test_a_row_with_an_after_does_not_expire_before_the_timeout(devnet: Devnet) -> None:
    started_at, first = time.time(), build_row("K855")
    assert submit_rows(devnet, [first])[0].returncode == 0
    row = build_row("K855-next", after=first["request_id"])
    assert submit_rows(devnet, [row], "--timeout-s=900")[0].returncode == 0
    entry = devnet.run_json_command("get", f"--request-id={row['request_id']}")["entry"]
    lifetime_s = entry["request"]["envelope"]["expires_at"] / 1000 - started_at
    assert 900 <= lifetime_s < 86_400


#: Makes `getrandom` return the same bytes in every process.
CONSTANT_RANDOM_SOURCE = """
#include <string.h>
long getrandom(void *buffer, size_t length, unsigned flags) {
    memset(buffer, 7, length);
    return length;
}
"""


@pytest.mark.parametrize("has_equal_tags", [False, pytest.param(True, marks=mark_open_bug("L5"))])
def test_a_row_is_new_in_one_of_two_runs_with_a_token_and_equal_clocks(
    new_devnet: Devnet, has_equal_tags: bool
) -> None:
    devnet = new_devnet
    (devnet.working_directory / "random.c").write_text(CONSTANT_RANDOM_SOURCE)
    devnet.run_script("cc -shared -fPIC random.c -o random.so")
    preload = "LD_PRELOAD=$PWD/random.so" * has_equal_tags
    devnet.environment["SOFTHSM2_CONF"] = str(devnet.working_directory / "tokens.conf")
    devnet.run_script(f"""
        mkdir tokens; echo "directories.tokendir = $PWD/tokens" > $SOFTHSM2_CONF
        softhsm2-util --init-token --free --label bank --pin '{PIN}' --so-pin 654321
        softhsm2-util --import $KIRAVALE_KEY --label key --id 01 --token bank --pin '{PIN}'
        echo '{PIN}' > token-pin.txt""")
    path, uri = write_rows(devnet, [build_row("L5")]), build_uri("token=bank;object=key")
    output = devnet.run_script(f"""
        now=$(date '+%F %T')
        for run in 1 2; do
            {preload} FAKETIME_DONT_FAKE_MONOTONIC=1 faketime -f "$now" \\
                kiravale submit --file {path} --key '{uri}' --json | jq .new_count
        done""")
    assert output.split()[0] == "1"
    require_promise(output.split() == ["1", "0"], f"the counts of new rows are {output.split()}")


def test_a_row_with_the_id_of_a_rejection_is_a_conflict_behind_a_failure_too(
    devnet: Devnet,
) -> None:
    rejected = [build_row("behind", stream=f"behind-{it}", expected_version=7) for it in range(2)]
    for row in rejected:
        assert submit_rows(devnet, [row])[0].returncode == 5
    rows = [rejected[0], build_row("behind", request_id=rejected[1]["request_id"])]
    process, results = submit_rows(devnet, rows)
    assert process.returncode == 1 and "conflict_position" in results[1], results


def test_a_competitor_does_not_pass_the_rows_before_a_refused_one(devnet: Devnet) -> None:
    rejected = build_row("race-b", stream="race-rejected", expected_version=7)
    # The first competitor waits for many commits, because the earlier rows alternate their trades.
    chain = [
        build_row(f"race-{'xa'[it % 2]}", stream="race-chain", may_create=True) for it in range(40)
    ]
    rivals = [build_row(f"race-{it}", stream="race", expected_version=0) for it in "abc"]
    process, results = submit_rows(devnet, [rejected, *chain, *rivals])
    assert process.returncode == 5
    assert [it["position"] is not None for it in results[-3:]] == [True, False, False]


def test_an_after_far_behind_a_recorded_update_with_a_failed_base_fails(devnet: Devnet) -> None:
    updates = [build_row(f"far-{it}", stream="far", expected_version=it) for it in range(2)]
    assert submit_rows(devnet, updates)[0].returncode == 0
    others = [build_row(f"far-other-{index}") for index in range(3000)]
    refused = build_row("far-1")
    rows = [updates[0] | {"payload": "edited"}, updates[1], *others, refused]
    rows.append(build_row("far-last", after=refused["request_id"]))
    process, results = submit_rows(devnet, rows)
    expected = [False, *[True] * (1 + len(others)), False, False]
    assert [it["position"] is not None for it in results] == expected, process.stderr


def test_a_rejected_row_needs_no_key_of_its_removed_recipient(new_devnet: Devnet) -> None:
    devnet = new_devnet
    options = (register_key(devnet, 0), "--recipients=auditor-0")
    register_auditor_key(devnet, "auditor-0")
    rows = [build_row("removed", stream="removed", expected_version=7), build_row("removed")]
    first_process, first_results = submit_rows(devnet, rows, *options)
    pass_action(devnet, "propose", "remove-auditor", "auditor-0")
    process, results = submit_rows(devnet, rows, *options)
    assert (first_process.returncode, process.returncode) == (5, 5), process.stderr
    assert results == first_results


def test_a_refused_row_needs_no_key_of_its_removed_recipient(new_devnet: Devnet) -> None:
    """K941."""
    devnet, rows = new_devnet, list[Row]()
    options = (register_key(devnet, 0), "--recipients=auditor-0")
    register_auditor_key(devnet, "auditor-0")
    for cause in ["stream", "after", "earlier rejection", "conflict"]:
        failing = build_row(cause, stream=cause, expected_version=7 * (cause != "conflict"))
        submit_rows(
            devnet, [failing | {"payload": "other"} if cause == "conflict" else failing], *options
        )
        refused = build_row(f"{cause} refused", after=failing["request_id"])
        if cause in ("stream", "conflict"):
            refused = build_row(f"{cause} refused", stream=cause, may_create=True)
        rows += [failing] * (cause != "earlier rejection")
        rows += [refused, build_row(f"{cause} last", after=refused["request_id"])]
    _, first_results = submit_rows(devnet, rows, *options)
    assert [it["position"] for it in first_results] == [None] * len(rows)
    pass_action(devnet, "propose", "remove-auditor", "auditor-0")
    process, results = submit_rows(devnet, rows, *options)
    assert results == first_results, process.stderr
    process, results = submit_rows(devnet, [*rows, build_row("new")], *options)
    assert "was not submitted" in process.stderr


@pytest.mark.parametrize("is_same_trade", [False, True])
@pytest.mark.parametrize(
    "has_streams", [(True, True), (True, False), (False, True), (False, False)]
)
def test_an_after_that_names_a_conflicting_row_fails_if_either_is_an_update(
    devnet: Devnet, has_streams: tuple[bool, bool], is_same_trade: bool
) -> None:
    """K984."""
    name = f"conflicting {has_streams} {is_same_trade}"
    first, second = (
        build_row(f"{name} {index * (not is_same_trade)}")
        | ({"stream": f"{name} {index}", "may_create": True} if has_stream else {})
        for index, has_stream in enumerate(has_streams)
    )
    submit_rows(devnet, [first | {"payload": "other"}])
    _, results = submit_rows(devnet, [first, second | {"after": first["request_id"]}])
    assert "conflict_position" in results[0]
    assert (results[1]["position"] is None) == any(has_streams), results


def test_a_chain_across_trades_ends_at_its_rejected_row_for_good(devnet: Devnet) -> None:
    rows: list[Row] = []
    for index in range(40):
        name = f"ended-{index // 2}"
        row = build_row(name)
        if index % 4 == 0:
            row |= {"stream": name, "expected_version": 7 * (index == 12)}
        rows.append(row | {"after": rows[-1]["request_id"]} if rows else row)
    process, results = submit_rows(devnet, rows)
    assert process.returncode == 5, process.stderr
    assert [it["position"] is not None for it in results] == [it < 12 for it in range(40)]
    # Each refused row is still new, although its predecessor is now recorded.
    for row in rows[13:17]:
        del row["after"]
        process, results = submit_rows(devnet, [row])
        assert (process.returncode, results[0]["is_new"]) == (0, True), process.stderr


def test_updates_chained_by_after_across_trades_share_blocks(devnet: Devnet) -> None:
    rows: list[Row] = []
    for index in range(100):
        row = build_row(f"chained-{index}", stream=f"chained-{index}", expected_version=0)
        rows.append(row | {"after": rows[-1]["request_id"]} if rows else row)
    process, results = submit_rows(devnet, rows)
    assert process.returncode == 0, process.stderr
    positions = [it["position"] for it in results]
    assert len(positions) == len(rows) and positions == sorted(set(positions))
    block_count = count_blocks(devnet, positions)
    assert block_count < len(rows) / 2, f"{len(rows)} rows took {block_count} blocks"


def count_blocks(devnet: Devnet, positions: list[int]) -> int:
    entries = map(json.loads, devnet.run_command("kiravale", "export").splitlines())
    heights = {it["position"]: it["height"] for it in entries}
    return len({heights[it] for it in positions})


def build_document_pairs(name: str, count: int) -> list[Row]:
    """Returns rows of one trade, in which each update names the document before it."""
    rows = []
    for update in build_updates(name, count):
        document = build_row(name, "a\nb")
        rows += [document, update | {"after": document["request_id"]}]
    return rows


def test_updates_that_name_the_documents_of_their_trade_share_blocks(devnet: Devnet) -> None:
    """K1012."""
    process, results = submit_rows(devnet, build_document_pairs("K1012", 200))
    assert process.returncode == 0, process.stderr
    positions = [it["position"] for it in results]
    assert len(positions) == 400 and positions == sorted(set(positions))
    block_count = count_blocks(devnet, positions)
    assert block_count < 200, f"200 updates took {block_count} blocks"


@pytest.mark.parametrize("payload", ["other", "a\nb", "a\r\nb"], ids=ascii)
@pytest.mark.parametrize("pair_index", [0, 2])
@pytest.mark.parametrize("row_distance", [1, 3])
def test_a_sent_update_follows_another_copy_of_its_document_only_if_the_content_is_equal(
    devnet: Devnet, payload: str, pair_index: int, row_distance: int
) -> None:
    """The look-up precedes the first record, and `gate` holds back the other rows."""
    name = f"copy-{uuid4().hex}"
    first, gate, pairs = build_row(f"{name}-first"), build_row(name), build_document_pairs(name, 5)
    update_index = 2 * pair_index + row_distance
    document = pairs[2 * pair_index]
    pairs[2 * pair_index + 1 : 2 * pair_index + 1] = [
        build_row(name) for _ in range(row_distance - 1)
    ]
    rows = [first, build_row(name, after=gate["request_id"]), *pairs]
    with ThreadPoolExecutor() as pool:
        run = pool.submit(submit_rows, devnet, rows, f"--timeout-s={TIMEOUT_S}")
        wait_until(lambda: first["request_id"] in read_positions(devnet))
        for row in [document | {"payload": payload}, gate]:
            submit_rows(devnet, [row])[0].check_returncode()
        process, results = run.result()
    expected = [
        payload != "other" or (row is not document and index < update_index)
        for index, row in enumerate(pairs)
    ]
    assert [it["position"] is not None for it in results[2:]] == expected, process.stderr
    positions = read_positions(devnet)
    assert [it["request_id"] in positions for it in pairs] == [
        is_recorded or row is document for row, is_recorded in zip(pairs, expected, strict=True)
    ]


@pytest.mark.parametrize("is_same_trade", [False, True])
def test_an_update_fails_behind_a_conflict_that_arises_during_the_run(
    devnet: Devnet, is_same_trade: bool
) -> None:
    """K1006. The look-up precedes the first record, and `gate` holds back the last rows."""
    name = f"late-{is_same_trade}"
    first, gate, invoice = build_row(f"{name}-first"), build_row(f"{name}-gate"), build_row(name)
    rows = [first, build_row(gate["trade_id"], after=gate["request_id"])]
    rows += [build_row(gate["trade_id"], "x" * 100_000) for _ in range(10)]
    trade_id = name if is_same_trade else f"{name}-payment"
    rows += [
        invoice,
        build_row(trade_id, stream=name, may_create=True, after=invoice["request_id"]),
    ]
    with ThreadPoolExecutor() as pool:
        run = pool.submit(submit_rows, devnet, rows, f"--timeout-s={TIMEOUT_S}")
        wait_until(lambda: first["request_id"] in read_positions(devnet))
        for row in [invoice | {"payload": "other"}, gate]:
            submit_rows(devnet, [row])[0].check_returncode()
        process, results = run.result()
    assert "conflict_position" in results[-2] and results[-1]["position"] is None, process.stderr


@pytest.mark.parametrize("is_same_trade", [False, True])
@pytest.mark.parametrize("row_distance", [0, 3000])
def test_no_update_builds_on_a_recorded_update_whose_after_is_a_conflict(
    devnet: Devnet, is_same_trade: bool, row_distance: int
) -> None:
    """K1017. With `row_distance`, each named row has its result before its successor is read."""
    name = uuid4().hex
    invoice = build_row(name if is_same_trade else f"{name}-invoice", "USD 100")
    approval = build_row(name, stream=name, expected_version=0, after=invoice["request_id"])
    assert submit_rows(devnet, [invoice, approval])[0].returncode == 0
    successors = [
        build_row(name),
        build_row(f"{name}-stream", stream=name, expected_version=1),
        build_row(
            f"{name}-after", stream=f"{name}-after", may_create=True, after=approval["request_id"]
        ),
    ]
    gaps = [[build_row(f"{name}-{it}") for it in range(row_distance)] for _ in range(2)]
    rows = [invoice | {"payload": "USD 900"}, *gaps[0], approval, *gaps[1], *successors]
    process, results = submit_rows(devnet, rows)
    expected = [False, *[True] * (2 * row_distance + 1), False, False, False]
    assert [it["position"] is not None for it in results] == expected, process.stderr
    process, results = submit_rows(devnet, [invoice, approval, *successors])
    assert [it["is_new"] for it in results] == [False, False, True, True, True], process.stderr
