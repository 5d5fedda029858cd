# K926: release 0.4.0 opened a ledger of protocol 5 for writing

**Found by.** A model-made test of the upgrade. The installed `replace-storage-secret` of 0.4.0 reported 10 verified entries of 30. The next start of 0.5.0 recovered all.

**Cause.** No format version changed with protocol 5, so 0.4.0 took the new `inputs_digest` for damage.

**Fix.** Before the first block of a later protocol than 4 is stored, `ledger/format` durably gets version 5 and that protocol. Release 0.4.0 refuses the version, and this and later releases refuse a
protocol that they lack. A ledger of protocol 4 keeps version 4, so 0.4.0 can still take it back before the activation. `upgrade prepare` reads the same field, which replaces its search for the last block.

**Rejected.** Raising the version at each first start of 0.5.0. A validator that was restarted into 0.5.0 by mistake could not return.

**Tests.** `test_the_released_binary_refuses_to_write_a_ledger_of_protocol_5`, the former expected failure, `format_file_states_the_protocol_of_the_blocks` and `ledger_of_a_later_protocol_is_refused`.

**Cost.** Two fsyncs before the first block of a protocol. Release 0.4.0 no longer verifies a directory or a backup of protocol 5; it still verifies an archive.
