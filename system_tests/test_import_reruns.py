"""The rerun of an interrupted import, from a copy with other line ends or another format."""

import hashlib
import json
import re
import struct
import subprocess
from pathlib import Path
from random import Random
from uuid import UUID, uuid4

import pytest

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.faulty_api import edit_responses
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_row_results import derive_id, submit_rows

LINE_END = re.compile("\r*\n|\r")


def encode_text(text: str) -> bytes:
    return struct.pack("<I", len(text)) + text.encode()


def derive_row_id(trade_id: str, texts: list[str], index: int) -> UUID:
    """Follows docs/formats.md. The import id is `trade_id`, and the first row opens the import."""
    if index == 0:
        return derive_id("import", encode_text(trade_id))
    text = texts[index]
    fields = b"\3" + encode_text(trade_id) + bytes(["\n" in text]) + encode_text(text)
    content = hashlib.sha256(b"kiravale/row-content/v1\0" + fields).digest()
    repetition_count = struct.pack("<Q", texts[:index].count(text))
    return derive_id("import-row", encode_text(trade_id) + content + repetition_count)


def derive_earlier_id(trade_id: str, payloads: list[str], index: int) -> UUID:
    content = f"\3{chr(len(trade_id))}{trade_id}{payloads[index]}".encode()
    return derive_id("row-id", content + struct.pack("<Q", payloads[:index].count(payloads[index])))


def choose_texts(random: Random) -> list[str]:
    return random.choices(["a\nb\nc", "a\nb\nc\n", "a\nb", "single"], k=random.randint(1, 8))


def choose_line_ends(random: Random, texts: list[str]) -> list[str]:
    """Gives `texts` one kind of line end, or one per payload, or one per line."""
    line_ends = random.sample(["\n", "\r\n", "\r", "\r\r\n"], random.choice([1, 4, 4]))

    def convert_text(text: str, choices: list[str]) -> str:
        return re.sub("\n", lambda _: random.choice(choices), text)

    choice_count = random.choice([1, len(line_ends)])
    return [convert_text(text, random.sample(line_ends, choice_count)) for text in texts]


def write_file(
    devnet: Devnet, trade_id: str, payloads: list[str], is_json: bool, afters: dict[int, str]
) -> Path:
    """`afters` has the `after` of some rows, by index."""
    rows = [
        {
            "kind": "payment_release",
            "trade_id": trade_id,
            "payload": it,
            "after": afters.get(index, ""),
        }
        for index, it in enumerate(payloads)
    ]
    lines = [",".join(f'"{cell}"' for cell in row.values()) for row in rows]
    path = devnet.working_directory / uuid4().hex
    path.write_text("\n".join(map(json.dumps, rows) if is_json else [",".join(rows[0]), *lines]))
    return path


