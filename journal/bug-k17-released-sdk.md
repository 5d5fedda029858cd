# K17: limits of the 0.1.0 SDKs (not fixed)

**Found by.** A model-made review of the changelog.

**Symptom.** A 0.1.0 SDK times out when it retries an id under a replacement key, and retries a newly invalid trade id until
the request expires.

**Cause.** It accepts only a certificate of its own key, and only a rejection whose cause it finds itself.

**Why no fix.** The released code cannot change, so a validator would have to send a response that it takes as final.
Recording the request would repeat a record, or admit an ambiguous trade id. Refusing the token would fail all its other
submissions with a false cause. This follows from the rules, and was not run. Nothing is recorded twice or reported wrongly;
the remedy is to upgrade the SDK. Current SDKs end such a request after f + 1 rejections (`bug-k86-rejected-request.md`), so
later rules will not repeat this.
