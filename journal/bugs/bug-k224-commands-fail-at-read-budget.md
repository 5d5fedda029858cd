# K224: `audit compare` and concurrent exports failed at the read budget

**Found by** the model-made client test.

**Symptom.** With `read_key_mbit_s = 10` and 16 exports of one key, `audit compare` reported healthy validators as not answering, and some exports timed out.

**Cause.** `audit compare` counted a refusal by the budget as one of its three attempts. The timeout of a download counted that wait as a stall.

**Fix.** `audit compare` repeats such a read for up to 5 minutes, since one validator's refusal may be a lie. Refusals by f + 1 validators extend
the timeout of a download.

**Tests.** `test_the_read_budget_slows_concurrent_reads_down` fails without the first change. `a_wait_for_the_read_budget_extends_a_timeout` covers the second.

**Cost.** A faulty validator can delay `audit compare` by 5 minutes per attempt.
