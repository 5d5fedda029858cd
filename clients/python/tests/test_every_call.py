"""Every command that calls a validator, and every call of both SDKs, in adverse conditions.

Each has default settings, its own link of 2 Mbit/s and 300 ms, and only the genesis file although
the validator set has changed. f validators are paused, among them the client's home validator.
"""

import asyncio
import functools
import json
import re
import struct
import subprocess
import tempfile
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from devnet import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from gateway import Gateway
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    Consortium,
    EncryptionKey,
    EntryKind,
    Evidence,
    Record,
    Signer,
    StreamUpdate,
)
from kiravale.encoding import parse_json

DOCUMENT = bytes(200_000)
PAUSED_VALIDATORS = (0, 2)
ROTATED_VALIDATOR = 1

#: They call no validator, or run validators themselves.
LOCAL_COMMANDS = {
    *["keygen", "describe member", "describe auditor", "genesis", "init", "run", "backup"],
    *["restore", "reconstruct-log", "sign", "token", "trust-anchor", "ledger-id", "audit verify"],
    *["checkpoint keys", "verify", "prove-key", "devnet", "demo", "bench", "completions"],
    *["replace-storage-secret", "upgrade stage", "upgrade withdraw", "upgrade protocol"],
}
#: The fields are those of `Ledger.values`.
COMMANDS = [
    "submit --kind=payment_release --trade-id=LC-new --payload-file={directory}/document",
    "submit --file={directory}/rows.csv --import-id=rows",
    "submit --kind=payment_release --trade-id=LC-new --payload=x --recipients=member-0"
    " --encryption-key={directory}/encryption.pem",
    "disclose --position={encrypted_position} --encryption-key={directory}/encryption.pem",
    "get --position={position} --linearizable",
    f"get --position={{position}} --validator={ROTATED_VALIDATOR}",
    "get --request-id={request_id}",
    "timeline LC-1 --linearizable",
    "stream title --proof-output=title.json",
    "audit follow --once --state=audit.json",
    "audit compare --validator=3 --end-position={end}",
    "audit damage",
    "export --end-position={end}",
    "export --end-position={end} --output=ledger.archive --validator=0",
    "checkpoint get",
    "checkpoint prove {directory}/checkpoint.note --position=0",
    "status",
    "evidence list",
    "evidence get --position={evidence_position} --output=evidence.json",
    "evidence submit {directory}/evidence.json",
    "governance list",
    "governance submit {directory}/signed.json",
    "governance propose --key={keys}/governance-0.key suspend-validator member-3",
    "governance approve --key={keys}/governance-2.key {approved_proposal}",
    "governance withdraw --key={keys}/governance-0.key {withdrawn_proposal}",
    "governance register-client --key={keys}/governance-0.key {directory}/new-client.key",
    "governance register-encryption-key --key={keys}/governance-4.key {directory}/encryption.pem",
    "governance label-client --key={keys}/governance-0.key {keys}/client-0.key payments",
    "governance revoke-client --key={keys}/governance-2.key {keys}/client-2.key",
    "governance replace-key --key={keys}/governance-5.key {directory}/new-governance.key",
    "governance change-addresses --key={keys}/governance-0.key --member=member-6"
    " --api-address=127.0.0.1:1 --peer-address=127.0.0.1:2",
]
#: They need the answer of validator 0.
DIRECTED_COMMANDS = [
    "get --position=0 --validator=0",
    "get --request-id={request_id} --validator=0",
    "status --validator=0",
    "audit compare --validator=0 --end-position={end}",
    "audit compare --end-position={end}",
    "evidence get --position={evidence_position} --output=evidence.json --validator=0",
    "evidence submit {directory}/evidence.json --validator=0",
    "doctor --data-directory={keys}/../validator-3",
]
SUBSCRIBE_COMMAND = "subscribe --member=member-0"
CONSOLE_ROUTES = [
    "overview",
    "entries-before/{end}",
    "search/trade?text=LC-1",
    "search/stream?text=title",
    "stream?text=title",
    "search/position?text={position}",
    "search/request?text={request_id}",
    "entries/{position}/certificate",
    "entries/{position}/payload",
    "entries/{evidence_position}/evidence",
]
#: Options of curl follow the route.
GATEWAY_ROUTES = [
    'records -H Idempotency-Key:1 -d {{"kind":"payment_release","trade_id":"LC-new","payload":1}}',
    "records?idempotency_key={request_id}",
    "records/{position}",
    "trades/LC-1",
    "streams/title",
    "events?member=member-0",
]
LOCAL_RUST_METHODS = {"skip_failed_records", "new", "get_consortium", "sign_governance"}
LOCAL_RUST_METHODS |= {"get_failed_request_ids", "fail_record", "get_last_failure"}
LOCAL_RUST_METHODS |= {"get_encryption_keys", "has_same_payload"}
DIRECTED_RUST_METHODS = {"connect", "select_validator", "read_from_validator"}

