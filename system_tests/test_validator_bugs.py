"""Open bugs of a validator's recovery, damage records, API and evidence."""

import json
import math
import os
import re
import shutil
import signal
import socket
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from system_tests.expected_failures import require_promise
from system_tests.support import SDK_PYTHON, Devnet, wait_until
from system_tests.test_set_changes import get_set_number, move_validator, rotate_last_key

# Validators dial each silent peer once a second.
SET_EXCHANGE_TIMEOUT_S = 4
# The rate is too low to extend a timeout, and delivers a TLS record per keep-alive interval.
DOWNLINK_BYTES_S, CONNECT_DELAY_S = 2500, 3
SDK_PRELUDE = """
import os, sys, uuid
from kiravale import *
consortium = Consortium.read_files(os.environ["KIRAVALE_GENESIS"])
signer = Signer.read_key_file(os.environ["KIRAVALE_KEY"])
"""


def run_sdk_program(devnet: Devnet, program: str, *variables: str) -> str:
    """Returns the output of `program`. Each of `variables` has the form NAME=VALUE."""
    return devnet.run_command("env", *variables, SDK_PYTHON, "-c", SDK_PRELUDE + program).strip()


def test_more_than_128_open_clients_of_one_key_can_submit(new_devnet: Devnet) -> None:
    program = """
clients = []
for index in range(160):
    clients.append(Client(consortium, signer, ClientConfig(home_member=f"member-{index % 4}")))
    record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"x")
    while True:
        try:
            clients[-1].submit(record, timeout_s=4)
            break
        except TimeoutError as error:
            if "connections" in str(error):
                print(f"client {index + 1}: {error}")
                sys.exit()
"""
    failure = run_sdk_program(new_devnet, program)
    require_promise(not failure, failure)


def forward_bytes(source: socket.socket, destination: socket.socket, rate_bytes_s: float) -> None:
    with suppress(OSError):
        while data := source.recv(1000):
            time.sleep(len(data) / rate_bytes_s)
            destination.sendall(data)


def run_slow_proxy(devnet: Devnet, validator: int, listener: socket.socket) -> None:
    with suppress(OSError), ExitStack() as stack:
        while True:
            client = stack.enter_context(listener.accept()[0])
            time.sleep(CONNECT_DELAY_S)
            server = stack.enter_context(devnet.connect_to_api(validator))
            for arguments in [(client, server, math.inf), (server, client, DOWNLINK_BYTES_S)]:
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def test_a_slow_handshake_extends_the_call_timeout(new_devnet: Devnet) -> None:
    """The handshake takes over 3 s, and the response over 24 s. Release 0.3.0 completes it."""
    devnet = new_devnet
    position = devnet.submit_record("LC-1", "x" * 24 * DOWNLINK_BYTES_S)["entry"]["position"]
    program = f"""
client = Client(consortium, signer)
client.get_status(timeout_s=90)
try:
    client.get_entry({position}, timeout_s=33)
except (TimeoutError, UnavailableError) as error:
    print(repr(error))
"""
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    with ExitStack() as stack:
        for validator, member in enumerate(genesis["members"]):
            listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            member["validator"]["api_address"] = f"127.0.0.1:{listener.getsockname()[1]}"
            arguments = (devnet, validator, listener)
            threading.Thread(target=run_slow_proxy, args=arguments, daemon=True).start()
        (devnet.working_directory / "slow-genesis.json").write_text(json.dumps(genesis))
        failure = run_sdk_program(devnet, program, "KIRAVALE_GENESIS=slow-genesis.json")
    require_promise(not failure, failure)


def require_set_number(devnet: Devnet, set_number: int) -> None:
    """Starts validator 3, which must learn that set from its peers."""
    with devnet.run_validator(3):
        deadline = time.monotonic() + SET_EXCHANGE_TIMEOUT_S
        while get_set_number(devnet, 3) < set_number:
            require_promise(time.monotonic() < deadline, f"validator 3 lacks set {set_number}")
            time.sleep(0.1)


def test_a_moved_validator_learns_that_all_peers_have_moved(new_devnet: Devnet) -> None:
    new_devnet.stop_devnet_validator(3)
    with ExitStack() as stack:
        for validator in range(4):
            move_validator(new_devnet, stack, validator)
        require_set_number(new_devnet, 4)


def test_a_rotated_validator_with_empty_disks_needs_no_listen_address(new_devnet: Devnet) -> None:
    rotate_last_key(new_devnet)
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    shutil.rmtree(path / "ledger")
    shutil.rmtree(path / "vote-log")
    with ExitStack() as stack:
        for validator in range(3):
            move_validator(new_devnet, stack, validator)
        require_set_number(new_devnet, 4)


