"""Decides when refusals show that a key is unknown or revoked."""

import contextlib

from kiravale._reader import Reader
from kiravale.committee import Validator
from kiravale.errors import SignerError, UnavailableError


async def confirm_key_refusal(reader: Reader, refusers: set[Validator]) -> bool:
    """Returns whether f + 1 of `refusers` are in the newest validator set.

    A retired validator refuses every later key, so the others are first asked for a newer set.
    """
    consortium = reader.session.consortium

    def has_weak_quorum() -> bool:
        return len(refusers.intersection(consortium.validators)) >= consortium.weak_quorum

    if has_weak_quorum():
        with contextlib.suppress(UnavailableError, SignerError):
            await reader.collect_answers(lambda it: it.get_status(), lambda it: it.weak_quorum)
    return has_weak_quorum()
