"""The command records its input exactly, or refuses it."""

import itertools
import json
import re
import socket
import subprocess
import zipfile
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from uuid import UUID, uuid4

import pytest

from system_tests.support import REPOSITORY, TIMEOUT_S, Devnet

HEADER = "kind,trade_id,payload\n"
TAG_MODULUS = 2**20
TRADE_IDS = json.loads((REPOSITORY / "test-vectors/trade-ids.json").read_text())


class Trade:
    """A new trade id, and files of its records."""

    def __init__(self, devnet: Devnet) -> None:
        self.devnet, self.id = devnet, uuid4().hex

    def write_file(self, *payloads: str, encoding: str = "utf-8", newline: str = "\n") -> str:
        path = self.devnet.working_directory / f"{uuid4()}.csv"
        rows = "".join(f"payment_release,{self.id},{payload}\n" for payload in payloads)
        path.write_text(HEADER + rows, encoding, newline=newline)
        return str(path)

    def write_json_file(self, *rows: dict[str, str]) -> str:
        path = self.devnet.working_directory / f"{uuid4()}.jsonl"
        fields = {"kind": "payment_release", "trade_id": self.id}
        path.write_text("\n".join(json.dumps(fields | row) for row in rows))
        return str(path)

    def submit_file(self, path: str, *options: str) -> tuple[int, int]:
        summary = self.devnet.run_json_command("submit", "--file", path, *options)
        return summary["new_count"], summary["existing_count"]

    def submit_for_positions(self, path: str, *options: str) -> list[int]:
        """Returns the position of each row, in file order."""
        results_path = self.devnet.working_directory / uuid4().hex
        self.submit_file(path, f"--results-output={results_path}", *options)
        results = map(json.loads, results_path.read_text().splitlines())
        return [it["position"] for it in sorted(results, key=lambda it: it["line"])]

    def confirm_rerun(self, path: str) -> tuple[int, int]:
        """Checks that the wholly recorded file at `path` is refused until it is confirmed."""
        for option in ["", "--matching-rows=new"]:
            output = self.devnet.run_script(
                f"kiravale submit --file {path} {option} 2>&1 || echo $?"
            )
            assert "If this repeats an earlier run, add `--matching-rows existing`" in output
            assert output.split()[-2:] == ["request_id.", "4"]
        return self.submit_file(path, "--matching-rows=existing")

    def list_ambiguous_lines(self, path: str, exit_code: int = 1) -> list[int]:
        error = self.devnet.run_failing_command("submit", "--file", path, expected_code=exit_code)
        assert "--matching-rows new" in error
        assert "--matching-rows existing" in error
        return list(map(int, re.findall(r"line (\d+):", error)))

    def compute_file_id(self, *payloads: str) -> int:
        """Follows docs/bulk.md, for distinct `payloads`."""
        file_id = 0
        for payload in payloads:
            content = f"kiravale/row-id/v1\0\3{chr(len(self.id))}{self.id}{payload}".encode()
            request_id = bytearray(sha256(content + bytes(8)).digest()[:16])
            request_id[6] = request_id[6] & 0x0F | 0x80
            request_id[8] = request_id[8] & 0x3F | 0x80
            file_id += int.from_bytes(sha256(request_id).digest()[:16], "little")
        return file_id

    def find_colliding_payloads(self) -> tuple[str, str]:
        """Returns two payloads that give a file the same tag."""
        payloads: dict[int, str] = {}
        for payload in map(str, itertools.count()):
            earlier = payloads.setdefault(self.compute_file_id(payload) % TAG_MODULUS, payload)
            if earlier != payload:
                break
        return earlier, payload

    def count_entries(self) -> int:
        command = ["kiravale", "timeline", "--linearizable", "--json", self.id]
        return len(self.devnet.run_command(*command).splitlines())


@pytest.fixture
def trade(devnet: Devnet) -> Trade:
    return Trade(devnet)


@pytest.mark.parametrize("other_payloads", [[], ["february"]])
def test_a_row_of_another_file_is_ambiguous(trade: Trade, other_payloads: list[str]) -> None:
    assert trade.submit_file(trade.write_file("instalment", "january")) == (2, 0)
    path, row_count = trade.write_file(*other_payloads, "instalment"), len(other_payloads) + 1
    assert trade.list_ambiguous_lines(path, 1 if other_payloads else 4) == [row_count + 1]
    assert trade.count_entries() == 2
    assert trade.submit_file(path, "--matching-rows=new") == (row_count, 0)
    assert trade.confirm_rerun(path) == (0, row_count)
    march = trade.write_file("instalment", "instalment", "march")
    assert trade.submit_file(march, "--matching-rows=new") == (3, 0)
    assert trade.count_entries() == 5 + row_count


