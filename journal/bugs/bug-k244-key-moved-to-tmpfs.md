# K244: a rotation moved the only copy of a key to tmpfs

**Found by.** The model-made test of K228's fix.

**Symptom.** With `validator.key` linked to tmpfs, the validator had only its retired key after a reboot.

**Cause.** That fix wrote the new key to the link's target and deleted `next-validator.key`, wherever the target was.

**Fix.** A durable key is never moved to tmpfs or ramfs. Such a target is treated like a mount.

**Test.** `test_a_rotated_key_survives_the_loss_of_a_linked_tmpfs`, which fails without the fix.

**Cost.** The operator must provide the new key, as for a mount.
