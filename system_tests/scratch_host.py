"""A disposable copy of this machine's root file system, in which a test may install packages."""

import configparser
import os
import resource
import shlex
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from system_tests.support import TIMEOUT_S

WORKING_DIRECTORY = "/srv/operator"
# Process 1 stays outside the new root, so `systemctl` detects a chroot and only edits files.
SETUP_SCRIPT = f"""
    mount -t tmpfs tmpfs "$PWD" && cd "$PWD" && mkdir upper work root
    mount -t overlay overlay -o lowerdir=/,upperdir=upper,workdir=work root
    mount -t proc proc root/proc
    mount -t tmpfs -o mode=755 tmpfs root/run
    mount --rbind /dev root/dev
    mkdir -p root{WORKING_DIRECTORY}
    echo 'APT {{ Install-Recommends false; Get::Assume-Yes true; }};' > root/etc/apt/apt.conf
    echo "127.0.0.1 $(hostname)" >> root/etc/hosts
    echo ready
    read -r
"""


class ScratchHost:
    def __init__(self, process_id: int, root: Path) -> None:
        namespaces = f"/proc/{process_id}/ns"
        self.prefix = [
            *("nsenter", f"--mount={namespaces}/mnt", f"--pid={namespaces}/pid_for_children"),
            *("chroot", str(root), "env", "--ignore-environment", f"--chdir={WORKING_DIRECTORY}"),
            "PATH=/usr/sbin:/usr/bin:/sbin:/bin",
        ]
        # The same directories, as this process reaches them.
        self.root = Path(f"/proc/{process_id}/root{root}")
        self.working_directory = Path(f"{self.root}{WORKING_DIRECTORY}")

    def run_script(self, script: str) -> str:
        command = [*self.prefix, "bash", "-euxo", "pipefail", "-c", script]
        return subprocess.check_output(command, text=True, timeout=TIMEOUT_S)

    @contextmanager
    def run_service(self, name: str, options: str = "") -> Iterator[None]:
        """Runs an enabled unit's ExecStart with its user, variables and limits, and no sandbox."""
        assert self.run_script(f"systemctl is-enabled {name}") == "enabled\n"
        unit = configparser.ConfigParser(strict=False, interpolation=None)
        unit.read_string(
            self.run_script(f"cat /lib/systemd/system/{name}.service").replace("\\\n", " ")
        )
        self.run_script(f"test -e {unit['Unit']['ConditionPathExists']}")
        service = unit["Service"]
        service["ExecStart"] = service["ExecStart"].replace("$KIRAVALE_GATEWAY_OPTIONS", options)
        # A container may not raise its hard limit.
        hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
        service["LimitNOFILE"] = str(min(int(service["LimitNOFILE"]), hard_limit))
        command = shlex.split(
            "{Environment} prlimit --nofile={LimitNOFILE} --core={LimitCORE}"
            " setpriv --reuid={User} --regid={Group} --init-groups --no-new-privs"
            " --bounding-set=-all {ExecStart}".format_map(service)
        )
        process = subprocess.Popen([*self.prefix, *command], umask=int(service["UMask"], 8))
        try:
            yield
        finally:
            # `nsenter` forwards the exit status of its child, but no signal.
            os.kill(int(subprocess.check_output(["pgrep", "-P", str(process.pid)])), signal.SIGTERM)
            assert process.wait(TIMEOUT_S) == 0


@contextmanager
def create_scratch_host(directory: Path) -> Iterator[ScratchHost]:
    """Its mounts, files and processes end with the context. It needs root."""
    directory.mkdir()
    command = ["unshare", "--mount", "--pid", "--kill-child", "bash", "-euc", SETUP_SCRIPT]
    with subprocess.Popen(
        command, cwd=directory, stdin=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        assert process.stdout
        assert process.stdout.readline() == b"ready\n"
        yield ScratchHost(process.pid, directory / "root")
