"""Every read of both SDKs, the command, the console and the gateway, against one faulty server.

A case is a script. With each server of `faulty_server.py` as its home validator, it must print what
it prints with an honest one, within its own timeout and in bounded memory. A signed lie must become
evidence, and no evidence may accuse another validator.

The liar is flagged once, and stays so, which keeps the ledger equal for all cases. So the delay of
a lie is the time until an honest validator takes its evidence, plus that of this one flag.
"""

import asyncio
import json
import re
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

import pytest

import faulty_server
import single_read
from devnet import REPOSITORY, TIMEOUT_S, Devnet, wait_until
from faulty_server import FAULTY_VALIDATOR, ForgingServer, HonestServer, OldState, get_clock
from interceptor import Call, Interceptor
from kiravale import (
    AsyncClient,
    Client,
    ClientConfig,
    EncryptionKey,
    EntryKind,
    Evidence,
    Record,
    StreamUpdate,
)
from kiravale.encoding import decode_binary, encode_binary
from test_every_call import DIRECTED_RUST_METHODS, LOCAL_COMMANDS, LOCAL_RUST_METHODS, list_commands

Result = TypeVar("Result")

MAX_MEMORY_BYTES = 200 << 20
MAX_FLAG_DELAY_S = 30
#: A direct child would start with the peak memory of the test's process.
MEASURE_MEMORY = """
import os, sys
_, status, usage = os.wait4(os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ), 0)
with open("memory", "w") as file:
    print(usage.ru_maxrss, file=file)
sys.exit(os.waitstatus_to_exitcode(status))
"""
RUST_DRIVER_PATH = REPOSITORY / "crates/client/tests/drivers/single_read.rs"
RUST_METHODS = re.findall(r'(?m)^ {8}"(\w+)" =>', RUST_DRIVER_PATH.read_text())
#: It removes the fields that depend on the head or on the server.
STABLE_FIELDS = "jq -c 'del(.. | objects | (.head, .merkle_path, .entry_count, .next_position))'"
VERIFY = f"> /dev/null; kiravale verify out.json --json | {STABLE_FIELDS}"
COMMANDS = [
    f"get --position $POSITION --certificate-output out.json {VERIFY}",
    f"get --request-id $REQUEST_ID --certificate-output out.json {VERIFY}",
    "get --request-id $REQUEST_ID --allow-stale --json | jq .entry",
    "get --position 1000000 2>&1 | grep -o 'no entry' || true",
    f"timeline LC-1 --json | {STABLE_FIELDS}",
    "timeline LC-1 --allow-stale",
    f"stream title --proof-output out.json {VERIFY}",
    "stream title --allow-stale --last --json | jq .version",
    "disclose --position $POSITION --encryption-key $FILES/encryption.pem"
    f" --output out.json {VERIFY}",
    "subscribe --member member-0 --until $UNTIL",
    "export --end-position $END",
    "export --since 2020-01-01 --until $UNTIL --member member-0",
    "export --end-position $END --output ledger.archive > /dev/null"
    "; kiravale timeline LC-1 --from ledger.archive",
    "checkpoint get > out.note; (($(sed -n 2p out.note) >= END))",
    "checkpoint prove $FILES/checkpoint.note --position $POSITION",
    "evidence list",
    "evidence get --position $EVIDENCE --output out.json > /dev/null; cat out.json",
    f"governance list --clients member-0 --json | {STABLE_FIELDS}",
    "audit damage --json",
    # These report on each validator, so they may fail for the faulty one.
    "audit follow --once --timeout-s 15 >&2 || [ $? = 7 -o -d evidence ]"
    "; jq --argjson count $END '[.. | numbers] | max >= $count' audit-state.json",
    "audit compare --end-position $END --timeout-s 10 > out.txt || true"
    "; grep '^validator [123]' out.txt",
    "status --timeout-s 10 --json > out.json || true; jq '.[1:][].status.phase' out.json",
]
CONSOLE_ROUTES = {
    # Like the page, it asks again if no status has arrived yet.
    "overview": "overview > /dev/null"
    "; until call overview | grep -o '\"status\":{'; do sleep 0.2; done",
    "pending-changes": "pending-changes",
    "entries-before/{end}": "entries-before/$END",
    "search/before": "search/before?text=$END",
    "search/trade": "search/trade?text=LC-1",
    "search/stream": "search/stream?text=title",
    "stream": "stream?text=title",
    "search/position": "search/position?text=$POSITION",
    "search/request": "search/request?text=$REQUEST_ID",
    "entries/{position}/certificate": f"entries/$POSITION/certificate -o out.json {VERIFY}",
    "entries/{position}/payload": "entries/$POSITION/payload | sha256sum",
    "entries/{position}/evidence": "entries/$EVIDENCE/evidence",
}
GATEWAY_ROUTES = {
    "records": f"records?idempotency_key=$REQUEST_ID | {STABLE_FIELDS}",
    "records/{position}": f"records/$POSITION | {STABLE_FIELDS}",
    "trades/{*trade_id}": f"trades/LC-1 | {STABLE_FIELDS}",
    "streams/{*name}": f"streams/title | {STABLE_FIELDS}",
    "events": "events?member=member-0 -N > out.txt & trap 'kill $! $server; wait' EXIT"
    "; until grep -qs $REQUEST_ID out.txt; do sleep 0.2; done; grep ^data out.txt | cut -c -200",
}
SERVER_PRELUDE = """
    mkfifo url; kiravale {command} > url & server=$!
    trap 'kill $server; wait' EXIT
    exec 3< url; read -u 3 -a words; url=${{words[-1]}}
    call() {{ curl -sS --fail-with-body --noproxy '*' --oauth2-bearer {token} {origin}"$@"; }}
    call """
