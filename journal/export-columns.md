# An absent value of a JSON Lines export is an empty string

**Problem** (K349). A row had either `payload` or `payload_base64`. Dataframe readers infer the columns from the first rows, so binary payloads
after 25,000 text rows were lost.

| Absent value | Polars 2.2 | DuckDB 2.0 |
|---|---|---|
| No key, as in 0.3.0 | Drops the column silently | Fails |
| `null` | Fails | Returns null for every later value, silently |
| `""`, chosen | Correct | Correct |

`member` follows the same rule. The reproduction `export_loses_late_column` counted the values that are not null, which is now every row. Its
adapted copy counts those that equal the submitted payload.

`subscribe` and `timeline --json` print entries and certificates, whose JSON form verifiers parse, so `after` stays null there. The manual names
the readers' options for those. `--results-output` has no optional field.
