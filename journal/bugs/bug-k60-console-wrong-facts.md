# K60: the console stated false facts

**Found by.** The model-made console test.

**Symptom.** Nine cases, among them a green "Optimistic" without a quorum, height 0 for an unknown height, the reporter
shown as an evidence entry's only member, and entry 125 for the search `12,5`.

**Cause.** Unknown values were shown as known ones, cluster-wide facts came from one validator's status, and text was
normalized on its way in or out.

**Fix.** The quorum follows from the validators that a majority hears and that may be voting. Unknown phases and heights
are shown as unknown. Blockers include what each validator says about itself. Rates are not computed across a gap in the
samples. Evidence names the accused and the offense. Trade ids keep their spaces, commas must group thousands, and a
search by id alone says which entries it covers.

**Test.** In Chromium: `test_partly_started_cluster_is_shown_as_it_is`,
`test_trade_ids_are_shown_whole_with_their_spaces`, `test_throughput_ignores_the_samples_before_a_gap`, and new
assertions in the tests of searches and flags.

**Cost.** None.
