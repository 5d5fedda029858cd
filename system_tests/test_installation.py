"""The examples that build and install the production binary, from a clone of the last commit."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.examples import fill_placeholders, read_examples
from system_tests.gateway import Endpoint, find_free_port, is_listening
from system_tests.scratch_host import ScratchHost, create_scratch_host
from system_tests.support import REPOSITORY, Devnet, wait_until

# It has a fixed path, so that a later run reuses the build of the dependencies.
BUILD_DIRECTORY = REPOSITORY / "target/installation"
BUILD_TIMEOUT_S = 3600
# systemd-analyze rates a unit from 0 to 100. One without any protection gets 96.
MAX_EXPOSURE = 20


def run_build_script(script: str, directory: Path, niceness: int = 0) -> str:
    variables = {
        "CARGO_BUILD_BUILD_DIR": str(BUILD_DIRECTORY / "build"),
        "CARGO_INSTALL_ROOT": str(directory),
    }
    return subprocess.check_output(
        ["nice", "-n", str(niceness), "bash", "-euxo", "pipefail", "-c", script],
        cwd=directory,
        env=os.environ | variables,
        text=True,
        timeout=BUILD_TIMEOUT_S,
    )


def tolerate_findings(script: str) -> str:
    """The exit status of `doctor` also depends on this machine's disk and kernel settings."""
    return re.sub("kiravale doctor.*", r"\g<0> || [ $? = 1 ]", fill_placeholders(script, {}))


@pytest.fixture(scope="module")
def checkout(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    directory = tmp_path_factory.mktemp("installation")
    (example,) = read_examples("operations.md", "Installing with Cargo")
    run_build_script(fill_placeholders(example, {"URL": REPOSITORY}), directory, niceness=19)
    yield directory / "kiravale"
    shutil.rmtree(directory)


@pytest.fixture
def host(tmp_path: Path) -> Iterator[ScratchHost]:
    with create_scratch_host(tmp_path / "host") as host:
        yield host


def test_cargo_installs_the_binary_that_the_readme_runs(checkout: Path) -> None:
    # `.ci/run` is the caller of this test.
    script = re.sub(r"(?m)^\.ci/run.*", "", "".join(read_examples("README.md")))
    assert '"event":"paid"' in run_build_script(script, checkout)
    run_build_script("cmp target/release/kiravale ../bin/kiravale", checkout)


def test_the_package_installs_runs_and_restores_a_validator(
    checkout: Path, host: ScratchHost, new_devnet: Devnet
) -> None:
    installation, first_start = read_examples("operations.md", "Installing the Debian package")
    build, _, installation = installation.partition("\n")
    run_build_script(build, checkout)
    shutil.copytree(checkout / "target/debian", host.working_directory / "target/debian")
    host.run_script(installation)
    assert "libc6" in host.run_script("dpkg-query --show --showformat='${Depends}' kiravale")
    completion = """
        source /usr/share/bash-completion/completions/kiravale
        COMP_WORDS=(kiravale tok) COMP_CWORD=1
        _kiravale kiravale tok kiravale
        echo "${COMPREPLY[@]}"
    """
    assert host.run_script(completion) == "token\n"
    for name in ["kiravale", "kiravale-gateway"]:
        unit = f"/lib/systemd/system/{name}.service"
        host.run_script(f"systemd-analyze verify --man=no {unit}")
        host.run_script(f"systemd-analyze security --offline=yes --threshold={MAX_EXPOSURE} {unit}")

    new_devnet.run_script(
        f"cp $KIRAVALE_GENESIS {host.working_directory}"
        f"; cp $KIRAVALE_KEY {host.working_directory}/client.key"
        f"; cp {new_devnet.path}/gateway-tokens {host.working_directory}/tokens"
    )
    port = find_free_port()
    host.run_script(
        "install -m 0640 -g kiravale-gateway genesis.json client.key tokens /etc/kiravale-gateway"
        "; systemctl enable kiravale-gateway"
    )
    with host.run_service("kiravale-gateway", f"--listen-address=127.0.0.1:{port}"):
        wait_until(lambda: is_listening(port) and Endpoint(port).get_status("/readyz") == 200)

    # The host takes over the key of the devnet's validator 3.
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    new_devnet.run_script(
        f"kiravale backup --data-directory {path} --output backup"
        f"; cp -a backup {path}/{{validator.key,genesis.json,config.toml}} {host.working_directory}"
    )
    host.run_script("chown -R kiravale: .")
    # Without a running systemd, `run_service` starts the unit.
    first_start = first_start.replace("enable --now", "enable")
    copy_config = "cp -p config.toml /var/lib/kiravale"
    assert "Initialized" in host.run_script(tolerate_findings(first_start) + copy_config)
    with host.run_service("kiravale"):
        new_devnet.wait_until_voting(3)
        (diagnosis,) = read_examples("monitoring.md", "Doctor")
        assert re.search(r"ok +configuration", host.run_script(tolerate_findings(diagnosis)))

    def count_rejoin_entries() -> int:
        return len(re.findall(r'"kind": ?"rejoin"', new_devnet.run_command("kiravale", "export")))

    for example in read_examples("runbooks.md", "A lost disk"):
        example = fill_placeholders(example, {"BACKUP": "backup", "KEY": "validator.key"})
        host.run_script(f"find /var/lib/kiravale -mindepth 1 -delete\n{example}{copy_config}")
        if "kiravale restore" in example:
            assert host.run_script("find /var/lib/kiravale -path '*/vote-log/*.log'") == ""
        rejoin_count = count_rejoin_entries()
        with host.run_service("kiravale"):
            new_devnet.wait_until_voting(3)
        assert count_rejoin_entries() > rejoin_count

    host.run_script("apt purge kiravale; test ! -e /usr/bin/kiravale")
    assert (host.root / "var/lib/kiravale/validator.key").is_symlink()
    assert (host.root / "etc/kiravale/keys/validator.key").exists()
