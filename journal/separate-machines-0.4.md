# Release 0.4 on separate machines

## The question

31 validators at 40,000 tx/s saturate a 32-core machine, so its runs measure processor queues, and their packets never leave
the loopback interface. Does the design of 0.4 hold when each validator has its own processors and a real packet path?
In particular: is K357's collapse gone, does optimistic mode return under load, and what does a key rotation cost?

The smallest cluster that answers this has 31 validators of 4 cores, and one load machine at each of the 8 sites.
