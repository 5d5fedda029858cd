# K53: a stop during a rebuild lost the finding

**Found by.** The model-made storage test.

**Symptom.** After an edit of the checkpoint and SIGTERM during the rebuild, no damage was recorded.

**Cause.** Only a running instance stored findings, and recovery had removed the checkpoint by then.

**Fix.** Recording a finding writes `damage.json` before it returns, and precedes the removal of the checkpoint. A
deleted checkpoint is a finding too, if `tail-copy` shows that there was one.

**Test.** `finding_is_stored_without_a_running_instance_or_a_drop`, which failed with the fix taken out.
`finding_is_handled_before_the_edited_or_deleted_checkpoint_is_replaced` checks the order.

**Cost.** Two fsyncs for each new finding.
