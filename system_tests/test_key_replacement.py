"""`replace-key --encryption-key`: docs/governance.md."""

import subprocess

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet
from system_tests.test_confidentiality import SUBMIT, register_key
from system_tests.test_encryption_keys import read_state


def test_a_member_has_its_next_encryption_key_while_the_command_waits(new_devnet: Devnet) -> None:
    devnet = new_devnet
    sender_key, thief_key = register_key(devnet, 0), register_key(devnet, 1)
    devnet.run_json_command("keygen", "next.key")
    devnet.run_json_command("keygen", "--encryption", "next.pem")
    next_key, governance_key = "--encryption-key=next.pem", f"--key={devnet.get_governance_key(1)}"
    command = ("governance", governance_key, "replace-key", "next.key")
    assert "absent.pem" in devnet.run_failing_command(*command, "--encryption-key=absent.pem")
    assert "second entry" in devnet.run_failing_command(
        *command, next_key, "--signed-output=a.json"
    )
    with subprocess.Popen(
        [EXECUTABLE, *command, next_key],
        cwd=devnet.working_directory,
        env=devnet.environment,
        stderr=subprocess.PIPE,
        text=True,
    ) as process:
        assert process.stderr and "Waiting" in process.stderr.readline()
        record = devnet.run_json_command(
            *SUBMIT, "--payload=x", "--recipients=member-1", sender_key
        )
        assert process.wait(TIMEOUT_S) == 0
    states = [read_state(devnet, record["entry"]["position"], it) for it in [thief_key, next_key]]
    assert states == ["encrypted", "decrypted"]
    devnet.run_json_command("governance", "--key=next.key", "list")
