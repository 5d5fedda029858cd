//! The choice of one block's evidence entries (R1, T2).

use kiravale_types::encoding::decode;
use kiravale_types::evidence::{Evidence, Offense, Standing};
use kiravale_types::governance::RuleVersion;
use kiravale_types::{ChainState, Committee, Epoch, PublicKey, Request, ValidatorSet};

/// Admits the evidence that is valid and new on a parent state.
pub struct EvidenceFilter<'a> {
    committee: &'a Committee,
    parent: &'a ChainState,
    epoch: Epoch,
    rules: RuleVersion,
    /// Those of its verification. Only validators of one release build a block, so in any protocol they
    /// skip what release 0.4.0 took for valid, unless they rebuild a block that it has certified.
    max_rules: RuleVersion,
    /// The keys that earlier entries of the block flag.
    flagged: Vec<PublicKey>,
    /// The authors of invalid evidence in the block. Their other evidence in it is skipped
    /// unverified, which bounds the verifications of one block by twice the number of validators.
    distrusted: ValidatorSet,
}

impl<'a> EvidenceFilter<'a> {
    pub fn new(
        committee: &'a Committee,
        parent: &'a ChainState,
        epoch: Epoch,
        rules: RuleVersion,
        max_rules: RuleVersion,
    ) -> Self {
        let (flagged, distrusted) = Default::default();
        Self { committee, parent, epoch, rules, max_rules, flagged, distrusted }
    }

    /// Returns whether to record `entry`, an evidence entry that no other rule of R1 skips.
    pub fn admit_entry(&mut self, entry: &Request) -> bool {
        let author = self.committee.find_validator(&entry.get_client());
        let Some(author) = author.filter(|&author| !self.distrusted.contains(author)) else {
            return false;
        };
        let Some(evidence) = self.decode_new_evidence(entry) else { return false };
        let is_valid = evidence.verify_with_rules(self.committee, Some(self.max_rules)).is_ok();
        if is_valid {
            self.flagged.push(evidence.accused);
        } else {
            self.distrusted.insert(author);
        }
        is_valid
    }

    fn decode_new_evidence(&self, entry: &Request) -> Option<Evidence> {
        let evidence: Evidence = decode(entry.get_payload()).ok()?;
        let is_new = evidence.find_standing(self.parent, self.epoch) == Some(Standing::New);
        let has_two_owners = matches!(&evidence.offense, Offense::ConflictingBatches([first, second])
            if first.body.header.owner != second.body.header.owner);
        let is_supported = self.rules > RuleVersion::Third
            || (self.committee.find_validator(&evidence.accused).is_some()
                && !evidence.names_member()
                && !has_two_owners);
        let is_supported =
            is_supported && (self.rules >= RuleVersion::Current || !evidence.has_header_vote());
        (is_new && is_supported && !self.flagged.contains(&evidence.accused)).then_some(evidence)
    }
}
