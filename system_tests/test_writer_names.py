"""The names of members in `--writers`."""

import json

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.support import Devnet

NAME = "Citibank, N.A."


@mark_open_bug("K851")
def test_a_member_with_a_comma_in_its_name_can_be_a_writer(devnet: Devnet) -> None:
    genesis = (devnet.path / "genesis.json").read_text().replace('"member-3"', json.dumps(NAME))
    (devnet.working_directory / "renamed.json").write_text(genesis)
    command = "kiravale sign --genesis renamed.json --kind payment_release --trade-id A --payload x"
    command += " --stream title --writers"
    devnet.run_script(f"{command} member-2")
    spellings = " ".join(f"'{it}'" for it in [NAME, json.dumps([NAME])])
    output = devnet.run_script(f'for it in {spellings}; do {command} "$it" 2>&1 || true; done')
    require_promise('"envelope"' in output, output)
