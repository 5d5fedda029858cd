# K77: one member's 100 keys blocked all reads

**Found by.** The model-made governance test.

**Symptom.** Every call of another member failed with "the read budget is exhausted".

**Cause.** The total was shared by key, and a call left the queue after 1 s while streams stayed in it.

**Fix.** One read per member waits for the total. The timeout covers only the wait behind the key's own reads, so no
number of other readers refuses a call.

**Test.** `member_with_many_keys_gets_one_share` and `wait_for_other_keys_refuses_no_call`.

**Cost.** A call can take longer than 1 s where it was refused before.
