"""Metrics, alert rules, the dashboard, health endpoints, logs and `doctor`."""

import json
import os
import re
import signal
import subprocess
from typing import Any

from system_tests.support import REPOSITORY, Devnet, wait_until

RULES_PATH = REPOSITORY / "deploy/prometheus/alerts.yml"
DASHBOARD_PATH = REPOSITORY / "deploy/grafana/dashboard.json"


def fetch_endpoint(devnet: Devnet, path: str) -> str:
    """Returns the body and then the status code of an endpoint of validator 0."""
    log = (devnet.path / "logs/validator-0.log").read_text()
    [port] = re.findall(r"serving metrics address=127\.0\.0\.1:(\d+)", log)
    url = f"http://127.0.0.1:{port}{path}"
    return devnet.run_command(
        "curl", "-sS", "--noproxy", "*", "--write-out", "#%{http_code}\n", url
    )


def read_metrics(devnet: Devnet) -> dict[str, float]:
    lines = fetch_endpoint(devnet, "/metrics").splitlines()
    samples = [line.rsplit(" ", 1) for line in lines if not line.startswith("#")]
    return {series: float(value) for series, value in samples}


def run_doctor(devnet: Devnet, validator: int) -> dict[str, Any]:
    """Returns the findings by check. Its exit status also depends on this machine's disk."""
    path = devnet.get_data_directory(validator)
    output = devnet.run_script(f"kiravale doctor --json --data-directory {path} || [ $? = 1 ]")
    return {finding["check"]: finding for finding in json.loads(output)}


def test_alert_rules_pass_their_tests() -> None:
    subprocess.run(["promtool", "check", "rules", RULES_PATH], check=True)
    tests_path = RULES_PATH.with_name("alerts_test.yml")
    subprocess.run(["promtool", "test", "rules", tests_path], check=True)


def test_dashboard_queries_are_valid(devnet: Devnet) -> None:
    text = DASHBOARD_PATH.read_text().replace("$__rate_interval", "1m")
    targets = [target for panel in json.loads(text)["panels"] for target in panel["targets"]]
    rules = [{"record": f"query_{index}", "expr": it["expr"]} for index, it in enumerate(targets)]
    rules_path = devnet.working_directory / "dashboard-rules.json"
    rules_path.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    assert f"{len(rules)} rules found" in devnet.run_command(
        "promtool", "check", "rules", str(rules_path)
    )


def test_metrics_count_a_commit_and_cover_the_rules_dashboard_and_manual(devnet: Devnet) -> None:
    position = devnet.submit_record("LC-1", "issued")["entry"]["position"]
    wait_until(lambda: read_metrics(devnet)["kiravale_entries_total"] > position)
    metrics = read_metrics(devnet)
    assert metrics["kiravale_commit_latency_seconds_count"] >= 1
    assert metrics["kiravale_vote_log_sync_seconds_count"] >= 1
    for stage in ["queue", "verification", "batch", "proposal", "commit", "reply"]:
        assert metrics[f'kiravale_stage_seconds_count{{stage="ingress_{stage}"}}'] >= 1
    text = fetch_endpoint(devnet, "/metrics")
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)

    used_text = RULES_PATH.read_text() + DASHBOARD_PATH.read_text()
    used_names = set(re.findall(r"\b(?:kiravale|process)_\w+", used_text))
    assert used_names <= {series.split("{")[0] for series in metrics}
    manual = (REPOSITORY / "docs/monitoring.md").read_text()
    assert [
        name for name in re.findall(r"TYPE kiravale_(\w+)", text) if f"`{name}" not in manual
    ] == []


def test_lost_quorum_fails_readiness_and_doctor_but_not_liveness(devnet: Devnet) -> None:
    wait_until(lambda: fetch_endpoint(devnet, "/readyz") == "ready\n#200\n")
    findings = run_doctor(devnet, 0)
    assert [findings[check]["severity"] for check in ["validator", "peers", "clock"]] == ["ok"] * 3
    with devnet.pause_validators(2, 3):
        wait_until(lambda: "no quorum is reachable\n#503" in fetch_endpoint(devnet, "/readyz"))
        assert fetch_endpoint(devnet, "/healthz") == "ok\n#200\n"
        metrics = read_metrics(devnet)
        assert metrics["kiravale_ready"] == 0
        assert sum(value for series, value in metrics.items() if "peer_alive" in series) == 2
        findings = run_doctor(devnet, 0)
        assert findings["peers"]["severity"] == "error"
        assert "validator 3" in findings["peer"]["message"]
    wait_until(lambda: fetch_endpoint(devnet, "/readyz") == "ready\n#200\n")


def test_doctor_names_an_invalid_setting_and_a_key_that_runs_twice(devnet: Devnet) -> None:
    path = devnet.get_data_directory(1)
    devnet.run_script(f"mkdir copy; cp -p {path}/{{version,*.toml,*.json,*.key}} copy")
    command = ["kiravale", "doctor", "--data-directory=copy"]
    assert "never run a key twice" in devnet.run_command(*command, expected_code=1)
    (devnet.working_directory / "copy/config.toml").write_text("metrics_port = 1\n")
    assert "unknown field `metrics_port`" in devnet.run_command(*command, expected_code=1)


def test_validator_logs_json_lines(devnet: Devnet) -> None:
    os.kill(devnet.find_process_id(1), signal.SIGTERM)
    wait_until(lambda: "not running" in run_doctor(devnet, 1)["validator"]["message"])
    arguments = ["run", f"--data-directory={devnet.get_data_directory(1)}", "--log-format=json"]
    with devnet.start_command(r'(?s)^.*"phase":"Voting".*?\n', *arguments) as log:
        messages = [json.loads(line)["message"] for line in log.group().splitlines()]
        assert "validator started" in messages


def test_start_error_is_a_json_line(devnet: Devnet) -> None:
    log = devnet.run_failing_command("run", "--data-directory=absent", "--log-format=json")
    events = [json.loads(line) for line in log.splitlines()]
    assert events[-1]["level"] == "ERROR"
    assert "absent is not a data directory" in events[-1]["error"]


def test_failed_recoveries_are_counted_until_one_succeeds(new_devnet: Devnet) -> None:
    assert read_metrics(new_devnet)["kiravale_failed_recoveries"] == 0
    new_devnet.inject_faults(0, disk={"is_full": True})
    new_devnet.submit_record("LC-1", "issued")
    wait_until(lambda: read_metrics(new_devnet)["kiravale_failed_recoveries"] > 0)
    new_devnet.inject_faults(0)
    wait_until(lambda: read_metrics(new_devnet)["kiravale_failed_recoveries"] == 0)
