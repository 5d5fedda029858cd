# Upgrades: stage a binary, and execute it at a seal

**Problem.** Each release so far needed all 31 operators to stop at once. A binary that speaks two protocols would double the code that needs a safety argument.

**Decision.** The registry records stagings and the approval (G7). The activating seal is an ordinary set change. After it the old binary is a follower,
because `ChainState::apply_block` refuses every block of a later protocol, and one task executes the staged binary. So a voter at the seal, a validator that
missed it, a replica and a restart after a power loss share one path.

| Question | Choice | Rejected |
|---|---|---|
| Can a staging be withdrawn once all have staged? | No: the activation is latched | Evaluating it per block. A liar could then make the set change due and not due in turn, and a block could contradict its own seal |
| A candidate whose Match arrives meanwhile | It waits for the next set | It would join without the binary, as one more fault |
| How an old binary finds the new one | The links `staged-binary` and `active-binary` | A field of the ledger or of `config.toml`: the old binary may no longer read those |
| Is the staged file still usable? | It is executed every 2 s, and withdrawn if that fails | A stored digest, which misses a deleted library, and forbids a corrected build at that path |
| Who may name the binary? | It must be outside the data directory, and no unrelated user may own it or a directory above it | A MAC: the old binary would need the storage secret in a future format |

**Test.** `KIRAVALE_NEXT_PROTOCOL` builds the same source with the next number. `system_tests/test_upgrade.py` (model-made) activates that on seven validators:
with two that lie about their staging and vanish, two that miss the seal, and a power loss on all at each step. It cannot test a migration, because none exists yet.

**For the next protocol.** Its binary must not migrate files before the ledger has activated it, if an operator starts it early. A ledger that it founds must start
with its protocol, and not with `INITIAL_PROTOCOL`. It must keep `upgrade protocol`, `upgrade prepare`, the arguments of `run`, and the frozen frames.

## Protocol 5

| Question | Choice | Rejected |
|---|---|---|
| How does a new ledger start with protocol 5? | `inputs_digest` covers the block's protocol, and the first block sets the ledger's | Version 2 of the genesis file, which every client of 0.4.0 refuses |
| What does 0.5.0 do on a ledger of protocol 4? | It builds that protocol's blocks, byte for byte, and links only to 0.5.0 | Refusing to start: 0.1.0 to 0.3.0 would need two upgrades, and their vote logs would have to pass through 0.4.0 |
| How does such a cluster activate 5? | The running binary counts as staged | Activating at the start, for which no certificate exists |

A client that replays only entries takes a new ledger for one of protocol 4. It reads neither the protocol nor the quotas from that registry.

## Protocol 6

| Question | Choice | Rejected |
|---|---|---|
| What makes 0.5.0 refuse such a ledger? | The protocol field that format 5 already has | Format 6: no file's layout needs it |
| Which stored states guard the new BFT mode? | Clusters that the real 0.5.0 left in a handover, with unfinalized proposals, and in an open view | The fixture of the earlier releases alone, whose logs end in optimistic mode |
| How do tests get a ledger of protocol 4? | From the fixture of 0.4.0 | Building two releases in CI |

A wrong guess: killing one of four validators does not hold BFT mode, because optimistic mode continues with a quorum. The generator stalls the leaders once, and the missing validator then prevents the seal.
K820 and K1033 are bugs of the binary 0.4.0, so their tests now assert the correct behavior of 0.5.0, and nothing runs the old ones.
