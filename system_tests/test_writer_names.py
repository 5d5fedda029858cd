"""The names of members in `--writers`."""

import json

from system_tests.support import Devnet

NAME = "Citibank, N.A."


def test_a_member_with_a_comma_in_its_name_can_be_a_writer(devnet: Devnet) -> None:
    genesis = (devnet.path / "genesis.json").read_text().replace('"member-3"', json.dumps(NAME))
    (devnet.working_directory / "renamed.json").write_text(genesis)
    command = "kiravale sign --genesis renamed.json --kind payment_release --trade-id A --payload x"
    command += " --stream title --writers"
    output = devnet.run_script(f"{command} '{json.dumps([NAME, 'member-1'])}'")
    original = command.replace("renamed.json", "$KIRAVALE_GENESIS")
    expected = devnet.run_script(f"{original} member-3,member-1")
    updates = [json.loads(it)["envelope"]["streams"][0] for it in [output, expected]]
    assert updates[0]["next_writers"] == updates[1]["next_writers"]
