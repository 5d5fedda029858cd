# Tests that release 0.4.0 loosened

A model-made review of e5f01e5..7e72eb0a listed them. Each limit was restored and run. One that fails is an expected failure beside the looser test.

| Test | Result with the earlier limit |
|---|---|
| `goodput_holds_when_validators_return_to_slow_links` | It now asserts the violations first, so the tolerated run hides none |
| A rotation 10 s after a rise of the delay, within 720 ms | 740 ms, which is now the limit of a plain test: [K892](bugs/bug-k892-pacing-after-a-delay-rise.md) |
| A grant of 5,000 bytes/s on a downlink of 30,000 | 1,900: [K893](bugs/bug-k893-grant-on-a-slow-downlink.md) |
| Another stream commits while the verification pool is blocked | It waits: [K894](bugs/bug-k894-blocked-verification-pool.md) |
| A stall of 3,400 ms as a long round trip ends | 5.008 s: [K263](bugs/bug-k263-stale-silence-timeout.md) |
| The queue of a full lane, with the real clock | `queue_stays_bounded_while_commits_pause` passes |
| `overflow_is_reported_when_sending_works_again` | Unchanged: the transport specifies that frames may pass a lost lane chunk |
| System tests that skipped without root or a namespace | They now fail instead |
