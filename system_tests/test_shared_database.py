"""The relay and the mirror in a database that other programs use, or have used."""

import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from uuid import uuid4

import pytest

from system_tests.gateway import READ_ONLY_TOKEN, TOKEN, Gateway
from system_tests.outbox import JavaProgram, install_examples
from system_tests.postgresql import Database, run_transaction_pool
from system_tests.support import TIMEOUT_S, Devnet, wait_until

SELECT_SESSION_STATE = """
    SELECT name, setting FROM pg_settings WHERE source = 'session' AND name <> 'application_name';
    SELECT statement FROM pg_prepared_statements;
    SELECT objid FROM pg_locks WHERE locktype = 'advisory';
    SELECT pg_listening_channels()"""
STORE_SETTINGS = """
    CREATE TABLE settings (source text, synchronous_commit text, lock_timeout text);
    CREATE FUNCTION store_settings() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
        INSERT INTO settings VALUES
            (TG_TABLE_NAME, current_setting('synchronous_commit'), current_setting('lock_timeout'));
        RETURN NULL;
    END $$;
    CREATE TRIGGER store AFTER UPDATE ON outbox EXECUTE FUNCTION store_settings();
    CREATE TRIGGER store AFTER INSERT ON mirror EXECUTE FUNCTION store_settings()"""


class Mirrors:
    """Runs the mirrors of several members on one table."""

    def __init__(self, devnet: Devnet, database: Database, gateway: Gateway) -> None:
        self.devnet, self.database, self.gateway = devnet, database, gateway
        #: The positions of each member's records.
        self.positions: list[list[int]] = [[], []]

    def submit_records(self, *members: int) -> None:
        record = ["--kind=payment_release", "--trade-id=A", "--payload=x"]
        for member in members:
            key_option = f"--key={self.devnet.path}/keys/client-{member}.key"
            certificate = self.devnet.run_json_command("submit", *record, key_option)
            self.positions[member].append(certificate["entry"]["position"])

    def list_positions(self) -> list[int]:
        text = self.database.run_query("SELECT position FROM mirror ORDER BY position")
        return list(map(int, text.split()))

    @contextmanager
    def run_mirror(self, member: int) -> Iterator[subprocess.Popen[str]]:
        arguments = [f"jdbc:{self.database.url}", f"member-{member}", self.gateway.get_url()]
        program = JavaProgram(self.devnet, READ_ONLY_TOKEN, "Mirror", *arguments)
        with subprocess.Popen(
            program.command, env=program.environment, stderr=subprocess.PIPE, text=True
        ) as process:
            try:
                yield process
            finally:
                process.kill()

    def fill_table(self, member: int) -> None:
        with self.run_mirror(member):
            wait_until(lambda: self.list_positions() == self.positions[member])

    def read_refusal(self, member: int) -> str:
        positions = self.list_positions()
        with self.run_mirror(member) as process:
            wait_until(lambda: process.poll() or self.list_positions() != positions)
            assert (self.list_positions(), process.poll()) == (positions, 1)
            return process.communicate()[1]

    def drop_member_column(self) -> None:
        """The table then equals one of release 0.5.0."""
        self.database.run_query("ALTER TABLE mirror DROP IF EXISTS member")


@pytest.fixture
def mirrors(new_devnet: Devnet, database: Database) -> Iterator[Mirrors]:
    install_examples(new_devnet, database)
    with Gateway(new_devnet) as gateway:
        mirrors = Mirrors(new_devnet, database, gateway)
        mirrors.submit_records(1, 0, 1, 0, 0, 1)
        yield mirrors


