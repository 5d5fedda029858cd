# K818: in a second upgrade, a restart executed the staged binary before its approval

**Found by.** A model-made test. After two of four validators restarted, nothing committed.

**Cause.** `active-binary` of the first upgrade was never removed, and a start followed it to any higher protocol. The manual uses one path for each upgrade.

**Fix.** An activation also writes `active-protocol`. A start follows the link only if that number is above its own protocol, and only to a binary that has
exactly that number. Release 0.4.0 writes no such file, so 0.5.0 ignores its link.

If that number is higher and neither link names such a binary, the start is refused. The first version went on to open the ledger, and took the later blocks for damage.

**Rejected.** Removing the link at the first start of the installed package. An operator who installs it without a restart would still have the link,
and a binary cannot know that it is the installed one.

**Limit.** An installed 0.4.0 follows its link to any later protocol. Its operator must install 0.5.0 before replacing that file, as step 4 says.
If the file is missing, 0.4.0 reports the later blocks as damage and stops at the seal. In one trial on all seven validators, they lost no record and
voted again once the file was back.

**Cost.** One more file in the data directory.

**Test.** `test_links_follow_the_activated_protocol_and_not_their_path`.