def test_a_vote_log_that_returns_under_another_device_number_is_used(new_devnet: Devnet) -> None:
    """Each mount of an overlay has a new device number, and the same files."""
    devnet = new_devnet
    devnet.wait_until_voting(3)
    path, volume = devnet.stop_devnet_validator(3) / "vote-log", devnet.working_directory / "volume"
    options = f"lowerdir={volume}/lower,upperdir={volume}/upper,workdir={volume}/work"
    mount_command = f"mount -t overlay overlay -o {options} {path}"
    script = f"""
        mkdir {volume}; mount -t tmpfs volume {volume}; mkdir {volume}/lower {volume}/work
        mv {path} {volume}/upper; mkdir {path}; {mount_command}; echo $$ > validator.pid
        exec "$0" "$@" """
    prefix = ("unshare", "--map-root-user", "--mount", "bash", "-euc", script)
    with devnet.run_validator(3, prefix) as match:
        devnet.wait_until_voting(3)

        def count_failed_recoveries() -> float:
            command = f"curl -sS http://{match[1]}/metrics | grep '^kiravale_failed_recoveries '"
            return float(devnet.run_script(command).split()[1])

        nsenter = "nsenter --target $(<validator.pid) --user --mount --preserve-credentials"
        devnet.run_script(f"{nsenter} umount --lazy {path}")
        wait_until(count_failed_recoveries)
        devnet.run_script(f"{nsenter} {mount_command}")
        # One recovery may have started before the mount.
        max_count = count_failed_recoveries() + 1
        wait_until(lambda: not 0 < count_failed_recoveries() <= max_count)
        assert not count_failed_recoveries(), "recoveries fail after the mount"
        devnet.wait_until_voting(3)


def has_damage_record(data_directory: Path, file_name: str) -> bool:
    path = data_directory / "damage.json"
    return path.exists() and file_name in path.read_text()


def is_stopped(process_id: int) -> bool:
    """Returns whether no thread of the process runs any more after SIGSTOP."""
    with suppress(FileNotFoundError, ProcessLookupError):
        paths = Path(f"/proc/{process_id}/task").glob("*/status")
        return all("State:\tT" in path.read_text() for path in paths)
    return False


def test_a_start_reports_a_deleted_vote_log(new_devnet: Devnet) -> None:
    new_devnet.require_vote(3)
    path = new_devnet.stop_devnet_validator(3)
    shutil.rmtree(path / "vote-log")
    with new_devnet.run_validator(3):
        new_devnet.require_vote(3)
    assert has_damage_record(path, "vote-log")


def test_a_start_reports_a_last_certificate_with_a_wrong_checksum(new_devnet: Devnet) -> None:
    path, process_id = new_devnet.get_data_directory(3), new_devnet.find_process_id(3)
    manifest_path = path / "ledger/manifest"

    def kill_with_stored_certificate() -> bool:
        """A sync empties the head slots. The first starts with its length (docs/formats.md)."""
        new_devnet.wait_until_voting(3)
        os.kill(process_id, signal.SIGSTOP)
        wait_until(lambda: is_stopped(process_id))
        has_certificate = any(manifest_path.read_bytes()[:4])
        os.kill(process_id, signal.SIGKILL if has_certificate else signal.SIGCONT)
        return has_certificate

    wait_until(kill_with_stored_certificate)
    new_devnet.run_command("flock", str(path / "lock"), "flock", str(path), "true")
    content = bytearray(manifest_path.read_bytes())
    for slot_offset in (0, 20_480):
        if any(content[slot_offset : slot_offset + 4]):
            content[slot_offset + 20] ^= 1
    manifest_path.write_bytes(content)
    with new_devnet.run_validator(3):
        new_devnet.wait_until_voting(3)
    assert has_damage_record(path, "manifest")


def test_no_connection_thread_reads_the_request_index_from_disk(new_devnet: Devnet) -> None:
    devnet, path = new_devnet, new_devnet.stop_devnet_validator(0)
    (path / "faults.json").write_text('{"checkpoint_interval_bytes": 8000}')
    log_path = devnet.working_directory / "strace.log"
    strace = f"strace -DfqyY --seccomp-bpf -s 0 -e trace=pread64,/^epoll_p?wait -o {log_path}"
    submit = f"kiravale submit --kind=payment_release --trade-id=LC-1 --payload={'x' * 10_000}"
    submit_uuid_v4 = f"{submit} --request-id=00000000-0000-4000-8000-000000000001"
    with devnet.run_validator(0, tuple(strace.split())):
        devnet.wait_until_voting(0)
        devnet.run_script(submit_uuid_v4)
        wait_until(lambda: devnet.run_script(submit) and list(path.glob("ledger/index/*.keys")))

        def find_blocking_reads() -> list[str]:
            """The threads that poll connections share their name with the blocking pool."""
            log = log_path.read_text()
            polling_threads = set(re.findall(r"(?m)^(\d+)<api> epoll", log))
            reads = re.finditer(r"(?m)^(\d+)<api> pread64.*/ledger/index/\d+\.(filter|keys)>", log)
            return [it[0] for it in reads if it[1] in polling_threads]

        def retry_until_run_is_read() -> bool:
            """The run with that id may not be in use yet."""
            devnet.wait_until_voting(0)
            devnet.run_script(submit_uuid_v4)
            reads = find_blocking_reads()
            require_promise(not reads, f"a connection thread reads the request index: {reads}")
            return bool(re.search(r"<ledger-lookup> pread64.*\.keys>", log_path.read_text()))

        wait_until(retry_until_run_is_read)
