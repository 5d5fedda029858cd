# K254: `governance list` showed an obsolete proposal as one approval short

**Found by** the model-made test of the core fixes. It showed "2 of 3" for a proposal that takes no approval (K238).

**Cause.** The registry view ignored the mark of K238.

**Fix.** The view reports such a proposal with no approvals, which no other proposal can have, and `list` calls it obsolete. It stays
listed because its proposer needs the id to withdraw it. The encoding is unchanged, so released clients still decode the view.

**Test.** `governance/reused_names.rs`.

**Cost.** None.
