# K932: a check recorded a directory outage as damage

**Found by.** CI: `test_commits_resume_after_an_outage_and_its_substitute_is_unchanged` failed once, with a `damage.json` for intact blocks.

**Cause.** Writes were relative to the pinned directories ([L4](bug-l4-write-goes-to-substitute-directory.md)), but reads went by path. A check read the empty substitute, and recorded "block is truncated".

**A failed attempt.** `begin_repair` recorded a finding only if the directories were still the pinned ones. Other callers had no such condition, a directory that returned before it passed, and the validator still reported itself and fetched the range.

**Fix.** Reads of segments, tables, runs, certificates, the manifest and the vote log's records are relative to the pinned directories, so a check sees no substitute. Listings and file metadata still go by path,
so `DamageLog` itself also ignores every finding during an outage. Nothing can be repaired then, and real damage is found again.

**Tests.** `outage_that_begins_at_any_step_of_a_check_is_no_finding` replaces each directory after each read of a scrub. It failed while only the reads from the device were pinned. See also `damage_log_ignores_findings_only_during_an_outage`.

**Cost.** A comparison of at most three paths per read of a segment. Unmeasured.

**K943** was one of those other callers, which a model-made test showed: the scrub of a run. An outage of `trade-index/`, which is not pinned for the process, also counted as damage.
It now causes only a rebuild (`outage_of_the_directory_is_no_finding_and_its_deletion_is_one`).
