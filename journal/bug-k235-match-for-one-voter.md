# K235: a Match for one voter ends honest leaders' terms (open)

**Found by** a model-made review, by reading. We reproduced it in the simulator, with a faulty validator that votes notarize, but neither finalize nor nullify.

**Cause.** A Match is accepted only from its signer. If a faulty validator sends its Match to one voter, only that voter finds a seal permitted.
After a deadline it blames the leader and gives up the term. If the quorum needs that voter, the term ends, in the traced run 0.55 s later.
Each such draw is one more chance for colluders (K5).

**Not fixed,** and not attempted. Relaying the Matches to the leader would do it. But a damage report withdraws a Match only by arriving after it,
so a relayed copy could restore a withdrawn one. A Match would first have to name the last report of its signer.

**Test.** `match_for_one_voter_ends_no_term` is expected to fail. Its first half shows that no term ends if the Match reaches nobody.