CONSOLE = SERVER_PRELUDE.format(
    command="console --timeout-s 30", token="${url#*#}", origin="${url%#*}api/"
)
GATEWAY = SERVER_PRELUDE.format(
    command="gateway --listen-address 127.0.0.1:0 --token-file $TOKENS",
    token="$(cat $TOKENS)",
    origin="$url/v1/",
)
SCRIPTS = {
    **{f"Rust {it}": f"$RUST_DRIVER {it}" for it in RUST_METHODS},
    "Rust sign_checkpoint": "$RUST_DRIVER sign_checkpoint"
    "; kiravale checkpoint prove checkpoint.note --position 0 | grep -v ^—",
    **{f"Python {it}": f"{sys.executable} {single_read.__file__} {it}" for it in single_read.READS},
    **{f"kiravale {it}": f"kiravale {it}" for it in COMMANDS},
    **{f"console {route}": CONSOLE + script for route, script in CONSOLE_ROUTES.items()},
    **{f"gateway {route}": GATEWAY + script for route, script in GATEWAY_ROUTES.items()},
}
#: Its timeout is 5 s. All proxies share one interpreter, so 32 can take that long to answer.
SERIAL_CASE = "kiravale evidence list"
SERVER_TYPES = [
    faulty_server.OmittingServer,
    faulty_server.ForgingServer,
    faulty_server.SubstitutingServer,
    faulty_server.ReplayingServer,
    faulty_server.ShorteningServer,
    faulty_server.PaddingServer,
    faulty_server.FloodingServer,
    faulty_server.TricklingServer,
    faulty_server.WithholdingServer,
]


def run_cases(run_case: Callable[[str], Result], thread_count: int) -> dict[str, Result]:
    with ThreadPoolExecutor(thread_count) as pool:
        futures = {SERIAL_CASE: pool.submit(run_case, SERIAL_CASE)}
        wait(futures.values())
        # The slowest cases are last.
        futures |= {it: pool.submit(run_case, it) for it in reversed(SCRIPTS) if it != SERIAL_CASE}
    errors = [f"{name}: {it.exception()!s:.800}" for name, it in futures.items() if it.exception()]
    if errors:
        pytest.fail("\n".join(errors), pytrace=False)
    return {name: future.result() for name, future in futures.items()}


