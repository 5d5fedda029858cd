# K9: catch-up can be slower than the ledger grows (open, with no test)

**Found by** model-made runs on [real machines](thousand-machines.md), and one of two runs of `catch_up_50gb.toml`. Optimistic mode returned only
after the load. Commits continued in BFT mode.

**Cause.** Not isolated. A validator that is behind also receives every live batch, so its link needs twice the ledger's rate.

**Tried.** In the load simulator, one of four validators on 100 Mbit/s links was down for 10 s at 8,000 tx/s. Optimistic mode had not returned
108 s later. But its downlink stayed full after the load too, with downloads of 8 MiB that the simulator's model of catch-up repeats after 2 s.
The real client does not work that way, so such a test would fail for the model's reason, and we added none. A test with real processes would
depend on the speed of the machine.

That run gave one lead in the real core: while it was behind, its fetches of blocks cost about 5,000 answers per second, or 13 Mbit/s, for a
chain that grew by 48 blocks.
