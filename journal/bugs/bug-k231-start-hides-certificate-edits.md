# K231: a start removed edits without a damage finding

**Found by** the model-made operations test. Edits of `head` or of the end of `certificates`, and a deleted checkpoint,
healed with no finding.

**Cause.** Recovery overwrites or removes those records before any check reads them. A missing checkpoint showed only in the tail
copy, which learned of the first checkpoint at the next sync.

**Fix.** Recovery reports each such record that has a valid checksum and false votes or a false offset. The first checkpoint updates
the tail copy at once. A wrong checksum, a missing unsynced record and a repeated true one stay unreported, because a crash leaves the same.

**Test.** `start_reports_an_edited_certificate_record_but_no_torn_one` and `start_reports_the_deletion_of_the_first_checkpoint`.

**Cost.** One more sync per index build, and a few certificate verifications per start.

**A head slot with a wrong checksum** is now reported if no reboot has followed the last start, which `last-ledger.json` states for that device and inode. A kill tears no write of one page.
See `start_without_a_reboot_reports_a_head_slot_with_a_wrong_checksum` and `test_a_start_reports_a_last_certificate_with_a_wrong_checksum`. After a reboot, and for a certificate of over 4 KiB, a crash leaves the same bytes.
