# K620, K520: goodput falls on a slow link with contended processors (reduced)

**Found by.** `goodput_holds_when_validators_return_to_slow_links`, which failed 8 of 20 contended runs ([full-uplinks.md](../full-uplinks.md)). The traces and their analysis are model-made.

**Method.** Debug builds ran that workload on four shared cores, beside busy loops, builds or simulations. Temporary logging showed each link interval, and what each lane waited for. Each figure is one run.

| Cause | Evidence | Fix |
|---|---|---|
| The outbound loss divided the losses of a round trip ago by the datagrams sent now | After a fallback to TCP two validators saw 79% loss, where 37% is the most possible. They measured 34 and 36 of 60 Mbit/s, and were below 45 for 10 s | Feedback carries the received and the lost count of the same datagrams |
| Starved processors lower the traffic and delay it. That passed for an overload at the low rate, and the end of the delay confirmed it | Half of ten contended runs had measurements of 23 to 39 Mbit/s. A downlink's caps every grant. Two such downlinks left 65% of the goodput, in a run that allowed less for lateness | A measurement under 90% of what the link has recently delivered is rejected, unless the overload lasts. A downlink that then delivers more discards its measurement |
| **Open:** a send window takes the waits for a processor for a lane backlog, and shrinks although less load does not shorten them | With correct estimates, the busy lanes waited for their windows for 60 to 100% of the time, and sent 20 to 40 Mbit/s | None |

The earlier guess, that thread lateness hides the queue, was not the cause: allowing less for it made false measurements more frequent.

A model-made review then found that an overload with only rejected measurements can make a standing queue the baseline. Measuring it first caused [K1010](bug-k1010-transient-delay-lowers-estimate.md), so that stays.

**Tests.** `outbound_loss_fraction_is_that_of_the_reported_datagrams`, `short_delay_at_a_low_rate_does_not_lower_the_estimate_below_the_recent_rate` and
`downlink_that_delivers_more_than_its_measurement_returns_to_the_configured_rate`. We saw only the second fail without its fix. `link_that_slows_down_is_measured_below_its_recent_rate` guards a real slowdown.

**Cost.** A link that really slows down is measured 0.3 s later, or only at its next overload if its queue stops growing sooner. Two bytes of the feedback have another meaning in protocol 5.

**Failed attempts at the open cause,** beside eight busy loops. The validators got 1.4 to 1.6 cores whatever they did, and 2.8 when alone, so these runs also lacked processor time.

| Variant | Goodput after the return |
|---|---|
| None | 0.98, 0.89, 0.82 |
| 150 ms more of a lane's delay count as normal | 0.97 |
| The scheduler catches up by 40 ms, not 12 | 0.72, 0.63 |
| Both, and 30% of the allowance for lateness | 0.65, 0.70 |

Beside four simulations the fixed build had 0.84, 1.02 and 0.99, so the test can still fail. Its run beside CI's other jobs remains the expected failure.

With the fix of [L11](bug-l11-returning-validators-stay-behind.md), runs at load averages of 94 to 145 on 32 cores had 1.00, 0.81 and 1.00, and the validators caught up only after the load.
At 220 they got 0.8 cores, the generator lagged, and the goodput was 0.23 with that fix and 0.21 without.

**K520.** TCP gives no samples, but we could not reproduce a collapse there: with UDP blocked throughout, the goodput was 0.99 and the longest gap 0.8 s, because the lane backlog limits the load.
We did not add timestamps to TCP. Slow start delays every path at once, and would be measured as a slow link.
