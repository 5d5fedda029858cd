"""`submit --file` resumes files that a release began whose row ids depend on line ends."""

import asyncio
import json
import re
import subprocess
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from hashlib import sha256
from pathlib import Path
from random import Random
from uuid import UUID, uuid4

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet
from kiravale import AsyncClient, CommitCertificate, EntryKind, Record
from kiravale.request import Envelope, Request, read_clock_ms

PAYLOADS = ["single", "a\nb", "a\nb", "c\nd"]


def derive_released_id(trade_id: str, payloads: list[str], index: int) -> UUID:
    content = f"kiravale/row-id/v1\0\3{chr(len(trade_id))}{trade_id}{payloads[index]}".encode()
    repetition_count = payloads[:index].count(payloads[index])
    return derive_id(content + repetition_count.to_bytes(8, "little"))


def derive_id(content: bytes) -> UUID:
    data = bytearray(sha256(content).digest()[:16])
    data[6], data[8] = data[6] & 0x0F | 0x80, data[8] & 0x3F | 0x80
    return UUID(bytes=bytes(data))


def compute_file_id(trade_id: str, payloads: list[str]) -> int:
    request_ids = [derive_released_id(trade_id, payloads, it) for it in range(len(payloads))]
    digests = [int.from_bytes(sha256(it.bytes).digest()[:16], "little") for it in request_ids]
    return sum(digests) % (1 << 128)


async def record_first_rows(
    devnet: Devnet,
    trade_id: str,
    payloads: list[str],
    row_count: int,
    is_tagged: bool,
    labeled_payloads: list[str] | None = None,
) -> None:
    """Signs the requests of an interrupted run. The first release wrote no tag or label."""
    request_ids = [derive_released_id(trade_id, payloads, it) for it in range(len(payloads))]
    label = compute_file_id(trade_id, labeled_payloads or payloads).to_bytes(16, "little")
    expires_at = read_clock_ms() + 300_000
    expires_at += (compute_file_id(trade_id, payloads) - expires_at) % 2**20 + (not is_tagged)
    after = UUID(bytes=label[12:] + b"labl\xff" + label[5:12]) if is_tagged else None
    consortium, signer = devnet.read_consortium(), devnet.read_signer()
    async with AsyncClient(consortium, signer) as client, asyncio.timeout(TIMEOUT_S):
        for request_id, text in zip(request_ids[:row_count], payloads, strict=False):
            payload = text.encode()
            origin = consortium.ledger_id, signer.public_key, request_id, expires_at, after
            content = EntryKind.PAYMENT_RELEASE, trade_id, len(payload), sha256(payload).digest()
            envelope = Envelope(*origin, *content)
            signature = await signer.sign_message(envelope.get_signing_message())
            outcome: asyncio.Future[object] = asyncio.Future()
            request = Request(envelope, signature, payload)
            client._submitter.queue_request(request, outcome.set_result)
            assert isinstance(await outcome, CommitCertificate)
            after = request_id


@pytest.mark.parametrize(("row_count", "is_tagged"), [(1, True), (2, True), (3, False)])
@pytest.mark.parametrize("first_line_end", ["\n", "\r\n", "\r", "\r\r\n"], ids=ascii)
@pytest.mark.parametrize("line_end", ["\n", "\r\n"], ids=ascii)
def test_a_partly_recorded_file_resumes_with_any_line_ends(
    devnet: Devnet,
    tmp_path: Path,
    row_count: int,
    is_tagged: bool,
    first_line_end: str,
    line_end: str,
) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.csv"
    payloads = [it.replace("\n", first_line_end) for it in PAYLOADS]
    asyncio.run(record_first_rows(devnet, trade_id, payloads, row_count, is_tagged))
    rows = "".join(f'payment_release,{trade_id},"{it}"\n' for it in PAYLOADS)
    path.write_text("kind,trade_id,payload\n" + rows, newline=line_end)
    command = ["submit", f"--file={path}", "--json", f"--timeout-s={TIMEOUT_S}"]
    if not is_tagged:
        with pytest.raises(subprocess.CalledProcessError):
            devnet.run_command(*command)
        command.append("--matching-rows=existing")
    summary = json.loads(devnet.run_command(*command))
    assert summary["existing_count"] == row_count
    timeline = devnet.run_command("timeline", "--linearizable", "--json", trade_id)
    envelopes = [json.loads(it)["entry"]["request"]["envelope"] for it in timeline.splitlines()]
    # With other ids, the rows that the first run left in flight would be recorded twice.
    expected_ids = [str(derive_released_id(trade_id, payloads, it)) for it in range(len(payloads))]
    assert [envelope["request_id"] for envelope in envelopes] == expected_ids