def test_no_program_leaves_state_in_a_pooled_connection(
    new_devnet: Devnet, database: Database
) -> None:
    """K1050. The driver would prepare a statement at its fifth use."""
    install_examples(new_devnet, database)
    database.run_query(STORE_SETTINGS)
    with run_transaction_pool(database) as pool, Gateway(new_devnet) as gateway:
        jdbc_url, url = f"jdbc:{pool.url}", gateway.get_url()
        with (
            JavaProgram(new_devnet, TOKEN, "OutboxRelay", jdbc_url, url),
            JavaProgram(new_devnet, READ_ONLY_TOKEN, "Mirror", jdbc_url, "member-0", url),
        ):
            pool.run_query("""
                INSERT INTO outbox (kind, trade_id, payload)
                SELECT 'payment_release', 'A', index FROM generate_series(1, 20) AS index""")
            wait_until(lambda: pool.count_rows("outbox JOIN mirror USING (position)") == 20)
            state = pool.run_query(SELECT_SESSION_STATE)
    # The pool itself sets these for each client.
    pool_parameters = ("TimeZone|", "DateStyle|", "client_encoding|")
    assert [it for it in state.splitlines() if not it.startswith(pool_parameters)] == []
    settings = database.run_query("SELECT DISTINCT * FROM settings ORDER BY source")
    assert settings.split() == ["mirror|off|0", "outbox|off|100ms"]


def test_the_table_of_another_member_is_refused(mirrors: Mirrors) -> None:
    """K1051."""
    mirrors.fill_table(0)
    assert 'its member is "member-0", and MEMBER is "member-1"' in mirrors.read_refusal(1)
    mirrors.database.run_query("TRUNCATE mirror")
    mirrors.fill_table(1)


def test_the_table_of_another_ledger_is_refused(mirrors: Mirrors) -> None:
    mirrors.fill_table(0)
    mirrors.database.run_query(f"UPDATE mirror SET request_id = '{uuid4()}'")
    mirrors.submit_records(0)
    assert f"its row at position {mirrors.positions[0][-2]} " in mirrors.read_refusal(0)


@pytest.mark.parametrize("member", [0, 1])
def test_a_table_of_release_0_5_is_continued_only_for_its_member(
    mirrors: Mirrors, member: int
) -> None:
    mirrors.fill_table(member)
    mirrors.drop_member_column()
    mirrors.submit_records(0, 1)
    assert "is not the next record" in mirrors.read_refusal(1 - member)
    mirrors.fill_table(member)
    assert mirrors.database.run_query("SELECT DISTINCT member FROM mirror") == f"member-{member}"


def test_a_table_of_release_0_5_that_skipped_records_is_refused(mirrors: Mirrors) -> None:
    mirrors.fill_table(1)
    mirrors.drop_member_column()
    mirrors.database.run_query(f"DELETE FROM mirror WHERE position = {mirrors.positions[1][1]}")
    mirrors.submit_records(1)
    assert f"which has position {mirrors.positions[1][1]} " in mirrors.read_refusal(1)


def test_only_one_of_two_members_gets_an_empty_table(mirrors: Mirrors) -> None:
    """A trigger blocks each insertion after it has found the table empty."""
    database = mirrors.database
    database.run_query("""
        CREATE TABLE gate ();
        CREATE FUNCTION read_gate() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN PERFORM FROM gate; RETURN NEW; END';
        CREATE TRIGGER read_gate BEFORE INSERT ON mirror FOR ROW EXECUTE FUNCTION read_gate()""")
    with ExitStack() as stack:
        command = ["psql", "-q", database.url]
        operator = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, bufsize=0))
        assert operator.stdin
        operator.stdin.write(b"BEGIN; LOCK gate;\n")
        wait_until(lambda: database.count_rows("pg_locks WHERE relation = 'gate'::regclass"))
        processes = [stack.enter_context(mirrors.run_mirror(member)) for member in [0, 1]]
        wait_until(lambda: database.count_rows("pg_locks WHERE NOT granted") >= 2)
        operator.communicate(timeout=TIMEOUT_S)
        wait_until(lambda: any(it.poll() for it in processes))
        winner = [it.poll() for it in processes].index(None)
        wait_until(lambda: mirrors.positions[winner][-1] in mirrors.list_positions())
    assert mirrors.list_positions() == mirrors.positions[winner]
