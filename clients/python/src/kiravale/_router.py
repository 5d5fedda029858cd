"""The choice of validators after refusals and failures. It does no I/O."""

import random
import time
from collections.abc import Sequence

from kiravale.committee import Validator
from kiravale.consortium import Consortium

#: The shortest and the longest time for which a validator is avoided. Repetitions double it.
FAULT_AVOIDANCE_S = (4.0, 64.0)
LATE_HOME_AVOIDANCE_S = (1.0, 64.0)
REFUSAL_AVOIDANCE_S = (1.0, 8.0)
_MIN_BACKOFF_S, _MAX_BACKOFF_S = 0.02, 1.0
#: Changes of validator further apart than this are not consecutive.
_BACKOFF_RESET_INTERVAL_S = 3.0
#: Hints can name accomplices, so only this many consecutive changes follow them.
_MAX_HINTED_CHANGE_COUNT = 1
#: The first pause after a refusal that is no failure of the validator.
_MIN_PAUSE_S = 0.15
_MAX_RETRY_FACTOR = 4


class Router:
    def __init__(self, consortium: Consortium, home_member: str) -> None:
        self._consortium = consortium
        self.home_member = home_member
        #: The end and the duration of each validator's last avoidance.
        self._avoidances: dict[Validator, tuple[float, float]] = {}
        self.hints: Sequence[int] = ()
        self._change_count = 0
        #: The number of pauses since the last certificate.
        self.pause_count = 0
        #: No request is sent before this monotonic time.
        self.resume_at = 0.0
        self._set_count = len(consortium.committees)

    def apply_set_change(self) -> bool:
        """Returns whether the set has changed. That restarts every API, so it clears failures."""
        set_count, self._set_count = self._set_count, len(self._consortium.committees)
        if set_count == self._set_count:
            return False
        self._avoidances.clear()
        self.hints, self._change_count, self.pause_count, self.resume_at = (), 0, 0, 0.0
        return True

    def is_avoided(self, validator: Validator) -> bool:
        return time.monotonic() < self._avoidances.get(validator, (0, 0))[0]

    def avoid_validator(self, validator: Validator, durations: tuple[float, float]) -> None:
        (shortest, longest), now = durations, time.monotonic()
        end, duration = self._avoidances.get(validator, (0, 0))
        duration = min(max(2 * duration, shortest), longest) if now < end + longest else shortest
        self._avoidances[validator] = (max(end, now + add_jitter(duration)), duration)

    def pause_sending(self) -> None:
        """Delays sending, exponentially longer while no certificate arrives."""
        if (now := time.monotonic()) >= self.resume_at:
            pause_s = min(_MIN_PAUSE_S * 2.0 ** min(self.pause_count, 8), _MAX_BACKOFF_S)
            self.pause_count += 1
            self.resume_at = now + add_jitter(pause_s)

    def start_backoff(self) -> None:
        """Delays sending, exponentially longer while changes of validator follow one another."""
        now = time.monotonic()
        if now > self.resume_at + _BACKOFF_RESET_INTERVAL_S:
            self._change_count = 0
        exponent = min(self._change_count - 1, 8)
        backoff = min(_MIN_BACKOFF_S * 2.0**exponent, _MAX_BACKOFF_S) if exponent >= 0 else 0
        self._change_count += 1
        self.resume_at = now + add_jitter(backoff)

    def choose_validator(
        self, excluded: Validator | None = None, follows_hints: bool = True
    ) -> Validator:
        """Prefers the home validator, then a hinted one; an avoided one only if all are."""
        hints: Sequence[int] = ()
        if follows_hints and self._change_count <= _MAX_HINTED_CHANGE_COUNT:
            hints, self.hints = self.hints, ()
        ranks = {
            it: (self.is_avoided(it), not self._is_usable_home(it), index not in hints)
            for index, it in enumerate(self._consortium.validators)
            if it != excluded
        }
        return min(ranks, key=lambda validator: (ranks[validator], random.random()))

    def get_usable_home(self) -> Validator | None:
        return next(filter(self._is_usable_home, self._consortium.validators), None)

    def _is_usable_home(self, validator: Validator) -> bool:
        return validator.member == self.home_member and not self.is_avoided(validator)


def add_jitter(duration: float) -> float:
    """Keeps clients that failed together from retrying together."""
    return duration * random.uniform(1, 1.25)


def compute_retry_interval(min_interval_s: float, elapsed_s: float) -> float:
    """Returns the time to the next hedge or probe, of which the first is `elapsed_s` ago."""
    return min(max(elapsed_s, min_interval_s), _MAX_RETRY_FACTOR * min_interval_s)
