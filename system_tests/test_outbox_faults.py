"""The outbox relay and the mirror, with bad rows, restores and failing servers.

KIRAVALE_OUTBOX_ROWS sets the scale of the last test.
"""

import json
import os
import re
import select
import socket
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, HTTPServer
from typing import Any
from uuid import uuid4

import pytest

from system_tests.gateway import READ_ONLY_TOKEN, TOKEN, Gateway
from system_tests.outbox import EXAMPLES, RECORD_KINDS, JavaProgram, insert_rows, install_examples
from system_tests.postgresql import Database
from system_tests.support import TIMEOUT_S, Devnet, pause_processes, wait_until
from system_tests.test_confidentiality import export_rows, register_key
from system_tests.test_key_rotation import rotate_key
from system_tests.test_proxies import run_balancer

MAX_OPEN_CALLS = 64
ROW_COUNT = int(os.getenv("KIRAVALE_OUTBOX_ROWS", "4000"))


class Connectors:
    """Starts gateways and programs, which end with the test."""

    def __init__(self, devnet: Devnet, database: Database, stack: ExitStack) -> None:
        self.devnet, self.database, self.stack = devnet, database, stack
        install_examples(devnet, database)

    def start_gateway(self, *options: str) -> Gateway:
        return self.stack.enter_context(Gateway(self.devnet, *options))

    def start_relay(self, *urls: str) -> JavaProgram:
        arguments = ("OutboxRelay", f"jdbc:{self.database.url}", *urls)
        return self.stack.enter_context(JavaProgram(self.devnet, TOKEN, *arguments))

    def start_mirror(self, url: str) -> JavaProgram:
        arguments = ("Mirror", f"jdbc:{self.database.url}", "member-0", url)
        return self.stack.enter_context(JavaProgram(self.devnet, READ_ONLY_TOKEN, *arguments))

    def insert_row(
        self, trade_id: str, payload: str, kind: str = "payment_release", request_id: str = ""
    ) -> None:
        self.database.run_query(f"""
            INSERT INTO outbox (request_id, kind, trade_id, payload)
            VALUES ('{request_id or uuid4()}', '{kind}', '{trade_id}', '{payload}')""")

    def wait_for_count(self, source: str, expected_count: int) -> None:
        wait_until(lambda: self.database.count_rows(source) == expected_count)

    def wait_for_certificates(self) -> None:
        self.wait_for_count("outbox WHERE position IS NULL", 0)

    def list_payloads(self, trade_id: str) -> list[str]:
        return [it["payload"] for it in export_rows(self.devnet) if it["trade_id"] == trade_id]

    def check_certificates(self) -> None:
        """Each stored position must be that of its row's own record."""
        entries = {it["position"]: it for it in export_rows(self.devnet)}
        fields = ["position", "request_id", "kind", "trade_id", "payload"]
        source = f"SELECT {', '.join(fields)} FROM outbox WHERE position IS NOT NULL"
        for row in self.read_json_rows(source):
            assert row == {name: entries[row["position"]][name] for name in fields}

    def read_json_rows(self, query: str) -> list[Any]:
        lines = self.database.run_query(f"SELECT to_json(result) FROM ({query}) AS result")
        return list(map(json.loads, lines.splitlines()))


@pytest.fixture
def connectors(new_devnet: Devnet, database: Database) -> Iterator[Connectors]:
    with ExitStack() as stack:
        yield Connectors(new_devnet, database, stack)


def test_an_answer_is_not_stored_in_a_row_that_a_restore_replaced(connectors: Connectors) -> None:
    gateway, database = connectors.start_gateway(), connectors.database
    dump = database.create_dump()
    connectors.start_relay(gateway.get_url())
    with connectors.devnet.pause_validators(2, 3):
        connectors.insert_row("A", "old")
        wait_until(lambda: gateway.get_usage("pending_records"))
        database.restore_dump(dump)
        connectors.insert_row("A", "new")
    connectors.wait_for_certificates()
    connectors.check_certificates()


