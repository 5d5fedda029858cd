//! The verification of a member proof (G6), and its reduction to the entries that it needs.

use std::collections::{BTreeMap, BTreeSet};

use super::get_granted_key;
use crate::committee::compute_quorum;
use crate::governance::{GovernanceAction, GovernanceEntry, Proposal};
use crate::{CertificateError, CommitCertificate, Committee, Digest, Entry, EntryKind, PublicKey};

/// What the entries of a proof establish, in ledger order. A `usize` is the index of an entry.
struct ProofState<'a> {
    committee: &'a Committee,
    /// Each granted key's member, and the entry that completed the grant.
    members: BTreeMap<PublicKey, (String, usize)>,
    proposals: BTreeMap<Digest, OpenProposal>,
    /// By set number and member, the entry that completed a removal.
    removals: BTreeMap<(u64, String), usize>,
    /// For each entry, the earlier ones without which it would not have its effect.
    dependencies: Vec<Vec<usize>>,
}

struct OpenProposal {
    action: GovernanceAction,
    opening_index: usize,
    /// Each member's first approval.
    approvals: BTreeMap<String, usize>,
}

/// Returns the member that `proof`, governance entries in ledger order, shows `key` to belong to.
/// A key of the genesis file or of a validator set needs no entry.
pub fn verify_member_proof(
    committee: &Committee,
    key: &PublicKey,
    proof: &[CommitCertificate],
) -> Result<Option<String>, CertificateError> {
    let mut state = ProofState::new(committee);
    for certificate in proof {
        certificate.verify_entry(committee)?;
        let error = CertificateError::MemberProof(certificate.entry.position);
        state.apply_entry(&certificate.entry).ok_or(error)?;
    }
    match proof.windows(2).find(|pair| pair[0].entry.position >= pair[1].entry.position) {
        Some(pair) => Err(CertificateError::MemberProof(pair[1].entry.position)),
        None => Ok(state.find_member(key).map(|(member, _)| member)),
    }
}

impl Committee {
    /// Returns the entries of `proof` on which the member of `key` depends. It verifies no certificate,
    /// so padding costs no signature verification. It fails if `proof` has entries and shows no member.
    pub fn reduce_member_proof(
        &self,
        key: &PublicKey,
        proof: &[CommitCertificate],
    ) -> Result<Vec<CommitCertificate>, CertificateError> {
        let Some(last) = proof.last() else { return Ok(Vec::new()) };
        let mut state = ProofState::new(self);
        for CommitCertificate { entry, .. } in proof {
            state.apply_entry(entry).ok_or(CertificateError::MemberProof(entry.position))?;
        }
        let (_, grant) =
            state.find_member(key).ok_or(CertificateError::MemberProof(last.entry.position))?;
        let (mut indexes, mut unvisited) = (BTreeSet::new(), Vec::from_iter(grant));
        while let Some(index) = unvisited.pop() {
            if indexes.insert(index) {
                unvisited.extend(&state.dependencies[index]);
            }
        }
        Ok(indexes.into_iter().map(|index| proof[index].clone()).collect())
    }
}

impl<'a> ProofState<'a> {
    fn new(committee: &'a Committee) -> Self {
        let (members, proposals, removals, dependencies) = Default::default();
        Self { committee, members, proposals, removals, dependencies }
    }

    /// Returns the member of `key`, and the entry that shows it unless `committee` does.
    fn find_member(&self, key: &PublicKey) -> Option<(String, Option<usize>)> {
        let initial = self.committee.find_member_name(key).map(|member| (member.to_owned(), None));
        initial
            .or_else(|| self.members.get(key).map(|(member, index)| (member.clone(), Some(*index))))
    }

    /// A recorded proposal or approval was signed by an active member's governance key (R1).
    fn apply_entry(&mut self, entry: &Entry) -> Option<()> {
        let request = Some(&entry.request).filter(|it| it.get_kind() == EntryKind::Governance)?;
        let (signer, signer_grant) = self.find_member(&request.get_client())?;
        let (set, index) =
            (self.committee.get_set_at_height(entry.height), self.dependencies.len());
        let mut dependencies = Vec::from_iter(signer_grant);
        let action = match GovernanceEntry::decode(request.get_payload()).ok()? {
            GovernanceEntry::Propose(action) => {
                let is_own_action = action.get_self_governing_member() == Some(&signer);
                let approvals = [(signer, index)].into();
                let proposal =
                    OpenProposal { action: action.clone(), opening_index: index, approvals };
                self.proposals.insert(Proposal::compute_id(entry.position, &action), proposal);
                is_own_action.then_some(action)
            }
            GovernanceEntry::Approve(id) => {
                let OpenProposal { action, opening_index, approvals } =
                    self.proposals.get_mut(&id)?;
                approvals.entry(signer).or_insert(index);
                dependencies.push(*opening_index);
                let names =
                    set.get_validators().iter().map(|it| (set.get_number(), it.name.clone()));
                let removals = Vec::from_iter(names.filter_map(|name| self.removals.get(&name)));
                // The fewest removals that make the approvals a quorum.
                let removal_count = (0..=removals.len()).find(|count| {
                    approvals.len() >= compute_quorum((set.get_size() - count).max(1))
                });
                removal_count.map(|count| {
                    let approvals = approvals.values().take(set.get_size());
                    dependencies.extend(approvals.chain(removals.into_iter().take(count)));
                    action.clone()
                })
            }
            _ => return None,
        };
        self.dependencies.push(dependencies);
        if let Some((key, member)) = action.as_ref().and_then(get_granted_key) {
            if self.members.get(&key).is_none_or(|(known, _)| known != member) {
                self.members.insert(key, (member.clone(), index));
            }
        } else if let Some(GovernanceAction::RemoveValidator { member }) = action {
            self.removals.entry((set.get_number(), member)).or_insert(index);
        }
        Some(())
    }
}
