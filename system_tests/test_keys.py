"""Encrypted key files, keys in SoftHSM, and read-only keys (docs/keys.md)."""

import json
import re
import subprocess
from pathlib import Path

import pytest

from system_tests.examples import read_examples
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet

MODULE_PATH = "/usr/lib/softhsm/libsofthsm2.so"
PIN = "pin 4711"
RECORD_OPTIONS = ("--kind=payment_release", "--trade-id=LC-1", "--payload=paid")


def build_uri(path: str, pin_attribute: str = "pin-source=file:token-pin.txt") -> str:
    return f"pkcs11:{path}?module-path={MODULE_PATH}&{pin_attribute}"


@pytest.fixture(scope="module")
def token_directory(devnet: Devnet) -> Path:
    """The token `Bank 0`, with three keys that are also in NAME.key, and an empty token."""
    directory = devnet.working_directory
    devnet.environment["SOFTHSM2_CONF"] = str(directory / "test-tokens.conf")
    (directory / "token-pin.txt").write_text(f"\ufeff{PIN}\r\n")
    devnet.run_script(f"""
        mkdir test-tokens; echo "directories.tokendir = $PWD/test-tokens" > $SOFTHSM2_CONF
        for label in 'Bank 0' other; do
            softhsm2-util --init-token --free --label "$label" --pin '{PIN}' --so-pin 654321
        done
        for key in governance:01 payments:02 audit:03; do
            kiravale keygen ${{key%:*}}.key
            softhsm2-util --import ${{key%:*}}.key --label ${{key%:*}} --id ${{key#*:}} \\
                --token 'Bank 0' --pin '{PIN}'
        done
        kiravale governance --key {devnet.get_governance_key(0)} register-client payments.key
    """)
    return directory / "test-tokens"


def test_examples_of_the_manual(devnet: Devnet) -> None:
    output = devnet.run_script("\n".join(read_examples("keys.md")))
    assert re.search(r"Client \w+ \(read-only\)\n +label:? +Reporting mirror", output), output


def test_read_only_key_reads_its_members_records_and_submits_nothing(devnet: Devnet) -> None:
    governance = ("governance", f"--key={devnet.get_governance_key(0)}")
    public_key = devnet.run_json_command("keygen", "reader.key")["public_key"]
    devnet.run_json_command(*governance, "register-client", "reader.key", "--read-only")
    entry = devnet.submit_record("LC-read", "x")["entry"]
    option = f"--request-id={entry['request']['envelope']['request_id']}"
    found = devnet.run_json_command("get", "--key=reader.key", option, "--linearizable")
    assert found["entry"] == entry
    assert "only read" in devnet.run_failing_command("submit", "--key=reader.key", *RECORD_OPTIONS)
    listing = (*governance, "list", "--clients=member-0")
    assert public_key in devnet.run_json_command(*listing)["read_only_clients"]
    devnet.run_json_command(*governance, "revoke-client", public_key)
    assert public_key not in devnet.run_json_command(*listing)["clients"]


@pytest.mark.parametrize("options", ["", "-scrypt", "-v2 des3 -v2prf hmacWithSHA1"])
def test_encrypted_file_needs_its_password(devnet: Devnet, tmp_path: Path, options: str) -> None:
    shell = Devnet(tmp_path)
    key_path = devnet.environment["KIRAVALE_KEY"]
    shell.run_script(f"openssl pkcs8 -topk8 {options} -in {key_path} -out k -passout 'pass: ä b '")
    command = ("keygen", "k", "--show")
    assert "set KIRAVALE_KEY_PASSWORD_FILE" in shell.run_failing_command(*command)
    shell.environment["KIRAVALE_KEY_PASSWORD_FILE"] = "password"
    (tmp_path / "password").write_text("ä b")
    assert "the password is wrong" in shell.run_failing_command(*command)
    expected = shell.run_json_command("keygen", key_path, "--show")
    for text in [" ä b ", " ä b \n", "\ufeff ä b \r\n\r\n"]:
        (tmp_path / "password").write_text(text)
        assert shell.run_json_command(*command) == expected

    del shell.environment["KIRAVALE_KEY_PASSWORD_FILE"]
    script = "(until grep -qs Password log; do sleep 0.1; done; echo ' ä b ') | script -qefc "
    assert expected["public_key"] in shell.run_script(script + "'kiravale keygen k --show' log")


