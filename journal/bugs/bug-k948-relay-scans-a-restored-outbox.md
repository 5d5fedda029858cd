# K948: after a restore, the relay scans the outbox for each row

**Found by.** The first model-made run of `test_only_trades_with_a_bad_row_stop_behind_nginx_under_faults` with 100,000 rows, which failed at its last wait of 120 s.

**Symptom.** After the restore the relay recorded 190 rows a second instead of 500 to 700, until PostgreSQL had analyzed the table. The machine was saturated.

**Cause.** A restored table has no statistics. PostgreSQL then also used the index of `id` to find a row's predecessor, and so read all lower ids for each row:
161 ms per query with 84,000 rows. That grows with the table, up to the relay's database timeout.

**Fix.** A subquery with `OFFSET 0` finds the predecessor by its request id alone. The same query takes 4 ms.

**Test.** `test_the_relays_query_reads_few_rows_of_a_restored_table` counts the rows in the query's plan. It fails without the fix.

**Cost.** None.
