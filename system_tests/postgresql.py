"""Runs Debian's PostgreSQL and PgBouncer on loopback ports."""

import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from system_tests.gateway import find_free_port, is_listening
from system_tests.support import TIMEOUT_S, wait_until

#: Both servers refuse to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None


class Database:
    def __init__(self, port: int) -> None:
        self.port = port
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
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        options = ["--username=bank", "--auth=trust", "--encoding=UTF8", "--no-locale", "--no-sync"]
        subprocess.check_output(
            [programs / "initdb", *options, "."], user=SERVER_USER, cwd=directory
        )
        options = ["-D", ".", "-h", "127.0.0.1", "-p", str(port), "-k", ""]
        with subprocess.Popen(
            [programs / "postgres", *options], user=SERVER_USER, cwd=directory
        ) as server:
            try:
                database = Database(port)
                wait_until(lambda: subprocess.call(["pg_isready", "-qd", database.url]) == 0)
                yield database
            finally:
                server.send_signal(signal.SIGINT)


@contextmanager
def run_transaction_pool(database: Database) -> Iterator[Database]:
    """All its clients share one connection to `database`."""
    port = find_free_port()
    with tempfile.NamedTemporaryFile("w") as config, tempfile.NamedTemporaryFile("w") as users:
        print('"bank" ""', file=users, flush=True)
        lines = [
            "[databases]",
            f"postgres = host=127.0.0.1 port={database.port}",
            "[pgbouncer]",
            "listen_addr = 127.0.0.1",
            f"listen_port = {port}",
            "unix_socket_dir =",
            "auth_type = trust",
            f"auth_file = {users.name}",
            "pool_mode = transaction",
            "default_pool_size = 1",
            "ignore_startup_parameters = extra_float_digits",
        ]
        print(*lines, sep="\n", file=config, flush=True)
        for file in [config, users]:
            os.chmod(file.name, 0o644)
        with subprocess.Popen(["/usr/sbin/pgbouncer", config.name], user=SERVER_USER) as pool:
            try:
                wait_until(lambda: is_listening(port))
                yield Database(port)
            finally:
                pool.kill()