@pytest.mark.usefixtures("token_directory")
def test_governance_key_in_a_token_revokes_a_client_key(devnet: Devnet) -> None:
    uri = build_uri("token=Bank%200;object=governance")
    old_key = devnet.get_governance_key(1)
    devnet.run_json_command("governance", f"--key={old_key}", "replace-key", uri)
    devnet.run_command("kiravale", "keygen", "stolen.key")
    governance = ("governance", f"--key={uri}")
    offline_options = ("--member=member-1", "--signed-output=entry.json")
    devnet.run_json_command(*governance, "register-client", "stolen.key", *offline_options)
    devnet.run_json_command("governance", "submit", "entry.json")
    devnet.run_json_command("submit", "--key=stolen.key", *RECORD_OPTIONS)
    devnet.run_json_command(*governance, "revoke-client", "stolen.key")
    assert "refused" in devnet.run_failing_command("submit", "--key=stolen.key", *RECORD_OPTIONS)


@pytest.mark.usefixtures("token_directory")
def test_offline_commands_print_the_same_for_a_token_as_for_its_file(devnet: Devnet) -> None:
    addresses = "--peer-address 127.0.0.1:1 --api-address 127.0.0.1:2"
    for command in [
        "prove-key KEY --member member-0",
        "describe auditor Supervisor --key KEY",
        f"describe member New --validator-key payments.key --governance-key KEY {addresses}",
    ]:
        outputs = {
            devnet.run_script("kiravale " + command.replace("KEY", f"'{key}'"))
            for key in ["audit.key", build_uri("token=Bank%200;id=%03;type=private")]
        }
        assert len(outputs) == 1 and outputs != {""}


@pytest.mark.usefixtures("token_directory")
def test_client_key_in_a_token_imports_a_file_once(devnet: Devnet) -> None:
    rows = "".join(f"payment_release,LC-token,part {index}\n" for index in range(300))
    (devnet.working_directory / "rows.csv").write_text("kind,trade_id,payload\n" + rows)
    key_option = f"--key={build_uri('token=Bank%200;object=payments')}"
    for new_count in [300, 0]:
        summary = devnet.run_json_command("submit", key_option, "--file=rows.csv", "--import-id=t")
        assert (summary["new_count"], summary["existing_count"]) == (new_count, 300 - new_count)
    request = json.loads(devnet.run_command("kiravale", "sign", key_option, *RECORD_OPTIONS))
    public_key = devnet.run_json_command("keygen", "payments.key", "--show")["public_key"]
    assert request["envelope"]["client"] == public_key


@pytest.mark.usefixtures("token_directory")
@pytest.mark.parametrize(
    ("uri", "expected"),
    [
        (build_uri("object=payments", "pin-value=s3cret"), "matches 2 of the tokens"),
        (build_uri("token=absent", "pin-value=s3cret"), "matches 0 of the tokens"),
        (build_uri("token=other", "pin-value=s3cret"), "the token rejected the PIN"),
        (build_uri("token=other;pin-value=s3cret"), "attribute 2 before the `?` is unknown"),
        (build_uri("token=other", ""), "add `&pin-source=FILE`"),
        (build_uri("token=other", "pin-source=absent"), 'cannot read "absent"'),
        (build_uri("token=other"), "match 0 Ed25519 keys"),
        (build_uri("token=Bank%200"), "match 3 Ed25519 keys"),
        ("pkcs11:?module-path=./absent.so&pin-value=s3cret", "cannot load module"),
    ],
)
def test_error_names_its_cause_and_no_pin(devnet: Devnet, uri: str, expected: str) -> None:
    error = devnet.run_failing_command("status", f"--key={uri}")
    assert expected in error
    environment = devnet.environment | {"KIRAVALE_KEY": uri}
    command = [str(EXECUTABLE), "status", "--help"]
    help_text = subprocess.check_output(command, env=environment, text=True, timeout=TIMEOUT_S)
    assert "s3cret" not in error + help_text
