//! The validator sets of a run. The simulator names a validator by its *member number*, which is its
//! index in the genesis file or the next free one, and converts at the boundary of each core.

use std::sync::Arc;

use kiravale_types::merkle::Frontier;
use kiravale_types::{
    CertifiedHead, CommitCertificate, Committee, Entry, PublicKey, ValidatorIndex, ValidatorSet,
};

use crate::Violation;

/// One validator set with the member number of each of its validators.
#[derive(Debug, Clone)]
pub(crate) struct MemberSet {
    pub(crate) committee: Arc<Committee>,
    members: Arc<[ValidatorIndex]>,
}

/// A node's position in one set.
#[derive(Debug, Clone)]
pub(crate) struct Membership {
    pub(crate) set: MemberSet,
    pub(crate) own_index: ValidatorIndex,
}

impl MemberSet {
    pub(crate) fn new(committee: Arc<Committee>) -> Self {
        let members = committee.get_validators().iter().map(|member| {
            let number = member.name.rsplit('-').next().and_then(|text| text.parse().ok());
            ValidatorIndex(number.expect("a member's name ends in its number"))
        });
        Self { members: members.collect(), committee }
    }

    pub(crate) fn get_number(&self) -> u64 {
        self.committee.get_number()
    }

    pub(crate) fn get_member(&self, index: ValidatorIndex) -> ValidatorIndex {
        self.members[index.as_usize()]
    }

    pub(crate) fn find_index(&self, member: ValidatorIndex) -> Option<ValidatorIndex> {
        self.committee.iter_validators().find(|&index| self.get_member(index) == member)
    }

    pub(crate) fn find_key(&self, member: ValidatorIndex) -> Option<PublicKey> {
        self.committee.get_public_key(self.find_index(member)?).copied()
    }

    /// Converts indexes to member numbers.
    pub(crate) fn get_members(&self, indexes: ValidatorSet) -> ValidatorSet {
        indexes.iter().map(|index| self.get_member(index)).collect()
    }

    /// Converts member numbers to indexes, and leaves out the members that are not in the set.
    pub(crate) fn find_indexes(&self, members: ValidatorSet) -> ValidatorSet {
        members.iter().filter_map(|member| self.find_index(member)).collect()
    }
}

/// Returns the name of the member with `number`, as in `TestConsortium`.
pub(crate) fn format_member_name(number: ValidatorIndex) -> String {
    format!("member-{number}")
}

/// Returns the set that `seal` opens. It is the last entry under `head`, and follows those of `frontier`.
pub(crate) fn open_next_set(
    previous: &Arc<Committee>,
    frontier: &Frontier,
    seal: Entry,
    head: &Arc<CertifiedHead>,
) -> Result<Arc<Committee>, Violation> {
    // The audit path of the last leaf is the frontier before it, the smallest subtree first.
    let path = frontier.get_hashes().iter().rev().copied().collect();
    let next = previous.apply_change(&CommitCertificate::new(seal, path, head.clone()));
    next.map_err(|error| Violation::Contract(format!("{error:?}")))
}
