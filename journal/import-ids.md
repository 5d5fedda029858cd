# The caller names an import

**Problem** (K3, K335, K36a, K302, K202, N1, K347). `submit --file` identified a file by its rows, and guessed whether an identical row was a
retry or a further event. After January's file was interrupted, February's identical file omitted 825 of 20,000 payments and exited with 0.
A payload that was serialized again was paid twice. The two intents have the same input, so no guess works.

**Decision.** Every row has a `request_id`, or the caller passes `--import-id`. A missing id is derived from the import id, the content with LF
line ends, and the number of identical earlier rows. R2 then prevents every duplicate, also of rows in flight. The remaining problem is to refuse
an import id with other rows before anything is recorded, also between concurrent runs. That needs one ledger entry that the name alone locates.

| Option | Result |
|---|---|
| A new entry kind or block rule | Readers of 0.3.0 would fail on every imported file |
| A marker record for every import | Every import gives subscribers and exports a record that is no event |
| A label on each row, and a look-up | Two files with no common row cannot find each other, and two concurrent runs both pass the look-up |
| One row takes the id that the name determines, with a hash of all rows as its `after` label | Chosen. R2 selects one winner, and the others read its label from the certificate or the conflict |

The label also hashes the row's ordinary derived id, so a reordered copy learns which of its rows the opening record is. The payload alone
is ambiguous if a text row and a Base64 row have the same bytes.

The opening row must be the first of its trade, or it would break that trade's order, and it must have no id of its own. A file can lack such a
row, as when every row has an id. Leaving that import unbound would keep K335: the same name would accept the rows again without their ids.
So only that case gets a marker record.

A conflict of an explicit id still fails only its row. The label has 88 bits, and only the member's own keys can produce a collision.
