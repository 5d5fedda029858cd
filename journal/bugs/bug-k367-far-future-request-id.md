# K367: one far-future request id slowed its member's look-ups for good

**Cause.** A look-up skipped the runs of the request index only if its id was above the member's highest. The same rule made a backlog expensive: its ids are older than those that other
clients have just committed. In the last phase of `capacity.toml`, probing the filters of about 20 runs took half of the `ledger` thread.

| Option | Fault |
|---|---|
| Keep the ids ahead of the block's timestamp in a second range | One id an hour ahead and one a century ahead cover everything between |
| Keep the few highest ids exactly | A wrong clock produces thousands |
| **Each run states up to 8 intervals that cover the timestamps of its UUIDv7** | 128 bytes per run in the checkpoint |

Too many intervals lose their shortest gap, so the gap between the present and a wrong clock survives merges. A member that spreads its ids on purpose can fill the gaps. The other members' bounds then
still apply, as before. The runs of format 3 get one interval up to the highest id of any client, so a far-future id that 0.3.0 recorded keeps its effect on those runs until the index is rebuilt.

**Test.** `a_far_future_id_makes_no_later_id_of_its_member_read_the_index` overwrites the filters, and fails without the intervals.

**Gain under overload:** little, in one run on a busy machine. A backlog of 20 s makes each run span 20 s, so most runs of a 35 s benchmark are still probed. Only older runs are spared.
