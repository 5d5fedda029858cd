"""A filtered stream of entries.

The entries that do not match arrive without their payloads under the same proof, so one validator
suffices and cannot leave out a match.
"""

import contextlib
from collections.abc import AsyncGenerator, Collection
from dataclasses import dataclass

from kiravale._follower import follow_ranges
from kiravale._reader import Reader
from kiravale._responses import EntryFilter
from kiravale._timeline import search_ledger
from kiravale.crypto import build_key_consent, is_valid_signature
from kiravale.encoding import PublicKey, Signature, decode_binary
from kiravale.request import Entry, EntryKind

#: The version, and the variant indexes of `propose` and of `register client`.
_REGISTRATION_PREFIX = bytes([1, 0, 0])


@dataclass(frozen=True)
class SubscriptionUpdate:
    #: The verified entries that match, in order. There may be none.
    entries: tuple[Entry, ...]
    #: Where to resume once they are processed.
    next_position: int


@dataclass(frozen=True)
class _Registration:
    member: str
    public_key: PublicKey
    proof: Signature


async def subscribe_entries(
    reader: Reader, start: int, kinds: Collection[EntryKind], members: Collection[str]
) -> AsyncGenerator[SubscriptionUpdate]:
    consortium, position = reader.session.consortium, start
    keys = {key for it in consortium.genesis.members if it.name in members for key in it.clients}

    def add_key(entry: Entry) -> bool:
        """Returns whether `entry` registers a further key for one of `members`."""
        payload, kind = entry.request.payload, entry.request.envelope.kind
        if kind != EntryKind.GOVERNANCE or not payload.startswith(_REGISTRATION_PREFIX):
            return False
        registration = decode_binary(_Registration, payload[len(_REGISTRATION_PREFIX) :])
        member, key = registration.member, registration.public_key
        consent = build_key_consent(consortium.ledger_id, member)
        is_new = (
            member in members
            and key not in keys
            and is_valid_signature(key, consent, registration.proof)
        )
        if is_new:
            keys.add(key)
        return is_new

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
        async with contextlib.aclosing(follow_ranges(reader, position, entry_filter)) as ranges:
            async for entries, end in ranges:
                # After a registration, the rest of the range lacks the payloads of the new key.
                registration = next(filter(add_key, entries), None) if members else None
                position = registration.position + 1 if registration else end
                matches = (
                    it
                    for it in entries
                    if start <= it.position < position
                    and entry_filter.is_match(it.request.envelope)
                )
                yield SubscriptionUpdate(tuple(matches), max(start, position))
                if registration:
                    break
