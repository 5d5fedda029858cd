"""A proxy with a validator's key, which edits or drops that validator's API responses, and one
that delays requests."""

import json
import select
import socket
import socketserver
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress

from system_tests.support import Devnet

#: Takes all bytes that the client has sent on the connection, and the next bytes of the response.
#: It returns the bytes to forward, or none to close the connection.
ResponseEditor = Callable[[bytes, bytes], bytes]


@contextmanager
def edit_responses(devnet: Devnet, editors: dict[int, ResponseEditor]) -> Iterator[str]:
    """Yields the `--genesis` option that puts a proxy before each validator in `editors`."""
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    with ExitStack() as stack:
        for validator, edit_response in editors.items():
            port = stack.enter_context(run_proxy(devnet, validator, edit_response))
            genesis["members"][validator]["validator"]["api_address"] = f"127.0.0.1:{port}"
        path = devnet.working_directory / "proxied-genesis.json"
        path.write_text(json.dumps(genesis))
        yield f"--genesis={path}"


@contextmanager
def run_proxy(devnet: Devnet, validator: int, edit_response: ResponseEditor) -> Iterator[int]:
    """Yields the proxy's port."""
    key_path = devnet.get_data_directory(validator) / "validator.key"
    devnet.run_script(f"openssl req -x509 -key {key_path} -subj /CN=validator -out proxy.pem")
    server_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    server_context.load_cert_chain(devnet.working_directory / "proxy.pem", key_path)
    client_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    client_context.check_hostname, client_context.verify_mode = False, ssl.CERT_NONE
    for context in [server_context, client_context]:
        context.set_alpn_protocols(["h2"])

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with (
                suppress(OSError),
                server_context.wrap_socket(self.request, server_side=True) as client,
                client_context.wrap_socket(devnet.connect_to_api(validator)) as upstream,
            ):
                relay_connection(client, upstream, edit_response)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler) as server:
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield server.server_address[1]
        finally:
            server.shutdown()


def relay_connection(
    client: socket.socket, upstream: socket.socket, edit_response: ResponseEditor
) -> None:
    request_bytes = b""
    while True:
        source = select.select([client, upstream], [], [])[0][0]
        # It exceeds a TLS record, so no decrypted bytes remain hidden from `select`.
        data = source.recv(65536)
        if source is client:
            request_bytes += data
        else:
            data = edit_response(request_bytes, data)
        if not data:
            return
        (upstream if source is client else client).sendall(data)


@contextmanager
def delay_requests(devnet: Devnet, is_open: threading.Event) -> Iterator[str]:
    """Yields the `--genesis` option for TCP proxies that hold a client's bytes until `is_open`."""

    def forward_bytes(source: socket.socket, target: socket.socket, is_request: bool) -> None:
        with suppress(OSError):
            while data := source.recv(65536):
                is_delayed = is_request and not is_open.is_set()
                if is_delayed:
                    is_open.wait()
                target.sendall(data)
                if is_delayed:
                    # The validator gets the delayed request before the client's cancellation of it.
                    time.sleep(1)
            target.shutdown(socket.SHUT_WR)

    def start_proxy(validator: int) -> int:
        class Handler(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with devnet.connect_to_api(validator) as upstream:
                    arguments = [upstream, self.request, False]
                    threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()
                    forward_bytes(self.request, upstream, True)

        server = stack.enter_context(socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler))
        server.daemon_threads = True
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        stack.callback(server.shutdown)
        return server.server_address[1]

    genesis = json.loads((devnet.path / "genesis.json").read_text())
    with ExitStack() as stack:
        for validator, member in enumerate(genesis["members"]):
            member["validator"]["api_address"] = f"127.0.0.1:{start_proxy(validator)}"
        path = devnet.working_directory / "delayed-genesis.json"
        path.write_text(json.dumps(genesis))
        yield f"--genesis={path}"
