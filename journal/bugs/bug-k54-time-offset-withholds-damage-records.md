# K54: `ledger_time_offset_s` withheld damage records

**Found by.** The model-made operations test.

**Symptom.** With an offset of a year, a second edit was repaired and not recorded.

**Cause.** The reporter compared the raw system clock with the ledger time of the last record.

**Fix.** It uses the time that the next block would have: the validator's block time, or the head's if that is later.
The validator's other reads of the system clock only date files and notices.

**Test.** `test_the_interval_between_damage_records_follows_ledger_time`, which fails with bf8be8d.

**Cost.** None.
