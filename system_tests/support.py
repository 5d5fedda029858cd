"""Runs the binary and a devnet of four validators."""

import json
import os
import re
import signal
import struct
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, TypeVar

REPOSITORY = Path(__file__).resolve().parent.parent
EXECUTABLE = Path(os.getenv("KIRAVALE_EXECUTABLE", REPOSITORY / "target/debug/kiravale")).resolve()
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


class Devnet:
    """The files of a devnet, and a shell with the variables that `kiravale devnet` prints."""

    def __init__(self, working_directory: Path) -> None:
        self.working_directory = working_directory
        self.path = working_directory / "kiravale-devnet"
        self.environment = os.environ | {
            "PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}",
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

    def find_process_id(self, validator: int) -> int:
        return int(self.run_command("pgrep", "-f", f"{self.get_data_directory(validator)}( |$)"))

    @contextmanager
    def pause_validators(self, *validators: int) -> Iterator[None]:
        process_ids = list(map(self.find_process_id, validators))
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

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
    def start_command(self, ready_pattern: str, *arguments: str) -> Iterator[re.Match[str]]:
        """Runs `kiravale` in the background, and yields the match in its output."""
        with tempfile.NamedTemporaryFile(dir=self.working_directory) as output:
            process = subprocess.Popen(
                [EXECUTABLE, *arguments],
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