class Ledger:
    """A trade and a stream of a registered key, a proposal, and one conviction."""

    def __init__(self, devnet: Devnet) -> None:
        self.devnet, directory = devnet, devnet.directory.parent
        self.consortium, self.old_state = devnet.read_consortium(), self._read_old_state()
        signer = devnet.register_key(directory / "writer.key")
        devnet.run_command("keygen", "--encryption", key_path := directory / "encryption.pem")
        devnet.run_governance(0, "register-encryption-key", key_path)
        proposal = devnet.run_governance(0, "propose", "suspend-validator", "member-3", "--json")
        config = ClientConfig(encryption_keys=[EncryptionKey.read_key_file(key_path)])
        with Client(self.consortium, signer, config) as client:
            for index in range(4):
                streams, payload = [StreamUpdate("title", may_create=True)], b"part %d" % index
                kind = EntryKind.PAYMENT_RELEASE
                record = Record(kind, "LC-1", payload, streams=streams, recipients=[])
                entry = client.submit(record, TIMEOUT_S).entry
        output = devnet.run_command("get", f"--position={entry.position}", "--json")
        (directory / "certificate.json").write_text(output)
        evidence_position = self._convict_faulty_server()
        (directory / "checkpoint.note").write_text(devnet.run_command("checkpoint", "get"))
        until = datetime.fromtimestamp((entry.timestamp + 1) / 1000, UTC)
        self.environment = devnet.build_environment() | {
            "FILES": str(directory),
            "TOKENS": str(devnet.directory / "gateway-tokens"),
            "RUST_DRIVER": str(REPOSITORY / "target/debug/examples/single_read"),
            "POSITION": str(entry.position),
            "END": str(entry.position + 1),
            "UNTIL": until.isoformat(timespec="milliseconds"),
            "REQUEST_ID": str(record.request_id),
            "EVIDENCE": str(evidence_position),
            "PROPOSAL": json.loads(proposal)["proposal"],
        }
        self.expected_outputs = run_cases(
            lambda it: self.run_script(HonestServer, SCRIPTS[it])[0], 8
        )

    def set_false_history(self, is_enabled: bool) -> None:
        """Returns once it has taken effect. Other validators get true answers."""
        history = {"start": 0, "readers": [self.devnet.read_signer().public_key.hex()]}
        self.devnet.inject_faults(
            FAULTY_VALIDATOR, {"false_history": history} if is_enabled else {}
        )
        script = f"kiravale get --position 0 --validator {FAULTY_VALIDATOR} 2>&1"
        environment = self.devnet.build_environment()

        def has_effect() -> bool:
            result = subprocess.run(script, shell=True, env=environment, stdout=subprocess.PIPE)
            return b"false response" in result.stdout if is_enabled else result.returncode == 0

        wait_until(has_effect)

    def list_convictions(self) -> list[dict[str, object]]:
        return list(json.loads(self.devnet.run_command("evidence", "list", "--json")))

    def run_script(self, server_type: type[HonestServer], script: str) -> tuple[str, HonestServer]:
        """Returns its output, and the stopped server."""
        with server_type(self.devnet, self.old_state) as server:
            directory = server.genesis_path.parent
            command = ["timeout", str(TIMEOUT_S), "bash", "-eo", "pipefail", "-c", script]
            result = subprocess.run(
                [sys.executable, "-IS", "-c", MEASURE_MEMORY, *command],
                cwd=directory,
                env=self.environment | {"KIRAVALE_GENESIS": str(server.genesis_path)},
                capture_output=True,
                text=True,
            )
        assert result.returncode == 0, (
            result.returncode,
            result.stderr[-500:],
            result.stdout[-300:],
        )
        memory_bytes = int((directory / "memory").read_text()) << 10
        assert memory_bytes < MAX_MEMORY_BYTES, f"it has used {memory_bytes} bytes"
        calls = [it for it in server.list_calls("SubmitEvidence") if it.requests]
        for data in {it.requests[0].evidence for it in calls}:
            accused = decode_binary(Evidence, data).verify(self.consortium)
            assert (accused, server_type is HonestServer) == ("member-0", False)
        return result.stdout, server

    def check_case(self, server_type: type[HonestServer], name: str) -> bool:
        """Returns whether a signed lie has become evidence.

        It repeats a read that may have ended before a lie arrived. Each result counts, and so does
        all time since the first lie.
        """
        lie_time_s = None
        while True:
            output, server = self.run_script(server_type, SCRIPTS[name])
            assert output == self.expected_outputs[name], f"the output is {output[:300]!r}"
            lie_time_s = lie_time_s or server.lie_time_s
            if lie_time_s is None:
                return False
            delay_s = (server.evidence_time_s or get_clock().time_s) - lie_time_s
            assert delay_s + self.flag_delay_s <= MAX_FLAG_DELAY_S, (
                f"a signed lie has yielded no evidence for {delay_s:.1f} s, and a flag takes "
                f"{self.flag_delay_s:.1f} s more"
            )
            if server.evidence_time_s:
                return True

    def _read_old_state(self) -> OldState:
        with Interceptor(self.devnet) as proxy:
            with proxy.open_client() as client:
                record = Record(EntryKind.PAYMENT_RELEASE, "LC-0", b"")
                head = client.submit(record, TIMEOUT_S).head
            self.devnet.run_command("governance", "list", f"--genesis={proxy.genesis_path}")
        responses = [it for call in proxy.list_calls("GetRegistry") for it in call.responses]
        return OldState(encode_binary(head), responses[0].view)

    def _convict_faulty_server(self) -> object:
        """Returns the position of the evidence of a signed lie."""
        assert self.list_convictions() == []
        start_time_s = get_clock().time_s
        self.set_false_history(True)
        wait_until(lambda: bool(self.devnet.run_command("export") and self.list_convictions()))
        self.flag_delay_s = get_clock().time_s - start_time_s
        self.set_false_history(False)
        return self.list_convictions()[0]["position"]


