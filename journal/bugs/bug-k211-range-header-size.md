# K211: certificates did not count toward the size of a range header

**Found by.** A model-made reading of the storage code.

**Symptom.** A range with a certificate per small block was several times its target of 2 MiB. By calculation, that exceeds
the frame of 16 MiB with 64 validators.

**Cause.** Only the blocks were counted.

**Fix.** The certificates count too.

**Test.** `certificates_count_toward_the_size_of_a_range_header`.

**Cost.** None.
