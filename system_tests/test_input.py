"""The command records its input exactly, or refuses it."""

import itertools
import json
import re
import socket
import subprocess
import zipfile
from base64 import b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from random import Random
from uuid import UUID, uuid4

import pytest

from system_tests.support import REPOSITORY, TIMEOUT_S, Devnet

HEADER = "kind,trade_id,payload\n"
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

    def build_command(self, path: str, import_id: str | None = "january") -> list[str]:
        options = [f"--import-id={self.id}-{import_id}"] if import_id else []
        return ["submit", f"--file={path}", *options]

    def submit_file(
        self, path: str, *options: str, import_id: str | None = "january"
    ) -> tuple[int, int]:
        summary = self.devnet.run_json_command(*self.build_command(path, import_id), *options)
        return summary["new_count"], summary["existing_count"]

    def submit_for_positions(self, path: str, import_id: str | None = "january") -> list[int]:
        """Returns the position of each row, in file order."""
        results_path = self.devnet.working_directory / uuid4().hex
        self.submit_file(path, f"--results-output={results_path}", import_id=import_id)
        results = map(json.loads, results_path.read_text().splitlines())
        return [it["position"] for it in sorted(results, key=lambda it: it["line"])]

    def assert_other_rows(self, path: str, *options: str) -> None:
        entry_count = self.count_entries()
        error = self.devnet.run_failing_command(*self.build_command(path), *options)
        assert f'import id "{self.id}-january" belongs to other rows' in error
        assert self.count_entries() == entry_count

    def count_entries(self) -> int:
        command = ["kiravale", "timeline", "--linearizable", "--json", self.id]
        return len(self.devnet.run_command(*command).splitlines())


@pytest.fixture
def trade(devnet: Devnet) -> Trade:
    return Trade(devnet)


@pytest.fixture
def key_path(devnet: Devnet) -> Iterator[str]:
    """Another client key of the default key's member."""
    with devnet.register_temporary_client() as path:
        yield path
    (devnet.working_directory / path).unlink()


def test_a_row_without_an_id_needs_an_import_id(trade: Trade) -> None:
    rows = [{"payload": "a", "request_id": str(uuid4())}, *[{"payload": "b"}] * 30, {}]
    error = trade.devnet.run_failing_command("submit", "--file", trade.write_json_file(*rows))
    assert re.search("line 2: the row has no request_id; .* --import-id NAME", error)
    assert re.findall(r"line (\d+):", error) == ["2", "32"]
    assert trade.count_entries() == 0


def test_another_import_id_records_every_row_without_a_request_id(trade: Trade) -> None:
    rows = [{"payload": "a"}, {"payload": "b", "request_id": str(uuid4())}, {"payload": "a"}]
    path = trade.write_json_file(*rows)
    assert trade.submit_file(path) == (3, 0)
    assert trade.submit_file(path, import_id="february") == (2, 1)
    assert trade.submit_file(path) == trade.submit_file(path, import_id="february") == (0, 3)
    assert trade.count_entries() == 5


@pytest.mark.parametrize("payloads", ["ab", "abbb", "abbc", "aab", "cbb", "abc"])
def test_an_import_id_with_other_rows_is_refused(trade: Trade, payloads: str) -> None:
    trade.submit_file(trade.write_file(*"abb"))
    trade.assert_other_rows(trade.write_file(*payloads))


def test_a_json_payload_that_is_serialized_again_is_refused(trade: Trade) -> None:
    row = {"kind": "payment_release", "trade_id": trade.id, "payload": {"amount": 5}}
    path = trade.devnet.working_directory / trade.id
    path.write_text(json.dumps(row))
    trade.submit_file(str(path))
    path.write_text(json.dumps(row, separators=(",", ":")))
    trade.assert_other_rows(str(path))


