"""Runs Debian's PostgreSQL on a loopback port."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from system_tests.gateway import find_free_port
from system_tests.support import TIMEOUT_S, wait_until


class Database:
    def __init__(self, port: int) -> None:
        self.url = f"postgresql://127.0.0.1:{port}/postgres?user=bank"

    def run_query(self, query: str) -> str:
        """Returns one line per row, with `|` between its values."""
        command = ["psql", self.url, "-AtqX", "--set=ON_ERROR_STOP=1"]
        output = subprocess.check_output(command, input=query.encode(), timeout=TIMEOUT_S)
        return output.decode().strip()

    def count_rows(self, source: str) -> int:
        return int(self.run_query(f"SELECT count(*) FROM {source}"))

    def create_dump(self) -> bytes:
        return subprocess.check_output(["pg_dump", "--format=custom", self.url], timeout=TIMEOUT_S)

    def restore_dump(self, dump: bytes) -> None:
        """Open connections survive it."""
        command = ["pg_restore", "--clean", "--single-transaction", f"--dbname={self.url}"]
        subprocess.run(command, input=dump, check=True, timeout=TIMEOUT_S)


@contextmanager
def run_database() -> Iterator[Database]:
    programs, port = max(Path("/usr/lib/postgresql").glob("*/bin/initdb")).parent, find_free_port()
    # The server refuses to run as root.
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as directory:
        if user:
            shutil.chown(directory, user)
        options = ["--username=bank", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        subprocess.check_output([programs / "initdb", *options, "."], user=user, cwd=directory)
        options = ["-D", ".", "-h", "127.0.0.1", "-p", str(port), "-k", ""]
        with subprocess.Popen(
            [programs / "postgres", *options], user=user, cwd=directory
        ) as server:
            try:
                database = Database(port)
                wait_until(lambda: subprocess.call(["pg_isready", "-qd", database.url]) == 0)
                yield database
            finally:
                server.send_signal(signal.SIGINT)
