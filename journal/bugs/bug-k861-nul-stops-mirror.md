# K861: a stored trade id with NUL stopped the mirror

**Found by.** A model-made test of the connectors.

**Symptom.** PostgreSQL refused the event's `\u0000` each second, and no later record was copied.

**Cause.** Release 0.1.0 accepted such ids, and PostgreSQL's text cannot hold them.

**Fix.** The mirror replaces that escape sequence by U+FFFD. A field `trade_id_base64` in the gateway would have broken consumers that require `trade_id`.

**Test.** `test_the_mirror_passes_a_stored_trade_id_with_nul` in `system_tests/test_outbox_faults.py`.

**Cost.** None measurable.
