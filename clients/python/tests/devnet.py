"""Runs `kiravale devnet`. The binary is `KIRAVALE_EXECUTABLE`, or else the debug build."""

import contextlib
import json
import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Self

from kiravale import Client, ClientConfig, Consortium, Signer

REPOSITORY = Path(__file__).parents[3]
EXECUTABLE = Path(
    os.environ.get("KIRAVALE_EXECUTABLE", REPOSITORY / "target/debug/kiravale")
).resolve()
#: Only bounds a test that would otherwise hang.
TIMEOUT_S = 120


def wait_until(is_reached: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not is_reached():
        assert time.monotonic() < deadline, f"the condition is not reached in {TIMEOUT_S} s"
        time.sleep(0.05)


class Devnet:
    def __init__(self, working_directory: Path, validator_count: int = 4) -> None:
        """If `working_directory` already holds a devnet, that one is restarted."""
        self.directory = working_directory / "devnet"
        self.genesis_path = self.directory / "genesis.json"
        options = ["--validators", str(validator_count), "--data-directory", str(self.directory)]
        self._process = subprocess.Popen([EXECUTABLE, "devnet", *options], stdout=subprocess.PIPE)
        assert self._process.stdout
        assert any(b"Press Ctrl-C" in line for line in self._process.stdout), "no devnet started"

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._process.terminate()
        self._process.communicate(timeout=TIMEOUT_S)

    def get_key_path(self, name: str = "client-0") -> Path:
        return self.directory / "keys" / f"{name}.key"

    def read_consortium(self) -> Consortium:
        return Consortium.read_files(self.genesis_path)

    def read_signer(self, name: str = "client-0") -> Signer:
        return Signer.read_key_file(self.get_key_path(name))

    def open_client(self, name: str = "client-0", config: ClientConfig | None = None) -> Client:
        return Client(self.read_consortium(), self.read_signer(name), config)

    def build_environment(self) -> dict[str, str]:
        return os.environ | {
            "KIRAVALE_GENESIS": str(self.genesis_path),
            "KIRAVALE_KEY": str(self.get_key_path()),
            "PATH": f"{EXECUTABLE.parent}:{os.environ['PATH']}",
        }

    def run_command(self, *arguments: object) -> str:
        command = [str(EXECUTABLE), *map(str, arguments)]
        environment = self.build_environment()
        return subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_S)

    def run_governance(self, member_index: int, *arguments: object) -> str:
        key_path = self.get_key_path(f"governance-{member_index}")
        return self.run_command("governance", "--key", key_path, *arguments)

    def register_key(self, path: Path, member_index: int = 0) -> Signer:
        self.run_command("keygen", path)
        self.run_governance(member_index, "register-client", path)
        return Signer.read_key_file(path)

    def pass_proposal(self, *arguments: object) -> None:
        """Needs five members. Member 1 does not approve."""
        proposal_id = json.loads(self.run_governance(0, *arguments, "--json"))["proposal"]
        for member_index in [2, 3, 4]:
            self.run_governance(member_index, "approve", proposal_id)

    def build_curl_command(self, route: str, key_path: Path) -> list[str]:
        config_path = key_path.with_suffix(".curlrc")
        config_path.write_text(
            self.run_command("token", "--key", key_path, "--validator", 0, "--curl-config")
        )
        return ["curl", "-sNf", f"-m{TIMEOUT_S}", f"-K{config_path}", f"https://validator{route}"]

    def send_signal(self, validator_index: int, signal_number: int) -> None:
        data_directory = bytes(self.directory / f"validator-{validator_index}")
        children = Path(f"/proc/{self._process.pid}/task").glob("*/children")
        (process_id,) = [
            int(child)
            for path in children
            for child in path.read_text().split()
            if data_directory in Path(f"/proc/{child}/cmdline").read_bytes().split(b"\0")
        ]
        os.kill(process_id, signal_number)

    def inject_faults(self, validator_index: int, faults: dict[str, object]) -> None:
        """It needs a binary with the `fault-injection` feature."""
        path = self.directory / f"validator-{validator_index}" / "faults.json"
        path.write_text(json.dumps(faults))
        self.send_signal(validator_index, signal.SIGUSR1)

    @contextlib.contextmanager
    def pause_validators(self, *indexes: int) -> Iterator[None]:
        for index in indexes:
            self.send_signal(index, signal.SIGSTOP)
        try:
            yield
        finally:
            for index in indexes:
                self.send_signal(index, signal.SIGCONT)


def configure_uplinks(directory: Path, validator_count: int, uplink_mbit_s: int) -> None:
    """Creates a stopped devnet whose lanes are paced."""
    with Devnet(directory, validator_count) as devnet:
        paths = list(devnet.directory.glob("validator-*/config.toml"))
    for path in paths:
        path.write_text(re.sub(r"(?<=uplink_mbit_s = )\d+", str(uplink_mbit_s), path.read_text()))
