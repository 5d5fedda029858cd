# The threads of the API

**Problem.** One thread served all clients, and saturated at 30,000 to 60,000 requests/s. After an outage the survivors take several times their own load.

**Method.** `peak.toml` scaled to 10 validators, 800 clients and 16,000 tx/s, on 10 hardware threads of a machine that also ran compilers. The figures are `perf` samples of
the `api` threads over 7 s, as microseconds per own request. Each figure is one run, and runs of one variant differ by up to 18%.

| Variant | us per request |
|---|---|
| One thread, which verifies signatures singly below 2 MB/s | 110 |
| Four threads, with each new connection on the one that has the fewest; the pool verifies | 101, 111, 119 |
| One thread; the pool verifies | 81 |
| The same, pausing for up to 2 ms before it polls for events | 73 |

**Wrong guess:** that spreading connections is free. Four mostly idle threads cost about 35% more than one, in wake-ups and cold caches. The number of connections does not
show the load either: the busiest validators of `peak.toml` and `capacity.toml` have about as many, for 10,000 and 180,000 requests/s.

**Decision.** There are up to four threads, and one is active at first. A thread that uses half a processor for 100 ms doubles the active ones, and 2 s in which none uses a fifth
halve them. A connection's tasks and its socket move at their next poll, so there is no timer. Each thread polls admission itself, because a separate task would cost a
wake-up per request. The pause was not kept: it gains 10% of this thread, and delays both the request and the reply.

The API no longer verifies signatures. That path dates from a pool with a fixed pause of 6 ms, and took 40 us per signature. A job that finds the pool idle now starts at once.

**K368.** The input delay is the time that a yield takes. Tokio prefers a thread's local queue, so the yield passed the replies that the append thread had woken. These runtimes check
their remote queue first (`yield_waits_for_the_tasks_that_other_threads_woke`), and admission uses the longest delay of any thread.

**Open.** The profile is flat: no function in user space has 3% of the thread, and the kernel has a quarter. A request id that is no recent UUIDv7 is still looked up on the API thread, which may
wait for the disk.
