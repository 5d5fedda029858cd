# K33: `submit --file` recorded a trade's rows out of order

**Found by.** The model-made command test.

**Symptom.** After a restart of the gateway, a shipment preceded its letter of credit, with exit status 0. Rows of other
trades had been recorded earlier.

**Cause.** One chain of `after` fields ran through the rows of all trades of a stream. A recorded row in it, which a file
with only explicit ids never looked up, cut the chain. So could a conflict, or a concurrent run that spread the trades over
streams differently.

**Fix.** Each trade is its own chain under the rules of `bug-k32-ordered-retry.md`. Two runs of one file therefore sign the
same order. All streams share one connection pool for look-ups, because a key has 32 connections per validator.

**Test.** The `run_file_command` cases of `clients/python/tests/test_ordering.py`: each new row names the one before it, or
is in a later block. All 12 failed with bf8be8d.

**Cost.** A trade with 3 to 17 rows in flight takes one commit per two rows. This was not measured.

**Later change.** The links of [K150](bug-k150-concurrent-row-order.md) ended the wait: a row commits only behind this file's copy of its
predecessor. The test now requires that link.