def test_an_answer_is_not_stored_in_a_row_with_other_content(connectors: Connectors) -> None:
    gateway, request_id = connectors.start_gateway(), str(uuid4())
    connectors.start_relay(gateway.get_url())
    with connectors.devnet.pause_validators(2, 3):
        connectors.insert_row("A", "sent")
        connectors.insert_row("B", "first", request_id=request_id)
        connectors.insert_row("C", "second", request_id=request_id)
        wait_until(lambda: gateway.get_usage("pending_records") == 3)
        connectors.database.run_query("UPDATE outbox SET payload = 'edited' WHERE trade_id = 'A'")
    connectors.wait_for_count("outbox WHERE position IS NULL AND error IS NULL", 0)
    connectors.check_certificates()
    assert connectors.database.count_rows("outbox WHERE error::json->>'error' = 'conflict'") == 2


def test_a_conflict_stops_its_trade_until_the_row_has_a_new_id(connectors: Connectors) -> None:
    gateway, request_id = connectors.start_gateway(), str(uuid4())
    gateway.submit_record(request_id)
    connectors.insert_row("A", "issued", request_id=request_id)
    connectors.insert_row("A", "shipped")
    connectors.insert_row("B", "issued", request_id=request_id)
    connectors.start_relay(gateway.get_url())
    connectors.wait_for_count("outbox WHERE error IS NOT NULL", 2)
    connectors.insert_row("other", "paid")
    connectors.wait_for_count("outbox WHERE position IS NOT NULL", 1)
    assert connectors.list_payloads("A") == []

    connectors.database.run_query(
        "UPDATE outbox SET request_id = gen_random_uuid(), error = NULL WHERE error IS NOT NULL"
    )
    connectors.insert_row("B", "shipped")
    connectors.wait_for_certificates()
    assert connectors.list_payloads("A") == connectors.list_payloads("B") == ["issued", "shipped"]


def test_invalid_rows_leave_no_call_open(connectors: Connectors) -> None:
    gateway = connectors.start_gateway()
    connectors.database.run_query("""
        INSERT INTO outbox (kind, trade_id, payload)
        SELECT CASE step WHEN 0 THEN 'misspelled' ELSE 'payment_release' END, 'A' || index, step
        FROM generate_series(1, 200) AS index, generate_series(0, 2) AS step ORDER BY index, step;
        INSERT INTO outbox (kind, trade_id, payload) VALUES
        ('payment_release', '', 'x'), ('payment_release', 'large', repeat('x', 70 << 20)),
        ('payment_release', 'valid', 'x')""")
    connectors.start_relay(gateway.get_url())

    def is_finished() -> bool:
        assert gateway.get_usage("pending_records") <= MAX_OPEN_CALLS
        source = "outbox WHERE position IS NOT NULL OR error IS NOT NULL"
        return connectors.database.count_rows(source) == 203

    wait_until(is_finished)
    assert connectors.list_payloads("valid") == ["x"]
    assert gateway.get_usage("pending_records") == 0


@pytest.mark.parametrize("recorded_id", ["recorded", r"C:\u0000"])
def test_a_deleted_row_stops_its_trade_unless_it_is_recorded(
    connectors: Connectors, recorded_id: str
) -> None:
    gateway, database, request_id = connectors.start_gateway(), connectors.database, str(uuid4())
    connectors.start_relay(gateway.get_url())
    connectors.insert_row(recorded_id, "1", request_id=request_id)
    connectors.wait_for_certificates()
    connectors.insert_row("conflict", "1", request_id=request_id)
    connectors.insert_row("invalid", "1", kind="misspelled")
    connectors.wait_for_count("outbox WHERE error IS NOT NULL", 2)
    database.run_query("DELETE FROM outbox")
    for trade_id in ["invalid", "conflict", recorded_id]:
        connectors.insert_row(trade_id, "2")
    connectors.wait_for_count("outbox WHERE position IS NULL AND error IS NULL", 0)
    query = "SELECT trade_id, error::json->>'error' FROM outbox ORDER BY id"
    expected = ["invalid|predecessor_missing", "conflict|predecessor_missing", f"{recorded_id}|"]
    assert database.run_query(query).split() == expected

    database.run_query(
        "UPDATE outbox SET predecessor_id = NULL, error = NULL WHERE error IS NOT NULL"
    )
    connectors.wait_for_certificates()
    assert [connectors.list_payloads(it) for it in ["invalid", recorded_id]] == [["2"], ["1", "2"]]


