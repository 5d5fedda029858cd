# K194: the fix of K159 also refuses Python 0.1.0

**Found by.** The model-made test of the second group of fixes.

**Symptom.** After a quorum's recovery of a governance key, that SDK's subscriptions by member raise
`UnauthorizedError`, although they would miss nothing.

**Cause.** Its calls have the same headers as those of the released Rust SDKs, which would silently miss records.

**Fix.** A validator cannot tell the SDKs apart, but it can tell whether a filter misses a record. The registry keeps the position of the
first action that the earlier rules skip. A subscription now ends only before a record whose key is not in its filter, may be unknown under
those rules, and belongs to a member that the filter may select. Every earlier entry is delivered, so Python 0.1.0 sees the registration
and reopens its stream with the new key.

A released Rust subscriber to the recovered member must still be upgraded. It discards the records of keys that it does not know, whatever a
validator sends, and the only replacement that it applies has the proof of K24. A filter names keys and not members, so if the
recovered member has no valid key from before, subscribers to other members cannot be told from it, and are refused too.

**Tests.** `released_subscribers_by_member_are_served_after_a_key_recovery` and `a_released_subscriber_that_knows_no_key_of_the_member_is_refused`.
`only_a_subscriber_with_earlier_rules_is_refused_after_an_entry_that_it_skips` required the refusal of a subscriber that missed nothing.
It now requires it exactly at the first missed record, on an open stream and on a new one.

**Cost.** After a recovery, a pass over the entries of each range of a released subscription.
