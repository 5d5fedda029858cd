"""A server whose ledger no quorum has confirmed within `read_lease_s` serves no entry."""

import base64
import json
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from system_tests.faulty_api import edit_responses
from system_tests.support import Devnet, wait_until

DEFAULT_LEASE_S = 60
LEASE_S = 6


def configure_lease(data_directory: Path, lease_s: int) -> None:
    with (data_directory / "config.toml").open("a") as file:
        file.write(f"read_lease_s = {lease_s}\n")


def read_status_code(devnet: Devnet, validator: int, key_path: str = "$KIRAVALE_KEY") -> str:
    return devnet.run_script(
        f"kiravale token --key {key_path} --validator {validator} --curl-config > curlrc;"
        " curl -s -K curlrc -o entry.json -w '%{http_code}' https://validator/v1/entries/0 || true"
    )


def test_a_partitioned_validator_refuses_a_revoked_key(new_devnet: Devnet) -> None:
    devnet = new_devnet

    def is_in_bft_mode() -> bool:
        return "bft" in str(devnet.run_json_command("status", "--validator=0")[0]["status"]["mode"])

    with devnet.register_temporary_client() as key_path:
        wait_until(lambda: read_status_code(devnet, 3, key_path) == "200" and not is_in_bft_mode())
        for validator, peers in enumerate([[3], [3], [3], [0, 1, 2]]):
            links = {peer: {"is_blocked": True} for peer in peers}
            devnet.inject_faults(validator, network={"links": links})
        devnet.submit_record("LC-1", "x")
        wait_until(is_in_bft_mode)
    time.sleep(DEFAULT_LEASE_S)
    assert [read_status_code(devnet, it, key_path) for it in [0, 3]] == ["401", "503"]


def test_only_a_validator_that_opts_out_serves_through_an_outage(new_devnet: Devnet) -> None:
    devnet = new_devnet
    for validator, lease_s in enumerate([0, LEASE_S]):
        configure_lease(devnet.stop_devnet_validator(validator), lease_s)
    with devnet.run_validator(0), devnet.run_validator(1):
        for validator in [0, 1]:
            devnet.wait_until_voting(validator)
        with ExitStack() as outage:
            # The heartbeats that then wait in its sockets must not renew the lease.
            with devnet.pause_validators(1):
                time.sleep(LEASE_S)
                outage.enter_context(devnet.pause_validators(2, 3))
            assert read_status_code(devnet, 1) == "503"
            time.sleep(DEFAULT_LEASE_S)
            assert read_status_code(devnet, 0) == "200"
            assert devnet.run_json_command("status", "--validator=1")[0]["status"]["entry_count"]
        wait_until(lambda: read_status_code(devnet, 1) == "200")


def test_a_validator_that_cannot_reach_its_own_address_counts_itself(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(0)
    text = (path / "genesis.json").read_text()
    address = json.loads(text)["members"][0]["validator"]["api_address"]
    with socket.socket() as closed_port:
        closed_port.bind(("127.0.0.1", 0))
        public_address = f"127.0.0.1:{closed_port.getsockname()[1]}"
        (path / "genesis.json").write_text(text.replace(address, public_address))
        (path / "config.toml").write_text(f'api_listen_address = "{address}"\n')
        configure_lease(path, LEASE_S)
        with devnet.run_validator(0):
            devnet.wait_until_voting(0)
            devnet.stop_devnet_validator(3)
            time.sleep(LEASE_S)
            assert read_status_code(devnet, 0) == "200"


def test_a_replica_that_is_cut_off_ends_its_streams_and_is_not_ready(new_devnet: Devnet) -> None:
    devnet, is_cut_off = new_devnet, threading.Event()
    devnet.submit_record("LC-1", "x")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    key_path = str(devnet.path / "keys/auditor-0.key")
    replica_key = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    curl = f"curl -skN --oauth2-bearer {sign_token(devnet, replica_key)} https://{address}/v1"
    stream_path = devnet.working_directory / "stream.jsonl"

    def drop_if_cut_off(_: bytes, data: bytes) -> bytes:
        return b"" if is_cut_off.is_set() else data

    with edit_responses(devnet, dict.fromkeys(range(4), drop_if_cut_off)) as genesis:
        directory = "--data-directory=replica"
        devnet.run_script(
            f"kiravale init {directory} {genesis} --replica {address} --key {key_path}"
        )
        configure_lease(devnet.working_directory / "replica", LEASE_S)
        with (
            ThreadPoolExecutor() as pool,
            devnet.start_command(r"serving metrics address=(\S+)\n", "run", directory) as match,
        ):

            def get_readiness() -> str:
                return devnet.run_command("curl", "-s", "--noproxy", "*", f"{match[1]}/readyz")

            wait_until(lambda: get_readiness() == "ready\n")
            for _ in range(10):
                position = devnet.submit_record("LC-1", "x")["entry"]["position"]
                devnet.run_script(f"{curl}/entries/{position} --fail")
            stream = pool.submit(devnet.run_script, f"{curl}/follow > {stream_path}")
            wait_until(lambda: stream_path.exists() and stream_path.read_text())
            is_cut_off.set()
            stream.result()
            assert "read_lease_s" in stream_path.read_text().splitlines()[-1]
            assert "read_lease_s" in get_readiness()
            is_cut_off.clear()
            wait_until(lambda: get_readiness() == "ready\n")


def sign_token(devnet: Devnet, server_key: str) -> str:
    key_path = Path(devnet.environment["KIRAVALE_KEY"])
    caller_key = devnet.run_json_command("keygen", str(key_path), "--show")["public_key"]
    fields = bytes.fromhex(caller_key) + struct.pack("<Q", int(time.time() + 600) * 1000)
    context = bytes.fromhex(devnet.run_command("kiravale", "ledger-id") + server_key)
    signature = devnet.sign_message(key_path, b"\x18kiravale/access-token/v1" + context + fields)
    return base64.urlsafe_b64encode(b"\1" + fields + bytes.fromhex(signature)).decode()
