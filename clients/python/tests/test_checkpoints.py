"""Go's golang.org/x/mod/sumdb verifies the output of `kiravale checkpoint`."""

import json
import os
import subprocess
from pathlib import Path
from typing import Any

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import EntryKind, Record

#: Complete and incomplete trees, and neighbors of both.
SIZES = [1, 2, 3, 4, 7, 8, 13, 24, 33]


def verify_claims(claims: list[dict[str, Any]]) -> list[str]:
    # Debian's golang-golang-x-mod-dev installs the library in this GOPATH.
    environment = os.environ | {"GO111MODULE": "off", "GOPATH": "/usr/share/gocode"}
    command = ["go", "run", str(Path(__file__).with_name("sumdb") / "main.go")]
    text = "\n".join(map(json.dumps, claims))
    output = subprocess.check_output(
        command, input=text, env=environment, text=True, timeout=TIMEOUT_S
    )
    return output.splitlines()


def test_go_accepts_the_checkpoints_and_their_proofs(devnet: Devnet, tmp_path: Path) -> None:
    with devnet.open_client() as client:
        records = [Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"") for _ in range(SIZES[-1] + 5)]
        last_position = max(it.entry.position for it in client.submit_many(records, TIMEOUT_S))
    notes = {size: devnet.run_command("checkpoint", "get", "--size", size) for size in SIZES}
    latest_note = devnet.run_command("checkpoint", "get")
    notes[int(latest_note.splitlines()[1])] = latest_note
    assert max(notes) > last_position
    keys, claims = devnet.run_command("checkpoint", "keys").split(), []
    for size, note in notes.items():
        (tmp_path / str(size)).write_text(note)
        prove = ["checkpoint", "prove", tmp_path / str(size)]
        for old_size in (it for it in notes if it <= size):
            inclusion = json.loads(devnet.run_command(*prove, "--position", old_size - 1))
            consistency = json.loads(
                devnet.run_command(*prove, "--extends", tmp_path / str(old_size))
            )
            claims += [{"keys": keys, "note": note, **inclusion}]
            claims += [{"keys": keys, "note": note, "old_note": notes[old_size], **consistency}]
    assert verify_claims(claims) == ["ok"] * len(claims)

    inclusion, consistency = claims[-4:-2]
    false_claims = [
        inclusion | {"position": inclusion["position"] - 1},
        inclusion | {"note": latest_note.replace(f"\n{max(notes)}\n", f"\n{max(notes) + 1}\n")},
        inclusion | {"note": "".join(latest_note.splitlines(keepends=True)[:-1])},
        consistency | {"old_note": notes[24]},
    ]
    results = verify_claims(false_claims)
    assert len(results) == len(false_claims) and "ok" not in results

    (tmp_path / "forked").write_text(notes[7].replace("\n7\n", "\n8\n"))
    for arguments in [
        ["prove", tmp_path / "13", "--extends", tmp_path / "forked"],
        ["prove", tmp_path / "13", "--extends", tmp_path / "24"],
        ["prove", tmp_path / "13", "--position", 13],
        ["get", "--size", 10**12],
    ]:
        with pytest.raises(subprocess.CalledProcessError, match="exit status 1"):
            devnet.run_command("checkpoint", *arguments)
