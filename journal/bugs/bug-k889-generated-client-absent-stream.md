# K889: a generated Java client cannot read an absent stream

**Found by.** A model-made test on real processes.

**Symptom.** Its deserializer refuses `"writers": null`.

**Cause.** The specification nests a `oneOf` in a nullable one. The test checks that form, and does not run the generator.

**Fix.** The field is one flat `oneOf`, with null. The script that runs OpenAPI Generator 7.29.0 then reads version 0.

**Test.** `test_the_specification_nests_no_alternative_in_a_nullable_one` in `system_tests/test_gateway_bugs.py`. It fails without the fix.

**Cost.** None. Responses are unchanged.
