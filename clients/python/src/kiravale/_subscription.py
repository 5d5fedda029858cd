"""A filtered stream of entries.

The entries that do not match arrive without their payloads under the same proof, so one validator
suffices and cannot leave out a match.
"""

import asyncio
import contextlib
from collections.abc import AsyncGenerator, Collection
from dataclasses import dataclass

from kiravale._follower import follow_ranges
from kiravale._member_proof import MemberProofVerifier
from kiravale._reader import Reader
from kiravale._responses import EntryFilter
from kiravale._timeline import search_ledger
from kiravale.errors import UnauthorizedError, UnavailableError
from kiravale.request import Entry, EntryKind

_RETRY_DELAY_S = 0.25
#: Validators refuse a longer filter. Beyond it all payloads are requested, and filtered here.
_MAX_FILTER_CLIENT_COUNT = 16_384


@dataclass(frozen=True)
class SubscriptionUpdate:
    #: The verified entries that match, in order. There may be none.
    entries: tuple[Entry, ...]
    #: Where to resume once they are processed.
    next_position: int


async def subscribe_entries(
    reader: Reader, start: int, kinds: Collection[EntryKind], members: Collection[str]
) -> AsyncGenerator[SubscriptionUpdate]:
    consortium, position = reader.session.consortium, start
    keys = {key for it in consortium.genesis.members if it.name in members for key in it.clients}
    verifier = MemberProofVerifier(consortium.find_member)

    def add_key(entry: Entry) -> bool:
        """Returns whether `entry` authorizes a further key for one of `members`.

        A mere proposal does not, because any member can make those without limit.
        """
        if entry.request.envelope.kind != EntryKind.GOVERNANCE:
            return False
        known_count = len(verifier.client_keys)
        verifier.replay_entry(entry, consortium.get_committee_at(entry.height))
        new_keys = [key for member, key in verifier.client_keys[known_count:] if member in members]
        keys.update(new_keys)
        return bool(new_keys)

    if members:
        async for page in search_ledger(reader, None, 0):
            for certificate in page.entries:
                add_key(certificate.entry)
            # If the ledger is shorter than `start`, the registrations up to there are needed too.
            position = min(start, page.end)
        names = {validator.member for it in consortium.committees for validator in it.validators}
        if unknown_names := set(members) - names:
            raise ValueError(f"members has the unknown name {min(unknown_names)!r}")
    while True:
        entry_filter = EntryFilter(frozenset(kinds), frozenset(keys) if members else None)
        is_too_long = len(keys) > _MAX_FILTER_CLIENT_COUNT
        sent_filter = EntryFilter(entry_filter.kinds) if is_too_long else entry_filter
        async with contextlib.aclosing(follow_ranges(reader, position, sent_filter)) as ranges:
            async for entries, end in ranges:
                # After a registration, the rest of the range lacks the payloads of the new key.
                registration = next(filter(add_key, entries), None) if members else None
                position = registration.position + 1 if registration else end
                matches = [
                    it
                    for it in entries
                    if start <= it.position < position
                    and entry_filter.is_match(it.request.envelope)
                    and (not members or await _is_member_record(reader, it, members))
                ]
                yield SubscriptionUpdate(tuple(matches), max(start, position))
                if registration:
                    break


async def _is_member_record(reader: Reader, entry: Entry, members: Collection[str]) -> bool:
    """Withdrawn approvals can authorize another member's key, so the signer's proof decides."""
    while entry.request.envelope.kind < EntryKind.HANDOVER:
        try:
            if member := await reader.find_member(entry.request.envelope.client):
                return member in members
        except UnauthorizedError:
            raise
        except UnavailableError:
            pass
        await asyncio.sleep(_RETRY_DELAY_S)
    return False
