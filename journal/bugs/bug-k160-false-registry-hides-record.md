# K160: one validator made the console deny a record

**Found by** the model-made test of the governance fixes.

**Symptom.** A search by request id found nothing after the home validator had changed a client key in its registry.

**Cause.** `search_request_id` took each member's keys from one validator.

**Fix.** It takes the list on which f + 1 validators agree, or the keys that f + 1 of 2f + 1 report, at the client's newest head or later.
No other caller of `GetRegistry` in the command, the console or either SDK trusts one answer, except the explicit `ValidatorClient`.

**Tests.** `test_a_false_registry_hides_no_record_from_the_console`.

**Cost.** The search calls every validator for each member.