def run_submission(devnet: Devnet, *options: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(
        [EXECUTABLE, "submit", *options],
        env=devnet.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


def import_rows(
    devnet: Devnet, trade_id: str, payloads: list[str], is_json: bool = False
) -> subprocess.CompletedProcess[str]:
    path = write_file(devnet, trade_id, payloads, is_json, {})
    return run_submission(devnet, f"--file={path}", f"--import-id={trade_id}")


def submit_row(devnet: Devnet, trade_id: str, payload: str, request_id: UUID) -> None:
    """Submits a request as another run has signed it. It is recorded, or its id is."""
    options = (f"--trade-id={trade_id}", f"--payload={payload}", f"--request-id={request_id}")
    process = run_submission(devnet, "--kind=payment_release", *options)
    assert process.returncode == 0 or "already recorded" in process.stderr, process.stderr


def read_texts(devnet: Devnet, trade_id: str) -> list[str]:
    rows = map(json.loads, devnet.run_command("kiravale", "export").splitlines())
    return [LINE_END.sub("\n", it["payload"]) for it in rows if it["trade_id"] == trade_id]


@pytest.mark.parametrize("seed", range(25))
def test_any_conversion_of_an_interrupted_file_records_each_row_once_and_in_order(
    devnet: Devnet, seed: int
) -> None:
    random, trade_id = Random(seed), uuid4().hex
    texts = choose_texts(random)
    payloads, row_count = choose_line_ends(random, texts), random.randint(1, len(texts))
    # An `after` is no part of a row's content. This one stops the run with the next rows in flight.
    path = write_file(devnet, trade_id, payloads, random.random() < 0.5, {row_count: str(uuid4())})
    command = [str(EXECUTABLE), "submit", f"--file={path}", f"--import-id={trade_id}"]
    with subprocess.Popen(command, env=devnet.environment) as process:
        try:
            wait_until(lambda: len(read_texts(devnet, trade_id)) >= row_count)
        finally:
            process.kill()
    assert read_texts(devnet, trade_id) == texts[:row_count]

    for _ in range(2):
        converted = choose_line_ends(random, texts)
        import_rows(devnet, trade_id, converted, random.random() < 0.5).check_returncode()
        assert read_texts(devnet, trade_id) == texts
    for index in range(row_count, len(texts)):
        submit_row(devnet, trade_id, payloads[index], derive_row_id(trade_id, texts, index))
    extended = import_rows(devnet, trade_id, choose_line_ends(random, [*texts, texts[0]]))
    assert extended.returncode == 1 and "belongs to other rows" in extended.stderr
    assert read_texts(devnet, trade_id) == texts


@pytest.mark.parametrize(
    ("first_payload", "payload"),
    [("a\r\nb", "a\r\nb"), ("a\r\r\nb", "a\r\r\nb"), ("a\r\nb", "a\nb"), ("a\r\nb\n", "a\r\nb\n")],
    ids=ascii,
)
def test_a_row_that_commits_after_the_rerun_is_not_recorded_twice(
    devnet: Devnet, first_payload: str, payload: str
) -> None:
    trade_id, texts = uuid4().hex, [LINE_END.sub("\n", first_payload)] * 2
    import_rows(devnet, trade_id, [payload] * 2).check_returncode()
    for index in range(2):
        submit_row(devnet, trade_id, first_payload, derive_row_id(trade_id, texts, index))
    assert read_texts(devnet, trade_id) == texts


@pytest.mark.parametrize("seed", range(25))
def test_any_conversion_of_a_file_that_an_earlier_release_began_is_refused(
    devnet: Devnet, seed: int
) -> None:
    random, trade_id = Random(seed), uuid4().hex
    texts = choose_texts(random)
    payloads = [it.replace("\n", random.choice(["\n", "\r\n", "\r", "\r\r\n"])) for it in texts]
    row_count = random.randint(1, len(texts))
    for index in range(row_count):
        submit_row(devnet, trade_id, payloads[index], derive_earlier_id(trade_id, payloads, index))
    process = import_rows(devnet, trade_id, choose_line_ends(random, texts), random.random() < 0.5)
    assert process.returncode == 1 and "a release before 0.4.0" in process.stderr
    assert read_texts(devnet, trade_id) == texts[:row_count]


@mark_open_bug("L1")
def test_a_converted_copy_of_an_earlier_row_with_mixed_line_ends_is_refused(devnet: Devnet) -> None:
    trade_id, payloads = uuid4().hex, ["a\r\nb\nc"]
    submit_row(devnet, trade_id, payloads[0], derive_earlier_id(trade_id, payloads, 0))
    assert import_rows(devnet, trade_id, payloads).returncode == 1
    import_rows(devnet, trade_id, ["a\nb\nc"])
    texts = read_texts(devnet, trade_id)
    require_promise(len(texts) == 1, f"the row has {len(texts)} records")


def test_a_new_import_downloads_no_earlier_record_of_its_trade(devnet: Devnet) -> None:
    trade_id, document = uuid4().hex, "x" * 250_000
    rows = [{"kind": "payment_release", "trade_id": trade_id, "payload": document}] * 4
    submit_rows(devnet, rows, f"--import-id={uuid4().hex}")
    response_sizes: list[int] = []

    def record_response_size(_: bytes, response: bytes) -> bytes:
        response_sizes.append(len(response))
        return response

    path = write_file(devnet, trade_id, ["a\nb\nc"], True, {})
    with edit_responses(devnet, dict.fromkeys(range(4), record_response_size)) as genesis:
        options = (genesis, f"--file={path}", f"--import-id={trade_id}")
        assert devnet.run_json_command("submit", *options)["new_count"] == 1
    assert 0 < sum(response_sizes) < len(document)