@pytest.fixture(scope="module")
def ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    """BFT mode is pinned, so no seal clears the flag, and the ledger stays as it is."""
    directory = tmp_path_factory.mktemp("faulty")
    with Devnet(directory) as devnet:
        paths = list(devnet.directory.glob("validator-*/config.toml"))
    for path in paths:
        path.write_text("pin_bft_mode = true\n" + re.sub("pin_bft_mode.*", "", path.read_text()))
    with Devnet(directory) as devnet:
        yield Ledger(devnet)


def test_every_read_has_a_case() -> None:
    def find_names(pattern: str, *paths: Path) -> set[str]:
        return {name for path in paths for name in re.findall(pattern, path.read_text())}

    blocks = find_names(
        r"(?ms)^impl Client \{.*?^\}", *REPOSITORY.glob("crates/client/src/**/*.rs")
    )
    rust_methods = set(re.findall(r"pub (?:async )?fn (\w+)", "".join(blocks)))
    # `watch_outages` repeats `get_latest_head`.
    rust_methods -= {
        *LOCAL_RUST_METHODS,
        *DIRECTED_RUST_METHODS,
        "clone_with_home",
        "watch_outages",
    }
    python_methods = {it for it in [*vars(AsyncClient), *vars(Client)] if not it.startswith("_")}
    python_methods -= {*LOCAL_RUST_METHODS, "close"}
    commands = set(list_commands()) - LOCAL_COMMANDS - {"console", "gateway", "doctor"}
    commands = {it for it in commands if not re.match("governance (?!list)", it)}
    console_paths = REPOSITORY.glob("crates/cli/src/commands/console/*.rs")
    console_routes = find_names(r'route\("/api/([^"]+)', *console_paths) - {"session"}
    gateway_routes = find_names(r'route\("/v1/([^"]+)', REPOSITORY / "crates/gateway/src/routes.rs")
    command_cases = {it for it in commands if any(case.startswith(it) for case in COMMANDS)}
    for names, cases, location in [
        (rust_methods, {*RUST_METHODS}, f"an arm to `print_result` in {RUST_DRIVER_PATH}"),
        (python_methods, {*single_read.READS}, f"an item to READS in {single_read.__file__}"),
        (commands, command_cases, "a script to COMMANDS in this file"),
        (console_routes, {*CONSOLE_ROUTES}, "a call to CONSOLE_ROUTES in this file"),
        (gateway_routes, {*GATEWAY_ROUTES}, "a call to GATEWAY_ROUTES in this file"),
    ]:
        assert names, f"no call is found for {location}"
        missing = sorted(it for it in names - cases if not re.search("submit|^start_", it))
        assert not missing, (
            f"{missing} have no case: add {location}, which prints the result. If a call asks no "
            "validator, add it to a LOCAL set of test_every_call.py instead"
        )


