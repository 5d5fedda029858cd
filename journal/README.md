# Journal

One entry per key decision: the problem, the options with their figures, and what failed. An entry describes the system when it was written,
and [the manual](../README.md#documentation) describes today's. [bugs/](bugs) has the entries of numbered bugs.

## Consensus

- [What the design takes from Abstract and Aliph, and where it departs](abstract-and-aliph.md)
- [Agreed leaders and their timeouts](agreed-leaders.md)
- [BFT mode: a leader per view, or a pipelined term](bft-terms.md)
- [When a link leaves UDP](circuit-breaker.md)
- [What counts as progress](commit-gap.md)
- [The commit rule: unanimous only, or dual](commit-rule.md)
- [A level-triggered core, and one vote type](consensus-core-structure.md)
- [Five liveness gaps that a review of the first core found](core-liveness-review.md)
- [The model check and the review of header votes](header-vote-model.md)
- [A quorum orders, and a majority stores](header-votes.md)
- [Ledger time and a fast clock](ledger-time.md)
- [An owner evicted its own batches](owner-eviction.md)
- [Reconstruction when only a majority stores](reconstruction-without-data.md)
- [Rules that differ from the paper design](protocol-changes.md)
- [Pauses between rounds](round-intervals.md)
- [The safety kernel](safety-kernel.md)
- [A seal that only one validator committed](seal-held-by-one-validator.md)
- [Collectors per site, and commit votes where they gain time](site-collectors.md)
- [The terms of stalled leaders](stalled-leaders.md)
- [What a flapping or slow validator costs the clients](switch-cost.md)
- [Pauses between terms](term-boundaries.md)
- [Votes: all-to-all or aggregated, Ed25519 or BLS](vote-aggregation.md)
- [Fewer messages and verifications in optimistic mode](vote-routing.md)
- [Withheld and multiplied batches](withheld-batches.md)

## Links, dissemination and catch-up

- [Padding for links without UDP (K6)](blocked-udp.md)
- [Catch-up](catch-up.md)
- [One event loop for all sessions, and quiet idle links](event-loop.md)
- [Fetches must not feed themselves](fetch-storms.md)
- [Receivers grant rates, and one deadline remains](flow-control.md)
- [Model-made review of the policy rules](flow-control-review.md)
- [Full uplinks (K357, K10, K620)](full-uplinks.md)
- [Using more of the link](link-capacity.md)
- [Measuring the link](link-estimate.md)
- [Overload without a switch](overload.md)
- [Packed batches](packed-batches.md)
- [Where a validator's packets and waits go](packet-budget.md)
- [Fewer datagrams, and bursts of loss](packet-count.md)
- [Packet loss: TCP, QUIC or datagrams with parity](packet-loss.md)
- [Relays carry a busy lane](relays.md)
- [Returning validators](returning-validators.md)
- [Send windows, and the work that overload wasted](send-windows.md)
- [One member sends half of the load](skew.md)
- [Parity over a sliding window](sliding-window-parity.md)
- [Validator transport](transport.md)
- [What the transport costs at peak load, and what a lost packet costs](transport-cost.md)
- [One scheduler for the uplink](uplink-scheduler.md)

## Storage

- [The ledger check yields to congestion](check-pacing.md)
- [Checkpoints and archives from commit certificates](checkpoints.md)
- [Look-ups on a cold ledger](cold-lookups.md)
- [Unreadable blocks, and a lasting record of damage](damage-records.md)
- [The ledger in an object store](object-store.md)
- [Parallel look-ups](parallel-lookups.md)
- [The deduplication index](deduplication-index.md)
- [Calls that truncate, overwrite or delete](destructive-calls.md)
- [Locking a data directory](directory-lock.md)
- [Building and appending on two threads](ledger-pipeline.md)
- [The short integrity check](short-integrity-check.md)
- [Storage layout](storage-layout.md)
- [Ledger format 4: one manifest](storage-manifest.md)
- [Storage quotas (K15)](storage-quotas.md)
- [A storage secret that outlives the validator key](storage-secret.md)
- [MACs for what no certificate covers](stored-state-authentication.md)
- [Finding and repairing edits](tamper-repair.md)
- [A copy of each file's last sector](torn-sectors.md)
- [Edits of the trade index](trade-index-authentication.md)
- [The vote log's second format](vote-log-format.md)
- [Recovery from more than f lost vote logs](vote-log-reconstruction.md)
- [A restart cannot be safe without trusting the vote log](vote-log-rollback.md)
- [Every BFT epoch re-reads every byte](whole-reread.md)
- [The tail of a vote on a real disk](write-back.md)
- [Payloads written once or twice, and look-ups on the hot path](write-path.md)

## Governance, set changes and formats

- [Evidence and flags](evidence.md)
- [Evidence for a member's record, and against a replica (K132, K13a)](evidence-by-member-and-replica.md)
- [A rejected governance entry is canceled, and an addition proves its key (U7, K329, K355)](final-governance-outcomes.md)
- [The formats of release 0.4.0, specified together](format-4.md)
- [Identity by member](identity-by-member.md)
- [Links outlive validator sets](links-outlive-sets.md)
- [Entering a validator set in memory, and planned stops](live-set-change.md)
- [Validators refuse old programs](old-programs.md)
- [Ordinary operations](ordinary-operations.md)
- [Upgrades: stage a binary, and execute it at a seal](protocol-activation.md)
- [Review of the live set change and of planned stops](review-of-the-live-set-change.md)
- [The node's services outlive a validator set](services-outlive-sets.md)
- [What the chain state keeps across a set change (K500)](set-change-state.md)
- [Changing the validator set](validator-set-changes.md)

## Clients and interfaces

- [What an API connection may hold](api-limits.md)
- [Request ids for rows of a file](bulk-submission.md)
- [Client authentication: signed bearer tokens, not client certificates](client-authentication.md)
- [Retry and failover in the SDK](client-failover.md)
- [Clients follow latency](clients-follow-latency.md)
- [The fixed cost of a command](command-start-up.md)
- [Confidential payloads](confidential-payloads.md)
- [Credit before bytes, and waiting is not failure](credit-and-waiting.md)
- [An absent value of a JSON Lines export is an empty string](export-columns.md)
- [How soon a client leaves its validator](failover-time.md)
- [A stateless gateway on the client core](gateway.md)
- [HTTP/JSON on the gRPC port, and a console that runs beside the browser](http-and-console.md)
- [The caller names an import](import-ids.md)
- [Linearizable reads by default, and the read lease](linearizable-reads.md)
- [Timelines, filtered subscriptions and times](long-reads.md)
- [A failure in ordered mode ends only by an explicit action](ordered-mode-failures.md)
- [Keys in tokens and encrypted files, read-only keys and labels](protected-keys.md)
- [The Python SDK binds the Rust client](python-on-the-rust-client.md)
- [The Python SDK's transport and signatures](python-sdk.md)
- [Read receipts](read-receipts.md)
- [The size of replies, and the pauses around the lane](reply-size.md)
- [Input that is recorded exactly or refused](rows-of-other-files.md)
- [Limits belong to calls, not to connections](shared-connections.md)
- [Standby connections and peer reports](standby-connections.md)
- [Streams: records with conditions](streams.md)
- [Pacing the clients that know no credit](upload-pacing.md)

## Speed and measurements

- [The threads of the API](api-threads.md)
- [The baseline](baseline.md)
- [Limits of release 0.5.0, and the targets](limits-of-0.5.md)
- [What the correctness fixes cost together](cost-of-the-fixes.md)
- [A validator's cost per record](cost-per-record.md)
- [The cost per record on a saturated machine without IFMA](cost-without-ifma.md)
- [Hashing, code generation and the core's profile](hashing-and-code-generation.md)
- [Where the latency of `peak.toml` goes](latency-breakdown.md)
- [CPU cost of building, committing and checking blocks](ledger-thread-cost.md)
- [Getting 31 validators to 40,000 tx/s on one machine](peak-load.md)
- [The first runs on 31 machines](real-machines.md)
- [Peak load on one machine without AVX-512 IFMA](saturated-machine.md)
- [Release 0.4 on separate machines](separate-machines-0.4.md)
- [Where the time of the main job goes](where-the-time-goes.md)
- [Batch verification of client signatures](signature-verification.md)
- [Where the main job's milliseconds went, and routing by slack](slack.md)
- [What the fixes of release 0.5.0 cost](cost-of-the-fixes-0.5.md)
- [A stage trace in the product](stage-trace.md)
- [Faults at peak load, 100 validators and 1,000 machines](thousand-machines.md)
- [Threading model](threading-model.md)

## Tests and tools

- [The reproduction scripts after the breaks of 0.4.0](adapted-reproductions.md)
- [Flaky tests and the duration of CI](flaky-tests-and-ci-time.md)
- [Fuzzing](fuzzing.md)
- [The history checker](history-checker.md)
- [Assumptions about libraries and the kernel](library-assumptions.md)
- [The load generator and fault injection](load-generator.md)
- [A simulator with finite resources](load-simulator.md)
- [Slow machines in the load simulator](simulated-slow-machines.md)
- [Local clusters: process cleanup and ports](local-cluster-cleanup.md)
- [Loss emulation](loss-emulation.md)
- [The model check of abort, handover and seal](model-check.md)
- [Mutation test of the protocol rules](mutation-test.md)
- [The independent promise check](promise-check.md)
- [Tests that had been loosened](restored-tests.md), and [those of release 0.4.0](restored-tests-0.5.md)
- [The simulator's design, and whether it finds bugs](simulator.md)
- [What the simulator found in the first core](simulator-findings.md)
- [The soak workload and its trend](soak.md)
- [Searching for stalls](stall-search.md)
- [The build profile of tests](test-build-profile.md)
- [Review of the fixes for wrong answers](wrong-answers-review.md)
- [The black-box check in the repository](black-box-check.md)
- [One test of every read against a faulty server](one-faulty-server.md)
- [Client tests that release 0.4.0 deleted or loosened](restored-client-tests.md)
- [Review of the tests that changed after release 0.4.0](review-of-changed-tests-0.5.md)
- [Review of the promises of release 0.4.0 in 0.5.0](review-of-the-promises-0.5.md)
- [Review of the tests that changed after release 0.5.0](review-of-changed-tests-0.6.md)
- [Other triggers of K1034, K1047 and K1046](other-triggers-of-the-wrong-answers.md)
- [Checks of the stall fixes](checks-of-the-stall-fixes.md)
- [Measurements of replaced code](figures-of-earlier-releases.md)
- [Checks of release 0.5.0 after its last fix](final-checks-0.5.md)
