"""Reads of this SDK and of the commands, which use the Rust SDK, over bad links and set changes."""

import asyncio
import itertools
import json
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from gateway import Gateway
from kiravale import AsyncClient, Client, ClientConfig, Consortium, EntryKind, Record

DOCUMENT_BYTES, DOCUMENT_COUNT = 200_000, 10

#: Reads the documents with a genesis file, first from validator 0, and returns their count.
ReadDocuments = Callable[[Devnet, Path], int]


def build_record(payload: bytes = b"paid", trade_id: str = "LC-1") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, trade_id, payload)


def submit_documents(devnet: Devnet) -> None:
    with devnet.open_client() as client:
        records = [build_record(bytes(DOCUMENT_BYTES)) for _ in range(DOCUMENT_COUNT)]
        client.submit_many(records, TIMEOUT_S)


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Devnet]:
    with Devnet(tmp_path_factory.mktemp("documents")) as devnet:
        submit_documents(devnet)
        yield devnet


def open_client(devnet: Devnet, genesis_path: Path) -> Client:
    config = ClientConfig(home_member="member-0")
    return Client(Consortium.read_files(genesis_path), devnet.read_signer(), config)


def copy_genesis(source_path: Path, directory: Path) -> Path:
    """Returns a genesis file without a history of set changes beside it."""
    directory.mkdir()
    return Path(shutil.copy(source_path, directory))


def run_export(devnet: Devnet, genesis_path: Path) -> int:
    return devnet.run_command("export", "--genesis", genesis_path, "--validator=0").count('"LC-1"')


def run_subscribe(devnet: Devnet, genesis_path: Path) -> int:
    command = ["timeout", str(TIMEOUT_S), str(EXECUTABLE), "subscribe", "--validator=0"]
    command += ["--genesis", str(genesis_path), "--kind=payment_release"]
    environment = devnet.build_environment()
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE) as process:
        assert process.stdout
        lines = set(itertools.islice(process.stdout, DOCUMENT_COUNT))
        process.terminate()
    return len(lines)


def read_timeline(devnet: Devnet, genesis_path: Path) -> int:
    with open_client(devnet, genesis_path) as client:
        return len(client.get_timeline("LC-1", 0, TIMEOUT_S).entries)


def follow_documents(devnet: Devnet, genesis_path: Path) -> int:
    with open_client(devnet, genesis_path) as client:
        entries = (it for it in client.follow(0, TIMEOUT_S) if it.request.envelope.trade_id)
        return len({it.position for it in itertools.islice(entries, DOCUMENT_COUNT)})


READS = [run_export, run_subscribe, read_timeline, follow_documents]


def check_reads_concurrently(directory: Path, check: Callable[[ReadDocuments, Path], None]) -> None:
    for read in READS:
        (directory / read.__name__).mkdir()
    with ThreadPoolExecutor(len(READS)) as pool:
        checks = {it.__name__: pool.submit(check, it, directory / it.__name__) for it in READS}
    assert {name: it.exception() for name, it in checks.items() if it.exception()} == {}


def test_reads_keep_what_has_arrived_over_a_slow_link(ledger: Devnet, tmp_path: Path) -> None:
    def check_read(read: ReadDocuments, directory: Path) -> None:
        with Gateway(ledger, directory) as gateway:
            gateway.rate_bytes_s = 125_000
            assert read(ledger, gateway.genesis_path) == DOCUMENT_COUNT
        assert gateway.downloaded_bytes < 2.5 * DOCUMENT_COUNT * DOCUMENT_BYTES

    check_reads_concurrently(tmp_path, check_read)


def test_concurrent_large_reads_share_a_slow_link(ledger: Devnet, tmp_path: Path) -> None:
    with Gateway(ledger, tmp_path) as gateway, open_client(ledger, gateway.genesis_path) as client:
        position = client.get_timeline("LC-1", 0, TIMEOUT_S).entries[0].entry.position
        gateway.rate_bytes_s, gateway.downloaded_bytes = 250_000, 0
        with ThreadPoolExecutor(14) as pool:
            assert all(pool.map(lambda _: client.get_entry(position, TIMEOUT_S), range(14)))
    assert gateway.downloaded_bytes < 2 * 14 * DOCUMENT_BYTES


def test_compare_downloads_an_entry_once_from_each_validator(
    ledger: Devnet, tmp_path: Path
) -> None:
    with ledger.open_client() as client:
        position = client.get_timeline("LC-1", 0, TIMEOUT_S).entries[0].entry.position
    with Gateway(ledger, tmp_path) as gateway:
        options = ["--start-position", position, "--end-position", position + 1]
        ledger.run_command("audit", "compare", "--genesis", gateway.genesis_path, *options)
    assert gateway.downloaded_bytes < 1.5 * 4 * DOCUMENT_BYTES


def test_compare_completes_on_a_link_with_less_than_4_kib_s_per_validator(tmp_path: Path) -> None:
    with Devnet(tmp_path, 7) as devnet, Gateway(devnet, tmp_path) as gateway:
        with devnet.open_client() as client:
            client.submit(build_record(bytes(80_000)), TIMEOUT_S)
        gateway.rate_bytes_s = 7 * 3300
        devnet.run_command("audit", "compare", "--genesis", gateway.genesis_path)


