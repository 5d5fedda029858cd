"""Validator processes, each in its own anonymous network namespace, routed through that of this
process.
"""

import ctypes
import json
import os
import shutil
import signal
import subprocess
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from black_box_check import formats, volume_support
from black_box_check.formats import Json, SigningKey

CLONE_NEWNET, CLONE_NEWNS = 0x40000000, 0x20000
VOLUME_SIZE = "size=2G"
ROUTER_ADDRESS = "10.77.0.254"
PEER_PORT, API_PORT, METRICS_PORT = 7100, 7200, 7300
MAX_VALIDATOR_COUNT = 64
# With KIRAVALE_FIRST_PROTOCOL=5, BINARY is release 0.5.0, and an upgrade activates `kiravale`.
FIRST_PROTOCOL = int(os.environ.get("KIRAVALE_FIRST_PROTOCOL", 6))
NEXT_PROTOCOL = FIRST_PROTOCOL + 1
NEXT_PROTOCOL_BINARY = {6: "kiravale", 7: "kiravale-next-protocol"}[
    NEXT_PROTOCOL
]  # It is beside the tested binary.
LOSS_PERCENT = 0.5
DELAY_TABLE = 200  # Empty without a delay router.
FILTER_HOOKS = ("forward", "input", "output")


@dataclass(eq=False)
class Host:
    name: str
    interface: str
    address: str  # Registered in the ledger. A duplicate instance has that of the original.
    client_address: str
    data_directory: Path
    namespace_process: subprocess.Popen[bytes]
    governance_key: SigningKey = field(default_factory=lambda: SigningKey(os.urandom(32)))
    pinned_keys: list[str] = field(default_factory=list)
    process: subprocess.Popen[bytes] | None = None

    def build_command(self, *arguments: object) -> list[str]:
        return [
            "nsenter",
            "--net",
            "--target",
            str(self.namespace_process.pid),
            *map(str, arguments),
        ]

    def get_process(self) -> subprocess.Popen[bytes]:
        if self.process is None:
            raise ProcessLookupError(f"{self.name} has no process")
        return self.process

    def send_signal(self, number: signal.Signals) -> None:
        if self.process:
            self.process.send_signal(number)

    def has_signal_handler(self, number: signal.Signals) -> bool:
        status = (
            Path(f"/proc/{self.process.pid}/status").read_text()
            if self.process and self.process.poll() is None
            else "SigCgt: 0"
        )
        return bool(int(status.split("SigCgt:")[1].split()[0], 16) >> (number - 1) & 1)

    def stop_process(self, number: signal.Signals = signal.SIGKILL) -> None:
        process, self.process = self.process, None
        if process:
            process.send_signal(number)
            process.communicate()


def run_command(arguments: Sequence[object], input_lines: Iterable[str] = ()) -> str:
    command = [str(argument) for argument in arguments]
    result = subprocess.run(
        command, input="".join(f"{line}\n" for line in input_lines), capture_output=True, text=True
    )
    if result.returncode != 0:
        raise RuntimeError(
            f"{' '.join(command)} exited with status {result.returncode}: {result.stderr}"
        )
    return result.stdout


def enter_router_namespace() -> None:
    """Move this process, which must have one thread, to a new network namespace that forwards
    packets.
    """
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; it needs CAP_SYS_ADMIN")
    settings = ["ip_forward=1", "conf.all.rp_filter=0", "conf.default.rp_filter=0"]
    run_command(["sysctl", "-w", *(f"net.ipv4.{setting}" for setting in settings)])
    run_command(["ip", "link", "set", "lo", "up"])