#: Takes the genesis file of its gateway.
Case = Callable[[Path], object]


def sign_conflicting_votes(signer: Signer, ledger_id: bytes) -> str:
    """Returns the text of an evidence file against `signer`."""
    votes = []
    for digest in [b"\1" * 32, b"\2" * 32]:
        statement = b"\x10kiravale/vote/v1" + ledger_id + struct.pack("<BQQ", 0, 0, 1) + digest
        body = {"kind": "accept", "epoch": 0, "round": 1, "digest": digest.hex()}
        signature = asyncio.run(signer.sign_message(statement))
        votes.append({"body": body, "signature": signature.hex()})
    fields = {"version": 1, "ledger_id": ledger_id.hex(), "accused": signer.public_key.hex()}
    return json.dumps(fields | {"offense": {"conflicting_votes": votes}})


class Ledger:
    """A devnet with documents of a registered key, evidence, two proposals and a rotated key."""

    def __init__(self, devnet: Devnet) -> None:
        self.devnet, directory = devnet, devnet.directory.parent
        signer = devnet.register_key(directory / "writer.key")
        with Client(devnet.read_consortium(), signer) as client:
            records = [Record(EntryKind.PAYMENT_RELEASE, "LC-1", DOCUMENT) for _ in range(10)]
            self.certificate = client.submit_many(records, TIMEOUT_S)[-1]
            for update in [StreamUpdate("title", may_create=True)] * 2:
                client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"", streams=[update]))
        position = self.certificate.entry.position
        self.values: dict[str, object] = {
            "directory": directory,
            "keys": devnet.directory / "keys",
            "position": position,
            "end": position + 1,
            "request_id": records[-1].request_id,
            "evidence_position": self._record_evidence(directory / "evidence.json"),
            "encrypted_position": self._submit_encrypted_record(directory / "encryption.pem"),
        }
        self._rotate_key()
        self.values["approved_proposal"] = self._open_proposal("remove-auditor auditor-0")
        self.values["withdrawn_proposal"] = self._open_proposal("suspend-validator member-4")
        (directory / "document").write_bytes(DOCUMENT)
        rows = "".join(f'payment_release,LC-row-{it % 50},"row\n{it}"\n' for it in range(2000))
        (directory / "rows.csv").write_text("kind,trade_id,payload\n" + rows)
        (directory / "checkpoint.note").write_text(devnet.run_command("checkpoint", "get"))
        output = devnet.run_command("get", f"--position={position}", "--json")
        (directory / "certificate.json").write_text(output)
        for name in ["new-client", "new-governance"]:
            devnet.run_command("keygen", directory / f"{name}.key")
        option = f"--signed-output={directory}/signed.json"
        devnet.run_governance(3, option, "propose", "suspend-validator", "member-5")

    def _open_proposal(self, action: str) -> str:
        output = self.devnet.run_governance(0, "propose", *action.split(), "--json")
        return str(json.loads(output)["proposal"])

    def _submit_encrypted_record(self, key_path: Path) -> int:
        """Its signer is not in the genesis file, so a reader must fetch a member proof."""
        self.devnet.run_command("keygen", "--encryption", key_path)
        self.devnet.run_governance(0, "register-encryption-key", key_path)
        self.config = ClientConfig(encryption_keys=[EncryptionKey.read_key_file(key_path)])
        signer = Signer.read_key_file(key_path.with_name("writer.key"))
        with Client(self.devnet.read_consortium(), signer, self.config) as client:
            record = Record(EntryKind.PAYMENT_RELEASE, "LC-secret", b"x", recipients=[])
            self.encrypted_entry = client.submit(record).entry
        return self.encrypted_entry.position

    def _record_evidence(self, path: Path) -> int:
        """Signs two conflicting votes with the key that is rotated, and returns their position."""
        key_path = self.devnet.directory / f"validator-{ROTATED_VALIDATOR}/validator.key"
        signer, ledger_id = Signer.read_key_file(key_path), self.devnet.read_consortium().ledger_id
        path.write_text(sign_conflicting_votes(signer, ledger_id))
        self.evidence = parse_json(Evidence, path.read_text())
        self.devnet.run_command("evidence", "submit", path)
        wait_until(lambda: "position" in self.devnet.run_command("evidence", "list", "--json"))
        return int(json.loads(self.devnet.run_command("evidence", "list", "--json"))[0]["position"])

    def _rotate_key(self) -> None:
        path = self.devnet.directory / f"validator-{ROTATED_VALIDATOR}/next-validator.key"
        keys = json.loads(self.devnet.run_command("keygen", path, "--json"))
        proposal = self._open_proposal(
            f"rotate-validator-key member-{ROTATED_VALIDATOR}"
            f" --public-key={keys['public_key']} --vrf-key={keys['vrf_key']}"
        )
        for member_index in range(2, 6):
            self.devnet.run_governance(member_index, "approve", proposal)

        def is_new_set_voting() -> bool:
            output = self.run_process([EXECUTABLE, "status"], self.devnet.genesis_path).stdout
            is_rotated = (self.devnet.directory / "validator-sets.json").exists()
            return is_rotated and output.count(" voting ") == 7

        wait_until(is_new_set_voting)

    def build_arguments(self, command: str) -> list[str | Path]:
        return [EXECUTABLE, *command.format(**self.values).split()]

    @contextmanager
    def start_process(
        self, arguments: list[str | Path], genesis_path: Path
    ) -> Iterator[subprocess.Popen[str]]:
        with subprocess.Popen(
            ["timeout", str(2 * TIMEOUT_S), *arguments],
            cwd=genesis_path.parent,
            env=self.devnet.build_environment() | {"KIRAVALE_GENESIS": str(genesis_path)},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        ) as process:
            try:
                yield process
            finally:
                process.terminate()

    def run_process(
        self, arguments: list[str | Path], genesis_path: Path
    ) -> subprocess.CompletedProcess[str]:
        with self.start_process(arguments, genesis_path) as process:
            output = process.communicate()[0]
        return subprocess.CompletedProcess(arguments, process.returncode, output)

    def check_cases(self, cases: Mapping[str, Case]) -> None:
        def run_case(case: Case) -> None:
            directory = Path(tempfile.mkdtemp(dir=self.devnet.directory.parent))
            with Gateway(self.devnet, directory) as gateway:
                gateway.rate_bytes_s = gateway.uplink_bytes_s = 250_000
                gateway.round_trip_s = 0.3
                case(gateway.genesis_path)

        with ThreadPoolExecutor(10) as pool:
            futures = {name: pool.submit(run_case, case) for name, case in cases.items()}
        errors = [
            f"{name}: {it.exception()!r:.500}" for name, it in futures.items() if it.exception()
        ]
        assert not errors, "\n".join(errors)


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    with Devnet(tmp_path_factory.mktemp("calls"), validator_count=7) as devnet:
        ledger = Ledger(devnet)
        with devnet.pause_validators(*PAUSED_VALIDATORS):
            yield ledger