@pytest.mark.parametrize("other_rows", [[], [{"payload": "b"}]], ids=len)
def test_a_row_that_has_lost_its_request_id_is_not_recorded_twice(
    trade: Trade, other_rows: list[dict[str, str]]
) -> None:
    path = trade.write_json_file({"payload": "a", "request_id": str(uuid4())}, *other_rows)
    positions = trade.submit_for_positions(path)
    assert trade.submit_for_positions(path) == positions == sorted(positions)
    path = trade.write_json_file({"payload": "a"}, *other_rows)
    trade.assert_other_rows(path)
    trade.devnet.run_failing_command(*trade.build_command(path, None))
    assert trade.count_entries() == len(positions)


@pytest.mark.parametrize(
    "payment", [{"payload": "a"}, {"payload": "a\nb"}, {"payload_base64": "AAECAw=="}], ids=ascii
)
def test_a_cumulative_file_matches_scoped_records(trade: Trade, payment: dict[str, str]) -> None:
    def build_rows(month: str) -> list[dict[str, str]]:
        return [row | {"request_id": str(uuid4())} for row in [payment, {"payload": month}]]

    rows, positions = [], []
    for month in ["january", "february", "march"]:
        rows += build_rows(month)
        positions += trade.submit_for_positions(trade.write_json_file(*rows[-2:]), None)
    for month in ["april", "may"]:
        rows += build_rows(month)
        path = trade.write_json_file(*rows)
        assert trade.submit_file(path, import_id=None) == (2, len(positions))
        rerun_positions = trade.submit_for_positions(path, None)
        assert rerun_positions[:-2] == positions
        assert trade.count_entries() == len(rows)
        positions = rerun_positions


def test_a_file_that_is_saved_again_or_sorted_is_the_same_file(trade: Trade) -> None:
    first_b, a, second_b = trade.submit_for_positions(trade.write_file("b", "a", "b"))
    path = trade.write_file("a", "b", "b", encoding="utf-16", newline="\r\n")
    assert trade.submit_file(path) == (0, 3)
    assert trade.submit_for_positions(path) == [a, first_b, second_b]


def test_an_import_id_belongs_to_all_keys_of_one_member(trade: Trade) -> None:
    path = trade.write_file("instalment", "january")
    with trade.devnet.register_temporary_client() as key_path:
        assert trade.submit_file(path, f"--key={key_path}") == (2, 0)
    (trade.devnet.working_directory / key_path).unlink()
    assert trade.submit_file(path) == (0, 2)
    trade.assert_other_rows(trade.write_file("instalment", "february"))
    assert trade.submit_file(path, f"--key={trade.devnet.path}/keys/client-1.key") == (2, 0)


@pytest.mark.parametrize("line_ends", [*itertools.permutations(["\n", "\r\n", "\r"], 2)], ids=ascii)
def test_a_rerun_with_other_line_ends_reports_the_same_positions(
    trade: Trade, line_ends: list[str]
) -> None:
    payloads = ['"a\nb"', '"a\rb"', '"a\nb"', '"c\n\nd\n"']
    first_path, second_path = (trade.write_file(*payloads, newline=it) for it in line_ends)
    positions = trade.submit_for_positions(first_path)
    assert trade.submit_file(second_path, import_id="february") == (4, 0)
    assert trade.submit_for_positions(second_path) == positions
    assert trade.count_entries() == 8


