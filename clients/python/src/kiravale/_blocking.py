"""Waits for a call in the calling thread.

Each call has its own mailbox and holds no lock, so a signal handler may use the client, and an
exception may interrupt the call anywhere.
"""

import math
import select
import time
from typing import TypeVar

from kiravale._arguments import check_duration
from kiravale._native import EventRoute, Mailbox
from kiravale._operations import EventKind, Operation, Session

T = TypeVar("T")

#: `poll` takes its timeout as 32 bits of milliseconds.
_MAX_WAIT_S = 86_400


def compute_deadline(timeout_s: float | None) -> float:
    if timeout_s is None:
        return math.inf
    # A caller may pass the time that remains of its own deadline.
    if isinstance(timeout_s, int | float) and timeout_s < 0:
        timeout_s = 0
    return time.monotonic() + check_duration("timeout_s", timeout_s)


def wait_for_events(mailbox: Mailbox, timeout_s: float = math.inf) -> None:
    """It may return early. gevent replaces `select.poll`, and eventlet removes it."""
    timeout_s = min(timeout_s, _MAX_WAIT_S)
    if hasattr(select, "poll"):
        poller = select.poll()
        poller.register(mailbox.fileno(), select.POLLIN)
        poller.poll(math.ceil(1000 * timeout_s))
    else:
        select.select([mailbox.fileno()], [], [], timeout_s)


def run_operation(session: Session, operation: Operation[T], deadline: float) -> T:
    mailbox, route = Mailbox(), EventRoute()
    route.connect_mailbox(mailbox, 0)
    call = operation.start_call(route)
    try:
        while True:
            wait_for_events(mailbox, max(0, deadline - time.monotonic()))
            for _, kind, value in session.take_events(mailbox):
                if kind == EventKind.RESULT:
                    return operation.decode_result(value)
                if kind == EventKind.ERROR:
                    raise session.decode_error(value)
                operation.handle_progress(value)
            if time.monotonic() >= deadline:
                failure = session.native.get_last_failure()
                cause = f" (last failure: {failure})" if failure else ""
                raise TimeoutError(f"the call has no result within timeout_s{cause}")
    finally:
        call.cancel()
        # The traceback of a stored exception would keep the descriptor open.
        del mailbox
