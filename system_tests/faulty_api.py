"""A proxy with a validator's key, which edits or drops that validator's API responses."""

import json
import select
import socket
import socketserver
import ssl
import threading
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
