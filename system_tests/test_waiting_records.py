"""Records that wait for a predecessor, at the limits of a gateway."""

import json
from contextlib import ExitStack, closing
from http.client import HTTPConnection

from system_tests.expected_failures import mark_open_bug, require_promise
from system_tests.gateway import TOKEN, Gateway
from system_tests.support import Devnet, wait_until

MAX_PENDING_COUNT = 8


@mark_open_bug("K853")
def test_waiting_records_leave_capacity_for_their_predecessor(devnet: Devnet) -> None:
    record = {"kind": "payment_release", "trade_id": "LC-1", "payload": "x"}
    gateway = Gateway(devnet, f"--max-pending-records={MAX_PENDING_COUNT}")
    gateway.start_process()
    with ExitStack() as stack:
        stack.callback(gateway.kill_process)
        for index in range(1, MAX_PENDING_COUNT + 1):
            connection = stack.enter_context(closing(HTTPConnection("127.0.0.1", gateway.port)))
            headers = {"authorization": f"Bearer {TOKEN}", "idempotency-key": f"LC-1/{index}"}
            body = json.dumps(record | {"after": f"LC-1/{index - 1}"})
            connection.request("POST", "/v1/records", body, headers)
        wait_until(lambda: gateway.get_usage("pending_records") == MAX_PENDING_COUNT)
        status, _ = gateway.call_route("/v1/records", record, "POST", idempotency_key="LC-1/0")
    assert status in (200, 429)
    require_promise(status == 200, "the predecessor gets status 429")