INVISIBLE_RUN = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a request of release 0.2.0 excludes no id of a converted copy",
)


@pytest.mark.parametrize(
    ("first_payload", "payload"),
    [
        ("a\r\nb", "a\r\nb"),
        ("a\r\r\nb", "a\r\r\nb"),
        pytest.param("a\r\nb", "a\nb", marks=INVISIBLE_RUN),
        ("a\r\nb\n", "a\r\nb\n"),
    ],
    ids=ascii,
)
def test_a_row_that_commits_after_the_rerun_is_not_recorded_twice(
    devnet: Devnet, tmp_path: Path, first_payload: str, payload: str
) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.csv"
    path.write_text(f'kind,trade_id,payload\npayment_release,{trade_id},"{payload}"\n')
    devnet.run_command("submit", f"--file={path}", f"--timeout-s={TIMEOUT_S}")
    asyncio.run(record_first_rows(devnet, trade_id, [first_payload], 1, True))
    timeline = devnet.run_command("timeline", "--linearizable", "--json", trade_id)
    assert len(timeline.splitlines()) == 1


def write_json_rows(
    path: Path, trade_id: str, payloads: list[str], field_name: str = "payload"
) -> None:
    rows = [{"kind": "payment_release", "trade_id": trade_id, field_name: it} for it in payloads]
    path.write_text("\n".join(map(json.dumps, rows)))


def test_a_file_whose_payloads_differ_in_line_ends_has_the_released_file_id(
    devnet: Devnet, tmp_path: Path
) -> None:
    trade_id, path, payloads = uuid4().hex, tmp_path / "rows.jsonl", ["a\r\nb", "c\nd", "e"]
    write_json_rows(path, trade_id, payloads)
    command = ["submit", f"--file={path}", "--matching-rows=new", f"--timeout-s={TIMEOUT_S}"]
    devnet.run_command(*command)
    timeline_command = ["timeline", "--linearizable", "--json", trade_id]
    first_entry = json.loads(devnet.run_command(*timeline_command).splitlines()[0])["entry"]
    request_ids = [derive_released_id(trade_id, payloads, it) for it in range(len(payloads))]
    file_id = sum(int.from_bytes(sha256(it.bytes).digest()[:16], "little") for it in request_ids)
    assert (first_entry["request"]["envelope"]["expires_at"] - file_id) % 2**20 == 0

    encoded_payloads = [b64encode(it.encode()).decode() for it in payloads]
    write_json_rows(path, trade_id, encoded_payloads, "payload_base64")
    with pytest.raises(subprocess.CalledProcessError, match="exit status 4"):
        devnet.run_command(*command)
    assert len(devnet.run_command(*timeline_command).splitlines()) == len(payloads)


@pytest.mark.parametrize("last_payload", ["a\n", "a\r\n"], ids=ascii)
@pytest.mark.parametrize("is_tagged", [True, False])
def test_equal_rows_keep_their_order_when_resumed_with_other_line_ends(
    devnet: Devnet, tmp_path: Path, last_payload: str, is_tagged: bool
) -> None:
    trade_id, path, results_path = uuid4().hex, tmp_path / "rows.jsonl", tmp_path / "results.jsonl"
    asyncio.run(record_first_rows(devnet, trade_id, ["a\n", "handoff", last_payload], 1, is_tagged))
    write_json_rows(path, trade_id, ["a\r\n", "handoff", "a\n"])
    command = ["submit", f"--file={path}", "--matching-rows=existing", f"--timeout-s={TIMEOUT_S}"]
    devnet.run_command(*command, f"--results-output={results_path}")
    results = sorted(
        map(json.loads, results_path.read_text().splitlines()), key=lambda it: it["position"]
    )
    assert [(it["line"], not it["is_new"]) for it in results] == [
        (1, True),
        (2, False),
        (3, False),
    ]
    assert json.loads(devnet.run_command(*command, "--json"))["existing_count"] == 3