def list_commands(*words: str) -> list[str]:
    """`governance propose` and `bench` each count as one command."""
    text = subprocess.check_output([EXECUTABLE, *words, "--help"], text=True)
    if "Commands:" not in text or {"propose", "bench"} & set(words):
        return [" ".join(words)]
    names = re.findall(r"\n  ([a-z-]+)", text.split("Commands:")[1].split("\n\n")[0])
    return [it for name in names if name != "help" for it in list_commands(*words, name)]


def test_every_command_has_a_case() -> None:
    cases = [*COMMANDS, *DIRECTED_COMMANDS, *LOCAL_COMMANDS, SUBSCRIBE_COMMAND]
    cases += ["console", "gateway"]
    assert len(commands := list_commands()) > len(LOCAL_COMMANDS)
    assert [
        it for it in commands if not any(f"{case} ".startswith(f"{it} ") for case in cases)
    ] == []


def test_every_command_completes_or_names_the_paused_validator(ledger: Ledger) -> None:
    def run_command(command: str, genesis_path: Path) -> None:
        result = ledger.run_process(ledger.build_arguments(command), genesis_path)
        if command in DIRECTED_COMMANDS:
            pattern = r"(?m)(validator 0|member-0|^ *0 ).*(timeout|timed out|deadline)"
            assert re.search(pattern, result.stdout), result.stdout[-2000:]
        else:
            # The paused validators are not cross-checked.
            expected_status = 7 if command.startswith("audit follow") else 0
            assert result.returncode == expected_status, result.stdout[-2000:]

    def read_subscription(genesis_path: Path) -> None:
        arguments = ledger.build_arguments(SUBSCRIBE_COMMAND)
        with ledger.start_process(arguments, genesis_path) as process:
            assert process.stdout
            assert all("LC-1" in process.stdout.readline() for _ in range(10))

    cases: dict[str, Case] = {
        it: functools.partial(run_command, it) for it in DIRECTED_COMMANDS + COMMANDS
    }
    ledger.check_cases(cases | {SUBSCRIBE_COMMAND: read_subscription})