def test_ids_and_the_label_follow_the_specification(trade: Trade) -> None:
    def hash_value(tag: str, value: bytes) -> bytes:
        return sha256(f"kiravale/{tag}/v1\0".encode() + value).digest()

    def encode_text(text: str) -> bytes:
        return len(text).to_bytes(4, "little") + text.encode()

    def derive_id(tag: str, value: bytes) -> bytes:
        data = bytearray(hash_value(tag, encode_text(f"{trade.id}-january") + value)[:16])
        data[6], data[8] = data[6] & 0x0F | 0x80, data[8] & 0x3F | 0x80
        return bytes(data)

    content = hash_value("row-content", b"\3" + encode_text(trade.id) + b"\1" + encode_text("a\nb"))
    row_ids = [derive_id("import-row", content + it.to_bytes(8, "little")) for it in range(2)]
    row, explicit_id = {"payload": "a\r\nb"}, uuid4()
    values = [*(it + b"\0" for it in row_ids), explicit_id.bytes + b"\1" + content]
    row_sum = sum(int.from_bytes(hash_value("import-summand", it), "little") for it in values)
    label = hash_value("import-label", (row_sum % 2**128).to_bytes(16, "little") + row_ids[0])

    trade.submit_file(trade.write_json_file(row, row, row | {"request_id": str(explicit_id)}))
    output = trade.devnet.run_command("kiravale", "timeline", "--linearizable", "--json", trade.id)
    envelopes = [json.loads(line)["entry"]["request"]["envelope"] for line in output.splitlines()]
    expected_ids = [derive_id("import", b""), row_ids[1], explicit_id.bytes]
    assert [UUID(it["request_id"]).bytes for it in envelopes] == expected_ids
    assert UUID(envelopes[0]["after"]).bytes == label[:4] + b"labl\xff" + label[9:16]


@pytest.mark.parametrize("prefix", [b"\x08", b" "], ids=ascii)
def test_base64_payloads_are_compared_byte_for_byte(trade: Trade, prefix: bytes) -> None:
    first, second = ({"payload_base64": b64encode(prefix + it).decode()} for it in [b"\n", b"\r"])
    trade.submit_file(trade.write_json_file(first))
    trade.assert_other_rows(trade.write_json_file(second))


def test_a_row_with_a_request_id_may_have_other_line_ends(trade: Trade) -> None:
    row = {"request_id": str(uuid4())}
    paths = [trade.write_json_file(row | {"payload": it}) for it in ["a\nb", "a\r\nb"]]
    assert [trade.submit_file(it, import_id=None) for it in paths] == [(1, 0), (0, 1)]
    path = trade.write_json_file(row | {"payload_base64": b64encode(b"a\r\nb").decode()})
    assert "other content" in trade.devnet.run_failing_command("submit", "--file", path)


def test_a_conflict_is_reported_although_every_id_is_recorded(trade: Trade) -> None:
    first, second = ({"payload": "a", "request_id": str(uuid4())} for _ in range(2))
    paths = [trade.write_json_file(first, second | {"payload": it}) for it in "bc"]
    trade.submit_file(paths[0], import_id=None)
    error = trade.devnet.run_failing_command("submit", "--file", paths[1], expected_code=1)
    assert re.search("line 2: .* other content", error)
    assert trade.submit_file(paths[0], import_id=None) == (0, 2)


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
        options = [*trade.build_command(path), f"--results-output={results_path}"]
        summary = trade.devnet.run_json_command(*options)
        results = map(json.loads, results_path.read_text().splitlines())
        lines = [result["line"] for result in results if result["is_new"]]
        assert (summary["new_count"], summary["existing_count"]) == (len(lines), 400 - len(lines))
        return lines

    with ThreadPoolExecutor(4) as pool:
        new_lines = itertools.chain.from_iterable(pool.map(list_new_lines, range(4)))
        assert sorted(new_lines) == list(range(2, 402))
    summary = trade.devnet.run_json_command(*trade.build_command(path))
    assert summary == {"row_count": 400, "new_count": 0, "existing_count": 400}


def test_standard_input_is_read_from_its_offset(trade: Trade) -> None:
    rows = [{"kind": "payment_release", "trade_id": trade.id, "payload": it} for it in "abc"]
    (trade.devnet.working_directory / "input.jsonl").write_text("\n".join(map(json.dumps, rows)))
    trade.devnet.run_script(
        "{ read -r; kiravale submit --file - --import-id offset; } < input.jsonl"
    )
    assert trade.count_entries() == 2


