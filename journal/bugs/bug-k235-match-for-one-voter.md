# K235: a Match for one voter ended honest leaders' terms

**Found by** a model-made review, by reading. We reproduced it in the simulator, with a faulty validator that votes notarize, but neither finalize nor nullify.

**Cause.** A voter that could propose a seal assumed that the leader could too. If a faulty validator sent its Match to one voter,
that voter gave up the term after a deadline. If the quorum needed it, the term ended, and each draw is one more chance for colluders (K5).
By reading, a damage report or late heartbeats for the leader alone did the same.

**Fix.** Heartbeats report whether their sender could propose a seal, and a seal is pending work only if the leader reports so (S3).
A faulty leader gains nothing by a false report, because it can prevent the seal by withholding its Match.

Relaying Matches would cover only one of the three triggers, and could restore a withdrawn Match. Requiring the report of every
validator let a silent leader keep an idle ledger in BFT mode while one voter lacked a Match.

**Cost.** One byte in a heartbeat. While an honest leader cannot seal, as behind one slow link, the ledger stays in BFT mode until that ends or the term does.

**Tests.** `match_that_the_leader_lacks_ends_no_term` fails without the fix. Two older scripts injected a Match once, and relied on the
replacement of a leader that could not use it. The fix first moved that role to a voter. Both now run in every role, with their assertions and times:

- `match_for_a_head_that_a_restarted_validator_forgot_permits_a_seal` then failed: a restarted leader discarded the Match, and nobody sealed. A validator
  now keeps such a Match, and uses it once all others report that they could seal. A false head then costs one term, and any successor can seal.
- In `match_from_before_its_signers_rejoin_permits_no_seal` the signer is faulty and receives no Match. As the leader it kept an idle ledger in BFT mode.
  Voters cannot tell it from the honest leader of this bug, so no rule passes both scripts. The signer's heartbeats now report that it could seal.

`block_that_extends_a_seal_in_its_epoch_gets_no_vote` had come to accept an absent vote. It now holds the notarize votes until all are cast, and requires each.
