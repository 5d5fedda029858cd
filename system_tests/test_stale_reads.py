"""No read takes an outdated ledger, an outage or the wrong key for an absence."""

import signal
import subprocess
from contextlib import ExitStack

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until

REQUEST_ID = "eb6305c9-1f7f-49de-aed0-16487c27b42d"


def test_an_absence_and_a_timeline_need_a_quorum_or_allow_stale(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.submit_record("LC-1", "x")
    for validator in [0, 1]:
        devnet.wait_until_voting(validator)
    lookups = [["get", "--position=1000"], ["get", f"--request-id={REQUEST_ID}"]]
    for validator in [2, 3]:
        devnet.stop_devnet_validator(validator)
    for command in [*lookups, ["timeline", "LC-1"], ["audit", "damage"]]:
        assert "needs 3 validators" in devnet.run_failing_command(*command, "--timeout-s=9")
    for command in lookups:
        assert "found no" in devnet.run_failing_command(*command, "--allow-stale")
    assert "1 entries" in devnet.run_command("kiravale", "timeline", "LC-1", "--allow-stale")
    assert devnet.run_json_command("get", "--position=0", "--linearizable")["entry"]
    devnet.run_command("kiravale", "audit", "damage", "--allow-stale")
    for option, expected in [("--linearizable", "needs 3 validators"), ("--allow-stale", '"LC-1"')]:
        with devnet.start_command(r"(http\S+)#(\w+)\s", "console", option) as match:
            url = f"{match[1]}api/search/trade?text=LC-1"
            assert expected in devnet.run_script(
                f"curl -sS --noproxy '*' --oauth2-bearer {match[2]} '{url}'"
            )


def test_a_key_that_signs_no_records_finds_a_request_id(devnet: Devnet) -> None:
    def submit_record(member: int) -> int:
        options = ["--kind=payment_release", "--trade-id=LC-1", "--payload=x", *selector]
        key_option = f"--key={devnet.path}/keys/client-{member}.key"
        return int(devnet.run_json_command("submit", key_option, *options)["entry"]["position"])

    selector = [f"--request-id={REQUEST_ID}"]
    auditor = ["get", *selector, f"--key={devnet.path}/keys/auditor-0.key"]
    governor = ["get", *selector, f"--key={devnet.get_governance_key(2)}"]
    assert "of any member" in devnet.run_failing_command(*auditor)
    first = submit_record(1)
    assert devnet.run_json_command(*auditor)["entry"]["position"] == first
    assert "needs --client" in devnet.run_failing_command(*auditor, "--validator=0")
    assert 'of member "member-2"' in devnet.run_failing_command(*governor)
    second = submit_record(2)
    assert f"positions [{first}, {second}]" in devnet.run_failing_command(*auditor)
    assert devnet.run_json_command(*governor)["entry"]["position"] == second


def test_followers_report_an_outage_and_its_end(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.submit_record("LC-1", "x")
    commands = ["audit follow --state=stopped.json", "audit follow", "subscribe"]
    paths = [devnet.working_directory / f"follower-{it}.log" for it in range(len(commands))]
    with ExitStack() as stack:
        processes = []
        for command, path in zip(commands, paths, strict=True):
            output = stack.enter_context(path.open("w"))
            process = subprocess.Popen(
                [EXECUTABLE, *command.split()],
                cwd=devnet.working_directory,
                env=devnet.environment,
                stdout=output,
                stderr=output,
            )
            processes.append(stack.enter_context(process))
            stack.callback(process.kill)
        wait_until(lambda: all(path.read_text() for path in paths))
        with devnet.pause_validators(2, 3):
            wait_until(lambda: all("warning: no quorum" in path.read_text() for path in paths))
            processes[0].send_signal(signal.SIGTERM)
            assert processes[0].wait(TIMEOUT_S) == 7
        wait_until(lambda: all("answers again" in path.read_text() for path in paths[1:]))
        for process in processes[1:]:
            process.send_signal(signal.SIGTERM)
            assert process.wait(TIMEOUT_S) == 0
