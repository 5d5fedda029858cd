# K850: `/v1/lookups` calls a rejected id absent

**Found by** a model-made test of release 0.4.0.

**Symptom.** The item of a rejected id is `null`, which the specification defines as absent.

**Cause.** The HTTP handler always excludes rejections, and the specification does not say so.

**Fix.** The specification says that the route finds only records, as `ledger.proto` does by default, and that `GetOutcome` returns a rejection. The
route is unchanged.

**Test.** `test_a_lookup_over_http_finds_a_rejection_or_its_specification_excludes_it` in `system_tests/test_rejections.py`. It fails without the fix.
