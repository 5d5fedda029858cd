"""A consortium with host names, in its own network and mount namespaces. The first name server is
silent, and only the last address of each name has a validator."""

import os
import signal
import socket
import struct
import subprocess
import sys
import threading
from pathlib import Path

from system_tests.consortium import Consortium
from system_tests.examples import read_examples
from system_tests.support import REPOSITORY, TIMEOUT_S
from system_tests.test_monitoring import run_doctor

CLOSING_HOST, SILENT_HOST, WORKING_HOST = HOSTS = ["127.0.0.1", "127.0.0.2", "127.0.0.200"]
DNS_PORT = 53
ADDRESS_QUESTION_SUFFIX = b"\0\1\0\1"


def test_validators_and_commands_survive_a_silent_name_server(tmp_path: Path) -> None:
    prefix = ["unshare", "--map-root-user", "--mount", "--net"]
    subprocess.run([*prefix, sys.executable, "-m", __name__, tmp_path], cwd=REPOSITORY, check=True)


def answer_queries(server: socket.socket) -> None:
    while True:
        query, sender = server.recvfrom(512)
        hosts = HOSTS if query.endswith(ADDRESS_QUESTION_SUFFIX) else []
        header = query[:2] + struct.pack(">5H", 0x8180, 1, len(hosts), 0, 0)
        records = [struct.pack(">3HIH4s", 0xC00C, 1, 1, 0, 4, socket.inet_aton(it)) for it in hosts]
        server.sendto(header + query[12:] + b"".join(records), sender)


def close_connections(listener: socket.socket) -> None:
    while True:
        listener.accept()[0].close()


def bind_name_server(host: str) -> socket.socket:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind((host, DNS_PORT))
    return server


def write_resolver_settings(consortium: Consortium, hosts: list[str], options: str) -> None:
    text = "".join(f"nameserver {host}\n" for host in hosts) + f"options {options}\n"
    (consortium.working_directory / "resolv.conf").write_text(text)


def run_scenario(consortium: Consortium) -> None:
    write_resolver_settings(consortium, [SILENT_HOST, WORKING_HOST], "timeout:6")
    consortium.run_script("ip link set lo up; mount --bind resolv.conf /etc/resolv.conf")
    sockets = [bind_name_server(SILENT_HOST), bind_name_server(WORKING_HOST)]
    threading.Thread(target=answer_queries, args=[sockets[1]], daemon=True).start()
    for port in range(10 * consortium.port_prefix, 10 * consortium.port_prefix + 20):
        sockets.append(socket.create_server((SILENT_HOST, port), backlog=4096))
        listener = socket.create_server((CLOSING_HOST, port))
        threading.Thread(target=close_connections, args=[listener], daemon=True).start()

    for script in read_examples("governance.md", "Founding"):
        consortium.run_example(script.replace("127.0.0.1", "bank-$n.test"))
    assert run_doctor(consortium, 0)["peers"]["message"].startswith("3 of 3")
    consortium.stop_validator(2)
    consortium.start_validator(2)
    consortium.wait_for_mode("", [1, 2, 3, 4])

    # A look-up now outlasts the test's timeout. Validator 0 starts one when its peers stop.
    silent_server = bind_name_server(CLOSING_HOST)
    silent_server.settimeout(TIMEOUT_S)
    write_resolver_settings(consortium, [CLOSING_HOST], "timeout:30 attempts:5")
    for bank in [4, 3, 2]:
        consortium.stop_validator(bank)
    while b"bank-2" not in silent_server.recv(512):
        pass
    stop_gracefully(consortium)
    consortium.start_validator(1)
    while b"bank-1" not in silent_server.recv(512):
        pass
    stop_gracefully(consortium)
    assert consortium.run_script("grep -c 'validator stopped' bank-1/log") == "2\n"


def stop_gracefully(consortium: Consortium) -> None:
    process_id = consortium.find_validator_process(1)
    os.kill(process_id, signal.SIGTERM)
    consortium.run_script(f"while grep -qs . /proc/{process_id}/cmdline; do sleep 0.05; done")


if __name__ == "__main__":
    named_consortium = Consortium(Path(sys.argv[1]))
    try:
        run_scenario(named_consortium)
    finally:
        named_consortium.stop_all_validators()
