"""TLS libraries with no custom verifier."""

import json
import ssl
from pathlib import Path

import grpc
import pytest

from system_tests.examples import read_examples
from system_tests.support import TIMEOUT_S, Devnet

JAVA_PROGRAM = """
class Fetch {
    public static void main(String[] arguments) throws Exception {
        java.net.URI.create(arguments[0]).toURL().openStream().transferTo(System.out);
    }
}
"""


@pytest.fixture(scope="module")
def anchor_path(devnet: Devnet) -> Path:
    devnet.run_script(*read_examples("http.md", "Trusting the server"))
    return devnet.working_directory / "validator-0.pem"


def read_api_address(devnet: Devnet, validator: int) -> str:
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    return str(genesis["members"][validator]["validator"]["api_address"])


def test_grpcio_trusts_only_the_validator_of_its_root(devnet: Devnet, anchor_path: Path) -> None:
    def call_get_status(validator: int) -> object:
        token = devnet.run_command("kiravale", "token", f"--validator={validator}").strip()
        credentials = grpc.ssl_channel_credentials(anchor_path.read_bytes())
        address, options = read_api_address(devnet, validator), [("grpc.enable_http_proxy", 0)]
        with grpc.secure_channel(address, credentials, options) as channel:
            metadata = (("authorization", f"Bearer {token}"),)
            call: grpc.UnaryUnaryMultiCallable[bytes, bytes]
            call = channel.unary_unary("/kiravale.v1.Ledger/GetStatus")
            return call(b"", TIMEOUT_S, metadata)

    assert call_get_status(0)
    with pytest.raises(grpc.RpcError, match="CERTIFICATE_VERIFY_FAILED"):
        call_get_status(1)


def test_java_trusts_only_the_validator_of_its_root(devnet: Devnet, anchor_path: Path) -> None:
    (devnet.working_directory / "Fetch.java").write_text(JAVA_PROGRAM)
    option = "-Djavax.net.ssl.trustStore"
    store_options = [f"{option}={anchor_path.with_suffix('.p12')}", f"{option}Password=changeit"]
    first, second = (
        (
            "java",
            *store_options,
            "Fetch.java",
            f"https://{read_api_address(devnet, it)}/openapi.yaml",
        )
        for it in range(2)
    )
    assert "openapi:" in devnet.run_command(*first)
    assert "PKIX path" in devnet.run_process(second, expected_code=1).stderr


def test_openssl_in_strict_mode_checks_the_name(devnet: Devnet, anchor_path: Path) -> None:
    context = ssl.create_default_context(cafile=anchor_path)
    context.verify_flags |= ssl.VERIFY_X509_STRICT
    for name in ["127.0.0.1", "validator.kiravale.invalid"]:
        context.wrap_socket(devnet.connect_to_api(0), server_hostname=name).close()
    with pytest.raises(ssl.SSLCertVerificationError, match="Hostname mismatch"):
        context.wrap_socket(devnet.connect_to_api(0), server_hostname="other.test")
