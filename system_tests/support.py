"""Runs the binary and a devnet of four validators."""

import json
import os
import re
import signal
import socket
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
EXECUTABLE = Path(os.getenv("KIRAVALE_EXECUTABLE", REPOSITORY / "target/debug/kiravale")).resolve()
# clients/python/check installs the SDK's wheel there.
SDK_PYTHON = str(REPOSITORY / "target/python-venv/bin/python")
# It only turns a hang into a failure.
TIMEOUT_S = 120

Result = TypeVar("Result")


def wait_until(get_result: Callable[[], Result | None]) -> Result:
    """Returns the first true result."""
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := get_result()):
        assert time.monotonic() < deadline, f"no result within {TIMEOUT_S} s"
        time.sleep(0.05)
    return result


@contextmanager
def pause_processes(*process_ids: int) -> Iterator[None]:
    try:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGSTOP)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class Devnet:
    """The files of a devnet, and a shell with the variables that `kiravale devnet` prints."""

    def __init__(self, working_directory: Path, executable: Path = EXECUTABLE) -> None:
        self.working_directory, self.executable = working_directory, executable
        self.path = working_directory / "kiravale-devnet"
        self.environment = os.environ | {
            "PATH": f"{executable.parent}:{os.environ['PATH']}",
            "KIRAVALE_GENESIS": str(self.path / "genesis.json"),
            "KIRAVALE_KEY": str(self.path / "keys/client-0.key"),
        }

    def run_command(self, *arguments: str, expected_code: int = 0) -> str:
        """Returns the standard output."""
        return self.run_process(arguments, expected_code).stdout

    def run_failing_command(self, *arguments: str, expected_code: int = 1) -> str:
        """Runs `kiravale`, and returns its standard error."""
        return self.run_process(("kiravale", *arguments), expected_code).stderr

    def run_process(
        self, arguments: tuple[str, ...], expected_code: int
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            arguments,
            cwd=self.working_directory,
            env=self.environment,
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
        assert result.returncode == expected_code, result
        return result

    def run_script(self, script: str) -> str:
        return self.run_command("bash", "-euo", "pipefail", "-c", script)

    def run_json_command(self, *arguments: str, expected_code: int = 0) -> Any:
        output = self.run_command("kiravale", *arguments, "--json", expected_code=expected_code)
        return json.loads(output)

    def submit_record(self, trade_id: str, payload: str) -> Any:
        options = ["--kind=letter_of_credit", f"--trade-id={trade_id}", f"--payload={payload}"]
        return self.run_json_command("submit", *options)

    def get_data_directory(self, validator: int) -> Path:
        return self.path / f"validator-{validator}"

    def connect_to_api(self, validator: int) -> socket.socket:
        genesis = json.loads((self.path / "genesis.json").read_text())
        host, port = genesis["members"][validator]["validator"]["api_address"].split(":")
        return socket.create_connection((host, int(port)), TIMEOUT_S)

    def find_process_id(self, validator: int) -> int:
        return int(self.run_command("pgrep", "-f", f"{self.get_data_directory(validator)}( |$)"))

    def pause_validators(self, *validators: int) -> AbstractContextManager[None]:
        return pause_processes(*map(self.find_process_id, validators))

    def inject_faults(self, validator: int, **faults: Any) -> None:
        """Replaces the faults of a running validator (docs/benchmarks.md)."""
        path = self.get_data_directory(validator) / "faults.tmp"
        path.write_text(json.dumps(faults))
        path.replace(path.with_suffix(".json"))
        os.kill(self.find_process_id(validator), signal.SIGUSR1)

    def run_validator(
        self, validator: int, prefix: tuple[str, ...] = ()
    ) -> AbstractContextManager[re.Match[str]]:
        """Runs a validator that was stopped."""
        option = f"--data-directory={self.get_data_directory(validator)}"
        return self.start_command(r"serving metrics address=(\S+)\n", "run", option, prefix=prefix)

    def stop_devnet_validator(self, validator: int) -> Path:
        """Returns its data directory, once that is unlocked."""
        path = self.get_data_directory(validator)
        os.kill(self.find_process_id(validator), signal.SIGTERM)
        self.run_command("flock", str(path / "lock"), "flock", str(path), "true")
        return path

    def wait_until_voting(self, validator: int) -> None:
        """Waits until `validator` votes, and has an entry that is newer than this call."""
        position = self.submit_record("LC-probe", "x")["entry"]["position"]

        def is_voting() -> bool:
            output = self.run_script(f"kiravale status --validator {validator} --json || true")
            status = json.loads(output)[0].get("status")
            return bool(status and status["phase"] == "voting" and status["entry_count"] > position)

        wait_until(is_voting)

    def require_vote(self, validator: int) -> None:
        """Commits a record that needs the vote of `validator`."""
        self.wait_until_voting(validator)
        with self.pause_validators((validator + 2) % 4):
            self.submit_record("LC-probe", "x")

    def pass_proposal(self, action: str, members: list[int]) -> None:
        """The first of `members` proposes, and the others approve."""
        commands = [f"kiravale governance --key {self.get_governance_key(it)}" for it in members]
        proposal = json.loads(self.run_script(f"{commands[0]} {action} --json"))["proposal"]
        for command in commands[1:]:
            self.run_script(f"{command} approve {proposal}")

    def get_governance_key(self, member: int) -> str:
        return f"{self.path}/keys/governance-{member}.key"

    def sign_message(self, key_path: Path, message: bytes) -> str:
        (self.working_directory / "message.bin").write_bytes(message)
        command = f"openssl pkeyutl -sign -rawin -inkey {key_path} -in message.bin | xxd -p -c 64"
        return self.run_script(command).strip()

    def sign_evidence(self, validator: int, round_number: int = 1) -> dict[str, Any]:
        """Signs two conflicting accept votes with the key of `validator` (docs/formats.md)."""
        key_path = self.get_data_directory(validator) / "validator.key"
        ledger_id = self.submit_record("LC-0", "x")["entry"]["request"]["envelope"]["ledger_id"]
        tag = b"kiravale/vote/v1"
        votes = []
        for digest in [b"\1" * 32, b"\2" * 32]:
            vote = struct.pack("<BQQ", 0, 0, round_number) + digest
            statement = bytes([len(tag)]) + tag + bytes.fromhex(ledger_id) + vote
            body = {"kind": "accept", "epoch": 0, "round": round_number, "digest": digest.hex()}
            votes.append({"body": body, "signature": self.sign_message(key_path, statement)})
        return {
            "version": 1,
            "ledger_id": ledger_id,
            "accused": self.run_json_command("keygen", str(key_path), "--show")["public_key"],
            "offense": {"conflicting_votes": votes},
        }

    @contextmanager
    def register_temporary_client(self) -> Iterator[str]:
        """Yields the path of a new client key of member 0, and revokes the key at the end."""
        self.run_command("kiravale", "keygen", "temporary.key")
        command = ["kiravale", "governance", f"--key={self.path}/keys/governance-0.key"]
        self.run_command(*command, "register-client", "temporary.key")
        yield "temporary.key"
        self.run_command(*command, "revoke-client", "temporary.key")

    @contextmanager
    def start_command(
        self, ready_pattern: str, *arguments: str, prefix: tuple[str, ...] = ()
    ) -> Iterator[re.Match[str]]:
        """Runs `kiravale` in the background, and yields the match in its output."""
        with tempfile.NamedTemporaryFile(dir=self.working_directory) as output:
            process = subprocess.Popen(
                [*prefix, self.executable, *arguments],
                cwd=self.working_directory,
                env=self.environment,
                stdout=output,
                stderr=output,
            )

            def find_match() -> re.Match[str] | None:
                text = Path(output.name).read_text()
                assert process.poll() is None, text
                return re.search(ready_pattern, text)

            try:
                yield wait_until(find_match)
            finally:
                process.terminate()
                assert process.wait(TIMEOUT_S) == 0, Path(output.name).read_text()
