# The promises of 0.4.0 in release 0.5.0

A model-made review, by reading, of the manual at 7e72eb0a and at 305fe7ae. The ids are those of the index of promises for 0.4.0.
"Decided" names the section of the list of known bugs of 0.4.0 that asks for the change, or the bug whose fix it is.

## Weaker, narrower or gone

| Promise | Change | Basis |
|---|---|---|
| ST8, BR16 | An update above version 0 is refused unless it states its predecessor. An `after` must have made that version | Decided (7) |
| ST8, CO5 | An update can pass a failed predecessor in three cases. At a gateway, `after` names only a key, whatever its content | README: K971, K981, K982. The gateway: decided (7) |
| ST8, CL9 | A client checks the content of only its last 65,536 failed updates and streams | **Neither.** It is the bound of K661, and only `api.md` states it |
| CO5, CL37 | Waiting records can block a Python client, an append is refused after 5 s, and a chain across trades takes one commit per row | README: K964, K966, K974, K979, K980 |
| LI6, GW8 | Waiting records get three quarters of each limit | Decided (9) |
| CL39, CL41, CL50 | A conflict also fails the rows that build on it. A file that an earlier release may have recorded is refused | Decided (8). README: L1, K941 |
| CL29, TE18 | `verify` exits with 5 for a rejection, and an interrupted `subscribe --until` with 7 | Decided (8, 13) |
| CF2, BR16 | With an encryption key, a record needs `recipients` or `is_plain` | Decided (11) |
| CF6, CO8 | An encrypted update expires up to 322 s later, and a row of a PKCS#11 import up to 18 minutes | Fixes of K680 and L5. README: K680, K950, L5 |
| CF8, GO13 | `replace-key` ends the member's encryption key | Fix of K864. README: K864, K924 |
| GW3, GW6, GW9 | A revoked key gives 503, and an outage of `/v1/events` gives 200. An old nginx needs one TLS setting | Decided (13) |
| GW10, GW11 | The relay sends one row per trade and round trip. The mirror stores null for a payload that it cannot decrypt | Decided (10) |
| ST3, ST7, GO19, LI11 | Ambiguous member names and stale reassignments are refused. A member's own quota cannot return to the default | Decided (3) |
| CO24, OP24, TE24, TE17 | The short check is gone, an extension reads the whole backup, and timelines wait after a rotation | Decided (4) |
| OP9, OP11 | `backup` refuses links. A snapshot with a linked key can count as another member's | Decided (2) |
| OP9 | After a rotation or an upgrade, `backup` rebuilds its indexes without the limit of `--max-mb-s` | **Neither.** The changelog states it |
| TE6, BR5 | A signed false reassignment receipt is no evidence | **Neither,** and section 12 asks for evidence. Only `formats.md` states it |
| TE16 | `audit compare` counts a slow validator as not answering | Decided (12). README: K946 |
| LI2 | A `SubmitStream` that has been idle for 1 s can lose its connection | Fix of K359 |
| CO13, BR4 | Deadlines grow with a slow quorum, and each vote takes a second fsync | Decided (14, 1). README: K69, L3 |
| CO22, OP25, TE2 | Over f restarts with returned volumes stop commits. Under 0.4.0 an honest validator can be flagged | README: K938, K923. Both were bugs of 0.4.0 too |

## Contradictions

| Ids | State |
|---|---|
| X26, X27, X30 | Resolved |
| X13, X25, X28, X29, X31 to X34 | Not resolved at that commit |
| X1, X7, X8, X12 | Reduced. The README or the known limits list the rest |
| X2, X4 to X6, X9 to X11, X24 | Unchanged deviations from the brief, which the manual states |
| X3 | It recurs: 0.5.0 refuses some calls of 0.4.0, as decided (7, 11) |

The manual has since been corrected for each unresolved contradiction, and the false receipt is [K995](bugs/bug-k995-false-reassignment-receipt-is-no-evidence.md).