def test_a_file_with_the_same_tag_is_not_taken_for_the_recorded_one(trade: Trade) -> None:
    first, second = trade.find_colliding_payloads()
    first_path, second_path = (trade.write_file("instalment", it) for it in [first, second])
    assert trade.submit_file(first_path, "--results-output=tag.jsonl") == (2, 0)
    result = (trade.devnet.working_directory / "tag.jsonl").read_text().splitlines()[0]
    entry = trade.devnet.run_json_command("get", f"--position={json.loads(result)['position']}")
    expires_at = entry["entry"]["request"]["envelope"]["expires_at"]
    assert (expires_at - trade.compute_file_id("instalment", second)) % TAG_MODULUS == 0
    for options in [[], ["--matching-rows=new"]]:
        error = trade.devnet.run_failing_command("submit", "--file", second_path, *options)
        assert "line 2: an identical row is already recorded from a file that cannot" in error
    assert trade.confirm_rerun(first_path) == (0, 2)
    assert trade.submit_file(second_path, "--matching-rows=existing") == (1, 1)


def test_a_row_after_a_recorded_request_id_is_the_files_own(trade: Trade) -> None:
    envelope = trade.devnet.submit_record(trade.id, "issued")["entry"]["request"]["envelope"]
    row = {"kind": "letter_of_credit", "trade_id": trade.id, "payload": "issued"}
    rows = [row, row | {"request_id": envelope["request_id"]}, row]
    (trade.devnet.working_directory / "mixed.jsonl").write_text("\n".join(map(json.dumps, rows)))
    assert trade.submit_file("mixed.jsonl") == (2, 1)
    assert trade.confirm_rerun("mixed.jsonl") == (0, 3)


def test_an_extended_file_records_only_its_further_rows(trade: Trade) -> None:
    payloads = list(map(str, range(5000)))
    trade.submit_file(trade.write_file("a", "a", "4999"))
    path = trade.write_file("a", "a", "a", *payloads)
    assert trade.list_ambiguous_lines(path) == [2, 3, 5004]
    assert trade.submit_file(path, "--matching-rows=existing") == (5000, 3)
    assert trade.count_entries() == 5003


@pytest.mark.parametrize("note", ["a\nb\n", "a\r\nb\n"], ids=ascii)
def test_a_rerun_reports_the_own_record_of_a_base64_row(trade: Trade, note: str) -> None:
    payment = {"payload_base64": "AAECAw=="}
    trade.submit_file(trade.write_json_file(payment, {"payload": "january"}))
    path = trade.write_json_file({"payload": note}, payment)
    positions = trade.submit_for_positions(path, "--matching-rows=new")
    path = trade.write_json_file({"payload": "a\nb\n"}, payment)
    assert trade.submit_for_positions(path, "--matching-rows=existing") == positions


@pytest.mark.parametrize(
    "payment", [{"payload": "a"}, {"payload": "a\nb"}, {"payload_base64": "AAECAw=="}], ids=ascii
)
def test_a_cumulative_file_matches_scoped_records(trade: Trade, payment: dict[str, str]) -> None:
    rows, positions = [], []
    for month in ["january", "february", "march"]:
        rows += [payment, {"payload": month}]
        path = trade.write_json_file(*rows[-2:])
        positions += trade.submit_for_positions(path, "--matching-rows=new")
    path = trade.write_json_file(*rows, {"payload": "april"})
    assert trade.list_ambiguous_lines(path) == [1, 2, 3, 4, 5, 6]
    error = trade.devnet.run_failing_command("submit", "--file", path, "--matching-rows=existing")
    recorded_ids = dict(re.findall(r"line (\d+): several files .* request_id (\S+)", error))
    assert list(recorded_ids) == ["3", "5"]
    assert trade.count_entries() == 6
    for line_number, request_id in recorded_ids.items():
        rows[int(line_number) - 1] = payment | {"request_id": request_id}
    path = trade.write_json_file(*rows, {"payload": "april"})
    assert trade.submit_file(path, "--matching-rows=existing") == (1, 6)
    assert trade.submit_for_positions(path, "--matching-rows=existing")[:-1] == positions
    assert trade.count_entries() == 7


def test_a_further_identical_row_of_an_extended_file_is_not_dropped(trade: Trade) -> None:
    trade.submit_file(trade.write_file("instalment"))
    trade.submit_file(trade.write_file("instalment", "february"), "--matching-rows=new")
    path = trade.write_file("instalment", "february", "instalment")
    error = trade.devnet.run_failing_command("submit", "--file", path, "--matching-rows=existing")
    assert "line 4: several files" in error


