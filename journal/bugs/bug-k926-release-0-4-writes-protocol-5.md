# K926: release 0.4.0 opens a ledger of protocol 5 for writing (open)

**Found by.** A model-made test of the upgrade. The installed `replace-storage-secret` of 0.4.0 reported 10 verified entries of 30. The next start of 0.5.0 recovered all.

**Cause.** No format version changes with protocol 5, so 0.4.0 takes the new `inputs_digest` for damage.

**Fix.** None was tried yet. A later version in `ledger/format` before the first such block would make it refuse. `upgrade prepare` must then also activate on that format.

**Test.** `test_the_released_binary_refuses_to_write_a_ledger_of_protocol_5` is the expected failure.
