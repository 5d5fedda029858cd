"""The Debian package, unpacked outside the checkout."""

import subprocess
from pathlib import Path

from system_tests.support import EXECUTABLE, REPOSITORY

# systemd-analyze rates a unit from 0 to 100. One without any protection gets 96.
MAX_EXPOSURE = 20


def read_output(*arguments: str | Path) -> str:
    return subprocess.run(arguments, check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def test_package_has_a_working_binary_completions_and_a_hardened_unit(tmp_path: Path) -> None:
    package = read_output(REPOSITORY / "deploy/debian/build", tmp_path, EXECUTABLE)
    assert "libc6" in read_output("dpkg-deb", "--field", package, "Depends")
    root = tmp_path / "root"
    read_output("dpkg-deb", "--extract", package, root)
    assert read_output(root / "usr/bin/kiravale", "--version").startswith("kiravale ")

    script = f"""
        source {root}/usr/share/bash-completion/completions/kiravale
        COMP_WORDS=(kiravale tok) COMP_CWORD=1
        _kiravale kiravale tok kiravale
        echo "${{COMPREPLY[@]}}"
    """
    assert read_output("bash", "-c", script) == "token"

    unit = root / "lib/systemd/system/kiravale.service"
    read_output("systemd-analyze", "security", "--offline=yes", f"--threshold={MAX_EXPOSURE}", unit)
