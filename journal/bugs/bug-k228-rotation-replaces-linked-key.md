# K228: a rotation replaced a linked key, and kept the old one

**Found by** the model-made operations test. With `validator.key` as a symbolic link, the new key ended on the data volume,
and the old one stayed on disk.

**Cause.** The rotation renamed `next-validator.key` over the link.

**Fix.** A regular next key is written atomically to the link's target, and then removed. A linked one replaces the link, and the old
target is deleted. A crash between the two steps leaves the second file behind, and the validator runs with the new key.

**Test.** Both cases of `test_a_linked_key_stays_off_the_data_volume` failed without the fix.

**Cost.** A target that the validator cannot replace is treated like a mount: the operator must provide the new key.
