# K1049: a payload for a retired encryption key was refused as `PredecessorMissing`

Found by a model-made test.

**Symptom.** Such a request, which had no `after`, timed out with "may still commit" and the last failure `PredecessorMissing`.

**Cause.** The API gave the builder's skip reason `RetiredRecipient` an existing code, because an earlier SDK takes an unknown one for a failure of the validator.

**Fix.** The refusal reason `retired_encryption_key`, which an SDK's timeout explains. It stays a refusal, and no final rejection: the key can be registered again, and an SDK
encrypts its own pending record again. An SDK of 0.5.0 changes its validator on it, which costs time only.

**The other skip reasons.**

| Skip reason | Answer | Finding |
|---|---|---|
| `Duplicate`, `Expired`, `TradeId`, `Governance`, `QuotaExhausted`, `EarlyMayCreate` | Each its own | True |
| `AfterMissing` | `predecessor_missing` | Also given if `after` names a rejection. The SDKs look that up and fail with `PredecessorFailed`. The API reference now says so |
| `GovernanceLimit` | `overloaded` | True: it is a limit per block, and a retry succeeds |
| `Unauthorized`, for invalid or repeated evidence | `unauthorized` | No caller sees it: only validators sign evidence entries |

**Test.** `test_the_refusal_of_a_payload_for_a_retired_key_names_that` in `system_tests/test_encrypted_refusals.py`.