@pytest.mark.parametrize("is_further_event", [False, True])
def test_a_repeated_row_is_refused_if_the_file_lacks_rows_of_the_matching_files(
    trade: Trade, is_further_event: bool
) -> None:
    for month in ["january", "february"]:
        trade.submit_file(trade.write_file("instalment", month), "--matching-rows=new")
    rows = [{"payload": it} for it in ["instalment", "february", "instalment"]]
    options = ["--file", trade.write_json_file(*rows), "--matching-rows=existing"]
    error = trade.devnet.run_failing_command("submit", *options)
    [recorded_id] = re.findall(r"line 3: several files .* request_id (\S+)", error)
    rows[2]["request_id"] = str(uuid4()) if is_further_event else recorded_id
    trade.submit_file(trade.write_json_file(*rows), "--matching-rows=existing")
    assert trade.count_entries() == 4 + is_further_event


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a row's content does not give an explicit id"
)
def test_a_row_that_has_lost_its_request_id_is_not_recorded_twice(trade: Trade) -> None:
    trade.submit_file(trade.write_json_file({"payload": "a", "request_id": str(uuid4())}))
    trade.devnet.run_script(f"kiravale submit --file {trade.write_file('a')} 2>&1 || true")
    assert trade.count_entries() == 1


def test_a_file_that_is_saved_again_or_sorted_is_the_same_file(trade: Trade) -> None:
    assert trade.submit_file(trade.write_file("b", "a", "b")) == (3, 0)
    path = trade.write_file("a", "b", "b", encoding="utf-16", newline="\r\n")
    assert trade.confirm_rerun(path) == (0, 3)


def test_a_file_is_the_same_file_for_another_key_of_the_member(trade: Trade) -> None:
    path = trade.write_file("instalment", "january")
    with trade.devnet.register_temporary_client() as key_path:
        assert trade.submit_file(path, f"--key={key_path}") == (2, 0)
    assert trade.confirm_rerun(path) == (0, 2)
    assert trade.list_ambiguous_lines(trade.write_file("instalment", "february")) == [2]
    assert trade.submit_file(path, f"--key={trade.devnet.path}/keys/client-1.key") == (2, 0)


@pytest.mark.parametrize("line_ends", [*itertools.permutations(["\n", "\r\n", "\r"], 2)], ids=ascii)
def test_line_ends_in_payloads_do_not_change_a_file(trade: Trade, line_ends: list[str]) -> None:
    payloads = ['"a\nb"', '"a\nb"', '"a\rb"', '"c\n\nd\n"']
    first_path, second_path = (trade.write_file(*payloads, newline=it) for it in line_ends)
    assert trade.submit_file(first_path) == (4, 0)
    assert trade.submit_file(second_path, "--matching-rows=existing") == (0, 4)
    assert trade.confirm_rerun(second_path) == (0, 4)
    extended_path = trade.write_file(*payloads, "e", newline=line_ends[1])
    assert trade.list_ambiguous_lines(extended_path) == [2, 4, 6, 8]
    assert trade.count_entries() == 4


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"], ids=ascii)
def test_a_file_with_mixed_line_ends_is_recognized_after_a_conversion(
    trade: Trade, line_end: str
) -> None:
    trade.submit_file(trade.write_file('"a\r\nb\r\n"', "january"))
    path = trade.write_file('"a\r\nb\r\n"', "c", '"a\rb\r"', '"a\r\nb\n"', "d")
    assert trade.submit_file(path, "--matching-rows=new") == (5, 0)
    assert trade.confirm_rerun(path) == (0, 5)
    converted_path = trade.write_file(*['"a\nb\n"'] * 3, "c", "d", newline=line_end)
    assert trade.confirm_rerun(converted_path) == (0, 5)


@pytest.mark.parametrize("payload", ["a\r\nb", "a\rb", "a\r\nb\n"], ids=ascii)
def test_a_row_has_the_id_that_earlier_releases_derive(trade: Trade, payload: str) -> None:
    trade.submit_file(trade.write_json_file({"payload": payload}), "--results-output=" + trade.id)
    result = json.loads((trade.devnet.working_directory / trade.id).read_text())
    digest = sha256(UUID(result["request_id"]).bytes).digest()
    assert int.from_bytes(digest[:16], "little") == trade.compute_file_id(payload)