def test_a_locked_row_does_not_make_the_relay_leave_its_gateway(connectors: Connectors) -> None:
    gateway, database = connectors.start_gateway(), connectors.database
    connectors.insert_row("locked", "1")
    with (
        socket.create_server(("127.0.0.1", 0)) as other_gateway,
        subprocess.Popen(
            ["psql", "-q", database.url], stdin=subprocess.PIPE, bufsize=0
        ) as operator,
    ):
        assert operator.stdin
        operator.stdin.write(b"BEGIN; SELECT FROM outbox FOR UPDATE;\n")
        connectors.wait_for_count("pg_stat_activity WHERE state = 'idle in transaction'", 1)
        other_url = f"http://127.0.0.1:{other_gateway.getsockname()[1]}"
        connectors.start_relay(gateway.get_url(), other_url)
        wait_until(lambda: connectors.list_payloads("locked"))
        # The relay repeats the row each second.
        assert select.select([other_gateway], [], [], 4)[0] == []
    connectors.wait_for_certificates()


def start_foreign_server(connectors: Connectors, status: int, body: str) -> str:
    """Returns the URL of a server that is no gateway, and gives every call the same response."""

    class FixedHandler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            self.rfile.read(int(self.headers.get("content-length", 0)))
            header = f"HTTP/1.0 {status} Fixed\r\ncontent-length: {len(body)}\r\n\r\n"
            self.wfile.write((header + body).encode())

        def do_GET(self) -> None:
            self.do_POST()

    server = connectors.stack.enter_context(HTTPServer(("127.0.0.1", 0), FixedHandler))
    threading.Thread(target=server.serve_forever).start()
    connectors.stack.callback(server.shutdown)
    return f"http://127.0.0.1:{server.server_port}"


def test_the_relay_leaves_a_server_that_is_no_gateway(connectors: Connectors) -> None:
    gateway, database, page = connectors.start_gateway(), connectors.database, "<html>x</html>"
    responses = [(200, page), (200, "{}"), (400, page), (409, '{"error":"x"}'), (404, page)]
    for index, response in enumerate(responses):
        connectors.insert_row("A", str(index))
        with ExitStack() as relay_stack:
            url, test_stack = start_foreign_server(connectors, *response), connectors.stack
            connectors.stack = relay_stack
            connectors.start_relay(url, gateway.get_url())
            connectors.stack = test_stack
            connectors.wait_for_count("outbox WHERE position IS NULL AND error IS NULL", 0)
        assert database.run_query("SELECT error FROM outbox") == ""
        # The last row's predecessor is then looked up.
        if index == len(responses) - 2:
            database.run_query("DELETE FROM outbox")
    assert connectors.list_payloads("A") == list("01234")

    connectors.insert_row("A", "large")
    connectors.start_relay(start_foreign_server(connectors, 413, page))
    connectors.wait_for_count("outbox WHERE error::json->>'error' = 'too_large'", 1)


def test_the_relays_query_reads_few_rows_of_a_restored_table(database: Database) -> None:
    """A restored table has no statistics, from which PostgreSQL could choose the right index."""
    database.run_query((EXAMPLES / "schema.sql").read_text())
    database.run_query("ALTER TABLE outbox SET (autovacuum_enabled = off)")
    for start in range(0, 20_000, 5000):
        insert_rows(database, start, start + 5000)
    database.run_query("UPDATE outbox SET position = id WHERE id < 8000")
    database.restore_dump(database.create_dump())
    source = (EXAMPLES / "OutboxRelay.java").read_text()
    query = re.findall('(?s)SELECT_ROWS = """(.*?)"""', source)[0] % ("0", 1 << 20)
    query = query.replace("?", "%s") % ("''", "'{}'::text[]", MAX_OPEN_CALLS)
    plan = database.run_query(f"EXPLAIN (ANALYZE, COSTS OFF, TIMING OFF) {query}")
    assert max(map(int, re.findall(r"(?:rows=|Filter: )(\d+)", plan))) <= MAX_OPEN_CALLS, plan


