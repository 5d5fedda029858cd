# The promises of 0.4.0 in release 0.5.0

A model-made review, by reading, of the manual at 7e72eb0a and at 04a15eb0. It covers the changes of the README, the changelog and `docs/`, and compares only some of them with the code.
The ids are those of the index of promises for 0.4.0. "Decided" names the section of the list of known bugs of 0.4.0 that asks for the change.

## Weaker, narrower or gone

| Promise | Change | Basis |
|---|---|---|
| ST8, BR16 | An update above version 0 is refused unless it states its predecessor. An `after` must have made that version | Decided (7) |
| ST8, BR16 | Appends in separate calls have no order. One that states nothing is refused behind a pending or failed update with an expected version | Decided (7). Fixes of K964 to K982 |
| ST8, CO5 | An update fails behind a conflicting, cancelled or invalid call with the id in its `after`, unless the ledger has that content. At a gateway, `after` names only a key, whatever its content | Decided (7). Fixes of K971 and K1021 |
| ST8, CL9 | A client checks the content of only its last 65,536 calls that were not recorded | **Neither decided nor a known issue.** It is the bound of K661, and only `api.md` states it |
| CL10, CL22 | The refused retry of an update can have an unknown outcome, `EarlierCallPending` | Fix of K979 |
| CL21, CL49 | An `AsyncClient` call can start before its coroutine runs, and a cancellation before the task's first step may not stop it. A finished task keeps its unreferenced client open | **Costs of the fix of K997.** README: K1018, K1019, K1039, K1040 |
| LI6, GW8 | Waiting records get three quarters of each limit | Decided (9) |
| CL39, CL41, CL50 | A conflict also fails the rows that build on it, also through a recorded update. A file that an earlier release may have recorded is refused | Decided (8). Fix of K1017. README: L1 |
| CL29, TE18 | `verify` exits with 5 for a rejection, and an interrupted `subscribe --until` with 7 | Decided (8, 13) |
| CF2, BR16 | With an encryption key, a record needs `recipients` or `is_plain` | Decided (11) |
| CF6, CO8 | An encrypted update expires up to 322 s later, and a row of a PKCS#11 import up to 18 minutes | Fixes of K680 and L5. README: K680. Known limits: K950, L5 |
| CF8, GO13 | `replace-key` ends the member's encryption key | Fix of K864. Known limits: K864, K924 |
| GW3, GW6, GW9 | A revoked key gives 503, and an outage of `/v1/events` gives 200. An old nginx needs one TLS setting | Decided (13) |
| GW10, GW11 | The relay sends one row per trade and round trip. The mirror stores null for a payload that it cannot decrypt | Decided (10) |
| ST3, ST7, GO19, LI11 | Ambiguous member names and stale reassignments are refused. A member's own quota cannot return to the default | Decided (3) |
| CO24, OP24, TE24, TE17 | The short check is gone, an extension reads the whole backup, and timelines wait after a rotation | Decided (4) |
| GO7, BR4 | Any number of keys may still rotate at once, but a crash of over f of them before their conversions stops commits for a rebuild. The manual now advises at most f | **A cost of the fix of L8.** README: K993 |
| GO7 | A rotation keeps a replaced key that no known set has, or a linked one without this ledger's `ledger-id`. The operator deletes it | Fixes of K1005 and K1011 |
| OP17 | A donor whose key a notarized seal rotates is none of the new set, so f + 1 donors may not suffice | Decided (1). README: K992 |
| OP9, OP11 | `backup` refuses links. A snapshot with a linked key can count as another member's | Decided (2) |
| OP9 | After a rotation or an upgrade, `backup` rebuilds its indexes without the limit of `--max-mb-s` | **Neither decided nor a known issue.** The changelog and `storage.md` state it |
| CO22, OP25 | A returning directory is no loss only while its validator runs. After a restart that depends on the mount point | README: K938. It was a bug of 0.4.0 too |
| CO20, OP25 | A vote log in another directory is lost unless the whole directory was copied after the last run. So is one that 0.4.0 has created after a downgrade, unless the operator deleted `last-vote-log.json` | Fix of K1020. **Its cost is a new halt.** README: K1033 |
| BR11, CO25 | A starting validator may fetch batches between its downloads, on a link that shows no queue | A cost of the fix of L11. README: K9 |
| OP16 | A reboot no longer applies a held step of the clock if a quorum has an earlier time | Fix of K16 |
| LI2 | A `SubmitStream` that has been idle for 1 s can lose its connection | Fix of K359 |
| TE16 | `audit compare` counts a slow validator as not answering | Decided (12). Known limits: K946 |
| CO13, BR4 | Deadlines grow with a slow quorum and with the current round trip, and each vote takes a second fsync | Decided (14, 1) |

## Unchanged promises with newly stated exceptions

The manual of 0.4.0 did not state these. Stating an exception is no fix.

| Promise | Exception | Where |
|---|---|---|
| BR4 | An abort pauses commits for over 8 s if every quorum needs a very slow disk or link | Known limits: K69 |
| BR5, TE6 | A signed false reassignment receipt is no evidence, although section 12 asks for it. Nor is one denial with `allow_stale` | README: K995. Known limits: K132 |
| OP25 | After a move or a new disk, a validator can take the mount point for the original, unless the operator recreates it | README: K1015, K1031 |
| CO1 | Over f starts from the originals of moved data directories can fork the ledger. They count as rolled-back logs | Known limits: K1034 |
| LI13 | Fault workloads have taken up to 1.4 GB | README: K11 |
| ST8 | An update can pass the conflict of a call that another thread is starting | README: K1041 |
| TE2 | While the validators run 0.4.0, an honest one can be flagged | Known limits: K923 |
| CO4, BR13 | An encrypted retry needs the original's key. A second `init` forces no rejoin for a key that has never passed a start-up check | `guarantees.md` (X31, X34) |
| GW8 | Unread event streams can take 8 GiB, and more with a faulty validator | `gateway.md` |

## Contradictions

| Ids | State |
|---|---|
| X13, X25 to X34 | Resolved. Except for X26, X27 and X30, the manual now states the narrower behavior |
| X1, X7, X8, X12 | Reduced. The README or the known limits list the rest |
| X2, X4 to X6, X9 to X11, X24 | Unchanged deviations from the brief, which the manual states |
| X3 | It recurs: 0.5.0 refuses some calls of 0.4.0, as decided (7, 11) |
