# K27: `Follow` filters were not counted

**Found by.** The model-made stress test.

**Symptom.** One key held 2.4 GB of a validator's memory with 3,840 filters.

**Cause.** A message's reservation ended with its request body, while the handler kept the decoded arguments.

**Fix.** A reservation lasts as long as its call, and includes the query string. A decoded filter is about a sixth
larger than its message; that difference is not counted. Two more instances came from reading: a submitted request was a
slice that kept a padded 1 MiB buffer alive, and is now copied; and a submission stream's unread decisions, which hold
their requests, are now charged to its connection.

**Test.** `filters_of_open_followers_count_toward_the_limit_of_their_key` and
`unread_decisions_count_toward_the_limit_of_their_connection`. The copy has no test.

**Cost.** One copy of each request at its ingress validator. A key can hold about 120 filters of the largest size. Unary
submissions count toward the key's 64 MiB until they are answered.