def test_standard_input_may_be_a_socket(trade: Trade) -> None:
    sender, receiver = socket.socketpair()
    with sender:
        sender.sendall(f"{HEADER}payment_release,{trade.id},a".encode())
    command, environment = ["kiravale", *trade.build_command("-")], trade.devnet.environment
    with receiver:
        subprocess.check_call(command, stdin=receiver.fileno(), env=environment, timeout=TIMEOUT_S)
    assert trade.count_entries() == 1


@pytest.mark.parametrize("shared_payload", ["loaded", "a\nb"], ids=ascii)
def test_concurrent_files_with_a_shared_row_keep_their_order(
    trade: Trade, shared_payload: str
) -> None:
    shared_rows = [{"payload": "issued", "request_id": str(uuid4())}, {"payload": shared_payload}]

    def list_positions(import_id: str) -> list[int]:
        path = trade.write_json_file(*shared_rows, {"payload": import_id})
        return trade.submit_for_positions(path, import_id)

    with ThreadPoolExecutor(4) as pool:
        assert all(it == sorted(it) for it in list(pool.map(list_positions, "abcd")))
    assert trade.count_entries() == 9


def test_concurrent_reordered_and_converted_copies_record_each_row_once(
    trade: Trade, key_path: str
) -> None:
    texts = [f"{index % 50}\nb\n" for index in range(200)]

    def submit_copy(seed: int) -> int:
        random, line_ends = Random(seed), ["\n", "\r\n", "\r", "\r\r\n"]
        payloads = [re.sub("\n", lambda _: random.choice(line_ends), it) for it in texts]
        random.shuffle(payloads)
        path = trade.write_json_file(*({"payload": it} for it in payloads))
        return trade.submit_file(path, *[f"--key={key_path}"] * (seed % 2))[0]

    with ThreadPoolExecutor(4) as pool:
        assert sum(pool.map(submit_copy, range(4))) == trade.count_entries() == len(texts)


@pytest.mark.parametrize("has_request_id", [False, True])
def test_only_one_of_several_concurrent_files_gets_an_import_id(
    trade: Trade, key_path: str, has_request_id: bool
) -> None:
    def submit_variant(index: int) -> str:
        row = {"payload": "instalment", "request_id": str(uuid4()) * has_request_id}
        command = trade.build_command(trade.write_json_file(row, {"payload": str(index)}))
        command += [f"--key={key_path}"] * (index % 2)
        return trade.devnet.run_script(f"kiravale {' '.join(command)} 2>&1 || true")

    with ThreadPoolExecutor(6) as pool:
        outputs = list(pool.map(submit_variant, range(6)))
    assert sum("belongs to other rows" in output for output in outputs) == 5, outputs
    assert trade.count_entries() == 2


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
    assert re.search(expected, trade.devnet.run_failing_command(*trade.build_command("bad.csv")))
    assert trade.count_entries() == 0


def test_a_conflict_warns_against_a_new_id(trade: Trade) -> None:
    command = ["submit", "--kind=payment_release", f"--trade-id={trade.id}"]
    command.append(f"--request-id={uuid4()}")
    position = trade.devnet.run_json_command(*command, '--payload={"a": 1}')["entry"]["position"]
    error = trade.devnet.run_failing_command(*command, '--payload={"a":1}')
    assert re.search(f"get --position {position}`.* another id would record it twice", error)


def test_every_exported_row_has_the_same_fields_and_types(trade: Trade) -> None:
    trade.submit_file(trade.write_json_file({"payload": "a"}, {"payload_base64": "gAA="}))
    rows = list(map(json.loads, trade.devnet.run_command("kiravale", "export").splitlines()))
    assert len({tuple((name, type(value)) for name, value in row.items()) for row in rows}) == 1
    payloads = [(it["payload"], it["payload_base64"]) for it in rows if it["trade_id"] == trade.id]
    assert payloads == [("a", ""), ("", "gAA=")]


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
