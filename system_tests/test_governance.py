"""The life of a consortium under load, from the examples in docs/."""

import json
import re
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.consortium import Consortium, Load
from system_tests.examples import read_examples
from system_tests.support import SDK_PYTHON, wait_until


@pytest.fixture
def consortium(tmp_path: Path) -> Iterator[Consortium]:
    consortium = Consortium(tmp_path)
    try:
        consortium.run_section("governance.md", "Founding")
        yield consortium
    finally:
        consortium.stop_all_validators()


def submit_with_python(consortium: Consortium) -> None:
    """Runs the SDK's examples with a genesis file that has no validator-set changes beside it."""
    directory = Path(tempfile.mkdtemp(dir=consortium.working_directory))
    shutil.copy(consortium.working_directory / "bank-1/genesis.json", directory)
    examples = read_examples("python.md", "Submitting and reading", "python")
    (directory / "example.py").write_text("\n".join(examples))
    consortium.run_script(
        f"cd {directory}; export KIRAVALE_GENESIS=genesis.json KIRAVALE_KEY=../bank-1/payments.key"
        f"; {SDK_PYTHON} example.py"
        " && kiravale verify certificate.json --validator-sets ../bank-1/validator-sets.json"
    )


def back_up_wipe_and_restore(consortium: Consortium, bank: int) -> None:
    data_directory = f"bank-{bank}/data"
    (example,) = read_examples("storage.md", "Backup and restore")
    example = example.replace("/var/lib/kiravale", data_directory)
    example = example.replace("/mnt/backup/kiravale", "backup")
    backup, restore = example.replace("[--key validator.key]", "--key saved.key").splitlines()
    consortium.run_example(f"{backup} && cp -p {data_directory}/validator.key saved.key")
    consortium.stop_validator(bank)
    shutil.rmtree(consortium.working_directory / data_directory)
    consortium.run_example(restore)
    consortium.start_validator(bank)


def test_documented_life_cycle_loses_no_record(consortium: Consortium) -> None:
    process_ids = [consortium.find_validator_process(bank) for bank in (1, 2, 3, 4)]
    with Load(consortium, bank=3) as load:
        consortium.run_section("http.md", "With curl")
        submit_with_python(consortium)
        consortium.run_section("governance.md", "Client keys")
        consortium.run_section("governance.md", "Signing offline")
        consortium.run_section("governance.md", "Adding a member")
        consortium.run_section("governance.md", "Rotating a validator key")
        consortium.run_section("governance.md", "Verifying across changes")
        consortium.run_section("auditing.md", "Without a cluster")
        assert [consortium.find_validator_process(bank) for bank in (1, 2, 3, 4)] == process_ids
        submit_with_python(consortium)
        # Its key is the rotated one, which the genesis file lacks.
        back_up_wipe_and_restore(consortium, bank=2)
        consortium.wait_for_mode("", [1, 2, 3, 4, 5])

        suspension, reinstatement = read_examples(
            "governance.md", "Runbook: suspending a validator"
        )
        consortium.stop_validator(4)
        consortium.run_example(suspension)
        consortium.wait_for_mode("optimistic", [1, 2, 3, 5])
        consortium.start_validator(4)
        consortium.run_example(reinstatement)
    consortium.check_ledgers([1, 2, 3, 4, 5], load.positions)

    for bank in range(1, 6):
        consortium.run_command("kiravale", "audit", "verify", f"bank-{bank}/data")

    without_changes = ("kiravale", "verify", "--validator-sets=absent.json")
    consortium.run_command(*without_changes, "first.json")
    consortium.run_command(*without_changes, "second.json")
    consortium.run_script("jq '{version: 1, entry, merkle_path, head}' second.json > plain.json")
    consortium.run_command(*without_changes, "plain.json", expected_code=3)
    consortium.run_command(*without_changes, "compact.json", expected_code=3)
    revoked_submission = "--key bank-2/shipping.key --kind payment_release --trade-id T --payload x"
    output = consortium.run_script(f"! kiravale submit {revoked_submission} 2>&1")
    assert "is revoked" in output


def test_the_rotation_example_also_works_with_four_members(consortium: Consortium) -> None:
    consortium.run_section("governance.md", "Rotating a validator key")
    consortium.run_script('kiravale governance list --json | grep "$(jq -r .public_key keys.json)"')


def test_validators_that_miss_changes_catch_up_across_them(consortium: Consortium) -> None:
    directory = consortium.working_directory
    with Load(consortium, bank=3) as load:
        consortium.run_section("governance.md", "Adding a member")
        # Bank 5 is down while its own key is rotated, and while a removal shifts its index.
        consortium.stop_validator(5)
        keys = consortium.run_json_command("keygen", "bank-5/data/next-validator.key")
        new_keys = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
        consortium.pass_proposal(f"propose rotate-validator-key 'Bank 5' {new_keys}", [5, 1, 2, 3])
        consortium.pass_proposal("propose remove-validator 'Bank 2'", [1, 3, 4, 5])
        wait_until(lambda: consortium.run_json_command("governance", "list")["set_number"] >= 2)
        consortium.wait_for_mode("bft", [1, 3, 4])
        consortium.start_validator(5)
        consortium.wait_for_mode("", [1, 3, 4, 5])

        # Bank 4 loses its ledger and keeps a vote log of the newest set.
        consortium.stop_validator(4)
        shutil.rmtree(directory / "bank-4/data/ledger")
        consortium.start_validator(4)
        consortium.wait_for_mode("", [1, 3, 4, 5])

        # Bank 1 loses only its validator-set history, and then moves to other ports.
        consortium.stop_validator(1)
        (directory / "bank-1/data/ledger/validator-sets.json").write_text("{")
        consortium.start_validator(1)
        consortium.run_example(
            "kiravale governance --key bank-1/governance.key change-addresses"
            " --peer-address 127.0.0.1:7106 --api-address 127.0.0.1:7206"
        )
    consortium.check_ledgers([1, 3, 4, 5], load.positions)
    registry = json.loads(consortium.run_script("kiravale governance list --json"))
    assert registry["members"][0]["api_address"] == f"127.0.0.1:{consortium.port_prefix + 1}6"


def test_the_examples_for_members_and_auditors_run(consortium: Consortium) -> None:
    consortium.run_script(
        "cp -p bank-1/{genesis.json,payments.key} . && cp -p supervisor.key auditor.key"
        " && echo '<Document/>' > pacs008.xml"
        " && { echo kind,trade_id,payload; seq -f payment_release,LC-7,%g 12; }"
        " | kiravale submit --key bank-3/payments.key --file - --import-id parts"
    )
    consortium.run_section("cli.md", "Submitting and reading")

    (example,) = read_examples("auditing.md", "Auditing")
    # These two commands run until a signal, so they get one after their first line.
    endless_command = r"^kiravale (audit follow|subscribe)[^#\n]*"
    interrupted_command = r"{ exec 3< <(exec \g<0>); head -n 1 <&3; kill $!; wait $!; } "
    output = consortium.run_script(
        re.sub(endless_command, interrupted_command, example, flags=re.MULTILINE)
    )
    for expected in ["verified 1", "no validator differs", "13 entries of", '"payment_release"']:
        assert expected in output
