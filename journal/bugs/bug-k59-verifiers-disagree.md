# K59: the two `verify` commands disagreed

**Found by** the model-made client test.

**Symptom and cause.** Each followed the defaults of its own libraries. The last three rows came from comparing the code.

| Input | Before | Now |
|---|---|---|
| `--validator-sets` names no file | Python failed | Accepted: the commands write it only at the first change |
| A UUID without hyphens, an array for a structure, an object for a kind, over 20 digits | Rust accepted | Refused, as `docs/formats.md` specifies |
| A character that is newer than the standard library's Unicode | Escaped by only one | Both use one fixed table |
| An unknown set inside `set_changes` or `validator-sets.json` | Python was undecided | Invalid |
| Three byte-order marks, or other integers that round to 2^64 | Python refused | Accepted |
| `-0`, a repeated option, an empty path | Python accepted | Refused |
| An existing `--payload-output` | Python left the certificate file behind | Nothing is written |

**Fix.** `parse_strict_json` compares the form of the input with that of the parsed value as Rust writes it, so it needs no rule
per type. It reads the verified file, the genesis file and `validator-sets.json`. Requests over HTTP are parsed as before.

**Tests.** `test_verifier_agreement.py` gives both commands every other form of every field, and the characters of Unicode.
It and four cases of `test_vectors.py` fail on bf8be8d.

**Cost.** Those three files are parsed twice. A file that another program rewrote into one of the refused forms must be
corrected; no release wrote them. Unassigned characters are printed instead of escaped.