def test_a_json_payload_with_mixed_line_ends_is_recognized_after_a_conversion(trade: Trade) -> None:
    trade.submit_file(trade.write_json_file({"payload": "a\r\nb\n"}))
    path = trade.write_json_file({"payload": "a\nb\n"})
    assert trade.submit_file(path, "--matching-rows=existing") == (0, 1)


@pytest.mark.parametrize("prefix", [b"\x08", b" "], ids=ascii)
def test_base64_payloads_are_compared_byte_for_byte(trade: Trade, prefix: bytes) -> None:
    first, second = ({"payload_base64": b64encode(prefix + it).decode()} for it in [b"\n", b"\r"])
    trade.submit_file(trade.write_json_file(first))
    assert trade.submit_file(trade.write_json_file(second)) == (1, 0)
    path = trade.write_json_file(second, second, first)
    assert trade.list_ambiguous_lines(path) == [1, 3]


def test_a_row_with_a_request_id_may_have_other_line_ends(trade: Trade) -> None:
    row = {"request_id": str(uuid4())}
    assert trade.submit_file(trade.write_json_file(row | {"payload": "a\nb"})) == (1, 0)
    assert trade.submit_file(trade.write_json_file(row | {"payload": "a\r\nb"})) == (0, 1)
    path = trade.write_json_file(row | {"payload_base64": b64encode(b"a\r\nb").decode()})
    assert "other content" in trade.devnet.run_failing_command("submit", "--file", path)


def test_a_conflict_is_reported_although_every_id_is_recorded(trade: Trade) -> None:
    row = {"request_id": str(uuid4())}
    paths = [trade.write_json_file({"payload": "a"}, row | {"payload": it}) for it in "bc"]
    trade.submit_file(paths[0])
    error = trade.devnet.run_failing_command("submit", "--file", paths[1], expected_code=1)
    assert re.search("line 2: .* other content", error)
    assert trade.confirm_rerun(paths[0]) == (0, 2)


def test_rows_with_and_without_ids_keep_their_order(trade: Trade) -> None:
    rows = [{"payload": "a", "request_id": str(uuid4()) * (index % 2)} for index in range(100)]
    trade.submit_file(trade.write_json_file(*rows), "--results-output=" + trade.id)
    results = map(json.loads, (trade.devnet.working_directory / trade.id).read_text().splitlines())
    lines = [result["line"] for result in sorted(results, key=lambda it: it["position"])]
    assert lines == list(range(1, 101))


def test_rows_with_and_without_ids_share_blocks(trade: Trade) -> None:
    rows = [{"payload": "a", "request_id": str(uuid4()) * (index % 2)} for index in range(3000)]
    trade.submit_file(trade.write_json_file(*rows))
    output = trade.devnet.run_command("kiravale", "timeline", "--linearizable", "--json", trade.id)
    heights = [json.loads(line)["entry"]["height"] for line in output.splitlines()]
    assert len(heights) == len(rows)
    assert len(set(heights)) < len(rows) / 2, "each row without an id has waited for a commit"


def test_each_row_is_new_in_exactly_one_of_several_concurrent_runs(trade: Trade) -> None:
    """The runs sign equal envelopes, and get the same certificates."""
    path = trade.write_file(*map(str, range(400)))

    def list_new_lines(run_index: int) -> list[int]:
        results_path = trade.devnet.working_directory / f"{trade.id}-{run_index}"
        options = ["--file", path, "--matching-rows=existing", f"--results-output={results_path}"]
        summary = trade.devnet.run_json_command("submit", *options)
        results = map(json.loads, results_path.read_text().splitlines())
        lines = [result["line"] for result in results if result["is_new"]]
        assert (summary["new_count"], summary["existing_count"]) == (len(lines), 400 - len(lines))
        return lines

    with ThreadPoolExecutor(4) as pool:
        new_lines = itertools.chain.from_iterable(pool.map(list_new_lines, range(4)))
        assert sorted(new_lines) == list(range(2, 402))
    output = trade.devnet.run_script(
        f"kiravale submit --file {path} --json 2>/dev/null || (($? == 4))"
    )
    assert json.loads(output) == {"row_count": 400, "new_count": 0, "existing_count": 400}


def test_standard_input_is_read_from_its_offset(trade: Trade) -> None:
    rows = [{"kind": "payment_release", "trade_id": trade.id, "payload": it} for it in "abc"]
    (trade.devnet.working_directory / "input.jsonl").write_text("\n".join(map(json.dumps, rows)))
    trade.devnet.run_script("{ read -r; kiravale submit --file -; } < input.jsonl")
    assert trade.count_entries() == 2


