# K872: rising heads hid a lost quorum

**Found by.** A model-made test on real processes.

**Symptom.** `audit follow` and the gateway's `/readyz` reported no outage while one validator served higher heads, old or new.

**Cause.** `OutageWatcher` skipped its linearizable read whenever the newest head had risen.

**Fix.** It makes that read at every interval. Skipping it for a recent timestamp would leave a gateway ready that reaches one validator.

**Tests.** `rising_heads_of_one_validator_hide_no_outage`.

**Cost.** n calls per 10 s and watcher, also on a busy ledger. A follower that reaches only a replica now always warns.
