# K237: a link made the block build read its predecessor

**Found by** a model-made review of K150's fix, and independently by the model-made ordering test. No release has it.

**Symptom.** With one payload bit flipped on every disk, a link to that entry made all four validators stop voting, and cut their ledgers
before it. They resumed because their vote logs still held the blocks. With an entry before the checkpoint, the ordering test saw a
restart loop in which the repair never completed. With intact disks, one member's links to old, large entries
delayed another member by 3.8 s and ended optimistic mode.

**Cause.** The build read the whole predecessor and verified its proof, only to hash two of its fields. The limit of 8 counted only
links that did not match.

**Fix.** Each record of the request index holds the entry's link hash, under the page's MAC. A link now reads the page that a plain
`after` reads, and no segment. A wrong hint costs no more than a duplicate, so the limit of 8 is gone. Reading only the envelope would
have been smaller, but still fails on damage. Skipping links to old entries would fail a chain whose predecessor commits long before its successor.

| 30,000 records, page cache dropped | Before | Other member's worst | After | Other member's worst |
|---|---|---|---|---|
| No `after` | 2.7 s | 175 ms | 0.9 s | 80 ms |
| Plain `after`, 30,000 old entries | 2.3 s | 244 ms | 1.1 s | 116 ms |
| Links to those | 3.4 s | 986 ms | 1.4 s | 175 ms |
| Links to 200 old entries of 250 KB | 21.6 s | 3,768 ms, and a switch | 1.1 s | 122 ms |

These are single runs of a test build, and the first row shows that the machine was busier before. A slow disk was not tried.

**Test.** `a_link_to_an_edited_entry_commits` fails with the earlier program. In `links.rs`, `an_edited_predecessor_changes_no_build`
replaces a test that required the failure, and also refuses a link to the edited content. `wrong_hints_delay_no_other_request`
replaces one that allowed a delay of the same member and lane.

**Cost.** 9 bytes of index and one SHA-256 per entry.
