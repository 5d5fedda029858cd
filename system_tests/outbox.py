"""Runs the programs of examples/postgresql."""

import os
import subprocess

from system_tests.postgresql import Database
from system_tests.support import REPOSITORY, Devnet

EXAMPLES = REPOSITORY / "examples/postgresql"
DRIVER_PATH = "/usr/share/java/postgresql.jar"
RECORD_KINDS = ["letter_of_credit", "shipment_handoff", "payment_release"]


class JavaProgram:
    def __init__(self, devnet: Devnet, token: str, *arguments: str) -> None:
        self.command = ["java", "-cp", f"{devnet.working_directory}:{DRIVER_PATH}", *arguments]
        self.environment = os.environ | {"GATEWAY_TOKEN": token}

    def __enter__(self) -> "JavaProgram":
        self.start_process()
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_process()

    def start_process(self) -> None:
        self.process = subprocess.Popen(self.command, env=self.environment)

    def kill_process(self) -> None:
        assert self.process.poll() is None
        with self.process:
            self.process.kill()


def install_examples(devnet: Devnet, database: Database) -> None:
    devnet.run_script(f"javac -Werror -d . {EXAMPLES}/*.java")
    database.run_query((EXAMPLES / "schema.sql").read_text())


def insert_rows(database: Database, start: int, end: int) -> None:
    """Half of the rows belong to 20 busy trades. A payload starts with its row's index."""
    database.run_query(f"""
        INSERT INTO outbox (kind, trade_id, payload)
        SELECT (ARRAY{RECORD_KINDS})[1 + index % 3],
            'outbox-' || abs(hashint4(index)) % CASE index % 2 WHEN 0 THEN 20 ELSE 5000 END,
            index || E' "Zürich"\\r\\n' || repeat(md5(index::text), index % 20)
        FROM generate_series({start}, {end - 1}) AS index""")
