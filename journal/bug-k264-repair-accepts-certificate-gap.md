# K264: certificate repair accepts a source with the same gap (open)

**Found by.** The model-made test of the storage fixes.

**Symptom.** Two of four validators lost their stored certificates and started together. In 4 of 9 runs a gap remained,
although two peers were intact. No entry is lost.

**Cause.** The repair takes the first witness's offer, however few certificates it has. `replace_heads` then marks the
unfilled records as erased, so no later check fetches them.

**Fix.** None was attempted, for lack of time. The repair should ask further witnesses while its offer leaves a gap.

**Test.** None yet.

**Cost.** None.
