"""An S3 server on loopback, behind a proxy that records requests and injects S3's failures."""

import http.client
import os
import re
import subprocess
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from system_tests.support import TIMEOUT_S, wait_until

BUCKET = "ledgers"
ACCESS_KEY_ID = "TESTACCESSKEYID"
SECRET_ACCESS_KEY = "test-secret-access-key"


@dataclass
class Request:
    method: str
    path: str
    headers: dict[str, str]


@dataclass
class Fault:
    """An error response. With `is_performed`, the server has performed the request."""

    status: int
    code: str
    is_performed: bool = False


@dataclass
class ObjectStore:
    # The server keeps each object of BUCKET as a file here.
    directory: Path
    environment: dict[str, str] = field(default_factory=dict)
    requests: list[Request] = field(default_factory=list)
    choose_fault: Callable[[Request], Fault | None] = lambda _: None
    server: subprocess.Popen[bytes] | None = None
    server_port: int = 0

    def start_server(self) -> None:
        parent = self.directory.parent
        log_path = parent.with_name("rclone.log")
        options = [
            "--addr=127.0.0.1:0",
            f"--auth-key={ACCESS_KEY_ID},{SECRET_ACCESS_KEY}",
            f"--config={os.devnull}",
            f"--cache-dir={parent.with_name('cache')}",
        ]
        with log_path.open("wb") as log:
            self.server = subprocess.Popen(["rclone", "serve", "s3", *options, parent], stderr=log)

        def find_port() -> re.Match[str] | None:
            assert self.server and self.server.poll() is None, log_path.read_text()
            return re.search(r"http://127\.0\.0\.1:(\d+)/", log_path.read_text())

        self.server_port = int(wait_until(find_port)[1])

    def stop_server(self) -> None:
        if self.server:
            self.server.kill()
            self.server.wait()

    def write_objects(self, contents: dict[str, bytes]) -> None:
        """The server caches its directories. With `--dir-cache-time=0` it can hang instead."""
        self.stop_server()
        for name, content in contents.items():
            (self.directory / name).parent.mkdir(parents=True, exist_ok=True)
            (self.directory / name).write_bytes(content)
        self.start_server()


def create_handler(store: ObjectStore) -> type[BaseHTTPRequestHandler]:
    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def forward_request(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            headers = {name.lower(): value for name, value in self.headers.items()}
            request = Request(self.command, self.path, headers)
            store.requests.append(request)
            fault = store.choose_fault(request)
            # The server ignores this condition, which S3 enforces.
            name = self.path.removeprefix(f"/{BUCKET}/")
            if headers.get("if-none-match") == "*" and (store.directory / name).exists():
                fault = fault or Fault(412, "PreconditionFailed")
            if not fault or fault.is_performed:
                connection = http.client.HTTPConnection(
                    "127.0.0.1", store.server_port, timeout=TIMEOUT_S
                )
                connection.request(self.command, self.path, body, headers)
                response = connection.getresponse()
                content = response.read()
                connection.close()
                if not fault:
                    self.send_content(response.status, response.getheaders(), content)
            if fault:
                # S3 repeats the request's headers in the response to a wrong signature.
                text = f"<Error><Code>{fault.code}</Code><Request>{headers}</Request></Error>"
                self.send_content(fault.status, [], text.encode())

        def send_content(self, status: int, headers: list[tuple[str, str]], content: bytes) -> None:
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", str(len(content)))
            self.end_headers()
            self.wfile.write(content)

        def log_message(self, format: str, *arguments: object) -> None:
            pass

        do_GET = do_PUT = do_POST = do_DELETE = forward_request

    return Handler


@contextmanager
def run_object_store(directory: Path) -> Iterator[ObjectStore]:
    store = ObjectStore(directory / "objects" / BUCKET)
    store.directory.mkdir(parents=True)
    try:
        store.start_server()
        with ThreadingHTTPServer(("127.0.0.1", 0), create_handler(store)) as proxy:
            threading.Thread(target=proxy.serve_forever, args=[0.05], daemon=True).start()
            store.environment = {
                "AWS_ENDPOINT_URL": f"http://127.0.0.1:{proxy.server_port}",
                "AWS_ALLOW_HTTP": "true",
                "AWS_ACCESS_KEY_ID": ACCESS_KEY_ID,
                "AWS_SECRET_ACCESS_KEY": SECRET_ACCESS_KEY,
                "NO_PROXY": "127.0.0.1",
            }
            yield store
            proxy.shutdown()
    finally:
        store.stop_server()
