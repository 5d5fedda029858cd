"""The examples of docs/integration.md, with PostgreSQL. KIRAVALE_OUTBOX_ROWS sets the scale."""

import json
import os
from contextlib import ExitStack

from system_tests.examples import fill_placeholders, read_examples
from system_tests.gateway import READ_ONLY_TOKEN, TOKEN, Gateway
from system_tests.outbox import (
    DRIVER_PATH,
    EXAMPLES,
    RECORD_KINDS,
    JavaProgram,
    insert_rows,
    install_examples,
)
from system_tests.postgresql import Database
from system_tests.support import Devnet, wait_until
from system_tests.test_key_rotation import rotate_key

ROW_COUNT = int(os.getenv("KIRAVALE_OUTBOX_ROWS", "10000"))
#: Each has a tenth of the rows and, except the last, one fault.
STAGE_COUNT = 10


def check_ledger(devnet: Devnet, database: Database) -> None:
    """Compares both tables with an export, which passes through no gateway."""
    exported_rows, last_indexes = [], dict[str, int]()
    for entry in map(json.loads, devnet.run_command("kiravale", "export").splitlines()):
        if (trade_id := entry["trade_id"]).startswith("outbox-"):
            index = int(entry["payload"].split()[0])
            assert index > last_indexes.get(trade_id, -1), entry
            last_indexes[trade_id] = index
        if entry["member"] == "member-0" and entry["kind"] in RECORD_KINDS:
            payload = entry["payload"].encode()
            fields = [entry["position"], entry["request_id"], entry["kind"], trade_id]
            exported_rows.append("|".join(map(str, [*fields, f"\\x{payload.hex()}"])))
    assert len(exported_rows) == ROW_COUNT
    for source in ["convert_to(payload, 'UTF8') FROM outbox", "payload FROM mirror"]:
        query = f"SELECT position, request_id, kind, trade_id, {source} ORDER BY position"
        for row, expected in zip(database.run_query(query).split("\n"), exported_rows, strict=True):
            assert row == expected
    for order in ["ASC", "DESC"]:
        text = database.run_query(f"SELECT certificate FROM outbox ORDER BY id {order} LIMIT 1")
        (devnet.working_directory / "row.json").write_text(text)
        devnet.run_command("kiravale", "verify", "row.json", "--validator-sets=absent.json")
    assert len(json.loads(text)["set_changes"]) == 2


def test_documented_example_works(new_devnet: Devnet, database: Database) -> None:
    [script] = read_examples("integration.md")
    variables = f"export GATEWAY_TOKEN={TOKEN} DATABASE='{database.url}' CLASSPATH={DRIVER_PATH}"
    with Gateway(new_devnet) as first, Gateway(new_devnet) as second:
        ports = {":8081": f":{first.port}", ":8082": f":{second.port}"}
        script = fill_placeholders(script, {**ports, "examples/postgresql": EXAMPLES})
        output = new_devnet.run_script(f"{variables}; trap 'kill $(jobs -p)' EXIT\n{script}")
    assert "| issued" in output


def test_an_invalid_row_stops_only_its_trade(new_devnet: Devnet, database: Database) -> None:
    install_examples(new_devnet, database)
    database.run_query("""
        INSERT INTO outbox (kind, trade_id, payload) VALUES
        ('misspelled', 'A', '1'), ('payment_release', 'A', '2'), ('payment_release', 'B', '3')""")
    query = "SELECT payload FROM outbox WHERE position IS NOT NULL ORDER BY position"
    with (
        Gateway(new_devnet) as gateway,
        JavaProgram(new_devnet, TOKEN, "OutboxRelay", f"jdbc:{database.url}", gateway.get_url()),
    ):
        assert wait_until(lambda: database.run_query(query)) == "3"
        assert "misspelled" in database.run_query("SELECT error FROM outbox")
        database.run_query("UPDATE outbox SET kind = 'payment_release', error = NULL")
        wait_until(lambda: database.count_rows("outbox WHERE position IS NULL") == 0)
    assert database.run_query(query).split() == ["3", "1", "2"]


def test_rows_are_recorded_once_and_in_order_despite_kills_and_key_rotations(
    new_devnet: Devnet, database: Database
) -> None:
    devnet, jdbc_url = new_devnet, f"jdbc:{database.url}"
    install_examples(devnet, database)

    # `rotate_key` submits records, which must be another member's.
    first_key_option = f"--key={devnet.environment['KIRAVALE_KEY']}"
    devnet.environment["KIRAVALE_KEY"] = str(devnet.path / "keys/client-2.key")

    def wait_for_rows(source: str, min_count: int) -> None:
        wait_until(lambda: database.count_rows(f"{source} WHERE position >= 0") >= min_count)

    with ExitStack() as stack:
        key_path = stack.enter_context(devnet.register_temporary_client())
        # Each must learn of the rotations by itself.
        gateways = [
            stack.enter_context(Gateway(devnet, "--validator-sets=first.json", first_key_option)),
            stack.enter_context(Gateway(devnet, "--validator-sets=second.json", "--key", key_path)),
        ]
        urls = [gateway.get_url() for gateway in gateways]
        programs = [
            JavaProgram(devnet, TOKEN, "OutboxRelay", jdbc_url, *urls),
            JavaProgram(devnet, TOKEN, "OutboxRelay", jdbc_url, *reversed(urls)),
            JavaProgram(devnet, READ_ONLY_TOKEN, "Mirror", jdbc_url, "member-0", *urls),
        ]
        *relays, mirror = map(stack.enter_context, programs)
        # A number is the validator whose key rotates.
        faults: list[Gateway | JavaProgram | int | None]
        faults = [relays[0], gateways[0], 1, relays[1], gateways[1], mirror, 0, *gateways, None]
        for stage, fault in zip(range(STAGE_COUNT), faults, strict=True):
            start, end = (ROW_COUNT * it // STAGE_COUNT for it in (stage, stage + 1))
            insert_rows(database, start, end)
            wait_for_rows("outbox", start + 1)
            pending_count = database.count_rows("outbox WHERE position IS NULL")
            print(f"stage {stage}: {pending_count} rows are pending at its fault")
            if isinstance(fault, int):
                rotate_key(devnet, fault)
            elif fault:
                fault.kill_process()
                wait_for_rows("outbox", (start + end) // 2)
                fault.start_process()
        wait_for_rows("outbox", ROW_COUNT)
        wait_for_rows("mirror", ROW_COUNT)
        wait_until(lambda: not any(gateway.get_usage("pending_records") for gateway in gateways))
    check_ledger(devnet, database)
