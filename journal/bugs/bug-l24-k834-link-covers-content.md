# L24 and K834: a successor was recorded on other content than its caller sent

**Found by.** Model-made tests on real processes.

**Symptom.** A pipeline was repeated with its earlier ids, one changed record and one new one. The changed record got `Conflict`, and the new one was recorded on the old
content (L24). In ordered mode the same happened when another failure preceded the conflict (K834).

**Cause.** A link hashes its predecessor's id and `after`, and both were the same in every run of a pipeline. For K834, the look-up behind a failure removed every recorded id
from the failed list, whatever its content. The same mistake had two more forms: the list never took an id that this client had recorded, and the changed retry of a pending update joined it.

**Fix.** In a chain with stream updates, each run of links starts from a random label, and no request gets a second successor. A link so names exactly one signed request, and with it the
content of that one and of all before it. Any other copy breaks the link. The client then compares the copy's content, and sends the successor behind a new label only when all
earlier outcomes are known. A failed update is always listed, and a changed retry is an entry of its own.

| Option | Why not |
|---|---|
| A new kind of link that hashes the content, as a block rule | The index would need a second hash for each entry, because earlier clients' links must keep working, and so a rebuild. A retry of an encrypted record has other bytes, so the path for broken links would stay. A cluster that has not activated the rule would need this fix anyway |
| Look the ids up before linking | Another process can record other content between the look-up and the request |
| Wait for each outcome | One update per round trip |

No format, block rule or verifier changes, so the guarantee is the same on clusters of protocols 4 and 5. A request that was sent behind a failed update can also never commit,
because a retry of that update gets a new label.

**Tests.** `no_new_update_is_recorded_behind_a_changed_one`, `a_conflicting_update_stays_in_the_failed_list_behind_another_failure`,
`an_ordered_update_does_not_pass_the_changed_retry_of_a_pending_one`, and the property test in `pipeline_programs.rs`.

**Cost.** An SDK's update that has no predecessor is 16 bytes longer. A repeated pipeline takes one bulk look-up, and its new records are signed twice. The second update no longer waits for the first.