def test_standard_input_may_be_a_socket(trade: Trade) -> None:
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(f"{HEADER}payment_release,{trade.id},a".encode())
    command, environment = ["kiravale", "submit", "--file=-"], trade.devnet.environment
    with receiver:
        subprocess.check_call(command, stdin=receiver.fileno(), env=environment, timeout=TIMEOUT_S)
    assert trade.count_entries() == 1


@pytest.mark.parametrize("options", ["", "--matching-rows=new"])
@pytest.mark.parametrize("shared_payload", ["loaded", "a\nb"], ids=ascii)
def test_concurrent_files_with_a_shared_row_keep_their_order(
    trade: Trade, options: str, shared_payload: str
) -> None:
    shared_rows = [{"payload": "issued", "request_id": str(uuid4())}, {"payload": shared_payload}]

    def list_positions(file_index: int) -> list[int]:
        path = trade.write_json_file(*shared_rows, {"payload": str(file_index)})
        command = f"kiravale submit --file={path} --results-output={path}.results"
        trade.devnet.run_script(f"{command} {options} || {command} --matching-rows=new")
        results = map(json.loads, Path(f"{path}.results").read_text().splitlines())
        return [it["position"] for it in sorted(results, key=lambda it: it["line"])]

    with ThreadPoolExecutor(4) as pool:
        assert all(it == sorted(it) for it in list(pool.map(list_positions, range(4))))
    assert trade.count_entries() == 9


def test_only_one_of_several_concurrent_files_gets_a_shared_row(trade: Trade) -> None:
    paths = [trade.write_file(str(index), "instalment") for index in range(4)]
    scripts = [f"kiravale submit --file {path} 2>&1 || true" for path in paths]
    with ThreadPoolExecutor(len(scripts)) as pool:
        outputs = list(pool.map(trade.devnet.run_script, scripts))
    assert sum("line 3: an identical row" in output for output in outputs) == 3, outputs


@pytest.mark.parametrize(
    ("text", "encoding", "expected"),
    [
        ("{row}first\n{header}{row}second", "utf-8", "line 1: .* above this row"),
        ("{header}{row}x\n{row}pay, ,USD 5", "utf-8", 'line 3: the cell "USD 5"'),
        ("{header}{row}x\n{row}\ud800", "utf-16", "line 3: the text is not UTF-16"),
        ("{header}{row}x\n{row}caf\u00e9", "cp1252", "line 3: .*CSV UTF-8"),
        ("{header}{row}x", "utf-16-le", "line 1: .*CSV UTF-8"),
        ("", "utf-8", "no rows"),
        ("{header}\n", "utf-8-sig", "no rows"),
    ],
    ids=ascii,
)
def test_a_file_that_would_lose_data_is_refused(
    trade: Trade, text: str, encoding: str, expected: str
) -> None:
    text = text.format(header=HEADER, row=f"payment_release,{trade.id},")
    (trade.devnet.working_directory / "bad.csv").write_bytes(text.encode(encoding, "surrogatepass"))
    assert re.search(expected, trade.devnet.run_failing_command("submit", "--file=bad.csv"))
    assert trade.count_entries() == 0


def test_the_refusal_of_a_workbook_says_how_to_save_it(devnet: Devnet) -> None:
    with zipfile.ZipFile(devnet.working_directory / "a.xlsx", "w", zipfile.ZIP_DEFLATED) as file:
        file.writestr("xl/workbook.xml", "<workbook/>")
    assert "CSV UTF-8" in devnet.run_failing_command("submit", "--file=a.xlsx")


@pytest.mark.parametrize("trade_id", TRADE_IDS["invalid"], ids=lambda text: f"{text!a:.20}")
def test_every_command_refuses_an_ambiguous_trade_id(devnet: Devnet, trade_id: str) -> None:
    options = ["--kind=payment_release", "--payload=x", f"--trade-id={trade_id}"]
    for command in ["submit", "sign"]:
        assert "trade_id " in devnet.run_failing_command(command, *options, expected_code=2)
    row = {"kind": "payment_release", "trade_id": trade_id, "payload": "x"}
    (devnet.working_directory / "bad.jsonl").write_text(json.dumps(row))
    assert "line 1: trade_id " in devnet.run_failing_command("submit", "--file=bad.jsonl")
    assert "trade_id " in devnet.run_failing_command("timeline", trade_id)


@pytest.mark.parametrize("trade_id", TRADE_IDS["valid"], ids=lambda text: f"{text!a:.20}")
def test_a_recorded_trade_id_is_found_by_the_same_text(trade: Trade, trade_id: str) -> None:
    trade.id = trade_id
    trade.devnet.submit_record(trade_id, "x")
    assert trade.count_entries() == 1
