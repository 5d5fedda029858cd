"""Regression tests of the commands of members and auditors."""

import json
import signal
import subprocess
from uuid import uuid4

import pytest

from system_tests.support import EXECUTABLE, SDK_PYTHON, TIMEOUT_S, Devnet
from system_tests.test_key_rotation import rotate_key
from system_tests.test_keys import RECORD_OPTIONS


def run_script(devnet: Devnet, script: str) -> subprocess.CompletedProcess[str]:
    """Unlike `Devnet.run_script`, it accepts any exit status."""
    return subprocess.run(
        ["bash", "-c", script],
        cwd=devnet.working_directory,
        env=devnet.environment,
        capture_output=True,
        text=True,
        timeout=TIMEOUT_S,
    )


def test_verify_completes_a_compact_certificate(new_devnet: Devnet) -> None:
    devnet = new_devnet
    with devnet.register_temporary_client() as key_path:
        rotate_key(devnet, 3)
        options = (f"--key={key_path}", "--certificate-output=full.json")
        devnet.run_json_command("submit", *RECORD_OPTIONS, *options)
    devnet.run_script(f"""
        jq '.set_changes = []' full.json > compact.json
        kiravale verify compact.json --certificate-output output.json
        {SDK_PYTHON} -m kiravale verify compact.json --certificate-output python.json
        cmp output.json python.json""")
    result = run_script(devnet, "kiravale verify output.json --validator-sets absent.json")
    assert result.returncode == 0, result.stderr


def test_an_interrupted_subscription_with_an_end_fails(devnet: Devnet) -> None:
    devnet.submit_record("K882", "x")
    command = [str(EXECUTABLE), "subscribe", "--until=2200-01-01"]
    with subprocess.Popen(
        command,
        cwd=devnet.working_directory,
        env=devnet.environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
    ) as process:
        assert process.stdout and process.stderr
        lines = [process.stdout.readline()]
        process.send_signal(signal.SIGTERM)
        lines += process.stdout.readlines()
        assert process.wait(TIMEOUT_S) == 7
        option = f"--start-position {json.loads(lines[-1])['position'] + 1}\n"
        assert process.stderr.read().decode().endswith(option)


def test_a_piped_password_opens_two_keys(devnet: Devnet) -> None:
    devnet.run_script("""
        openssl pkcs8 -topk8 -in "$KIRAVALE_KEY" -out signing.pem -passout pass:secret
        openssl genpkey -algorithm X25519 -aes-256-cbc -pass pass:secret -out encryption.pem
        echo secret > password""")
    devnet.submit_record("K884", "x")
    command = "kiravale timeline K884 --key signing.pem --encryption-key encryption.pem"
    devnet.run_script(f"KIRAVALE_KEY_PASSWORD_FILE=password {command}")
    result = run_script(devnet, f"echo secret | KIRAVALE_KEY_PASSWORD_FILE=/dev/stdin {command}")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("line", [b"secret\r\n", b"\xef\xbb\xbfsecret\r\n"])
def test_a_password_file_with_crlf_opens_the_key_that_openssl_made_with_it(
    devnet: Devnet, line: bytes
) -> None:
    (devnet.working_directory / "crlf-password").write_bytes(line)
    devnet.run_script("""
        openssl pkcs8 -topk8 -in "$KIRAVALE_KEY" -out with-cr.pem -passout file:crlf-password
        openssl pkcs8 -topk8 -in "$KIRAVALE_KEY" -out without-cr.pem -passout pass:secret
        for key in with-cr.pem without-cr.pem; do
            KIRAVALE_KEY_PASSWORD_FILE=crlf-password kiravale status --key $key
        done""")


def test_both_verifiers_have_the_same_options(devnet: Devnet) -> None:
    python_help = devnet.run_command(SDK_PYTHON, "-m", "kiravale", "verify", "--help")
    options = ["--encryption-key", "--attachment", "--compact"]
    assert all(it in devnet.run_command("kiravale", "verify", "--help") for it in options)
    missing_options = [it for it in options if it not in python_help]
    assert not missing_options


def test_an_encryption_key_is_registered_from_its_public_file(devnet: Devnet) -> None:
    devnet.run_script("openssl genpkey -algorithm X25519 | openssl pkey -pubout -out key.pub")
    governance = f"kiravale governance --key {devnet.get_governance_key(1)}"
    result = run_script(devnet, f"{governance} register-encryption-key key.pub")
    assert result.returncode == 0, result.stderr
    key = devnet.run_script(
        "openssl pkey -pubin -in key.pub -outform DER | tail -c 32 | xxd -p -c 32"
    )
    assert key.strip() in devnet.run_script(f"{governance} list --json")
    devnet.run_script(f"""
        umask 077; openssl genpkey -algorithm X25519 -out private.pem
        openssl pkey -in private.pem -pubout | cat private.pem - > pair.pem
        {governance} register-encryption-key pair.pem --signed-output pair.json""")
    devnet.run_script('openssl pkey -in "$KIRAVALE_KEY" -pubout -out signing.pub')
    result = run_script(devnet, f"{governance} register-encryption-key signing.pub")
    assert "expected an X25519 public key" in result.stderr


def test_an_auditor_gets_the_certificate_of_a_rejection(devnet: Devnet) -> None:
    submission = ("submit", *RECORD_OPTIONS, "--stream=K900", "--expected-version=0")
    option = f"--request-id={uuid4()}"
    devnet.run_json_command(*submission)
    devnet.run_command("kiravale", *submission, option, expected_code=5)
    result = run_script(devnet, f"kiravale get {option} --key {devnet.path}/keys/auditor-0.key")
    assert result.returncode == 5, result.stderr


def test_the_timeout_of_a_file_names_an_exhausted_quota(devnet: Devnet) -> None:
    quota = "--refill-mb-per-day 0 --capacity-mb 0"
    devnet.pass_proposal(f"propose set-quota --member member-3 {quota}", [0, 1, 2])
    row = {"kind": "payment_release", "trade_id": "LC-1", "payload": "x"}
    (devnet.working_directory / "row.jsonl").write_text(json.dumps(row))
    options = ("--import-id=K904", "--timeout-s=3", f"--key={devnet.path}/keys/client-3.key")
    error = devnet.run_failing_command("submit", "--file=row.jsonl", *options)
    assert "timeout" in error
    assert "QuotaExhausted" in error
