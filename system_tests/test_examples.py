"""The examples of the manual that no test of their own topic runs."""

import json
import re
import shutil
import textwrap
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.consortium import find_port_prefix, read_examples
from system_tests.support import EXECUTABLE, REPOSITORY, Devnet, wait_until

# Their examples build the project, or measure it for minutes, so only their references are checked.
DEVELOPER_PAGES = {
    "load-simulator",
    "benchmarks",
    "guarantees",
    "history-format",
    "performance",
    "remote-benchmarks",
    "testing",
}
# test_http.py and clients/python/tests/test_documentation.py run all examples of these.
COMPLETE_PAGES = {"bulk", "http", "python"}
# It needs the address of a Git server.
UNTESTED_HEADINGS = {"Installing with Cargo"}


def read_example(
    page: str, heading: str, index: int = 0, values: dict[str, object] | None = None
) -> str:
    """Replaces placeholders by `values`, and drops `sudo`, systemd and optional arguments."""
    script = read_examples(page, heading)[index]
    script = re.sub(r"sudo systemctl.*|sudo (-u kiravale )?| \[--.*\]", "", script)
    for placeholder, value in (values or {}).items():
        script = script.replace(placeholder, str(value))
    return script


def test_every_section_with_an_example_is_named_by_a_test() -> None:
    tests = "".join(path.read_text() for path in REPOSITORY.glob("system_tests/test_*.py"))
    for page in REPOSITORY.glob("docs/*.md"):
        if page.stem in DEVELOPER_PAGES | COMPLETE_PAGES:
            continue
        for section in re.split(r"(?m)\A# |^##+ ", page.read_text()):
            heading = section.partition("\n")[0]
            if re.search(r"```\w", section) and heading not in UNTESTED_HEADINGS:
                assert f'"{heading}"' in tests, f"no test runs {heading!r} of {page.name}"


@pytest.mark.parametrize("page", sorted(DEVELOPER_PAGES))
def test_developer_examples_name_existing_files_and_targets(page: str) -> None:
    text = "".join((REPOSITORY / f"docs/{page}.md").read_text().split("```")[1::2])
    for pattern, path_pattern in [
        (r"(?<![\w/])((?:clients|crates|tools|workloads)/[\w./-]+)", "{}"),
        (r"-p kiravale-([\w-]+)", "crates/{}"),
        (r"--example (\w+)", "crates/*/examples/{}*"),
        (r"--test (\w+)", "crates/*/tests/{}*"),
    ]:
        for name in re.findall(pattern, text):
            assert any(REPOSITORY.glob(path_pattern.format(name))), name


def test_the_rust_example_runs(devnet: Devnet) -> None:
    (example,) = read_examples("api.md", "Rust SDK", "rust")
    source = (REPOSITORY / "crates/client/examples/submit_and_follow.rs").read_text()
    assert textwrap.indent(example, "    ") in source
    # `cargo test` builds it.
    executable = EXECUTABLE.parent / "examples/submit_and_follow"
    devnet.run_script(f"exec 3< <(exec {executable}); grep -m 1 LC-2041 <&3; kill $!")


def test_the_evidence_examples_run(devnet: Devnet) -> None:
    (devnet.working_directory / "signed.json").write_text(json.dumps(devnet.sign_evidence(3)))
    devnet.run_command("kiravale", "evidence", "submit", "signed.json")
    (conviction,) = wait_until(lambda: devnet.run_json_command("evidence", "list"))
    values = dict.fromkeys(["81342", "POSITION"], conviction["position"])
    for page, heading in [("cli.md", "Evidence"), ("runbooks.md", "A flagged validator")]:
        script = read_example(page, heading, values=values)
        assert "valid evidence" in devnet.run_script(f"rm -f evidence.json\n{script}")


def test_the_replica_and_console_examples_run(devnet: Devnet) -> None:
    devnet.submit_record("LC-7", "issued")
    devnet.run_script(
        f"cp {devnet.path}/genesis.json .; cp -p {devnet.path}/keys/auditor-0.key auditor.key"
        "; cp -p auditor.key replica.key"
    )
    address = f"127.0.0.1:{find_port_prefix()}0"
    key = devnet.run_json_command("keygen", "--show", "replica.key")["public_key"]
    values = {"0.0.0.0:7200": address, "replica.example:7200": address, "HEX": key}
    init, run, read = read_example("auditing.md", "Read replica", values=values).splitlines()
    (budget,) = read_examples("api.md", "Read budget", "toml")
    (devnet.working_directory / "config.toml").write_text(
        f'{budget}metrics_listen_address = "127.0.0.1:0"'
    )
    devnet.run_script(f"{init} --config config.toml")
    with devnet.start_command("serving metrics", *run.split()[1:]):
        status = f"kiravale status --json --replica {address} --replica-key {key} || true"
        wait_until(lambda: '"phase": "replica"' in devnet.run_script(status))
        assert "1 entries of trade LC-7" in devnet.run_script(read)
    with devnet.start_command(
        "Open (http.*)#", *read_example("cli.md", "Web console").split()[1:]
    ) as match:
        assert "Kiravale console" in devnet.run_command("curl", "-sS", "--noproxy", "*", match[1])


def test_the_prometheus_configuration_is_valid(devnet: Devnet) -> None:
    (example,) = read_examples("monitoring.md", "Endpoints", "yaml")
    example = example.replace("/usr/share/kiravale/prometheus-", f"{REPOSITORY}/deploy/prometheus/")
    (devnet.working_directory / "prometheus.yml").write_text(example)
    assert "rules found" in devnet.run_command("promtool", "check", "config", "prometheus.yml")


def test_the_operator_examples_run(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.wait_until_voting(3)
    path = devnet.stop_devnet_validator(3)
    devnet.run_script(
        f"cp -p {path}/{{validator.key,genesis.json,config.toml}} ."
        f"; kiravale backup --data-directory {path} --output backup"
    )

    def run_example(page: str, heading: str, index: int = 0) -> str:
        values = {"/var/lib/kiravale": path, "BACKUP": "backup", "KEY": "validator.key"}
        script = read_example(page, heading, index, values)
        # The exit status of `doctor` also depends on this machine's disk and kernel settings.
        return devnet.run_script(re.sub("kiravale doctor.*", r"\g<0> || [ $? = 1 ]", script))

    assert "certified history" in run_example("storage.md", "Offline verification")
    assert "clock" in run_example("monitoring.md", "Doctor")
    shutil.rmtree(path)
    assert "Initialized" in run_example("operations.md", "Installing the Debian package", 1)
    for index in range(2):
        shutil.rmtree(path)
        run_example("runbooks.md", "A lost disk", index)
        shutil.copy(devnet.working_directory / "config.toml", path)
        with devnet.start_command("Rejoining", "run", f"--data-directory={path}"):
            devnet.wait_until_voting(3)


def test_the_reconstruction_example_runs(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        entry = devnet.submit_record("LC-1", "x")["entry"]
    paths = list(map(devnet.get_data_directory, range(4)))
    for path in paths[2:]:
        shutil.rmtree(path / "vote-log")
        values = {"DIR": path, "COPY...": f"{paths[0]}/vote-log {paths[1]}/vote-log"}
        devnet.run_script(read_example("runbooks.md", "More than f lost vote logs", values=values))
    with ExitStack() as stack:
        for path in paths:
            stack.enter_context(devnet.start_command("serving", "run", f"--data-directory={path}"))
        assert devnet.submit_record("LC-1", "y")["entry"]["position"] > entry["position"]