def submit_file(devnet: Devnet, path: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [str(EXECUTABLE), "submit", f"--file={path}", f"--timeout-s={TIMEOUT_S}", *options]
    return subprocess.run(
        command,
        env=devnet.build_environment(),
        capture_output=True,
        text=True,
        timeout=2 * TIMEOUT_S,
    )


def read_texts(devnet: Devnet, trade_id: str) -> list[str]:
    """Returns the payloads of the trade, with LF line ends."""
    with devnet.open_client() as client:
        client.get_latest_head()
        entries = client.get_timeline(trade_id).entries
    return [re.sub("\r*\n|\r", "\n", it.entry.request.payload.decode()) for it in entries]


@pytest.mark.parametrize("options", [[], ["--matching-rows=new"]])
@pytest.mark.parametrize("row_count", range(1, 7))
def test_a_converted_file_that_mixed_line_ends_resumes(
    devnet: Devnet, tmp_path: Path, row_count: int, options: list[str]
) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["a\nb\n", "c\nd"] * 3
    payloads = ["a\r\nb\n", "c\r\nd", "a\r\nb\n", "c\r\nd", *texts[4:]][:row_count]
    asyncio.run(record_first_rows(devnet, trade_id, payloads + texts[row_count:], row_count, True))
    write_json_rows(path, trade_id, [it.replace("\n", "\r") for it in texts])
    for expected_code in [4 if row_count == len(texts) else 0, 4]:
        assert submit_file(devnet, path, *options).returncode == expected_code
        assert read_texts(devnet, trade_id) == texts


UNKNOWN_FILE_ID = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="the ledger and the input are those of a later file that repeats a row",
)


@pytest.mark.parametrize(
    "first_payload", ["a\r\nb", pytest.param("a\nb", marks=UNKNOWN_FILE_ID)], ids=ascii
)
def test_a_converted_file_whose_unrecorded_rows_mixed_line_ends_is_refused(
    devnet: Devnet, tmp_path: Path, first_payload: str
) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["a\nb", "c\nd", "e\nf"]
    asyncio.run(record_first_rows(devnet, trade_id, [first_payload, "c\nd", "e\r\nf"], 1, True))
    write_json_rows(path, trade_id, texts)
    for options in [[], ["--matching-rows=new"]]:
        result = submit_file(devnet, path, *options)
        assert result.returncode == 1
        assert "`--matching-rows existing`" in result.stderr
        assert read_texts(devnet, trade_id) == texts[:1]
    submit_file(devnet, path, "--matching-rows=existing").check_returncode()
    assert read_texts(devnet, trade_id) == texts


@pytest.mark.parametrize("is_released", [False, True])
def test_a_later_file_repeats_a_row_with_other_line_ends(
    devnet: Devnet, tmp_path: Path, is_released: bool
) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.jsonl"
    if is_released:
        asyncio.run(record_first_rows(devnet, trade_id, ["january", "a\r\nb"], 2, True))
    else:
        write_json_rows(path, trade_id, ["a\r\nb"])
        submit_file(devnet, path).check_returncode()
    write_json_rows(path, trade_id, ["a\nb", "february"])
    submit_file(devnet, path, "--matching-rows=new").check_returncode()
    assert read_texts(devnet, trade_id)[is_released:] == ["a\nb", "a\nb", "february"]


def test_an_unchanged_released_file_resumes_beside_a_row_with_other_line_ends(
    devnet: Devnet, tmp_path: Path
) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["february", "a\nb", "c\nd\n"]
    for payloads in [["a\r\nb"], texts]:
        asyncio.run(record_first_rows(devnet, trade_id, payloads, 1, True))
    write_json_rows(path, trade_id, texts)
    submit_file(devnet, path, "--matching-rows=new").check_returncode()
    later_texts = ["a\nb", "march\n\n"]
    write_json_rows(path, trade_id, later_texts)
    submit_file(devnet, path, "--matching-rows=new").check_returncode()
    assert read_texts(devnet, trade_id) == ["a\nb", *texts, *later_texts]


def test_a_later_file_repeats_all_of_its_multi_line_rows_with_other_line_ends(
    devnet: Devnet, tmp_path: Path
) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.jsonl"
    asyncio.run(record_first_rows(devnet, trade_id, ["a\r\nb"], 1, True))
    write_json_rows(path, trade_id, ["a\nb", "february"])
    submit_file(devnet, path, "--matching-rows=new").check_returncode()
    assert read_texts(devnet, trade_id) == ["a\nb", "a\nb", "february"]


@pytest.mark.parametrize("options", [[], ["--matching-rows=new"]])
@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"], ids=ascii)
def test_all_copies_of_a_partly_recorded_mixed_file_use_the_same_ids(
    devnet: Devnet, tmp_path: Path, line_end: str, options: list[str]
) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["a\n", "b\n", "c\n"]
    asyncio.run(record_first_rows(devnet, trade_id, ["a\r\n", *texts[1:]], 2, True, texts))
    write_json_rows(path, trade_id, [it.replace("\n", line_end) for it in texts])
    submit_file(devnet, path, *options).check_returncode()
    assert read_texts(devnet, trade_id) == texts
    with devnet.open_client() as client:
        client.get_latest_head()
        assert client.get_outcome(derive_released_id(trade_id, texts, 2))