class Cluster:
    def __init__(self, binary: Path, directory: Path, delay_ms: float) -> None:
        self.binary, self.directory, self.delay_ms = binary, directory, delay_ms
        self.genesis_path = directory / "genesis.json"
        self.hosts: list[Host] = []  # Every host that was created.
        self.members: list[Host] = []  # The current validator set.
        self.duplicates: list[Host] = []
        self.replicas: list[Host] = []
        self.genesis_options: list[object] = []
        self._rules: list[str] = []
        self.file_system: str | None = None
        self.is_staged = False
        self.shutdown_lines: set[str] = set()
        self.exhausted_hosts: set[Host] = (
            set()
        )  # They have lacked disk space or file descriptors, which stops voting (OP8).

    def enable_volumes(self, file_system: str) -> None:
        """Give each later host its own `tmpfs`, or `ext4` on a loop device, in a new mount
        namespace. This process must have one thread.
        """
        if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNS) != 0:
            raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNS) failed; it needs CAP_SYS_ADMIN")
        run_command(["mount", "--make-rprivate", "/"])
        self.file_system = file_system

    def start_delay_router(self, max_delay_ms: int) -> None:
        """Route the traffic between hosts through `delay_router`. Call it before `create_host`."""
        binary = self.directory / "delay_router"
        run_command(["cc", "-O2", "-o", binary, Path(__file__).with_name("delay_router.c")])
        commands = ["tuntap add mode tun name delay", "link set delay txqueuelen 20000 up"]
        run_command(
            ["ip", "-batch", "-"], [*commands, f"route add default dev delay table {DELAY_TABLE}"]
        )
        self._delay_router = subprocess.Popen([binary, str(max_delay_ms)], stdin=subprocess.PIPE)

    def create_host(self, original: Host | None = None) -> Host:
        index = len(self.hosts)
        name, interface, client_address = f"bank-{index:02}", f"host{index}", f"10.77.0.{index + 1}"
        command = ["unshare", "--net", "sh", "-c", "echo; exec cat"]
        namespace_process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if not namespace_process.stdout or not namespace_process.stdout.readline():
            raise RuntimeError(f"cannot create the network namespace of {name}")
        address = original.address if original else client_address
        host = Host(
            name,
            interface,
            address,
            client_address,
            self.directory / "data" / name,
            namespace_process,
        )
        self.hosts.append(host)
        if self.file_system == "ext4":
            host.data_directory.parent.mkdir(exist_ok=True)
            volume_support.create_loop_volume(host.data_directory, 700)
            host.data_directory /= name
        elif self.file_system:
            host.data_directory.mkdir(parents=True)
            run_command(["mount", "-t", "tmpfs", "-o", VOLUME_SIZE, "tmpfs", host.data_directory])
            host.data_directory /= name
        router_commands = [
            f"link add {interface} type veth peer name eth0 netns {namespace_process.pid}",
            f"address add {ROUTER_ADDRESS}/32 dev {interface}",
            f"link set {interface} up",
            f"route add {client_address} dev {interface}",
            f"rule add iif {interface} lookup {DELAY_TABLE} priority 32000",
        ]
        run_command(["ip", "-batch", "-"], router_commands)
        host_commands = [
            f"address add {item}/32 dev eth0" for item in dict.fromkeys([address, client_address])
        ]
        host_commands += ["link set lo up", "link set eth0 up"]
        host_commands += [f"route add default via {ROUTER_ADDRESS} dev eth0 onlink src {address}"]
        run_command(host.build_command("ip", "-batch", "-"), host_commands)
        return host

    def install_next_key(self, host: Host) -> None:
        """Copy the generated key to `next-validator.key`, so that it survives a power loss."""
        path = host.data_directory / "next-validator.key"
        shutil.copy(self.get_key_path(host), path)
        if self.file_system == "ext4":
            run_command(["sync", path, host.data_directory])

    def get_key_path(self, host: Host) -> Path:
        return self.directory / f"{host.name}-{len(host.pinned_keys)}.key"

    def generate_validator_key(self, host: Host) -> Json:
        host.pinned_keys.append("")
        keys: Json = json.loads(
            run_command([self.binary, "keygen", self.get_key_path(host), "--json"])
        )
        host.pinned_keys[-1] = keys["public_key"]
        return keys

    def found_consortium(self, client_keys: Sequence[Sequence[str]], auditor_key: str) -> Json:
        """Create one member per element of `client_keys`, and return the genesis file's content."""
        descriptors = [
            run_command([self.binary, "describe", "auditor", "auditor", "--key", auditor_key])
        ]
        for keys in client_keys:
            host = self.create_host()
            self.members.append(host)
            self.generate_validator_key(host)
            options = [
                "--validator-key",
                self.get_key_path(host),
                "--governance-key",
                host.governance_key.public_key,
            ]
            options += [
                "--peer-address",
                f"{host.address}:{PEER_PORT}",
                "--api-address",
                f"{host.address}:{API_PORT}",
            ]
            options += [argument for key in keys for argument in ("--client-key", key)]
            descriptors.append(
                run_command([self.binary, "describe", "member", host.name, *options])
            )
        paths = [self.directory / f"descriptor-{index}.toml" for index in range(len(descriptors))]
        for path, descriptor in zip(paths, descriptors, strict=False):
            path.write_text(descriptor)
        run_command(
            [
                self.binary,
                "genesis",
                "--name",
                "Black-box check",
                *paths,
                *self.genesis_options,
                "--output",
                self.genesis_path,
            ]
        )
        for host in self.members:
            self.initialize_directory(host)
        genesis: Json = json.loads(self.genesis_path.read_text())
        return genesis

    def initialize_directory(self, host: Host, *extra_options: str) -> None:
        options = [
            "--data-directory",
            host.data_directory,
            "--genesis",
            self.genesis_path,
            *extra_options,
        ]
        run_command([self.binary, "init", *options, "--key", self.get_key_path(host)])
        (host.data_directory / "config.toml").write_text(
            f'api_listen_address = "0.0.0.0:{API_PORT}"\n'
            f'metrics_listen_address = "0.0.0.0:{METRICS_PORT}"\n'
        )
        self.write_fault_settings(host)
        if (
            self.is_staged
        ):  # The runbook for a disk that is lost before the new package is installed.
            run_command(
                [
                    self.binary,
                    "upgrade",
                    "stage",
                    self.binary.with_name(NEXT_PROTOCOL_BINARY),
                    "--data-directory",
                    host.data_directory,
                ]
            )
        if self.file_system == "ext4":
            run_command(["sync", "-f", host.data_directory])

    def write_fault_settings(
        self,
        host: Host,
        false_history: Json | None = None,
        bandwidth_mbit_s: float | None = None,
        **faults: object,
    ) -> None:
        """Only a build with the feature `fault-injection` reads this file, at its start and on
        SIGUSR1.
        """
        link = {
            "delay_ms": self.delay_ms,
            "jitter_ms": self.delay_ms / 10,
            "loss_percent": LOSS_PERCENT,
        }
        links = dict.fromkeys(range(MAX_VALIDATOR_COUNT), link) if self.delay_ms else {}
        network = {"links": links, "bandwidth_mbit_s": bandwidth_mbit_s}
        settings = {"network": network, "false_history": false_history} | faults
        (host.data_directory / "faults.new").write_text(json.dumps(settings))
        (host.data_directory / "faults.new").rename(host.data_directory / "faults.json")
        if host.process and host.has_signal_handler(
            signal.SIGUSR1
        ):  # An earlier signal would end the process.
            host.send_signal(signal.SIGUSR1)

    def start_process(self, host: Host) -> None:
        options = ["--data-directory", host.data_directory, "--exit-on-stdin-close"]
        with (self.directory / f"{host.name}.log").open("ab") as log:
            command = host.build_command(self.binary, "run", *options)
            host.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log)

    def cut_power(self, hosts: Sequence[Host]) -> None:
        """Stop `hosts`, and drop their unsynced writes. They must be on `ext4`."""
        for host in hosts:
            host.send_signal(signal.SIGSTOP)
        log_paths = [self.directory / f"{host.name}.log" for host in hosts]
        log_lengths = [path.stat().st_size for path in log_paths]
        for host in hosts:
            volume_support.cut_power(host.data_directory.parent)
        for host in hosts:
            host.stop_process()
            volume_support.unmount_loop_volume(host.data_directory.parent)
            volume_support.mount_loop_volume(host.data_directory.parent)
        for path, length in zip(
            log_paths, log_lengths, strict=False
        ):  # A thread that has not stopped yet can log the EIO of the shutdown.
            self.shutdown_lines |= {
                it
                for it in path.read_bytes()[length:].decode().splitlines()
                if "(os error 5)" in it
            }

    def set_routing_rules(
        self,
        dropped: Iterable[tuple[Host, Host]] = (),
        redirected: Iterable[tuple[Host, Host]] = (),
    ) -> None:
        """Replace the rules.

        Pairs are (source, destination); `redirected` selects a duplicate instance.
        """
        commands = [f"rule delete {rule}" for rule in self._rules]
        self._rules = [
            f"iif {source.interface} to {target.address} blackhole" for source, target in dropped
        ]
        for source, target in redirected:
            commands.append(f"route replace {target.address} dev {target.interface} table 100")
            self._rules.append(f"iif {source.interface} to {target.address} lookup 100")
        run_command(["ip", "-batch", "-"], commands + [f"rule add {rule}" for rule in self._rules])

    def set_filter_rules(self, rules: Iterable[tuple[str, str]]) -> None:
        """Replace the router's nftables rules.

        Each is (hook, rule); `output` and `input` affect the clients.
        """
        commands = ["flush ruleset", "add table ip faults"]
        commands += [
            f"add chain ip faults {it} {{ type filter hook {it} priority 0; }}"
            for it in FILTER_HOOKS
        ]
        run_command(
            ["nft", "-f", "-"],
            commands + [f"add rule ip faults {hook} {rule}" for hook, rule in rules],
        )

    def stop_all_processes(self) -> None:
        for host in self.hosts:
            host.stop_process()
            host.namespace_process.communicate()
            if self.file_system:
                subprocess.run(["umount", "--no-mtab", host.data_directory.parent])


def read_stored_blocks(host: Host) -> list[list[str]]:
    """Return [header, SHA-256] in hexadecimal for each complete block in the segment files of
    `host`.
    """
    paths = sorted((host.data_directory / "ledger" / "segments").glob("*.segment"))
    stream, offset, blocks = b"".join(path.read_bytes() for path in paths), 0, []
    while (end := offset + 8 + int.from_bytes(stream[offset : offset + 8], "little")) <= len(
        stream
    ):
        block, offset = stream[offset + 8 : end], end
        blocks.append([block[: formats.HEADER_LAYOUT.size].hex(), formats.hash_bytes(block).hex()])
    return blocks
