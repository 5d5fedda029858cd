//! A3: the end of an optimistic epoch. H1: the abort histories that justify a handover.

use std::sync::Arc;

use kiravale_types::{
    AbortCertificate, Committee, Digest, Epoch, Handover, Height, ValidatorIndex, Vote,
    VoteCertificate, VoteKind,
};

use crate::init_history::{find_start_block, get_certified_block, select_init_head};
use crate::readiness::{NotReady, Readiness, require_condition};
use crate::{AbortHistory, BlockReference, SignedHistory, Verified, VoteLog, VoteMessage, Voter};

/// An optimistic epoch that an abort certificate has ended.
#[derive(Debug, Clone)]
pub struct AbortedEpoch {
    committee: Arc<Committee>,
    certificate: Verified<AbortCertificate>,
    /// The seal that opened the epoch.
    seal: BlockReference,
}

/// H2: a valid handover entry, and the init history that its abort histories define.
#[derive(Debug, Clone)]
pub struct InitHistory {
    pub(crate) handover: Handover,
    pub(crate) head: BlockReference,
    start: BlockReference,
}

impl Voter {
    /// A3: stops voting in the current epoch and enters the next, if `certificate` ends it.
    pub fn abort_epoch(&mut self, certificate: Verified<AbortCertificate>) -> Option<AbortedEpoch> {
        self.get_sequencer(certificate.get_epoch())?;
        self.is_aborted = true;
        let seal = (self.committed.epoch_start_height, self.committed.epoch_start_head);
        Some(AbortedEpoch { committee: self.committee.clone(), certificate, seal })
    }

    /// A3: signs the abort history of `aborted`. `commit` is a commit certificate of that epoch. It
    /// must be as high as every accepted block that the voter has pruned, as the highest one is.
    pub fn sign_abort_history(
        &mut self,
        log: &mut impl VoteLog,
        aborted: &AbortedEpoch,
        commit: Option<&Verified<VoteCertificate>>,
    ) -> bool {
        let epoch = aborted.get_epoch();
        let (base_height, base) = commit.map_or(aborted.seal, |commit| get_certified_block(commit));
        let get_voted_slot = |kind| self.get_own_or_adopted_vote(kind).map(|vote| vote.get_slot());
        let prepare = self.get_prepare(epoch);
        let accepted_height = base_height.0 + self.accepted.len() as u64;
        let prepared_height = prepare.map_or(0, |prepare| prepare.body.round);
        // A vote of a later epoch has replaced the mark, if the ledger is older than the vote log.
        let is_complete = get_voted_slot(VoteKind::Accept) <= Some((epoch, accepted_height))
            && get_voted_slot(VoteKind::Commit) <= Some((epoch, prepared_height));
        let is_base_committed = commit.is_none_or(|commit| {
            commit.body.epoch == epoch && commit.is_committing(&self.committee)
        });
        if epoch != self.committed.epoch || !is_base_committed || !is_complete {
            return false;
        }
        // D4: every block that a lost vote has certified is an ancestor of the Rejoin's block.
        let round = self.get_abort_round(epoch);
        if base_height.0 < round {
            return false;
        }
        let above_base = self.accepted.iter().filter(|header| header.height > base_height);
        let mut accepted: Vec<_> = above_base.copied().collect();
        // A chain that conflicts with a committed block has no committed block above that height.
        if accepted.first().is_some_and(|first| first.parent != base) {
            accepted.clear();
        }
        let [commit, prepare] = [commit, prepare].map(|votes| votes.map(Verified::to_shared));
        let history = AbortHistory { commit, prepare, accepted };
        self.cast_vote(log, build_abort_vote(epoch, round, &history), |vote| {
            VoteMessage::AbortHistory(Arc::new(SignedHistory { history, vote }))
        })
    }
}

impl AbortedEpoch {
    /// Returns the number of the epoch.
    pub fn get_epoch(&self) -> Epoch {
        self.certificate.get_epoch()
    }

    /// Returns the certificate that ended the epoch.
    pub fn get_certificate(&self) -> &Verified<AbortCertificate> {
        &self.certificate
    }

    /// Returns the seal that opened the epoch.
    pub fn get_seal(&self) -> BlockReference {
        self.seal
    }

    /// A3: verifies the signature, the certificates and the parent links of an abort history.
    pub fn verify_history(&self, signed: Arc<SignedHistory>) -> Option<Verified<SignedHistory>> {
        let SignedHistory { history, vote } = &*signed;
        let is_valid = vote.body == build_abort_vote(self.get_epoch(), vote.body.round, history)
            && vote.body.round <= history.commit.as_ref().map_or(0, |commit| commit.body.round)
            && self.committee.verify(vote)
            && history.is_valid(&self.committee, self.get_epoch(), self.seal);
        is_valid.then_some(Verified(signed))
    }

    /// H1, H2: checks `handover` and computes its init history. `get_history` finds an abort history
    /// by signer and digest, and the result is pending while one is missing.
    pub fn compute_init_history<'a>(
        &self,
        handover: &Handover,
        get_history: impl Fn(&(ValidatorIndex, Digest)) -> Option<&'a Verified<SignedHistory>>,
    ) -> Readiness<InitHistory> {
        let (Handover { abort, histories: keys }, committee) = (handover, &self.committee);
        require_condition(
            keys.len() == committee.get_quorum()
                && keys.is_sorted_by(|first, second| first.0 < second.0)
                && keys.iter().all(|&(signer, _)| committee.contains(signer))
                && abort.get_epoch() == self.get_epoch()
                && (*abort == *self.certificate || abort.verify(committee)),
        )?;
        let histories = keys.iter().map(|key| {
            let SignedHistory { history, vote } = &**get_history(key).ok_or(NotReady::Pending)?;
            let is_named = (vote.signer, vote.body.digest) == *key;
            require_condition(is_named && vote.body.epoch == self.get_epoch()).map(|()| history)
        });
        let histories = histories.collect::<Readiness<Vec<_>>>()?;
        Ok(InitHistory {
            handover: handover.clone(),
            head: select_init_head(committee, self.seal, &histories),
            start: find_start_block(self.seal, &histories),
        })
    }
}

impl InitHistory {
    /// Returns the handover entry that names the abort histories.
    pub fn get_handover(&self) -> &Handover {
        &self.handover
    }

    /// Returns the last block, which the handover block must extend.
    pub fn get_head(&self) -> BlockReference {
        self.head
    }

    /// Returns the height of the highest block with a certificate in the abort histories.
    pub fn get_certified_height(&self) -> Height {
        self.start.0
    }
}

impl Verified<SignedHistory> {
    /// Returns the commit certificate of the history.
    pub fn get_commit_certificate(&self) -> Option<Verified<VoteCertificate>> {
        self.history.commit.clone().map(Verified)
    }
}

fn build_abort_vote(epoch: Epoch, round: u64, history: &AbortHistory) -> Vote {
    Vote { kind: VoteKind::Abort, epoch, round, digest: history.compute_digest() }
}
