# K150: a row that another system recorded meanwhile broke a trade's order

**Found by.** The model-made client test.

**Symptom.** During a restart of the gateway, another system recorded an urgent row of the file, after its look-up. A
shipment then preceded its letter of credit, with exit status 0.

**Cause.** The chain of `after` fields ran through that row, of another trade, and any request with its id satisfies it.

**Fix.** That of `bug-k33-file-order.md`: a row names only its own trade, and with fewer than 16 rows of the trade waiting no
look-up is trusted.

**Test.** `test_a_row_never_depends_on_an_id_of_another_trade_or_submitter` in `clients/python/tests/test_ordering.py`.

**Cost.** 50,000 rows with ids on four validators took 2.6 s in one trade, 1.0 s in 10 and 1.0 s in 10,000, against 2.0, 0.7
and 0.5 s. These are single runs of a test build against the optimized bf8be8d, on a busy machine.

**Still open.** With 16 or more records of one trade or ordered client waiting, the same race remains if the other submitter
records one of those very ids. `test_a_backlog_keeps_its_order_if_another_client_records_one_of_its_ids` in
`clients/python/tests/test_ordering.py` shows it, and is expected to fail. A client can close it only by never having more
than two records in flight, which at 300 ms per commit allows 7 records per second where 3,300 are documented. Closing it at
full speed needs a new block rule.