def test_the_schema_refuses_a_database_that_cannot_hold_every_text(database: Database) -> None:
    database.run_query("CREATE DATABASE legacy ENCODING 'WIN1252' TEMPLATE template0")
    url = database.url.replace("/postgres?", "/legacy?")
    command = ["psql", url, "--file", str(EXAMPLES / "schema.sql")]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert "expected UTF8" in result.stderr
    assert "CREATE TABLE" not in result.stdout


def test_the_mirror_refills_a_restored_table(connectors: Connectors) -> None:
    gateway, database = connectors.start_gateway(), connectors.database
    connectors.start_mirror(gateway.get_url())
    gateway.submit_record("1")
    connectors.wait_for_count("mirror", 1)
    dump = database.create_dump()
    gateway.submit_record("2")
    connectors.wait_for_count("mirror", 2)
    database.restore_dump(dump)
    gateway.submit_record("3")
    connectors.wait_for_count("mirror WHERE payload = '3'", 1)
    assert database.count_rows("mirror") == 3
    # No later record reveals this restore.
    database.restore_dump(dump)
    connectors.wait_for_count("mirror", 3)


def test_the_mirror_stores_no_ciphertext(connectors: Connectors) -> None:
    devnet, database = connectors.devnet, connectors.database
    key_option = register_key(devnet, 0)
    register_key(devnet, 1)
    options = ["--kind=payment_release", "--trade-id=A", "--payload=secret"]
    devnet.run_json_command("submit", *options, "--recipients=member-1", key_option)
    for gateway_options, expected in [((), "NULL"), ((key_option,), "secret")]:
        with ExitStack() as connectors.stack:
            connectors.start_mirror(connectors.start_gateway(*gateway_options).get_url())
            connectors.wait_for_count("mirror", 1)
        query = "SELECT coalesce(encode(payload, 'escape'), 'NULL') FROM mirror; TRUNCATE mirror"
        assert database.run_query(query) == expected


def test_the_mirror_passes_a_stored_trade_id_with_nul(connectors: Connectors) -> None:
    """Validators no longer record such an id, so a mock serves the gateway's event."""
    fields = {"timestamp": 0, "request_id": str(uuid4()), "kind": "payment_release"}
    event = json.dumps(fields | {"position": 7, "trade_id": "A\0\0", "payload": r"\u0000"})

    class EventHandler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(f"HTTP/1.0 200 OK\r\n\r\nid: 7\ndata: {event}\n\n".encode())

    server = connectors.stack.enter_context(HTTPServer(("127.0.0.1", 0), EventHandler))
    threading.Thread(target=server.serve_forever).start()
    connectors.stack.callback(server.shutdown)
    connectors.start_mirror(f"http://127.0.0.1:{server.server_port}")
    connectors.wait_for_count("mirror", 1)
    query = "SELECT trade_id, convert_from(payload, 'UTF8') FROM mirror"
    assert connectors.database.run_query(query) == "A\ufffd\ufffd|\\u0000"


def test_both_programs_leave_a_silent_database_connection(connectors: Connectors) -> None:
    gateway, database = connectors.start_gateway(), connectors.database
    connectors.start_relay(gateway.get_url())
    connectors.start_mirror(gateway.get_url())
    connectors.insert_row("A", "1")
    connectors.wait_for_count("outbox JOIN mirror USING (position)", 1)
    query = "SELECT pid FROM pg_stat_activity WHERE application_name LIKE '%JDBC%'"
    process_ids = list(map(int, database.run_query(query).split()))
    assert len(process_ids) == 2
    with pause_processes(*process_ids):
        connectors.insert_row("A", "2")
        connectors.wait_for_count("outbox JOIN mirror USING (position)", 2)


