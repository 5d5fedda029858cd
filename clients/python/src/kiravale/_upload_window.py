"""Keeps the bytes in flight within what the client's own link carries before a timeout.

Credit reflects the validator's lane. A backlog that is handed to a slow link at once waits in the
client's own send buffer, and makes every validator look late.
"""

import math
import time

#: It admits a second document of 200 kB while the first one commits.
_MIN_LIMIT_BYTES = 256 << 10
#: A link that carries this much in time needs no limit.
_MAX_LIMIT_BYTES = 8 << 20
#: A validator can imitate a slow link, so another one is tried after this long at the limit.
_MAX_LIMITED_DURATION_S = 15


class UploadWindow:
    def __init__(self) -> None:
        #: Infinite until a validator that delivers certificates is late.
        self.limit_bytes = math.inf
        self._limited_since = math.inf

    def record_timeout(self, sent_bytes: int) -> None:
        """Takes a timeout that the link may have caused, with `sent_bytes` in flight."""
        if sent_bytes > _MIN_LIMIT_BYTES:
            self.limit_bytes = _MIN_LIMIT_BYTES

    def record_certificate(self, byte_count: int, is_timely: bool) -> None:
        if not is_timely:
            self.limit_bytes = max(self.limit_bytes - byte_count / 2, _MIN_LIMIT_BYTES)
        elif self._limited_since < math.inf:
            limit_bytes = self.limit_bytes + byte_count / 2
            self.limit_bytes = limit_bytes if limit_bytes < _MAX_LIMIT_BYTES else math.inf

    def poll_rotation(self, is_limited: bool) -> bool:
        """Notes whether the limit holds requests back. Returns whether to try another validator."""
        now = time.monotonic()
        is_due = is_limited and now >= self._limited_since + _MAX_LIMITED_DURATION_S
        is_limited &= not is_due
        self._limited_since = min(self._limited_since, now) if is_limited else math.inf
        return is_due
