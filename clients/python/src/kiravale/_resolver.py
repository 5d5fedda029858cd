"""Name resolution that a slow or silent name server cannot turn into a stall.

`getaddrinfo` cannot be cancelled, so it runs on a daemon thread and not in the event loop's
executor, which the application shares and which `asyncio.run` waits for. Each host has at most one
look-up at a time, and its result serves later callers even if the first has timed out.
"""

import asyncio
import contextlib
import ipaddress
import os
import socket
import threading
import time
from concurrent.futures import Future

#: The shortest time from the end of a look-up to the start of the next one for that host.
_REFRESH_INTERVAL_S = 1
#: Once a look-up has taken this long, callers use the host's previous addresses.
_REFRESH_TIMEOUT_S = 0.1


class _Lookup:
    def __init__(self, host: str, previous_addresses: list[str]) -> None:
        self.addresses = previous_addresses
        self.error: Exception | None = None
        self.started_at = time.monotonic()
        self.refresh_at = float("inf")
        self.completion: Future[None] = Future()
        # A running future ignores the cancellation of a caller.
        self.completion.set_running_or_notify_cancel()
        threading.Thread(target=self._query_addresses, args=(host,), daemon=True).start()

    def _query_addresses(self, host: str) -> None:
        try:
            results = socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)
            self.addresses = [str(result[4][0]) for result in results]
        except (OSError, ValueError) as error:
            self.error = error
        self.refresh_at = time.monotonic() + _REFRESH_INTERVAL_S
        self.completion.set_result(None)


_lookups: dict[str, _Lookup] = {}
# A child process does not inherit the threads that would complete them.
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_lookups.clear)


async def resolve_host(host: str) -> list[str]:
    """Returns the IP addresses of `host`, at least one, or raises `OSError`."""
    with contextlib.suppress(ValueError):
        return [str(ipaddress.ip_address(host))]
    lookup = _lookups.get(host)
    if not lookup or time.monotonic() >= lookup.refresh_at:
        lookup = _lookups[host] = _Lookup(host, lookup.addresses if lookup else [])
    remaining_s = lookup.started_at + _REFRESH_TIMEOUT_S - time.monotonic()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(remaining_s if lookup.addresses else None):
            await asyncio.wrap_future(lookup.completion)
    if not lookup.addresses:
        raise OSError(f"cannot resolve {host!r}: {lookup.error}")
    return lookup.addresses
