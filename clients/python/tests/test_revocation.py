"""Access ends at the position of a revocation, also for a stream that is open."""

import contextlib
import json
import subprocess
from collections.abc import Iterator
from pathlib import Path

from devnet import Devnet, wait_until


@contextlib.contextmanager
def follow_until_refused(devnet: Devnet, key_path: Path) -> Iterator[list[int]]:
    """On exit, the list has the entry count of each head that validator 0 has streamed."""
    entry_counts: list[int] = []
    command = devnet.build_curl_command("/v1/follow?start_position=0", key_path)
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        assert process.stdout
        lines = [process.stdout.readline()]
        yield entry_counts
        lines += process.stdout
    ranges = [json.loads(line) for line in lines if line.endswith(b"\n")]
    assert "revoked or suspended" in ranges[-1].get("error", "")
    entry_counts += [it["head"]["header"]["entry_count"] for it in ranges if it.get("head")]


def test_a_replaced_governance_key_does_not_read_its_replacement(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet:
        devnet.run_command("keygen", tmp_path / "new.key")
        with follow_until_refused(devnet, devnet.get_key_path("governance-1")) as entry_counts:
            output = devnet.run_governance(1, "replace-key", tmp_path / "new.key", "--json")
        assert max(entry_counts, default=0) <= json.loads(output)["position"]


def test_the_stream_of_a_removed_auditor_ends_with_an_error_line(tmp_path: Path) -> None:
    with (
        Devnet(tmp_path, validator_count=5) as devnet,
        follow_until_refused(devnet, devnet.get_key_path("auditor-0")),
    ):
        devnet.pass_proposal("propose", "remove-auditor", "auditor-0")


def test_the_keys_that_a_seal_revokes_do_not_read_it(tmp_path: Path) -> None:
    with Devnet(tmp_path, validator_count=5) as devnet:
        member = devnet.read_consortium().validators[1].member
        devnet.register_key(tmp_path / "client.key", 1)
        validator_key_path = devnet.directory / "validator-1" / "validator.key"
        paths = [tmp_path / "client.key", devnet.get_key_path("governance-1"), validator_key_path]
        with contextlib.ExitStack() as stack:
            streams = [stack.enter_context(follow_until_refused(devnet, path)) for path in paths]
            devnet.pass_proposal("propose", "remove-validator", member)
        wait_until(lambda: member not in devnet.run_governance(0, "list"))
        (seal,) = devnet.read_consortium().get_history().changes
        assert [max(counts) <= seal.entry.position for counts in streams] == [True] * 3
