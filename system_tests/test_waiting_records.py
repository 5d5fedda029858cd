"""Records that wait for a predecessor, at the limits of a gateway."""

import json
from contextlib import ExitStack, closing
from http.client import HTTPConnection

from system_tests.gateway import TOKEN, Gateway
from system_tests.support import Devnet, wait_until

MAX_PENDING_COUNT = 8
MAX_WAITING_COUNT = 6


def test_waiting_records_leave_capacity_for_their_predecessor(devnet: Devnet) -> None:
    record = {"kind": "payment_release", "trade_id": "LC-1", "payload": "x"}
    gateway = Gateway(devnet, f"--max-pending-records={MAX_PENDING_COUNT}")
    gateway.start_process()
    with ExitStack() as stack:
        stack.callback(gateway.kill_process)
        assert gateway.call_route("/v1/records", record, "POST", idempotency_key="other")[0] == 200
        connections = []
        for index in range(1, MAX_WAITING_COUNT + 1):
            connection = stack.enter_context(closing(HTTPConnection("127.0.0.1", gateway.port)))
            headers = {"authorization": f"Bearer {TOKEN}", "idempotency-key": f"LC-1/{index}"}
            body = json.dumps(record | {"after": f"LC-1/{index - 1}"})
            connection.request("POST", "/v1/records", body, headers)
            connections.append(connection)
        wait_until(lambda: gateway.get_usage("pending_records") == MAX_WAITING_COUNT)

        def submit_record(key: str, **fields: str) -> int:
            return gateway.call_route("/v1/records", record | fields, "POST", idempotency_key=key)[
                0
            ]

        for index in range(MAX_WAITING_COUNT + 1, MAX_PENDING_COUNT + 1):
            assert submit_record(f"LC-1/{index}", after=f"LC-1/{index - 1}") == 429
        assert submit_record("independent") == 200
        assert submit_record("LC-1/0", after="other") == 200
        assert [it.getresponse().status for it in connections] == [200] * MAX_WAITING_COUNT