def test_every_read_of_the_console_completes(ledger: Ledger) -> None:
    def fetch_route(route: str, genesis_path: Path) -> None:
        with ledger.start_process(ledger.build_arguments("console"), genesis_path) as process:
            assert process.stdout
            origin, token = process.stdout.readline().split()[1].split("#")
            url = f"{origin}api/{route.format(**ledger.values)}"
            options = ["-sS", "--fail-with-body", "--noproxy", "*", "--oauth2-bearer", token]
            result = ledger.run_process(["curl", *options, url], genesis_path)
            assert result.returncode == 0, result.stdout[-2000:]

    ledger.check_cases({it: functools.partial(fetch_route, it) for it in CONSOLE_ROUTES})


def test_every_call_of_the_gateway_completes(ledger: Ledger) -> None:
    token_path = ledger.devnet.directory / "gateway-tokens"
    command = f"gateway --listen-address=127.0.0.1:0 --token-file={token_path}"
    options = ["-sSN", "--noproxy", "*", "--oauth2-bearer", token_path.read_text().strip()]

    def call_route(route: str, genesis_path: Path) -> None:
        with ledger.start_process(ledger.build_arguments(command), genesis_path) as process:
            assert process.stdout
            call = f"{process.stdout.readline().split()[-1]}/v1/{route.format(**ledger.values)}"
            with ledger.start_process(["curl", *options, *call.split()], genesis_path) as curl:
                assert curl.stdout
                response = next(line for line in curl.stdout if "{" in line)
                assert '"request_id"' in response and '"error"' not in response, response[:500]

    ledger.check_cases({it: functools.partial(call_route, it) for it in GATEWAY_ROUTES})


