"""The examples of the manual that no test of their own topic runs."""

import json
import shutil
import textwrap
from contextlib import ExitStack
from pathlib import Path

from system_tests.consortium import find_port_prefix
from system_tests.examples import fill_placeholders, read_examples
from system_tests.support import EXECUTABLE, REPOSITORY, Devnet, wait_until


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
    examples = read_examples("cli.md", "Evidence")
    for example in examples + read_examples("runbooks.md", "A flagged validator"):
        script = fill_placeholders(example, values)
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
    (example,) = read_examples("auditing.md", "Read replica")
    init, run, read = fill_placeholders(example, values).splitlines()
    (budget,) = read_examples("api.md", "Read budget", "toml")
    (devnet.working_directory / "config.toml").write_text(
        f'{budget}metrics_listen_address = "127.0.0.1:0"'
    )
    devnet.run_script(f"{init} --config config.toml")
    with devnet.start_command("serving metrics", *run.split()[1:]):
        status = f"kiravale status --json --replica {address} --replica-key {key} || true"
        wait_until(lambda: '"phase": "replica"' in devnet.run_script(status))
        assert "1 entries of trade LC-7" in devnet.run_script(read)
    (console,) = read_examples("cli.md", "Web console")
    with devnet.start_command(
        "Open (http.*)#", *fill_placeholders(console, {}).split()[1:]
    ) as match:
        assert "Kiravale console" in devnet.run_command("curl", "-sS", "--noproxy", "*", match[1])


def test_the_prometheus_configuration_is_valid(devnet: Devnet) -> None:
    (example,) = read_examples("monitoring.md", "Endpoints", "yaml")
    example = example.replace("/usr/share/kiravale/prometheus-", f"{REPOSITORY}/deploy/prometheus/")
    (devnet.working_directory / "prometheus.yml").write_text(example)
    assert "rules found" in devnet.run_command("promtool", "check", "config", "prometheus.yml")


def test_the_offline_verification_example_runs(new_devnet: Devnet) -> None:
    new_devnet.wait_until_voting(3)
    (example,) = read_examples("storage.md", "Offline verification")
    example = fill_placeholders(example, {"/var/lib/kiravale": new_devnet.stop_devnet_validator(3)})
    assert "certified history" in new_devnet.run_script(f"cd {new_devnet.path}; {example}")


def test_the_reconstruction_example_runs(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        entry = devnet.submit_record("LC-1", "x")["entry"]
    paths = list(map(devnet.get_data_directory, range(4)))
    (example,) = read_examples("runbooks.md", "More than f lost vote logs")
    for path in paths[2:]:
        shutil.rmtree(path / "vote-log")
        values = {"DIR": path, "COPY...": f"{paths[0]}/vote-log {paths[1]}/vote-log"}
        devnet.run_script(fill_placeholders(example, values))
    with ExitStack() as stack:
        for path in paths:
            stack.enter_context(devnet.start_command("serving", "run", f"--data-directory={path}"))
        assert devnet.submit_record("LC-1", "y")["entry"]["position"] > entry["position"]