def test_a_conflict_of_the_opening_row_fails_only_that_row(devnet: Devnet, tmp_path: Path) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["a\nb", "c\nd"]
    request_id = derive_released_id(trade_id, texts, 0)
    with devnet.open_client() as client:
        client.submit(Record(EntryKind.PAYMENT_RELEASE, trade_id, b"other", request_id), TIMEOUT_S)
    write_json_rows(path, trade_id, texts)
    result = submit_file(devnet, path)
    assert result.returncode == 1
    assert re.findall(r"line (\d+):", result.stderr) == ["1"]
    assert read_texts(devnet, trade_id) == ["other", texts[1]]


@pytest.mark.parametrize("meaning", [None, "new", "existing"])
@pytest.mark.parametrize("first_text", ["a\nb", "single"], ids=ascii)
def test_concurrent_copies_with_other_line_ends_record_each_row_once(
    devnet: Devnet, tmp_path: Path, first_text: str, meaning: str | None
) -> None:
    trade_id, texts = uuid4().hex, [first_text, "c\nd", "c\nd", "e"]
    options = [f"--matching-rows={meaning}"] if meaning else []
    if meaning:
        write_json_rows(tmp_path / "earlier", trade_id, texts[:1])
        submit_file(devnet, tmp_path / "earlier").check_returncode()
    line_ends = ["\n", "\r\n", "\r", "\r\r\n"]
    paths = [tmp_path / str(index) for index in range(len(line_ends))]
    for path, line_end in zip(paths, line_ends, strict=True):
        write_json_rows(path, trade_id, [it.replace("\n", line_end) for it in texts])
    with ThreadPoolExecutor(len(paths)) as executor:
        results = list(executor.map(lambda it: submit_file(devnet, it, *options), paths))
    assert read_texts(devnet, trade_id) == texts[: meaning == "new"] + texts
    assert {it.returncode for it in results} <= {0, 4}, results


def test_a_row_that_two_copies_have_recorded_is_reported(devnet: Devnet, tmp_path: Path) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.jsonl"
    for payload in ["a\nb", "a\r\nb"]:
        asyncio.run(record_first_rows(devnet, trade_id, [payload, "c"], 1, True))
    write_json_rows(path, trade_id, ["a\nb", "c"])
    result = submit_file(devnet, path)
    assert result.returncode == 1
    assert "line 1: the row was recorded a second time" in result.stderr
    submit_file(devnet, path, "--matching-rows=existing").check_returncode()
    assert read_texts(devnet, trade_id) == ["a\nb", "a\nb", "c"]


def has_content(path: Path) -> bool:
    try:
        return path.stat().st_size > 0
    except FileNotFoundError:
        return False


def test_a_failure_of_the_final_lookup_keeps_the_results(devnet: Devnet, tmp_path: Path) -> None:
    path, results_path, row_count = tmp_path / "rows.jsonl", tmp_path / "results", 3000
    write_json_rows(path, uuid4().hex, ["a\nb"] * row_count)
    with ThreadPoolExecutor() as executor:
        run = executor.submit(submit_file, devnet, path, f"--results-output={results_path}")
        while not (run.done() or any(map(has_content, set(tmp_path.iterdir()) - {path}))):
            time.sleep(0.001)
        # Once results are written, only the final look-up reads the first row again.
        with path.open("r+") as file:
            file.write("invalid")
    run.result().check_returncode()
    assert len(results_path.read_text().splitlines()) == row_count


def test_a_base64_copy_recognizes_the_opening_row(devnet: Devnet, tmp_path: Path) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.jsonl"
    write_json_rows(path, trade_id, ["a\r\nb"])
    submit_file(devnet, path).check_returncode()
    write_json_rows(path, trade_id, [b64encode(b"a\r\nb").decode()], "payload_base64")
    assert "If this repeats an earlier run" in submit_file(devnet, path).stderr


