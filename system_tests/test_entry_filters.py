"""`subscribe` and `export` select entries by time, kind and member."""

import json

from system_tests.support import Devnet


def list_positions(devnet: Devnet, *arguments: str) -> list[int]:
    lines = devnet.run_command("kiravale", *arguments).splitlines()
    return [json.loads(line)["position"] for line in lines]


def test_both_commands_select_what_a_scan_of_all_entries_does(devnet: Devnet) -> None:
    for kind in 3 * ["payment_release", "shipment_handoff"]:
        for key in (devnet.path / f"keys/client-{index}.key" for index in (0, 1)):
            options = [f"--kind={kind}", "--trade-id=LC-1", "--payload=x", f"--key={key}"]
            devnet.run_command("kiravale", "submit", *options)
    rows = list(map(json.loads, devnet.run_command("kiravale", "export").splitlines()))
    since, until = rows[-10]["timestamp"], rows[-2]["timestamp"]
    period = [f"--since={since}", f"--until={until}"]
    rows = [row for row in rows if since <= row["timestamp"] < until]
    kind_field, member_field = {"kind": "payment_release"}, {"member": rows[0]["member"]}
    for fields in ({}, kind_field, member_field, kind_field | member_field):
        expected = [row["position"] for row in rows if fields.items() <= row.items()]
        options = [f"--{name}={value}" for name, value in fields.items()]
        assert len(expected) >= 2
        for command in ("export", "subscribe"):
            assert list_positions(devnet, command, *period, *options) == expected
    devnet.run_command("kiravale", "export", *period, "--output=period.archive")
    devnet.run_command("kiravale", "audit", "verify", "period.archive")


def test_subscribe_ends_on_an_idle_ledger(devnet: Devnet) -> None:
    position = devnet.submit_record("LC-1", "x")["entry"]["position"]
    until = devnet.run_command("date", "--iso-8601=seconds", "--date=+2 seconds")
    assert position in list_positions(devnet, "subscribe", f"--until={until}")


def test_an_ambiguous_or_impossible_selection_is_refused(devnet: Devnet) -> None:
    for options, code, message in [
        (["--since=2027-01-31T09:00"], 2, "a time with an offset"),
        (["--since=2027-01-31", "--until=2027-01-31"], 1, "--until must be later"),
        (["--member=Nobody"], 1, 'no member has the name "Nobody"'),
    ]:
        for command in ("export", "subscribe"):
            error = devnet.run_failing_command(command, *options, expected_code=code)
            assert message in error
    options = ["--kind=payment_release", "--format=archive"]
    assert "consecutive entries" in devnet.run_failing_command("export", *options)