def insert_stopped_trades(connectors: Connectors, name: str, used_id: str, count: int) -> None:
    """The second of each trade's three rows is invalid, in conflict or deleted."""
    connectors.database.run_query(f"""
        BEGIN;
        INSERT INTO outbox (request_id, kind, trade_id, payload)
        SELECT CASE WHEN step = 1 AND index % 3 = 0 THEN '{used_id}' ELSE gen_random_uuid() END,
            CASE WHEN step = 1 AND index % 3 = 1 THEN 'misspelled' ELSE 'payment_release' END,
            'stopped-{name}-' || index,
            CASE WHEN step = 1 AND index % 3 = 2 THEN -1 ELSE step END AS payload
        FROM generate_series(1, {count}) AS index, generate_series(0, 2) AS step
        ORDER BY index, step;
        DELETE FROM outbox WHERE payload = '-1';
        COMMIT""")


def test_only_trades_with_a_bad_row_stop_behind_nginx_under_faults(connectors: Connectors) -> None:
    devnet, database, used_id = connectors.devnet, connectors.database, str(uuid4())
    # `rotate_key` submits records, which must be another member's.
    key_option = f"--key={devnet.environment['KIRAVALE_KEY']}"
    devnet.environment["KIRAVALE_KEY"] = str(devnet.path / "keys/client-2.key")
    gateways = [connectors.start_gateway(key_option, f"--validator-sets={it}.json") for it in "ab"]
    gateways[0].submit_record(used_id)
    url = connectors.stack.enter_context(run_balancer(devnet, gateways)).get_url()
    programs = [connectors.start_relay(url), connectors.start_relay(url)]
    processes: list[Gateway | JavaProgram] = [*programs, *gateways, connectors.start_mirror(url)]

    def wait_for_progress() -> None:
        source = "outbox WHERE position IS NULL AND trade_id LIKE 'outbox-%'"
        pending_count = database.count_rows(source)
        wait_until(lambda: database.count_rows(source) <= pending_count * 3 // 4)

    stage_count, stopped_count = len(processes) + 2, 9
    for stage in range(stage_count):
        insert_rows(database, *(ROW_COUNT * it // stage_count for it in (stage, stage + 1)))
        insert_stopped_trades(connectors, str(stage), used_id, stopped_count)
        if stage < len(processes):
            with pause_processes(processes[stage].process.pid):
                time.sleep(1)
            processes[stage].kill_process()
            wait_for_progress()
            processes[stage].start_process()
        elif stage == len(processes):
            dump = database.create_dump()
            wait_for_progress()
            database.restore_dump(dump)
        else:
            rotate_key(devnet, 1)
    stopped_count *= stage_count
    connectors.wait_for_count("outbox WHERE position IS NOT NULL", ROW_COUNT + stopped_count)
    connectors.wait_for_count("outbox WHERE error IS NOT NULL", stopped_count)
    source = "(SELECT DISTINCT trade_id FROM outbox WHERE error IS NOT NULL) AS trade"
    assert database.count_rows(f"{source} WHERE trade_id LIKE 'stopped-%'") == stopped_count
    connectors.check_certificates()

    records = [it for it in export_rows(devnet) if it["kind"] in RECORD_KINDS]
    records = [it for it in records if it["member"] == "member-0"]
    assert len(records) == 1 + ROW_COUNT + stopped_count
    last_indexes: dict[str, int] = {}
    for record in records[1:]:
        trade_id, index = record["trade_id"], int(record["payload"].split()[0])
        assert index > last_indexes.get(trade_id, -1), record
        assert index == 0 or trade_id.startswith("outbox-"), record
        last_indexes[trade_id] = index
    connectors.wait_for_count("mirror", len(records))
    fields = ["position", "request_id", "kind", "trade_id"]
    assert connectors.read_json_rows(
        f"SELECT {', '.join(fields)}, convert_from(payload, 'UTF8') AS payload "
        "FROM mirror ORDER BY position"
    ) == [{name: it[name] for name in [*fields, "payload"]} for it in records]