def test_every_rust_call_completes_or_names_the_paused_validator(ledger: Ledger) -> None:
    def call_method(method: str, genesis_path: Path) -> None:
        directory, key_name = ledger.devnet.directory.parent, "client-0"
        if re.match("submit.*_governance", method):
            key_name = "governance-0"
        driver = REPOSITORY / "target/debug/examples/single_call"
        paths = [genesis_path, ledger.devnet.get_key_path(key_name)]
        paths += [directory / "certificate.json", directory / "evidence.json"]
        result = ledger.run_process([driver, method, *paths], genesis_path)
        if method in DIRECTED_RUST_METHODS:
            assert re.search(r"validator: \D*0.*(timed out|deadline)", result.stdout), result.stdout
        else:
            assert result.returncode == 0, result.stdout[-2000:]

    source = "".join(it.read_text() for it in (REPOSITORY / "crates/client/src").rglob("*.rs"))
    blocks = "".join(re.findall(r"(?ms)^impl Client \{.*?^\}", source))
    methods = set(re.findall(r"pub (?:async )?fn (\w+)", blocks))
    assert methods > LOCAL_RUST_METHODS | DIRECTED_RUST_METHODS
    remote_methods = sorted(methods - LOCAL_RUST_METHODS)
    ledger.check_cases({it: functools.partial(call_method, it) for it in remote_methods})


def test_every_python_call_completes(ledger: Ledger) -> None:
    entry = ledger.certificate.entry

    def build_record() -> Record:
        return Record(EntryKind.PAYMENT_RELEASE, "LC-new", DOCUMENT, is_plain=True)

    async def start_submission(client: AsyncClient) -> object:
        return await (await client.start_submission(build_record()))

    async def submit_evidence(client: AsyncClient) -> bool:
        return await client.submit_evidence(ledger.evidence) is False

    async def find_match(matches: AsyncIterator[bool]) -> bool:
        return await anext(it async for it in matches if it)

    calls: dict[str, Callable[[AsyncClient], Awaitable[object]]] = {
        "submit": lambda it: it.submit(build_record()),
        "start_submission": start_submission,
        "submit_many": lambda it: it.submit_many([build_record() for _ in range(5)]),
        "get_outcome": lambda it: it.get_outcome(entry.request.envelope.request_id),
        "find_member": lambda it: it.find_member(entry.request.envelope.client),
        "attribute_certificate": lambda it: it.attribute_certificate(ledger.certificate),
        "decrypt_payload": lambda it: it.decrypt_payload(ledger.encrypted_entry),
        "get_entry": lambda it: it.get_entry(entry.position),
        "read_range": lambda it: it.read_range(0, 100),
        "get_head": lambda it: it.get_head(),
        "get_latest_head": lambda it: it.get_latest_head(),
        "get_timeline": lambda it: it.get_timeline("LC-1"),
        "get_stream": lambda it: it.get_stream("title"),
        "prove_stream": lambda it: it.prove_stream("title"),
        "subscribe": lambda it: find_match(
            entry in update.entries async for update in it.subscribe(0, members=["member-0"])
        ),
        "follow": lambda it: find_match(found == entry async for found in it.follow(0)),
        "get_status": lambda it: it.get_status(),
        "submit_evidence": submit_evidence,
    }
    methods = {it for it in [*vars(AsyncClient), *vars(Client)] if not it.startswith("_")}
    assert methods == {*calls, "close", "get_failed_request_ids", "skip_failed_records"}

    def call_method(method: str, genesis_path: Path) -> None:
        async def await_call() -> None:
            client = AsyncClient(
                Consortium.read_files(genesis_path), ledger.devnet.read_signer(), ledger.config
            )
            # It is the default of `Client`, except for the methods that have none.
            timeout_s = TIMEOUT_S if method in {"submit_many", "subscribe", "follow"} else 30
            async with client, asyncio.timeout(timeout_s):
                assert await calls[method](client)

        asyncio.run(await_call())

    ledger.check_cases({it: functools.partial(call_method, it) for it in calls})
