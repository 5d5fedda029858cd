"""Runs the examples of the manual, and verifies the demo's certificate."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

from devnet import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet


@pytest.mark.parametrize("page", ["python.md", "bulk.md"])
def test_the_examples_of_a_page_run(devnet: Devnet, tmp_path: Path, page: str) -> None:
    """The Python examples form one program, and the shell examples one script after it."""
    text = (REPOSITORY / "docs" / page).read_text()
    environment = devnet.build_environment()
    environment["PATH"] = f"{Path(sys.executable).parent}:{environment['PATH']}"
    output = b""
    for language, command in [("python", [sys.executable]), ("sh", ["bash", "-eo", "pipefail"])]:
        script = tmp_path / f"examples.{language}"
        script.write_text("".join(re.findall(f"^```{language}\n(.*?)^```", text, re.S | re.M)))
        output += subprocess.check_output(
            [*command, script], cwd=tmp_path, env=environment, timeout=TIMEOUT_S
        )
    assert output


def test_the_demo_certificate_verifies_with_the_output_of_the_rust_command(tmp_path: Path) -> None:
    subprocess.run([EXECUTABLE, "demo"], cwd=tmp_path, check=True, timeout=5 * TIMEOUT_S)
    arguments = ["verify", "certificate.json", "--genesis", "genesis.json"]
    rust_output, python_output = [
        subprocess.check_output([*command, *arguments], cwd=tmp_path / "kiravale-demo")
        for command in ([str(EXECUTABLE)], [sys.executable, "-m", "kiravale"])
    ]
    assert b"payment_release" in python_output
    assert python_output == rust_output
