# K806: an edited offset got a valid MAC

**Found by** a model-made test.

**Symptom.** The offset of the manifest's certificate was set to 1 TB. The validator stated that as its durable length, so `backup` of its intact ledger failed.

**Cause.** No vote covers a certificate's offset, but recovery retained bytes up to it, and the next sync authenticated that end. The same happened
to a later certificate that was put into an open ledger, and to `durable-length` after `format` was edited to version 3.

**Fix.**

- Without an authentic length, only stored bytes are retained.
- A distant segment can make a false offset look stored. So the retention also ends when the head reaches the block of the last retained certificate, if that states all of it.
- A validator takes the length of an earlier format only from a certificate, which its block can refute in that way.

The sweep also found that a segment length of 0 in `format` failed the start with the decoder's message, and that an offset of 2^64 - 1 overflowed. Both are repaired now.

**Tests.** `edited_fields.rs`: the sweeps, `open_ledger_drops_the_false_offset_of_a_later_certificate` and `start_authenticates_no_length_from_the_files_of_an_earlier_format`.

**Cost.** None measured. In a backup, a false offset or length still causes a refusal that names the missing bytes, because it looks like a lost end.
