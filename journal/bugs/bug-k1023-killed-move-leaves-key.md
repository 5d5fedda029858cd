# K1023: a killed key move left a private key in the key directory

**Found by** a model-made test on real processes. Release 0.4.0 has it too.

**Symptom.** After a kill between the write of the new key and its rename, `.tmpXXXXXX` kept that key, also once it was retired.

**Cause.** The temporary file had a random name, which only its own process removed.

**Fix.** It is the target's name with `.tmp`, and the repeated move deletes it first.

**Test.** `repeated_move_leaves_no_temporary_copy_of_the_key`. The script that showed the bug passes once its kill also matches the new temporary name.

**Cost.** None.
