"""A validator's HTTP API and the gateway, behind nginx and HAProxy.

Each proxy has its defaults, except for a shorter idle timeout.
"""

import base64
import json
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from typing import Any

import pytest

from system_tests.examples import read_examples
from system_tests.gateway import Endpoint, Gateway, find_free_port, is_listening, iter_events
from system_tests.support import Devnet, wait_until

IDLE_TIMEOUT_S = 15
NGINX_CONFIG = """
daemon off; master_process off; pid {port}.pid; error_log stderr;
events {{}}
http {{
    access_log off; client_body_temp_path {port}-1; proxy_temp_path {port}-2;
    fastcgi_temp_path {port}-3; uwsgi_temp_path {port}-4; scgi_temp_path {port}-5;
    proxy_read_timeout {timeout_s}s;
    server {{ listen 127.0.0.1:{port}; {upstream} }}
    {server_group}
}}
"""
HAPROXY_CONFIG = """
global
    maxconn 500
listen ledger
    mode http
    timeout connect 5s
    timeout client {timeout_s}s
    timeout server {timeout_s}s
    bind 127.0.0.1:{port}
    {upstream}
"""
DOCUMENT = base64.b64encode(bytes(256 << 10)).decode()


@contextmanager
def run_proxy(devnet: Devnet, config: str, **settings: str) -> Iterator[Endpoint]:
    directory, port = devnet.working_directory, find_free_port()
    path = directory / f"{port}.conf"
    path.write_text(config.format(port=port, timeout_s=IDLE_TIMEOUT_S, **settings))
    nginx_command = ["nginx", "-p", str(directory), "-e", "stderr", "-c"]
    command = nginx_command if config == NGINX_CONFIG else ["haproxy", "-db", "-f"]
    with subprocess.Popen([*command, path], cwd=directory) as process:
        try:
            wait_until(lambda: is_listening(port))
            yield Endpoint(port)
        finally:
            process.kill()


@contextmanager
def run_proxies(
    devnet: Devnet, nginx_upstream: str, haproxy_upstream: str
) -> Iterator[list[Endpoint]]:
    with (
        run_proxy(devnet, NGINX_CONFIG, upstream=nginx_upstream, server_group="") as nginx,
        run_proxy(devnet, HAPROXY_CONFIG, upstream=haproxy_upstream) as haproxy,
    ):
        yield [nginx, haproxy]


def run_balancer(devnet: Devnet, gateways: list[Gateway]) -> AbstractContextManager[Endpoint]:
    servers = "".join(f"server 127.0.0.1:{it.port}; " for it in gateways)
    location = "location / { proxy_pass http://gateways; }"
    group = f"upstream gateways {{ {servers}}}"
    return run_proxy(devnet, NGINX_CONFIG, upstream=location, server_group=group)


@pytest.fixture(scope="module")
def validator_proxies(devnet: Devnet) -> Iterator[list[Endpoint]]:
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    address = genesis["members"][0]["validator"]["api_address"]
    devnet.run_script("kiravale trust-anchor --validator 0 > validator-0.pem")
    examples = read_examples("http.md", None, "nginx") + read_examples("http.md", None, "haproxy")
    with run_proxies(devnet, *(it.replace("API_ADDRESS", address) for it in examples)) as proxies:
        yield proxies


@pytest.fixture(scope="module")
def gateway_proxies(devnet: Devnet) -> Iterator[list[Endpoint]]:
    with Gateway(devnet) as gateway:
        location = f"location / {{ proxy_pass {gateway.get_url()}; }}"
        with run_proxies(devnet, location, f"server gateway 127.0.0.1:{gateway.port}") as proxies:
            yield proxies


def create_authorization(devnet: Devnet) -> str:
    return "Bearer " + devnet.run_command("kiravale", "token", "--validator=0").strip()


def test_idle_streams_stay_open_and_deliver_a_single_record(
    devnet: Devnet, validator_proxies: list[Endpoint], gateway_proxies: list[Endpoint]
) -> None:
    def read_position(proxy: Endpoint) -> Any:
        if proxy in gateway_proxies:
            with proxy.open_call(f"/v1/events?start_position={start}") as response:
                events = (json.loads(it["data"]) for it in iter_events(response) if "data" in it)
                return find_last_record(events)
        path = f"/v1/follow?start_position={start}"
        with proxy.open_call(path, authorization=create_authorization(devnet)) as response:
            return find_last_record(it for line in response for it in json.loads(line)["entries"])

    def find_last_record(entries: Iterator[Any]) -> Any:
        """A buffer would hold the first record for several heartbeats."""
        assert next(entries)["position"] == start
        assert time.monotonic() < idle_until
        return next(entry["position"] for entry in entries if "LC-last" in str(entry))

    start = devnet.submit_record("LC-first", "x")["entry"]["position"]
    idle_until = time.monotonic() + IDLE_TIMEOUT_S
    with ThreadPoolExecutor(4) as pool:
        positions = pool.map(read_position, validator_proxies + gateway_proxies)
        time.sleep(2 * IDLE_TIMEOUT_S)
        expected = devnet.submit_record("LC-last", "x")["entry"]["position"]
        assert list(positions) == [expected] * 4


def test_a_validator_takes_documents_and_reports_errors(
    devnet: Devnet, validator_proxies: list[Endpoint]
) -> None:
    script = "head -c 256K /dev/zero | kiravale sign --kind payment_release --trade-id LC-1"
    for proxy in validator_proxies:
        body = devnet.run_script(f"{script} --payload-file -")
        for authorization, status in [("", 401), (create_authorization(devnet), 200)]:
            with proxy.open_call(
                "/v1/requests", body, "POST", authorization=authorization
            ) as reply:
                assert reply.status == status
                assert (DOCUMENT in reply.read().decode()) == (status == 200)


def test_a_gateway_takes_documents_and_keeps_encoded_paths(gateway_proxies: list[Endpoint]) -> None:
    def submit_document(index: int) -> Any:
        fields: Any = {"trade_id": "LC//../7?", "payload": None, "payload_base64": DOCUMENT}
        return gateway_proxies[index % 2].submit_record(f"é {index // 4}", **fields)["position"]

    with ThreadPoolExecutor(12) as pool:
        positions = sorted(set(pool.map(submit_document, range(12))))
    assert len(positions) == 3
    for proxy in gateway_proxies:
        # With their certificates, the three documents exceed one page.
        route = "/v1/trades/LC%2F%2F..%2F7%3F"
        first = proxy.read_route(route)
        second = proxy.read_route(f"{route}?start_position={first['next_position']}")
        assert (first["has_more"], second["has_more"]) == (True, False)
        assert [record["position"] for record in first["records"] + second["records"]] == positions
        assert proxy.call_route("/v1/records", DOCUMENT, "POST", authorization="")[0] == 401
