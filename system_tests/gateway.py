"""Runs `kiravale gateway`, and checks each of its responses against its OpenAPI file."""

import json
import re
import socket
import ssl
import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.client import HTTPConnection, HTTPResponse, HTTPSConnection
from typing import Any

import jsonschema
import yaml

from system_tests.consortium import find_port_prefix
from system_tests.support import REPOSITORY, TIMEOUT_S, Devnet

OPENAPI = yaml.safe_load((REPOSITORY / "docs/gateway-openapi.yaml").read_text())
TOKEN = "read-write-0123456789"
READ_ONLY_TOKEN = "read-only-0123456789"


def find_free_port() -> int:
    """It is no ephemeral port, which an outgoing connection could take during a restart."""
    return 10 * find_port_prefix()


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


def check_response(method: str, path: str, status: int, body: Any) -> None:
    schema = {"$ref": "#/components/schemas/Error"}
    for template, operations in OPENAPI["paths"].items():
        if re.fullmatch(re.sub("{.*}", ".+", template), path.split("?")[0]) and status != 405:
            responses = operations[method.lower()]["responses"]
            response = responses.get(str(status), responses["default"])
            if "$ref" in response:
                response = OPENAPI["components"]["responses"][response["$ref"].split("/")[-1]]
            schema = response["content"]["application/json"]["schema"]
    jsonschema.Draft202012Validator(schema | {"components": OPENAPI["components"]}).validate(body)


def iter_events(response: HTTPResponse) -> Iterator[dict[str, str]]:
    """Yields the fields of each block. The name of a comment is empty."""
    fields: dict[str, str] = {}
    for line in response:
        if line == b"\n":
            yield fields
            fields = {}
        else:
            name, _, fields[name] = line.decode().removesuffix("\n").partition(": ")


class Endpoint:
    """A gateway, or a proxy in front of one."""

    def __init__(self, port: int) -> None:
        self.port = port
        self.tls_context: ssl.SSLContext | None = None

    def get_url(self) -> str:
        return f"http://127.0.0.1:{self.port}"

    @contextmanager
    def open_call(
        self, path: str, body: Any = None, method: str = "GET", **headers: str | bytes
    ) -> Iterator[HTTPResponse]:
        connection = HTTPConnection("127.0.0.1", self.port, timeout=TIMEOUT_S)
        if context := self.tls_context:
            connection = HTTPSConnection("127.0.0.1", self.port, timeout=TIMEOUT_S, context=context)
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        body = json.dumps(body) if isinstance(body, dict) else body
        with closing(connection):
            connection.request(method, path, body, {"authorization": f"Bearer {TOKEN}"} | headers)
            yield connection.getresponse()

    def call_route(
        self, path: str, body: Any = None, method: str = "GET", **headers: Any
    ) -> tuple[int, Any]:
        with self.open_call(path, body, method, **headers) as response:
            content = json.load(response)
        check_response(method, path, response.status, content)
        assert ("retry-after" in response.headers) == (response.status in (429, 503, 504))
        return response.status, content

    def read_route(self, path: str) -> Any:
        status, content = self.call_route(path)
        assert status == 200, content
        return content

    def submit_record(self, key: str, expected_status: int = 200, **fields: Any) -> Any:
        body = {"kind": "payment_release", "trade_id": "LC-1", "payload": key} | fields
        status, outcome = self.call_route("/v1/records", body, "POST", idempotency_key=key.encode())
        assert status == expected_status, outcome
        return outcome

    def get_status(self, path: str) -> int:
        with self.open_call(path, authorization="") as response:
            return response.status

    def get_usage(self, resource: str) -> int:
        with self.open_call("/metrics") as response:
            text = response.read().decode()
        return int(re.findall(f'resource_usage{{resource="{resource}"}} (.*)', text)[0])


class Gateway(Endpoint):
    def __init__(self, devnet: Devnet, *options: str) -> None:
        super().__init__(find_free_port())
        self.devnet, self.options = devnet, options
        token_path = devnet.working_directory / "gateway-tokens"
        token_path.touch(0o600)
        token_path.write_text(f"{TOKEN}\n{READ_ONLY_TOKEN} read-only\n")

    def __enter__(self) -> "Gateway":
        self.start_process()
        return self

    def __exit__(self, *_: object) -> None:
        with self.process:
            self.process.terminate()
            assert self.process.wait(TIMEOUT_S) == 0

    def start_process(self) -> None:
        options = [f"--listen-address=127.0.0.1:{self.port}", "--token-file=gateway-tokens"]
        self.process = subprocess.Popen(
            [self.devnet.executable, "gateway", *options, *self.options],
            cwd=self.devnet.working_directory,
            env=self.devnet.environment,
            stdout=subprocess.PIPE,
        )
        assert self.process.stdout
        assert self.process.stdout.readline().endswith(f":{self.port}\n".encode())

    def kill_process(self) -> None:
        with self.process:
            self.process.kill()