def test_the_opening_row_excludes_its_ids_in_every_converted_copy(
    devnet: Devnet, tmp_path: Path
) -> None:
    trade_id, path, texts = uuid4().hex, tmp_path / "rows.jsonl", ["a\nb", "c\nd"]
    write_json_rows(path, trade_id, [it.replace("\n", "\r\n") for it in texts])
    submit_file(devnet, path).check_returncode()
    message = b"kiravale/exclusion/v1\0" + (8).to_bytes(4, "little")
    for line_end in ["\n", "\r\n", "\r", "\r\r\n"]:
        payloads = [it.replace("\n", line_end) for it in texts]
        row_id = derive_released_id(trade_id, payloads, 0).bytes
        file_id = compute_file_id(trade_id, payloads).to_bytes(16, "little")
        message += row_id + derive_id(b"kiravale/scoped-row-id/v1\0" + file_id + row_id).bytes
    digest = sha256(message).digest()
    with devnet.open_client() as client:
        client.get_latest_head()
        first, second = (it.entry for it in client.get_timeline(trade_id).entries)
    assert first.request.envelope.after == UUID(bytes=digest[:4] + b"labl\xfflnk" + digest[12:16])
    assert first.height < second.height


@pytest.mark.parametrize("options", [[], ["--matching-rows=new"], ["--matching-rows=existing"]])
@pytest.mark.parametrize(
    ("payload", "explicit_index"), [("a\nb", 0), ("a\r\nb", 0), ("a\r\nb", 1)], ids=ascii
)
def test_a_row_never_takes_the_explicit_id_of_another_row(
    devnet: Devnet, tmp_path: Path, options: list[str], payload: str, explicit_index: int
) -> None:
    trade_id, path = uuid4().hex, tmp_path / "rows.jsonl"
    write_json_rows(path, trade_id, ["a\nb"])
    submit_file(devnet, path).check_returncode()
    rows = [{"kind": "payment_release", "trade_id": trade_id, "payload": payload} for _ in range(2)]
    rows[explicit_index]["request_id"] = str(derive_released_id(trade_id, ["a\nb"], 0))
    path.write_text("\n".join(map(json.dumps, rows)))
    for run_options in [options, ["--matching-rows=existing"]]:
        submit_file(devnet, path, *run_options).check_returncode()
        assert read_texts(devnet, trade_id) == ["a\nb"] * 2


def choose_line_ends(random: Random, texts: list[str]) -> list[str]:
    """Gives `texts` one kind of line end, or one per payload, or one per line."""
    line_ends = random.sample(["\n", "\r\n", "\r", "\r\r\n"], random.choice([1, 4, 4]))

    def convert_text(text: str, choices: list[str]) -> str:
        return re.sub("\n", lambda _: random.choice(choices), text)

    choice_count = random.choice([1, len(line_ends)])
    return [convert_text(text, random.sample(line_ends, choice_count)) for text in texts]


def write_any_format(random: Random, path: Path, trade_id: str, payloads: list[str]) -> None:
    if random.random() < 0.5:
        write_json_rows(path, trade_id, payloads)
    else:
        rows = "".join(f'payment_release,{trade_id},"{it}"\n' for it in payloads)
        path.write_text("kind,trade_id,payload\n" + rows)


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0"])
@pytest.mark.parametrize("seed", range(25))
def test_any_conversion_of_an_interrupted_file_records_each_row_once_and_in_order(
    devnet: Devnet, tmp_path: Path, release: str, seed: int
) -> None:
    random, trade_id, path = Random(seed), uuid4().hex, tmp_path / "rows"
    texts = random.choices(["a\nb\nc", "a\nb\nc\n", "a\nb", "single"], k=random.randint(1, 8))
    payloads, row_count = choose_line_ends(random, texts), random.randint(1, len(texts))
    if release == "0.3.0" and row_count == len(texts):
        write_any_format(random, path, trade_id, payloads)
        submit_file(devnet, path).check_returncode()
    else:
        is_mixed = len(set(re.findall("\r*\n|\r", " ".join(payloads)))) > 1
        labeled_payloads = texts if release == "0.3.0" and is_mixed else payloads
        options = row_count, release != "0.1.0", labeled_payloads
        asyncio.run(record_first_rows(devnet, trade_id, payloads, *options))

    write_any_format(random, path, trade_id, choose_line_ends(random, texts))
    result = submit_file(devnet, path, *["--matching-rows=new"] * (release == "0.3.0"))
    if release == "0.3.0":
        assert result.returncode == (4 if row_count == len(texts) else 0), result.stderr
    assert read_texts(devnet, trade_id) == (texts[:row_count] if result.returncode else texts)

    for extended_texts in [texts, [*texts, texts[0]]]:
        write_any_format(random, path, trade_id, choose_line_ends(random, extended_texts))
        submit_file(devnet, path, "--matching-rows=existing").check_returncode()
        assert read_texts(devnet, trade_id) == extended_texts
