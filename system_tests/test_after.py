"""`after` in `submit`, `sign` and files."""

import json
import time
from concurrent.futures import ThreadPoolExecutor
from uuid import uuid4

from system_tests.support import TIMEOUT_S, Devnet

RECORD_OPTIONS = ("--kind=payment_release", "--trade-id=LC-1", "--payload=x")
TIMEOUT_OPTION = f"--timeout-s={TIMEOUT_S}"


def write_rows(devnet: Devnet, rows: list[tuple[str, object, object]]) -> None:
    lines = [f"payment_release,x,{','.join(map(str, row))}\n" for row in rows]
    text = "kind,payload,trade_id,request_id,After\n" + "".join(lines)
    (devnet.working_directory / "rows.csv").write_text(text)


def test_submit_and_sign_take_a_predecessor(devnet: Devnet) -> None:
    first_id = str(uuid4())
    options = (*RECORD_OPTIONS, f"--after={first_id}")
    assert (
        json.loads(devnet.run_command("kiravale", "sign", *options))["envelope"]["after"]
        == first_id
    )
    with ThreadPoolExecutor() as pool:
        second = pool.submit(devnet.run_json_command, "submit", *options, TIMEOUT_OPTION)
        time.sleep(1)
        first = devnet.run_json_command("submit", *RECORD_OPTIONS, f"--request-id={first_id}")
        assert first["entry"]["position"] < second.result()["entry"]["position"]


def test_a_row_follows_its_after_and_its_trade(devnet: Devnet) -> None:
    external_id, ids = str(uuid4()), [str(uuid4()) for _ in range(200)]
    # With three trades: none, a row of another trade, none, a row of the same trade, and no row.
    afters = [["", ids[it - 1], "", ids[it - 3], external_id][it % 5] for it in range(len(ids))]
    write_rows(devnet, [(f"LC-{it % 3}", ids[it], afters[it]) for it in range(len(ids))])
    options = ("--file=rows.csv", "--results-output=results.jsonl", TIMEOUT_OPTION)
    with ThreadPoolExecutor() as pool:
        summary = pool.submit(devnet.run_json_command, "submit", *options)
        time.sleep(1)
        external = devnet.run_json_command("submit", *RECORD_OPTIONS, f"--request-id={external_id}")
        assert summary.result()["new_count"] == len(ids)
    results = map(json.loads, (devnet.working_directory / "results.jsonl").read_text().splitlines())
    positions = {it["request_id"]: it["position"] for it in results}
    positions |= {"": -1, external_id: external["entry"]["position"]}
    for earlier, later in [*zip(afters, ids, strict=True), *zip(ids, ids[3:], strict=False)]:
        assert positions[earlier] < positions[later]
    assert devnet.run_json_command("submit", "--file=rows.csv")["existing_count"] == len(ids)


def test_an_after_that_cannot_take_effect_refuses_the_file(devnet: Devnet) -> None:
    first_id, second_id = uuid4(), uuid4()
    for after, expected in [
        (second_id, "line 3: this row is the `after` of line 2"),
        (first_id, "the row's own request_id"),
        ("row 1", "is not a UUID"),
    ]:
        write_rows(devnet, [("A", first_id, after), ("A", second_id, "")])
        assert expected in devnet.run_failing_command("submit", "--file=rows.csv")