@pytest.mark.parametrize("server_type", SERVER_TYPES)
def test_every_read_returns_the_true_result(
    ledger: Ledger, server_type: type[HonestServer]
) -> None:
    ledger.set_false_history(server_type is ForgingServer)
    # With these two, the readers mostly wait.
    is_slow = server_type in [faulty_server.TricklingServer, faulty_server.WithholdingServer]
    has_evidence = run_cases(lambda it: ledger.check_case(server_type, it), 32 if is_slow else 8)
    if server_type in [faulty_server.OmittingServer, ForgingServer]:
        assert any(has_evidence.values()), "no case has got a signed lie"
    assert [it["validator"] for it in ledger.list_convictions()] == [FAULTY_VALIDATOR]


@pytest.mark.parametrize(
    ("method", "failing_validators"), [("get_latest_head", [1]), ("get_timeline", [1, 2, 3])]
)
def test_a_trickle_does_not_hold_a_read_whose_other_calls_have_failed(
    ledger: Ledger, method: str, failing_validators: list[int]
) -> None:
    """Honest validators fail their first call of the read, as if they had just restarted."""

    def is_first_call(call: Call) -> bool:
        calls = server.list_calls(method.title().replace("_", ""))
        first_call = next((it for it in calls if it.validator_index == call.validator_index), None)
        return call.validator_index in failing_validators and call is first_call

    ledger.set_false_history(False)
    with faulty_server.TricklingServer(ledger.devnet, ledger.old_state) as server:
        server.reset_calls(is_first_call)
        output = subprocess.check_output(
            [ledger.environment["RUST_DRIVER"], method],
            env=ledger.environment | {"KIRAVALE_GENESIS": str(server.genesis_path)},
            text=True,
            timeout=TIMEOUT_S,
        )
    assert output == ledger.expected_outputs[f"Rust {method}"]


def test_a_suspended_comparison_blames_no_validator(ledger: Ledger) -> None:
    timeout_s, held_validators, is_released = 10, set[int](), threading.Event()

    async def hold_range(call: Call, _: object) -> None:
        if call.method == "ReadRange" and call.requests[0].max_count:
            held_validators.add(call.validator_index)
            await asyncio.to_thread(is_released.wait, TIMEOUT_S)

    ledger.set_false_history(False)
    with Interceptor(ledger.devnet) as proxy:
        proxy.alter_response = hold_range
        options = [f"--genesis={proxy.genesis_path}", f"--timeout-s={timeout_s}"]
        with subprocess.Popen(
            ["kiravale", "audit", "compare", *options],
            cwd=proxy.genesis_path.parent,
            env=ledger.environment,
        ) as process:
            wait_until(lambda: len(held_validators) == 4)
            process.send_signal(signal.SIGSTOP)
            time.sleep(timeout_s + 1)
            process.send_signal(signal.SIGCONT)
            time.sleep(1)
            is_released.set()
            assert process.wait(TIMEOUT_S) == 0