def test_a_single_audit_cross_checks_every_validator_over_a_slow_link(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    """The responses of one cross-check outlast the retry period of 5 s."""
    with Devnet(tmp_path) as devnet, Gateway(devnet, tmp_path) as gateway:
        command = ["audit", "follow", "--once", f"--state={tmp_path}/audit.json"]
        with devnet.open_client() as client:
            client.submit(build_record(bytes(DOCUMENT_BYTES)), TIMEOUT_S)
        devnet.run_command(*command)
        gateway.rate_bytes_s = 200_000
        devnet.run_command(*command, "--timeout-s=15", "--genesis", gateway.genesis_path)
    assert "not cross-checked" not in capfd.readouterr().err


def test_a_single_audit_does_not_wait_for_one_slow_validator(
    tmp_path: Path, capfd: pytest.CaptureFixture[str]
) -> None:
    """Validator 3 sends at a rate that extends a timeout, and needs over 60 s."""
    with Devnet(tmp_path) as devnet, Gateway(devnet, tmp_path) as gateway:
        command = ["audit", "follow", "--once", f"--state={tmp_path}/audit.json"]
        with devnet.open_client() as client:
            client.submit(build_record(bytes(DOCUMENT_BYTES)), TIMEOUT_S)
        devnet.run_command(*command)
        gateway.validator_rates_bytes_s[3] = 6000
        with pytest.raises(subprocess.CalledProcessError, match="exit status 7"):
            devnet.run_command(*command, "--timeout-s=15", "--genesis", gateway.genesis_path)
    assert "validator 3 was not cross-checked" in capfd.readouterr().err


def test_a_validator_that_sends_slowly_is_left(ledger: Devnet, tmp_path: Path) -> None:
    def check_read(read: ReadDocuments, directory: Path) -> None:
        with Gateway(ledger, directory) as gateway:
            gateway.validator_rates_bytes_s[0] = DOCUMENT_COUNT * DOCUMENT_BYTES / TIMEOUT_S / 1.2
            assert read(ledger, gateway.genesis_path) == DOCUMENT_COUNT

    check_reads_concurrently(tmp_path, check_read)


@pytest.mark.parametrize("read", READS)
def test_a_read_outlasts_a_restart_of_all_validators(
    ledger: Devnet, tmp_path: Path, read: ReadDocuments
) -> None:
    with Gateway(ledger, tmp_path) as gateway:
        gateway.refused_connection_count = 16
        assert read(ledger, gateway.genesis_path) == DOCUMENT_COUNT


def test_an_export_fails_over_from_its_first_validator(ledger: Devnet, tmp_path: Path) -> None:
    path = tmp_path / "ledger.archive"
    with ledger.pause_validators(0):
        ledger.run_command("export", "--validator=0", "--output", path)
    ledger.run_command("audit", "verify", path)


def test_the_read_budget_slows_concurrent_reads_down(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        submit_documents(devnet)
    for path in devnet.directory.glob("validator-*/config.toml"):
        text = re.sub(r"(?m)^read_key_mbit_s.*", "", path.read_text())
        path.write_text("read_key_mbit_s = 20\n" + text)

    def export_documents(_: int) -> int:
        return devnet.run_command("export", "--timeout-s", TIMEOUT_S).count('"LC-1"')

    with Devnet(tmp_path) as devnet, ThreadPoolExecutor(48) as pool, devnet.open_client() as client:
        assert set(pool.map(export_documents, range(24))) == {DOCUMENT_COUNT}
        assert all(pool.map(lambda _: devnet.run_command("audit", "compare"), range(24)))
        assert all(pool.map(lambda _: client.read_range(0, 100, TIMEOUT_S).entries, range(48)))


def test_queued_reads_are_not_repeated_at_every_validator(ledger: Devnet, tmp_path: Path) -> None:
    """Each call takes 1 s, and all of them outlast the response timeout."""

    async def read_heads(consortium: Consortium) -> None:
        client = AsyncClient(consortium, ledger.read_signer(), ClientConfig(response_timeout_s=10))
        async with client, asyncio.timeout(TIMEOUT_S):
            assert all(await asyncio.gather(*(client.get_head() for _ in range(768))))

    with Gateway(ledger, tmp_path) as gateway:
        gateway.round_trip_s = 1
        asyncio.run(read_heads(Consortium.read_files(gateway.genesis_path)))
    assert gateway.connection_count == 1


def wait_for_set(devnet: Devnet, set_number: int) -> None:
    """Also gives the history to the commands that use the devnet's own genesis file."""
    paths = [it / "ledger/validator-sets.json" for it in devnet.directory.glob("validator-?")]

    def has_set(path: Path) -> bool:
        return path.exists() and len(json.loads(path.read_text())["changes"]) >= set_number

    wait_until(lambda: all(map(has_set, paths)))
    shutil.copy(paths[0], devnet.directory)
    devnet.run_command("submit", "--kind=payment_release", "--trade-id=LC-2", "--payload=paid")


def rotate_key(devnet: Devnet, index: int) -> None:
    path = devnet.directory / f"validator-{index}/next-validator.key"
    keys = json.loads(devnet.run_command("keygen", path, "--json"))
    options = [f"member-{index}", "--public-key", keys["public_key"], "--vrf-key", keys["vrf_key"]]
    output = devnet.run_governance(0, "propose", "rotate-validator-key", *options, "--json")
    for member_index in [1, 2]:
        devnet.run_governance(member_index, "approve", json.loads(output)["proposal"])


def test_reads_learn_a_set_in_which_some_or_all_keys_are_new(tmp_path: Path) -> None:
    commands = [
        "export",
        "checkpoint get",
        "get --position=0 --linearizable",
        "get --position=0 --validator=0",
        "get --position=0 --validator=3",
        "status",
        "status --validator=0",
    ]
    with Devnet(tmp_path) as devnet:
        for index in range(4):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
            for number, command in enumerate(commands):
                genesis_path = copy_genesis(devnet.genesis_path, tmp_path / f"{index}-{number}")
                devnet.run_command(*command.split(), "--genesis", genesis_path, "--timeout-s=60")
                assert genesis_path.with_name("validator-sets.json").exists(), command
            consortium = Consortium(devnet.read_consortium().genesis)
            with Client(consortium, devnet.read_signer()) as client:
                assert client.get_latest_head(TIMEOUT_S)
            assert len(consortium.committees) == index + 2


def test_submissions_learn_a_set_in_which_all_keys_are_new(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        consortium = devnet.read_consortium()
        for index in range(4):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
        genesis_path = copy_genesis(devnet.genesis_path, tmp_path / "client")
        options = ["--kind=payment_release", "--trade-id=LC-1", "--payload=paid", "--timeout-s=60"]
        devnet.run_command("submit", *options, "--genesis", genesis_path)
        assert genesis_path.with_name("validator-sets.json").exists()
        with Client(consortium, devnet.read_signer()) as client:
            assert client.submit(build_record(), TIMEOUT_S)


def test_all_reads_complete_on_a_slow_link_after_a_set_change_with_a_paused_validator(
    tmp_path: Path,
) -> None:
    """Each has default settings, its own link of 2 Mbit/s and 300 ms, and only the genesis file."""
    with Devnet(tmp_path) as devnet, ExitStack() as stack:
        submit_documents(devnet)
        record, note_path = build_record(trade_id="LC-2"), tmp_path / "checkpoint.note"
        stack.enter_context(devnet.open_client()).submit(record, TIMEOUT_S)
        note_path.write_text(devnet.run_command("checkpoint", "get"))
        rotate_key(devnet, 1)
        wait_for_set(devnet, 1)
        commands = [
            "export",
            f"export --output={tmp_path}/ledger.archive",
            "timeline LC-1 --linearizable",
            "get --position=3",
            "get --position=3 --validator=1",
            f"get --request-id={record.request_id}",
            "status",
            "checkpoint get",
            f"checkpoint prove {note_path} --position=0",
            f"audit follow --once --state={tmp_path}/audit.json",
            "governance list",
            "submit --kind=payment_release --trade-id=LC-2 --payload=paid",
        ]
        calls: list[Callable[[Client], object]] = [
            lambda it: it.get_status(TIMEOUT_S),
            lambda it: it.get_latest_head(TIMEOUT_S),
            lambda it: it.get_entry(3, TIMEOUT_S),
            lambda it: it.get_outcome(record.request_id, None, TIMEOUT_S),
            lambda it: it.read_range(0, 100, TIMEOUT_S).entries,
            lambda it: it.get_timeline("LC-1", 0, TIMEOUT_S).entries,
            lambda it: list(itertools.islice(it.follow(0, TIMEOUT_S), DOCUMENT_COUNT)),
            lambda it: it.submit(build_record(trade_id="LC-2"), TIMEOUT_S),
        ]

        def run_read(index: int, read: str | Callable[[Client], object]) -> None:
            (directory := tmp_path / str(index)).mkdir()
            with Gateway(devnet, directory) as gateway:
                gateway.rate_bytes_s, gateway.round_trip_s = 250_000, 0.3
                if isinstance(read, str) and read.startswith("audit follow"):
                    # The paused validator is not cross-checked.
                    with pytest.raises(subprocess.CalledProcessError, match="exit status 7"):
                        devnet.run_command(*read.split(), "--genesis", gateway.genesis_path)
                elif isinstance(read, str):
                    devnet.run_command(*read.split(), "--genesis", gateway.genesis_path)
                else:
                    with open_client(devnet, gateway.genesis_path) as client:
                        assert read(client)

        with devnet.pause_validators(0), ThreadPoolExecutor(10) as pool:
            reads: list[str | Callable[[Client], object]] = [*commands, *calls]
            list(pool.map(run_read, itertools.count(), reads))
