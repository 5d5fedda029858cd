# K841: a Python retry lost its stream conditions or its recipients

**Found by.** A model-made test.

**Symptom.** A `Record` had a generator as `streams` or `recipients`. Its second submission was recorded without a condition, or for no recipient.

**Cause.** Each submission drained the iterator, and an empty list is a valid value. `StreamUpdate.writers` had the same mistake.

**Fix.** These fields must be collections, as their types say. Any other value raises `TypeError` before anything is sent. Copying the iterator when the record is built
would have left a second record that shares it with an empty list.

**Test.** Three cases of `test_a_wrong_argument_is_named`.

**Cost.** None for a program that follows the types.
