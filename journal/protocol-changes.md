# Rules that differ from the paper design

Each was found while writing the core.

## O2: a validator may leave its chain for the committed one

The design said: accept one chain per epoch and never leave it; the parent is the last accepted
block or a committed descendant of it. After catch-up or restart, "descendant" needs a look-up of an
old header in the ledger, from a core that does no I/O. And a validator that an equivocating
sequencer put on the losing branch could never vote again in that epoch.

Now: the parent is the last accepted block, or the committed head once that is at least as high.
Heights still only rise. `docs/protocol.md` has the argument that prepared blocks stay on one chain.
A unanimous block stays in H2, because a validator leaves it only for a committed block at least as
high, whose certificate is then in its history. The model check covers this rule.

The window counts from the committed head and not from the highest certificate, which is stricter.

## A2: one cause is part of validity

The design let any 11 complaints abort, with the common cause as a courtesy. S4 doubles the window of
"the validator that caused the abort", and ten liars plus one honest complaint about something else
could then blame anyone. Now the 11 sign the same statement. Complaints carry no timestamp: recency is
measured at arrival, so no clock is involved.

## B5: the skip list comes from the parent, not from the finalized chain

Validators finalize at different times, so a list derived from "the finalized chain" differs between
them in exactly the views after a failure. Everyone in a led view agrees on the notarized parent. A block
records the leader of the first nullified view before it, and voters check that field.

## B5 applies in open views too

The design exempted open views from the omission check, so an attacker with the lowest VRF output
could win the view with an empty proposal. Now voters pass over such a proposal and take the next.
The batch's age is counted up to the start of the view. Counting it up to the vote was the first
idea, and would livelock: with a large backlog every proposal takes long to build, every voter rejects
every proposal but its own, and the backlog grows.

## B6: voters relay the lowest proposal

With ten validators down, an open view needs all 21 others to pick the same proposal. At 0.1% loss a
control link is stalled about 2.6% of the time (100 packets/s, stalls of 200 ms), so the winner's
proposal would miss one of 20 voters in about 40% of the views. Relaying also exposes an
equivocating proposer before the vote.

## B3: f + 1 nullify votes are joined at once

The design only started a timer. One of them is honest and the view can rarely finalize, so waiting
only adds a timeout.

## L2: an incarnation cannot name a future Rejoin

A stolen key could otherwise sign one batch with the highest possible incarnation, and close the lane
for good.

## L4: the owner's signature is part of validity

The batch digest covers the signature, so the designated verifiers check it with the client
signatures, and the others do not pay 39 us for each of about 3,000 batches a second.
