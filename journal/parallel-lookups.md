# Parallel look-ups

## Problem

The builder and the API threads read the request index and the stream states themselves, one key at a time. With the index in the page cache, four
validators committed 47,000 updates a second to six million streams. With it evicted they committed 1,100, and stopped for 7 s (K1090, K551).

## The limit

fio with `O_DIRECT` on the test machine's virtual disk, while builds used it:

| Random reads | Per second |
|---|---|
| 4 KiB, one at a time | 11,700 |
| 4 KiB, 16 in flight | 33,200 |
| 4 KiB, 128 in flight | 78,600 |
| 64 KiB, 32 in flight | 27,800 |

An update of an uncached stream takes one read of a 3,144-byte page, and a second if that page overflows. A new random id takes one read for each run whose filter is
not resident, which is each run above 8 million keys. So a serial reader gets about 10,000 a second, and the disk 79,000, which four validators on one machine share.

## Options

| Option | Result |
|---|---|
| Scoped threads at the start of each build (the prototype) | 10,000 evicted updates a second. The vote still waits for the disk, a slow build still enlarges the next, and 16 threads keep only 16 reads in flight |
| Only warm the page cache when a batch arrives | Not built. The builder keeps the system call and the MAC, which are most of its time, and a page can be evicted in between |
| io_uring | Not built. It needs unsafe code, and container runtimes commonly deny it. `POSIX_FADV_WILLNEED` gives the same queue depth for one more system call per read |
| A cache by key, which commits invalidate | Not built. Every commit would write to it, and a missed invalidation forks the ledger |
| **Results by batch, each with the ledger length that it covers** | Built |

## Design

**Search.** A task takes 64 requests. Each key stops at the first filter block or page that is not in memory. The task announces all those reads, performs them, and repeats.
Eight threads therefore keep up to 512 reads in flight.

**Exactness.** A result covers a prefix of the *committed* ledger, so no fork, merge, key replacement or repair changes it, and nothing is ever invalidated. The builder adds
what the memtables hold, and its own uncommitted blocks. That is the whole chain if the oldest memtable starts within the prefix, which each look-up checks under the lock that guards the memtables.
The flushed memtable was already kept for proofs, so a result stays usable for at least one checkpoint interval. An older one is looked up again, for the whole block at once.
A failed or cancelled task just has no result. Reopening the ledger drops all results.

**Start.** The driver starts a batch's look-ups when the core logs it. Its arrival on the link would be earlier by a round of the core, but then a peer's refused batches would cost reads.
A batch of new UUIDv7 without updates starts no task, so the usual load pays one comparison of intervals per request.

**The bound on a block.** A limit on the look-ups of one block would be a block rule, and no one number suits both a cached index and a slow disk. Instead a batch is verified only after its
look-ups, and own requests enter the lane only after those of their streams. A leader orders only verified batches, so its build waits for no disk, and the block holds what its disk has finished since the last one. Validators
with an equal disk have then finished the same batches. The wait is a verification backlog, which F3 already turns into lower grants. A voter with a slower disk waits in its build, with priority over other
look-ups, and that is a build backlog. The core did not change.

Not covered: a faulty leader can order up to the lane quotas at once, and the predecessors of a leader's own requests are not awaited. Both are looked up in parallel.

**Admission.** See [K551](bugs/bug-k551-index-read-on-api-thread.md). Clients' look-ups have the lowest priority, and a session has one task at a time.
Moving the first look-up behind verification would have been simpler, but a retry would then need room in the lane, and its reply would bypass the read budget.

## Tests

The property test drives a ledger and a builder with `MemoryIndex` through batches of any age, forks, appends on another thread, checkpoints, merges, key replacements and repairs. It found
K1091 in the reference. Of five mutations of the currency check it caught four. The fifth needs checkpoints between two look-ups of one build, and now has a unit test.

## Measurements

`cargo run --release -p kiravale-ledger --example lookup_benchmark -- DIRECTORY KIND COUNT`: one ledger, no signatures, and the index evicted every second. **The machine was busy,** with a load average of 60 to 160 on 32 processors,
so only large ratios count. Each cell has both phases of one run, in requests a second. The old code is a57658c5 with the same program, less its prefetch.

| Ledger | Index | Before | After |
|---|---|---|---|
| 6 million streams | Cached | 72,000, 69,000 | 116,000, 105,000 |
| | Evicted | 8,200, 9,600 | 105,000, 104,000. Two later runs had 73,000 to 100,000 |
| 30 million random ids | Cached | 142,000, 206,000 | 242,000, 255,000 |
| | Evicted | 4,700, 14,900 | 180,000, 251,000 |

The evicted rates exceed the disk's limit because a page that was read stays cached for the rest of that second. That matters most for the ids: their one large filter has 46 MB, or 11,000 pages. At 3 billion records about nine filters
are not resident, and they total 6 GB. With none of that cached, the limit is 79,000 / 9 = 8,800 random ids a second. That was not measured.

A wrong first measurement had 61,000 and 84,000 evicted ids for the old code: the paced merge had not finished, so every filter was still resident. The benchmark now waits for it.

The builder's thread takes about 4 µs per update on that machine. Searching a page's bytes instead of decoding its 36 records removed about a tenth of the look-up threads' samples in the profile. Its gain in rate was below the noise.
Waking one thread per task was a visible part of the caller's time, so the threads now wake each other. That gain was not measured alone.

**Four validators.** The reproduction at half its size, three million streams, one run each, with release builds without LTO:

| | Load average | Of 20,000 offered | Longest commit gap | Switches |
|---|---|---|---|---|
| a57658c5 | About 20 | 1,440 a second | 7.5 s | 1 |
| This change, on the consensus core of 0.5.0 | About 80 | 14,900 a second | 0.7 s | 0 |

The disk's limit for four validators is about 20,000 without cache hits. **Not run, for lack of an idle machine:** the full size, 100,000 cached updates a second on a cluster, 30 million random ids on a cluster,
the core of protocol 6, and the cost at the peak load of 31 validators.
